package dev.zaffre.bench.history;

import org.jspecify.annotations.Nullable;

/** The arguments of a {@code table} command, apart from its files. */
public record ChangeRequest(
        Operation operation,
        String table,
        @Nullable String predicate,
        @Nullable String requestId) {
    public enum Operation {
        ADD,
        REPLACE,
        DROP,
        APPEND,
        DELETE,
        /** The {@code predicate} has the statements of a SQL transaction, separated by semicolons. */
        TRANSACTION
    }

    public ChangeRequest(Operation operation, String table) {
        this(operation, table, null, null);
    }
}
