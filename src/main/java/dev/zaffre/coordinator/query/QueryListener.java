package dev.zaffre.coordinator.query;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;

/** Learns of each statement of a {@link QueryRegistry}. Its methods run on the statement's path, so they only enqueue. */
public interface QueryListener {
    QueryListener NONE = new QueryListener() {};

    default void handleAdmission(Query query) {}

    /** {@code cause} has ended a statement during its planning or its admission. */
    default void handleRefusal(User user, String sql, long submitNanos, ZaffreException cause) {}
}
