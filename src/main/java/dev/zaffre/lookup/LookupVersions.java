package dev.zaffre.lookup;

import java.util.List;
import java.util.Map;

/**
 * The data versions that a coordinator reads after a query began, and before it accepts a row of the attempt. A worker
 * whose cached rows have these versions needs no check of its own.
 *
 * @param versionsByTable one version for each shard
 */
public record LookupVersions(Map<String, List<String>> versionsByTable) {
    public static final LookupVersions NONE = new LookupVersions(Map.of());

    /** Returns an empty list if the table was not checked. */
    List<String> listVersions(String tableName) {
        return versionsByTable.getOrDefault(tableName, List.of());
    }
}
