package dev.zaffre.table.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.zaffre.table.backup.BackupMessages.Summary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One backup: a version of the catalog, and all that it refers to. It is a stored format.
 *
 * @param clusterVersion that of the formats of its entries, blobs and files
 * @param valuesByKey the entries in the form of the catalog's log
 * @param origin absent before cluster version 11
 */
record BackupRoot(
        Summary summary,
        int clusterVersion,
        Map<String, String> valuesByKey,
        List<String> blobIds,
        List<Long> fileIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupOrigin origin) {}
