package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.sql.binder.IncompleteRow;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.queries}. Its JSON form is stored.
 *
 * @param submittedAt microseconds since 1970
 * @param clientMs the time from the last spooled row until the client closed the query
 * @param pid the {@code pg_backend_pid} of a PostgreSQL session
 */
public record QueryRecord(
        String queryId,
        String userName,
        String sql,
        State state,
        @Nullable ErrorCode errorCode,
        long submittedAt,
        double elapsedMs,
        double queuedMs,
        double cpuMs,
        long scannedBytes,
        long rowCount,
        @Nullable String errorMessage,
        String coordinatorId,
        double planningMs,
        double diskMs,
        double lookupMs,
        double clientMs,
        int retryCount,
        @Nullable Integer pid)
        implements IncompleteRow {
    private static final int MAX_MESSAGE_LENGTH = 500;

    /** Those of {@link QueryState}, and two that only the history has. */
    public enum State {
        QUEUED,
        RUNNING,
        SPOOLED,
        /** Spooled, and then closed or expired. */
        FINISHED,
        FAILED,
        CANCELLED,
        /** Not admitted, as BUSY. */
        REFUSED
    }

    public QueryRecord {
        errorMessage = errorMessage == null ? null : UserText.truncateText(errorMessage, MAX_MESSAGE_LENGTH);
    }

    /** Returns the record of a statement that has just failed before it became a query. */
    public static QueryRecord ofRefusal(
            String coordinatorId, User user, String sql, long submitNanos, ZaffreException cause) {
        long elapsedNanos = System.nanoTime() - submitNanos;
        return new QueryRecord(
                UUID.randomUUID().toString(),
                user.name(),
                UserText.truncateText(sql, Query.MAX_SQL_LENGTH),
                cause.getCode() == ErrorCode.BUSY ? State.REFUSED : State.FAILED,
                cause.getCode(),
                System.currentTimeMillis() * 1000 - elapsedNanos / 1000,
                Units.toMillis(elapsedNanos),
                0,
                0,
                0,
                0,
                cause.getMessage(),
                coordinatorId,
                0,
                0,
                0,
                0,
                0,
                null);
    }

    /** The workers report their work when they release a query. */
    @Override
    public Set<String> listUnknownComponents() {
        return state == State.RUNNING ? Set.of("cpuMs", "diskMs", "lookupMs", "scannedBytes") : Set.of();
    }

    public boolean isVisibleTo(User user) {
        return user.isAdministrator() || user.name().equals(userName);
    }
}
