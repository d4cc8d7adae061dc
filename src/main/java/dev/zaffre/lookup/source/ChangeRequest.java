package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Type;
import org.jspecify.annotations.Nullable;

/**
 * A request for the changed keys of one shard of one table.
 *
 * @param keyType the type of the returned keys, as in {@link Projection#keyType}
 * @param start the position up to which the caller has the changes, or null if it has none
 */
public record ChangeRequest(
        String tableName,
        Type keyType,
        int shardIndex,
        @Nullable StreamPosition start) {}
