package dev.zaffre.lookup.source;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for the changed keys of one shard of one table.
 *
 * @param keyType the type of the returned keys, as in {@link Projection#keyType}
 * @param start the position up to which the caller has the changes, or null if it has none
 * @param columns the columns of {@link Changes#rows}; empty for no rows
 * @param subscriberId identifies a caller, which gets the row of each change once although its requests overlap
 */
public record ChangeRequest(
        String tableName,
        Type keyType,
        int shardIndex,
        @Nullable StreamPosition start,
        List<Column> columns,
        long subscriberId) {
    /** Requests the keys alone. */
    public ChangeRequest(String tableName, Type keyType, int shardIndex, @Nullable StreamPosition start) {
        this(tableName, keyType, shardIndex, start, List.of(), 0);
    }

    public Projection getProjection() {
        return new Projection(tableName, keyType, columns);
    }
}
