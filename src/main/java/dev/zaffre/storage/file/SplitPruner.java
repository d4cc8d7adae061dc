package dev.zaffre.storage.file;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.BoundsFilter;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.storage.statistics.ZoneMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds the splits, files or parts of an immutable list in which the statistics allow a filter to be true. Thread-safe. */
public final class SplitPruner {
    private static final MetadataCache<ZoneMap> ZONE_MAPS =
            new MetadataCache<>(Runtime.getRuntime().maxMemory() / 12, ZoneMap::estimateHeapBytes);

    private final int splitCount;
    private final Function<Column, List<ChunkStatistics>> listStatistics;
    private final Map<Column, Supplier<ZoneMap>> zoneMaps = new ConcurrentHashMap<>(2);

    /** {@code listStatistics} returns the statistics of a column in each of the {@code splitCount} splits. */
    public SplitPruner(int splitCount, Function<Column, List<ChunkStatistics>> listStatistics) {
        this.splitCount = splitCount;
        this.listStatistics = listStatistics;
    }

    /** Returns a pruner of splits, files or parts that have {@code statistics}, whose keys are column names. */
    public static SplitPruner of(List<Map<String, ChunkStatistics>> statistics) {
        return new SplitPruner(statistics.size(), column -> StatisticsUnion.selectColumn(statistics, column));
    }

    /** Returns the indexes of the candidate splits. */
    public BitSet findCandidates(PlanNode.Scan scan) {
        return findCandidates(new BoundsFilter(scan));
    }

    public BitSet findCandidates(BoundsFilter filter) {
        BitSet candidates = new BitSet(splitCount);
        candidates.set(0, splitCount);
        if (splitCount > 0) {
            filter.pruneCandidates(
                    column -> zoneMaps.computeIfAbsent(column, this::registerZoneMap)
                            .get(),
                    candidates);
        }
        return candidates;
    }

    private Supplier<ZoneMap> registerZoneMap(Column column) {
        return ZONE_MAPS.register(() -> new ZoneMap(column.type(), listStatistics.apply(column)));
    }
}
