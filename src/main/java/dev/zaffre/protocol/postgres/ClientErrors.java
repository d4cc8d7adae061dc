package dev.zaffre.protocol.postgres;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.postgres.PostgresException;

/** Converts each failure to the error that a client sees. */
final class ClientErrors {
    private ClientErrors() {}

    static PostgresException convertFailure(Throwable failure) {
        if (failure instanceof PostgresException converted) {
            return converted;
        }
        if (failure.getCause() instanceof PostgresException wrapped) {
            return wrapped;
        }
        ZaffreException error = ZaffreException.from(failure);
        return new PostgresException(error.getSqlState(), error.getCode() + ": " + error.getMessage(), error);
    }
}
