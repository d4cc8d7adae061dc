package dev.zaffre.storage;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.ManifestIndex;
import dev.zaffre.storage.manifest.SchemaMerger;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * How Parquet files become files of a table.
 *
 * @param clusteringKey the columns by which the rows of each file are sorted
 * @param knownColumns columns that the table has already, which decide how partition directories are read
 * @param salt is mixed into the file ids unless it is 0, so that a table can have the same content twice
 * @param isBackground whether queries may be reading the table, so that the conversion leaves them most of the cores
 * @param outerPartitions the {@link PartitionPaths#listOuterDirectories} of the source that name a partition column of the table
 * @param earlierOuterPartitions the other values that {@code outerPartitions} may have had in an earlier attempt
 * @param legacyPrefixes see {@link PartitionPaths#listLegacyPrefixes}
 */
public record ImportOptions(
        List<String> clusteringKey,
        List<Column> knownColumns,
        long salt,
        boolean isBackground,
        List<String> outerPartitions,
        List<List<String>> earlierOuterPartitions,
        List<String> legacyPrefixes) {
    private static final int CORES_PER_BACKGROUND_THREAD = 4;

    static ImportOptions forNewTable(List<String> clusteringKey) {
        return new ImportOptions(clusteringKey, List.of(), 0, false, List.of(), List.of(), List.of());
    }

    static ImportOptions forReplacement(List<String> clusteringKey) {
        return new ImportOptions(clusteringKey, List.of(), 0, true, List.of(), List.of(), List.of());
    }

    static ImportOptions forAppend(ManifestIndex table, Path source) {
        Manifest manifest = table.getManifest();
        List<Column> columns = Manifest.listStoredColumns(manifest.schema().columns());
        List<String> candidates = PartitionPaths.listOuterDirectories(source, columns);
        List<String> outerPartitions = candidates.stream()
                .filter(directory -> PartitionPaths.namesPartitionColumn(directory, manifest))
                .toList();
        return new ImportOptions(
                manifest.clusteringKey(),
                columns,
                createSalt(),
                true,
                outerPartitions,
                Sets.powerSet(new LinkedHashSet<>(candidates)).stream()
                        .map(List::copyOf)
                        .filter(subset -> !subset.equals(outerPartitions))
                        .toList(),
                AppendIdentity.hasLegacyAppends(table)
                        ? PartitionPaths.listLegacyPrefixes(source, columns)
                        : List.of());
    }

    ImportOptions withKnownColumns(List<Column> columns) {
        return new ImportOptions(
                clusteringKey, columns, salt, isBackground, outerPartitions, earlierOuterPartitions, legacyPrefixes);
    }

    boolean isAppend() {
        return salt != 0;
    }

    int getThreadCount() {
        return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), isBackground ? CORES_PER_BACKGROUND_THREAD : 1);
    }

    static long createSalt() {
        return new SecureRandom().nextLong() | 1;
    }

    /** Returns {@code clusteringKey} in the spelling of {@code columns}. Throws INVALID_REQUEST if they lack one of it. */
    static List<String> resolveClusteringKey(String tableName, List<String> clusteringKey, List<Column> columns) {
        List<String> names = Lists.transform(columns, Column::name);
        return clusteringKey.stream()
                .map(name -> SchemaMerger.findName(names, name)
                        .orElseThrow(() -> new ZaffreException(
                                ErrorCode.INVALID_REQUEST,
                                "Cannot cluster table %s by '%s': its columns of a supported type are %s"
                                        .formatted(tableName, name, names))))
                .distinct()
                .toList();
    }
}
