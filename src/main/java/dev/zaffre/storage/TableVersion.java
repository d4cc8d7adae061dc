package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.Manifest.SplitKey;
import dev.zaffre.storage.manifest.ManifestIndex;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A manifest, indexed for the queries of a coordinator. Immutable. */
final class TableVersion {
    private final ManifestIndex index;
    private final Map<SplitKey, Map<String, ChunkStatistics>> sampledStatistics = new HashMap<>();
    private final SplitIndex allSplits;
    private final SplitIndex sample;
    private final long sampledRowCount;

    TableVersion(Manifest manifest) {
        index = new ManifestIndex(manifest);
        manifest.sample().forEach(split -> sampledStatistics.put(split.key(), split.statistics()));
        List<Split> splits = listSplits(manifest);
        allSplits = indexSplits(splits);
        sample = manifest.sample().size() == splits.size()
                ? allSplits
                : indexSplits(splits.stream()
                        .filter(split -> sampledStatistics.containsKey(getKey(split)))
                        .toList());
        sampledRowCount = countRows(sample.getSplits());
    }

    Manifest getManifest() {
        return index.getManifest();
    }

    ManifestIndex getIndex() {
        return index;
    }

    SplitIndex getAllSplits() {
        return allSplits;
    }

    /** A filter that excludes the whole of an incomplete sample is taken to select one split. */
    long countCandidateRows(PlanNode.Scan scan) {
        long tableRowCount = getManifest().schema().rowCount();
        if (scan.filter() == null) {
            return tableRowCount;
        }
        long rowCount = countRows(sample.listCandidates(scan));
        if (sample.equals(allSplits)) {
            return rowCount;
        }
        return Math.max(
                tableRowCount / allSplits.getSplits().size(),
                Math.round((double) rowCount / sampledRowCount * tableRowCount));
    }

    private SplitIndex indexSplits(List<Split> splits) {
        return new SplitIndex(splits, this::getStatistics);
    }

    private ChunkStatistics getStatistics(Split split, Column column) {
        Map<String, ChunkStatistics> fileStatistics =
                requireNonNull(index.findEntry(split.fileId())).statistics();
        return sampledStatistics
                .getOrDefault(getKey(split), fileStatistics)
                .getOrDefault(column.name(), ChunkStatistics.UNKNOWN);
    }

    private static SplitKey getKey(Split split) {
        return new SplitKey(split.fileId(), split.indexInFile());
    }

    private static long countRows(List<Split> splits) {
        long rowCount = 0;
        for (Split split : splits) {
            rowCount += split.rowCount();
        }
        return rowCount;
    }

    private static List<Split> listSplits(Manifest manifest) {
        List<Split> splits = new ArrayList<>();
        long firstRow = 0;
        for (Manifest.Entry entry : manifest.entries()) {
            for (int indexInFile = 0; indexInFile < entry.splitRowCounts().size(); indexInFile++) {
                int rowCount = entry.splitRowCounts().get(indexInFile);
                splits.add(new Split(splits.size(), entry.fileId(), indexInFile, rowCount, firstRow));
                firstRow += rowCount;
            }
        }
        return List.copyOf(splits);
    }
}
