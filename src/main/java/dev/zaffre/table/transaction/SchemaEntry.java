package dev.zaffre.table.transaction;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A schema other than {@code public}, which has no entry.
 *
 * @param coordinator for a temporary schema, the process that has its session
 */
public record SchemaEntry(
        String owner,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Host coordinator) {
    public record Host(String nodeId, long incarnation) {}
}
