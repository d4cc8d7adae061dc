package dev.zaffre.table.metadata;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.storage.file.MetadataCache;
import dev.zaffre.storage.file.SplitPruner;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.BoundsFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prunes the splits of one {@link PartFiles} by the bounds of its files, and of its sampled splits. Thread-safe. */
final class PartPruner {
    private static final MetadataCache<List<ChunkStatistics>> FILE_STATISTICS = new MetadataCache<>(
            Runtime.getRuntime().maxMemory() / 64,
            statistics -> statistics.stream()
                    .mapToLong(ChunkStatistics::estimateHeapBytes)
                    .sum());

    /** The rows of a scan's candidates, summed over the parts of a table. Not thread-safe. */
    static final class RowEstimate {
        private long sampledRowCount;
        private long unsampledRowCount;
        private long unsampledSplitCount;
        /** The unsampled rows that the sampled splits of the candidate files represent. */
        private double sampleWeight;

        private double candidateWeight;

        /** Takes the unsampled splits to be pruned like the sampled ones, and at least one of them to remain. */
        long computeRowCount() {
            if (unsampledSplitCount == 0) {
                return sampledRowCount;
            }
            double fraction = sampleWeight == 0 ? 1 : candidateWeight / sampleWeight;
            return sampledRowCount
                    + Math.round((double) unsampledRowCount * Math.max(fraction, 1.0 / (double) unsampledSplitCount));
        }
    }

    /** {@code weight} is the number of unsampled rows that the split represents. */
    private record SampledSplit(int splitIndex, double weight) {}

    private final PartFiles files;
    private final SplitPruner filePruner;
    private final List<SampledSplit> sampledSplits = new ArrayList<>();
    private final SplitPruner samplePruner;
    private final Map<Column, Supplier<List<ChunkStatistics>>> fileStatisticsByColumn = new ConcurrentHashMap<>(2);

    PartPruner(PartFiles files) {
        this.files = files;
        filePruner = new SplitPruner(files.fileIds().length, files.fileStatistics()::unpackColumn);
        List<Map<String, ChunkStatistics>> statistics = new ArrayList<>();
        // The bounds of a Parquet file are its writer's, and may be incorrect.
        Maps.filterKeys(
                        files.samplesByFileIndex(),
                        index -> !files.parquetFileIndexes().contains(index))
                .forEach((fileIndex, sample) -> sample.splits().forEach(split -> {
                    int splitIndex =
                            files.firstSplitIndexes()[fileIndex] + split.key().indexInFile();
                    sampledSplits.add(
                            new SampledSplit(splitIndex, files.splitRowCounts()[splitIndex] * (1 / sample.rate() - 1)));
                    statistics.add(split.statistics());
                }));
        samplePruner = SplitPruner.of(statistics);
    }

    /** Returns the statistics of {@code column} in each file, which it decodes unless they are cached. */
    List<ChunkStatistics> listFileStatistics(Column column) {
        return fileStatisticsByColumn
                .computeIfAbsent(
                        column,
                        _ -> FILE_STATISTICS.register(
                                () -> files.fileStatistics().unpackColumn(column)))
                .get();
    }

    /** Returns the indexes of the splits that neither {@code filter} nor {@code buckets} excludes, and adds their rows to {@code estimate}. */
    BitSet findCandidates(BoundsFilter filter, @Nullable BucketFilter buckets, RowEstimate estimate) {
        int[] rowCounts = files.splitRowCounts();
        BitSet splits = new BitSet();
        BitSet fileIndexes = filePruner.findCandidates(filter);
        for (int index = fileIndexes.nextSetBit(0);
                buckets != null && index >= 0;
                index = fileIndexes.nextSetBit(index + 1)) {
            fileIndexes.set(index, buckets.mayMatch(files.distributions().get(index)));
        }
        BitRanges.forEachRange(fileIndexes, (firstFile, endFile) -> {
            int start = files.firstSplitIndexes()[firstFile];
            int end = files.firstSplitIndexes()[endFile];
            splits.set(start, end);
            estimate.unsampledSplitCount += end - start;
            estimate.unsampledRowCount += PartIndex.sumRange(rowCounts, start, end);
        });
        BitSet sampledCandidates = splits.isEmpty() ? splits : samplePruner.findCandidates(filter);
        for (int index = 0; index < sampledSplits.size(); index++) {
            SampledSplit split = sampledSplits.get(index);
            if (splits.get(split.splitIndex())) {
                estimate.unsampledSplitCount--;
                estimate.unsampledRowCount -= rowCounts[split.splitIndex()];
                estimate.sampleWeight += split.weight();
                if (sampledCandidates.get(index)) {
                    estimate.sampledRowCount += rowCounts[split.splitIndex()];
                    estimate.candidateWeight += split.weight();
                } else {
                    splits.clear(split.splitIndex());
                }
            }
        }
        return splits;
    }
}
