package dev.zaffre.table.write;

import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Set;

/**
 * The table that a write stores files for.
 *
 * @param isNewTable false for an append or a rewrite
 * @param allowsTail whether a small append may skip the shuffle
 * @param existingSplitCount decides, with the new splits, which share of them the manifest samples
 */
public record WriteTarget(
        String tableName,
        TableProperties properties,
        boolean isNewTable,
        boolean allowsTail,
        long existingSplitCount,
        int replicaCount,
        Set<String> drainedWorkerIds) {
    public static WriteTarget forNewTable(
            String tableName, TableProperties properties, int replicaCount, Set<String> drainedWorkerIds) {
        return new WriteTarget(tableName, properties, true, false, 0, replicaCount, drainedWorkerIds);
    }

    public static WriteTarget forExistingTable(TableVersion table, Set<String> drainedWorkerIds) {
        Manifest manifest = table.getManifest();
        return new WriteTarget(
                manifest.schema().name(),
                manifest.properties(),
                false,
                !Compaction.isTailAtLimit(table.getIndex()),
                table.getAllSplits().size(),
                manifest.replicaCount(),
                drainedWorkerIds);
    }

    /** Returns whether {@code rowCount} new rows are distributed at once. A smaller append joins the table's tail. */
    public boolean requiresShuffle(long rowCount) {
        return properties.requiresShuffle() && (!allowsTail || rowCount >= properties.fileRowCount());
    }

    /** Returns whether {@code rowCount} new rows are sorted by a dimension's columns. A small append does not wait for its image. */
    boolean joinsDimension(long rowCount) {
        return properties.clusterJoin() != null && (isNewTable || !properties.isSmallFile(rowCount));
    }

    public WriteTarget withProperties(TableProperties newProperties) {
        return new WriteTarget(
                tableName, newProperties, isNewTable, allowsTail, existingSplitCount, replicaCount, drainedWorkerIds);
    }
}
