package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;

/** Ends the queries that are open when their coordinator stops. Clients see it as a lost connection. */
public final class CoordinatorStoppedException extends ZaffreException {
    public CoordinatorStoppedException() {
        super(ErrorCode.CANCELLED, SqlState.ADMIN_SHUTDOWN, "The coordinator is stopping");
    }
}
