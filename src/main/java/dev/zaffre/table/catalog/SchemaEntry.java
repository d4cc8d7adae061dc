package dev.zaffre.table.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A schema other than {@code public}, which has no entry.
 *
 * @param coordinator for a temporary schema, the process that has its session
 * @param id tells a permanent schema from a later one of its name; absent for one of cluster version 10
 */
public record SchemaEntry(
        String owner,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Host coordinator,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long id) {
    public record Host(String nodeId, long incarnation) {}

    public SchemaEntry(String owner, @Nullable Host coordinator) {
        this(owner, coordinator, null);
    }
}
