package dev.zaffre.storage.postgres;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client as an ErrorResponse. */
public final class PostgresException extends RuntimeException {
    /** On an error from this routine of PostgreSQL, pgjdbc and asyncpg prepare their statement again. */
    private static final String REVALIDATION_ROUTINE = "RevalidateCachedQuery";

    private final SqlState state;
    private @Nullable String routine;

    public PostgresException(SqlState state, String message) {
        this(state, message, null);
    }

    public PostgresException(SqlState state, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.state = state;
    }

    public static PostgresException createStaleStatementError(String reason) {
        PostgresException error = new PostgresException(
                SqlState.FEATURE_NOT_SUPPORTED, reason + "; prepare the statement again, or cast its parameters");
        error.routine = REVALIDATION_ROUTINE;
        return error;
    }

    /** Returns this failure for a statement that has no PostgreSQL session. */
    public ZaffreException toZaffreException() {
        return new ZaffreException(
                state == SqlState.FEATURE_NOT_SUPPORTED ? ErrorCode.UNSUPPORTED : ErrorCode.INVALID_VALUE,
                String.valueOf(getMessage()));
    }

    public Optional<String> getRoutine() {
        return Optional.ofNullable(routine);
    }

    public SqlState getState() {
        return state;
    }
}
