package dev.zaffre.protocol.postgres;

import dev.zaffre.common.SqlState;
import dev.zaffre.protocol.postgres.Command.Declare;
import dev.zaffre.storage.postgres.PostgresException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, for a query, the position in its result. A cursor is a named portal. */
final class Portal implements AutoCloseable {
    private final PreparedStatement statement;
    private final List<@Nullable Object> values;
    private final Formats formats;
    private final long valueByteCount;
    private @Nullable ResultCursor result;
    private long fetchedRowCount;
    private boolean isHoldable;
    private boolean isHeld;
    private boolean isMerged;

    Portal(PreparedStatement statement, List<@Nullable Object> values, Formats formats, long valueByteCount) {
        this.statement = statement;
        this.values = values;
        this.formats = formats;
        this.valueByteCount = valueByteCount;
    }

    /** Returns the cursor that {@code declare} defines, with the parameter values of this portal. */
    Portal createCursor(Declare declare) {
        Portal cursor = new Portal(
                statement.copyWithQuery(declare.query()),
                values,
                declare.isBinary() ? Formats.BINARY : Formats.TEXT,
                valueByteCount);
        cursor.isHoldable = declare.isHoldable();
        return cursor;
    }

    PreparedStatement getStatement() {
        return statement;
    }

    Formats getFormats() {
        return formats;
    }

    long getByteCount() {
        return statement.getByteCount()
                + valueByteCount
                + (long) Integer.BYTES * formats.binaryFlags().size();
    }

    /** Returns the rows that a FETCH has sent before it was suspended. */
    long getFetchedRowCount() {
        return fetchedRowCount;
    }

    void addFetchedRows(long rowCount) {
        fetchedRowCount += rowCount;
    }

    /** Adds the step after which the portal has its result. */
    void startQuery(QueryRunner runner) {
        close();
        runner.startQuery(statement.getCommand(), values, statement.getLiteralZone(), started -> result = started);
    }

    /** Returns the values for an {@link InsertBatch}, which executes this portal. */
    List<@Nullable Object> takeValues() {
        isMerged = true;
        return values;
    }

    boolean isStarted() {
        return result != null || isMerged;
    }

    ResultCursor getResult() {
        if (result == null) {
            throw new PostgresException(SqlState.INVALID_CURSOR_NAME, "The portal has no running query");
        }
        return result;
    }

    /** Returns whether the portal stays open: a cursor WITH HOLD does, once its own transaction has committed. */
    boolean retainAfterTransaction(boolean isCommitted) {
        isHeld |= isHoldable && isCommitted;
        return isHeld;
    }

    @Override
    public void close() {
        if (result != null) {
            result.close();
        }
    }
}
