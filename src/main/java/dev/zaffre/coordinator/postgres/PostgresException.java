package dev.zaffre.coordinator.postgres;

import dev.zaffre.common.ZaffreException;
import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client as an ErrorResponse. */
final class PostgresException extends RuntimeException {
    private final SqlState state;

    PostgresException(SqlState state, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.state = state;
    }

    static PostgresException from(Throwable failure) {
        if (failure instanceof PostgresException converted) {
            return converted;
        }
        if (failure.getCause() instanceof PostgresException wrapped) {
            return wrapped;
        }
        ZaffreException error = ZaffreException.from(failure);
        return new PostgresException(SqlState.from(error), error.getCode() + ": " + error.getMessage(), error);
    }

    SqlState getState() {
        return state;
    }
}
