package dev.zaffre.table.backup;

import dev.zaffre.table.backup.BackupMessages.Summary;
import java.util.List;
import java.util.Map;

/**
 * One backup: a version of the catalog, and all that it refers to. It is a stored format.
 *
 * @param clusterVersion that of the formats of its entries, blobs and files
 * @param valuesByKey the entries in the form of the catalog's log
 */
record BackupRoot(
        Summary summary,
        int clusterVersion,
        Map<String, String> valuesByKey,
        List<String> blobIds,
        List<Long> fileIds) {}
