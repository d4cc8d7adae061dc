package dev.zaffre.table.metadata;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.Manifest.SampledSplit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A manifest in stored format 3: one blob, which lists Parquet files. */
public record Format3Manifest(TableSchema schema, int replicaCount, List<Entry> entries, List<SampledSplit> sample) {
    record Entry(
            long fileId,
            String name,
            long size,
            List<String> workerIds,
            List<Integer> splitRowCounts,
            Map<String, ChunkStatistics> statistics) {}

    List<ManifestMigration.Format4Entry> convertEntries() {
        long splitCount = entries.stream()
                .mapToLong(entry -> entry.splitRowCounts().size())
                .sum();
        double rate = splitCount == 0 ? 1 : (double) sample.size() / (double) splitCount;
        Map<Long, List<SampledSplit>> samplesByFileId = sample.stream()
                .map(split -> new SampledSplit(split.key(), retainBounds(split.statistics())))
                .collect(Collectors.groupingBy(split -> split.key().fileId()));
        return entries.stream()
                .map(entry -> new ManifestMigration.Format4Entry(
                        entry.fileId(),
                        entry.name(),
                        entry.size(),
                        entry.workerIds(),
                        entry.splitRowCounts(),
                        retainBounds(entry.statistics()),
                        new FileSample(rate, samplesByFileId.getOrDefault(entry.fileId(), List.of())),
                        List.of(),
                        true))
                .toList();
    }

    /** Discards the counts of NULLs, which some Parquet writers get wrong. The bounds serve only for estimates. */
    private Map<String, ChunkStatistics> retainBounds(Map<String, ChunkStatistics> statistics) {
        Map<String, ChunkStatistics> bounds = new LinkedHashMap<>();
        for (Column column : Manifest.listStoredColumns(schema.columns())) {
            ChunkStatistics stored = statistics.getOrDefault(column.name(), ChunkStatistics.UNKNOWN);
            bounds.put(column.name(), new ChunkStatistics(stored.minimum(), stored.maximum(), true, true));
        }
        return bounds;
    }
}
