package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a table. The block checksums and the statistics of every split are not here, but in the
 * {@link FileIndex} beside each copy.
 *
 * @param replicaCount the copies that each file is meant to have
 * @param isModified whether rows were appended or deleted since the table was added or replaced
 * @param parts the files in table order; consecutive versions share the parts that a change does not touch
 */
public record Manifest(
        TableSchema schema,
        int replicaCount,
        TableProperties properties,
        boolean isModified,
        List<ManifestPart> parts,

        List<ColumnUnit> durationUnits,

        LoadHistory loadHistory) {

    public Manifest(
            TableSchema schema,
            int replicaCount,
            List<String> clusteringKey,
            boolean isModified,
            List<ManifestPart> parts) {
        this(
                schema,
                replicaCount,
                TableProperties.NONE.withClusteringKey(clusteringKey),
                isModified,
                parts,
                List.of(),
                LoadHistory.EMPTY);
    }

    /**
     * One file; see {@link DataFile} for its id and name.
     *
     * @param workerIds the workers that the file was assigned to; only their reports say which of them hold it
     * @param statistics of the whole file, by column name; a column that is absent is NULL in every row
     * @param isParquet whether it is a file of stored format 3, and not a segment file
     */
    public record Entry(
            long fileId,
            String name,
            long size,
            List<String> workerIds,
            List<Integer> splitRowCounts,
            Map<String, ChunkStatistics> statistics,
            FileSample sample,

            boolean isParquet,
            Lineage lineage,
            FileDistribution distribution) {
        /** The stored statistics of a Parquet file are its writer's, and may be incorrect. */
        public Entry {
            if (isParquet) {
                statistics = ChunkStatistics.createUnknown(statistics.keySet());
            }
        }

        public Entry(
                long fileId,
                String name,
                long size,
                List<String> workerIds,
                List<Integer> splitRowCounts,
                Map<String, ChunkStatistics> statistics) {
            this(
                    fileId,
                    name,
                    size,
                    workerIds,
                    splitRowCounts,
                    statistics,
                    FileSample.EMPTY,
                    false,
                    Lineage.NONE,
                    FileDistribution.NONE);
        }

        public long countRows() {
            return splitRowCounts.stream().mapToLong(Integer::longValue).sum();
        }

        public Entry withWorkerIds(List<String> newWorkerIds) {
            return new Entry(
                    fileId,
                    name,
                    size,
                    newWorkerIds,
                    splitRowCounts,
                    statistics,
                    sample,
                    isParquet,
                    lineage,
                    distribution);
        }

        public Entry withStatistics(Map<String, ChunkStatistics> newStatistics, FileSample newSample) {
            return new Entry(
                    fileId,
                    name,
                    size,
                    workerIds,
                    splitRowCounts,
                    newStatistics,
                    newSample,
                    isParquet,
                    lineage,
                    distribution);
        }

        public Entry withLineage(Lineage newLineage) {
            return new Entry(
                    fileId,
                    name,
                    size,
                    workerIds,
                    splitRowCounts,
                    statistics,
                    sample,
                    isParquet,
                    newLineage,
                    distribution);
        }

        public Entry withDistribution(FileDistribution newDistribution) {
            return new Entry(
                    fileId,
                    name,
                    size,
                    workerIds,
                    splitRowCounts,
                    statistics,
                    sample,
                    isParquet,
                    lineage,
                    newDistribution);
        }

        public AssignedFile toAssignedFile() {
            return new AssignedFile(fileId, size, workerIds);
        }
    }

    /** Identifies a split in every table version that has its file. */
    public record SplitKey(long fileId, int indexInFile) {}

    /** The {@code statistics} of one split, by column name. */
    public record SampledSplit(SplitKey key, Map<String, ChunkStatistics> statistics) {}

    /** Returns the manifest of a new table. */
    public static Manifest of(TableSchema schema, int replicaCount, List<Entry> entries) {
        return new Manifest(schema, replicaCount, List.of(), false, List.of()).withEntries(entries);
    }

    /** Returns the manifest of a table whose files could not be imported. */
    public static Manifest ofFailure(String tableName, String failure) {
        String version = ContentHash.compute(tableName + '\0' + failure);
        return of(new TableSchema(tableName, version, List.of(), 0, null, failure), 1, List.of());
    }

    /** Returns the version of a table that consists of {@code entries}. */
    public static String computeVersion(List<Entry> entries) {
        return ContentHash.compute(entries.stream().map(Entry::fileId).toList().toString());
    }

    public static long countRows(Collection<Entry> entries) {
        return entries.stream().mapToLong(Entry::countRows).sum();
    }

    /** Returns those of {@code columns} that have a supported type. */
    public static List<Column> listStoredColumns(List<TableColumn> columns) {
        return columns.stream()
                .filter(column -> column.type() != null)
                .map(column -> new Column(column.name(), requireNonNull(column.type())))
                .toList();
    }

    /** Decodes all files, in table order. A large table takes seconds, and a kilobyte of heap for each file. */
    public List<Entry> entries() {
        return parts.stream().flatMap(part -> part.entries().stream()).toList();
    }

    public Manifest withEntries(List<Entry> entries) {
        return withParts(ManifestPart.partitionEntries(entries, listStoredColumns(schema.columns())));
    }

    /** Returns a scope of the table that has only its {@code files}, for a plan to read. */
    public Manifest selectFiles(List<Entry> files) {
        return TableScope.createManifest(this, withEntries(files).parts(), countRows(files))
                .withLoadHistory(LoadHistory.EMPTY);
    }

    public Manifest withParts(List<ManifestPart> newParts) {
        return new Manifest(schema, replicaCount, properties, isModified, newParts, durationUnits, loadHistory);
    }

    public Manifest withReplicaCount(int newReplicaCount) {
        return new Manifest(schema, newReplicaCount, properties, isModified, parts, durationUnits, loadHistory);
    }

    /** Returns the hash distribution, unless an append may have changed the type, and so the hashes, of one of its columns. */
    public TableProperties.@Nullable Distribution findHashDistribution() {
        TableProperties.Distribution distribution = properties.distribution();
        return distribution != null
                        && distribution.usesHash()
                        && !(isModified
                                && properties.hasRegainableHashType()
                                && properties.layoutId() < TableProperties.MIN_STABLE_LAYOUT_ID)
                        && Streams.zip(
                                        distribution.columns().stream(),
                                        distribution.hashedTypes().stream(),
                                        Column::new)
                                .allMatch(listStoredColumns(schema.columns())::contains)
                ? distribution
                : null;
    }

    public List<String> clusteringKey() {
        return properties.clusteringKey();
    }

    public Manifest withClusteringKey(List<String> newKey) {
        return withProperties(properties.withClusteringKey(newKey));
    }

    public Manifest withLoadHistory(LoadHistory newHistory) {
        return new Manifest(schema, replicaCount, properties, isModified, parts, durationUnits, newHistory);
    }

    public Manifest withProperties(TableProperties newProperties) {
        return new Manifest(schema, replicaCount, newProperties, isModified, parts, durationUnits, loadHistory);
    }

    public Manifest withDurationUnits(List<ColumnUnit> newUnits) {
        return new Manifest(schema, replicaCount, properties, isModified, parts, newUnits, loadHistory);
    }
}
