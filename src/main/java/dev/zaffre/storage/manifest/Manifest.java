package dev.zaffre.storage.manifest;

import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.List;
import java.util.Map;

/**
 * One immutable version of a table, with its files in table order.
 *
 * @param replicaCount the copies that each file is meant to have
 */
public record Manifest(TableSchema schema, int replicaCount, List<Entry> entries) {
    /**
     * One file.
     *
     * @param workerIds the workers that the file was assigned to; only their reports say which of them hold it
     * @param statistics by column name, then by split
     */
    public record Entry(
            DataFile file,
            List<String> workerIds,
            List<Integer> splitRowCounts,
            Map<String, List<ChunkStatistics>> statistics) {

        public Entry withWorkerIds(List<String> newWorkerIds) {
            return new Entry(file, newWorkerIds, splitRowCounts, statistics);
        }
    }

    /** Returns the manifest of a table whose files could not be imported. */
    public static Manifest ofFailure(String tableName, String failure) {
        String version = ContentHash.compute(tableName + '\0' + failure);
        return new Manifest(new TableSchema(tableName, version, List.of(), 0, null, failure), 1, List.of());
    }

    /** Returns the version of a table that consists of {@code files}. */
    public static String computeVersion(List<DataFile> files) {
        return ContentHash.compute(files.stream().map(DataFile::id).toList().toString());
    }
}
