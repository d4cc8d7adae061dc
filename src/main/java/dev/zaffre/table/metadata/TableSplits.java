package dev.zaffre.table.metadata;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.file.SplitPruner;
import dev.zaffre.storage.statistics.BoundsFilter;
import dev.zaffre.table.metadata.SplitSelection.PartSplits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Numbers the splits of a table version in table order, and prunes them by the bounds of parts and files. Thread-safe. */
public final class TableSplits {
    private static final int MAX_CACHED_RANGE_COUNT = 16_384;

    private final Manifest manifest;
    private final List<PartIndex> parts;
    private final SplitPruner partPruner;
    /** For each part, and then the total. */
    private final int[] firstSplitIds;
    /** By the identity of the scan, which the attempts of a cached plan share. */
    private final Supplier<Map<PlanNode.Scan, SplitSelection>> selectionsByScan =
            Suppliers.memoize(() -> CacheBuilder.newBuilder()
                    .concurrencyLevel(1)
                    .weakKeys()
                    .maximumWeight(MAX_CACHED_RANGE_COUNT)
                    .<PlanNode.Scan, SplitSelection>weigher((_, selection) -> 1 + selection.getRangeCount())
                    .build()
                    .asMap());

    public TableSplits(ManifestIndex table) {
        manifest = table.getManifest();
        parts = table.getParts();
        partPruner =
                SplitPruner.of(Lists.transform(parts, part -> part.getPart().statistics()));
        firstSplitIds = new int[parts.size() + 1];
        for (int index = 0; index < parts.size(); index++) {
            firstSplitIds[index + 1] =
                    Math.addExact(firstSplitIds[index], parts.get(index).getSplitCount());
        }
    }

    public int size() {
        return firstSplitIds[parts.size()];
    }

    /** Returns the splits that the filter of {@code scan} does not exclude by their statistics or their hash bucket. */
    public SplitSelection listCandidates(PlanNode.Scan scan) {
        SplitSelection selection = selectionsByScan.get().get(scan);
        if (selection == null) {
            selection = pruneSplits(new BoundsFilter(scan), BucketFilter.create(manifest, scan));
            selectionsByScan.get().put(scan, selection);
        }
        return selection;
    }

    /** Returns the selection of {@code splits}, which belong to this version. */
    public SplitSelection selectSplits(List<Split> splits) {
        Map<Integer, PartSplits> splitsByPart = new TreeMap<>();
        for (Split split : splits) {
            PartSplits part = splitsByPart.computeIfAbsent(
                    PartIndex.findRange(firstSplitIds, split.id()),
                    index -> new PartSplits(parts.get(index), firstSplitIds[index], new BitSet()));
            part.splitIndexes().set(split.id() - part.firstSplitId());
        }
        return new SplitSelection(
                List.copyOf(splitsByPart.values()),
                splits.stream().mapToLong(Split::rowCount).sum(),
                SplitSelection.Scope.NONE);
    }

    private SplitSelection pruneSplits(BoundsFilter filter, @Nullable BucketFilter buckets) {
        PartPruner.RowEstimate estimate = new PartPruner.RowEstimate();
        List<PartSplits> candidates = new ArrayList<>();
        for (int index : partPruner.findCandidates(filter).stream().toArray()) {
            BitSet splitIndexes = parts.get(index).getPruner().findCandidates(filter, buckets, estimate);
            if (!splitIndexes.isEmpty()) {
                candidates.add(new PartSplits(parts.get(index), firstSplitIds[index], splitIndexes));
            }
        }
        return new SplitSelection(candidates, estimate.computeRowCount(), SplitSelection.Scope.TABLE);
    }
}
