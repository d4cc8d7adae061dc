package dev.zaffre.storage.manifest;

import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One immutable version of a table, with its files in table order. The block checksums and the statistics of every split
 * are not here, but in the {@link FileIndex} beside each copy.
 *
 * @param replicaCount the copies that each file is meant to have
 * @param sample the statistics of the splits that {@link #selectSample} returns
 */
public record Manifest(TableSchema schema, int replicaCount, List<Entry> entries, List<SampledSplit> sample) {
    public static final int MAX_SAMPLE_SIZE = 8_192;

    /**
     * One file; see {@link DataFile} for its id and name.
     *
     * @param workerIds the workers that the file was assigned to; only their reports say which of them hold it
     * @param statistics of the whole file, by column name
     */
    public record Entry(
            long fileId,
            String name,
            long size,
            List<String> workerIds,
            List<Integer> splitRowCounts,
            Map<String, ChunkStatistics> statistics) {

        public Entry withWorkerIds(List<String> newWorkerIds) {
            return new Entry(fileId, name, size, newWorkerIds, splitRowCounts, statistics);
        }
    }

    /** Identifies a split in every table version that has its file. */
    public record SplitKey(long fileId, int indexInFile) {}

    /** The {@code statistics} of one split, by column name. */
    public record SampledSplit(SplitKey key, Map<String, ChunkStatistics> statistics) {}

    /** Returns the manifest of a table whose files could not be imported. */
    public static Manifest ofFailure(String tableName, String failure) {
        String version = ContentHash.compute(tableName + '\0' + failure);
        return new Manifest(new TableSchema(tableName, version, List.of(), 0, null, failure), 1, List.of(), List.of());
    }

    /** Returns the version of a table that consists of {@code entries}. */
    public static String computeVersion(List<Entry> entries) {
        return ContentHash.compute(entries.stream().map(Entry::fileId).toList().toString());
    }

    /**
     * Returns one split from each of up to {@link #MAX_SAMPLE_SIZE} equal ranges of the table. Its offset in the range is
     * random, because a fixed stride could select the same date in every shard.
     */
    public static List<SplitKey> selectSample(List<Entry> entries) {
        long splitCount = entries.stream()
                .mapToLong(entry -> entry.splitRowCounts().size())
                .sum();
        long sampleSize = Math.min(splitCount, MAX_SAMPLE_SIZE);
        Random random = new Random(splitCount);
        List<SplitKey> keys = new ArrayList<>();
        int fileIndex = 0;
        long firstSplitId = 0;
        for (long range = 0; range < sampleSize; range++) {
            long splitId = random.nextLong(range * splitCount / sampleSize, (range + 1) * splitCount / sampleSize);
            while (splitId
                    >= firstSplitId + entries.get(fileIndex).splitRowCounts().size()) {
                firstSplitId += entries.get(fileIndex++).splitRowCounts().size();
            }
            keys.add(new SplitKey(entries.get(fileIndex).fileId(), (int) (splitId - firstSplitId)));
        }
        return keys;
    }

    public Manifest withEntries(List<Entry> newEntries) {
        return new Manifest(schema, replicaCount, newEntries, sample);
    }

    public Manifest withSample(List<SampledSplit> newSample) {
        return new Manifest(schema, replicaCount, entries, newSample);
    }
}
