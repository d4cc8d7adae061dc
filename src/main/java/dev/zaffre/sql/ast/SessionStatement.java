package dev.zaffre.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that acts on the transaction, settings, cursors or prepared statements of a session. */
public sealed interface SessionStatement extends Statement {
    record Begin(List<TransactionMode> modes) implements SessionStatement {}

    /** If it {@code isChained}, the next transaction starts at once, with the same modes. So it does after a {@link Rollback}. */
    record Commit(boolean isChained) implements SessionStatement {}

    record Rollback(boolean isChained) implements SessionStatement {}

    record Savepoint(String name) implements SessionStatement {}

    record ReleaseSavepoint(String name) implements SessionStatement {}

    record RollbackToSavepoint(String name) implements SessionStatement {}

    /** {@code isSessionDefault} is true for SET SESSION CHARACTERISTICS. */
    record SetTransaction(List<TransactionMode> modes, boolean isSessionDefault) implements SessionStatement {}

    /** Without a {@code value}, it restores the default. The items of a list are joined with a comma and a space. */
    record SetParameter(String name, @Nullable String value, boolean isLocal) implements SessionStatement {
        @Override
        public String getCommandName() {
            return "SET";
        }
    }

    /** Without a {@code name}, it resets all parameters. */
    record Reset(@Nullable String name) implements SessionStatement {}

    record DiscardAll() implements SessionStatement {}

    record DiscardTemp() implements SessionStatement {}

    /** Without a {@code name}, it removes all prepared statements. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    record DeclareCursor(String name, Query query, String queryText, boolean isBinary, boolean isHoldable)
            implements SessionStatement {}

    /** FETCH, or MOVE if it {@code discardsRows}. The {@code rowCount} of ALL is the largest long. */
    record Fetch(String cursorName, long rowCount, boolean discardsRows) implements SessionStatement {}

    /** Without a {@code name}, it closes all cursors. */
    record CloseCursor(@Nullable String name) implements SessionStatement {}

    record Unlisten() implements SessionStatement {}

    /** The name of each constant is its keywords. */
    enum TransactionMode {
        ISOLATION_LEVEL_READ_UNCOMMITTED,
        ISOLATION_LEVEL_READ_COMMITTED,
        ISOLATION_LEVEL_REPEATABLE_READ,
        ISOLATION_LEVEL_SERIALIZABLE,
        READ_ONLY,
        READ_WRITE,
        DEFERRABLE,
        NOT_DEFERRABLE
    }
}
