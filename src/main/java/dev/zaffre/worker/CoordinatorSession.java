package dev.zaffre.worker;

import dev.zaffre.common.Futures;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.ViewId;
import dev.zaffre.transport.Connection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A worker's connection to one coordinator process, and the views and file groups that it has fetched on it. */
final class CoordinatorSession {
    /** Attempts on the previous view may still be on their way. */
    private static final int RETAINED_VIEW_COUNT = 2;

    private final Connection connection;
    private final HeldGroups groups;
    private final Map<Long, CompletableFuture<WorkerView>> viewsById = new ConcurrentHashMap<>();

    /** Only the event loop of {@link #connection} accesses it. */
    private boolean hasContact = true;

    CoordinatorSession(Connection connection) {
        this.connection = connection;
        groups = new HeldGroups(connection);
    }

    Connection getConnection() {
        return connection;
    }

    /** Records whether messages arrive from the coordinator, and returns the previous value. */
    boolean exchangeContact(boolean hasContactNow) {
        boolean hadContact = hasContact;
        hasContact = hasContactNow;
        return hadContact;
    }

    CompletableFuture<WorkerView> getView(long viewId) {
        return Futures.getOrFetch(viewsById, viewId, () -> fetchView(viewId));
    }

    /** Removes outdated views. */
    void evictViews() {
        long newestId =
                viewsById.keySet().stream().mapToLong(Long::longValue).max().orElse(0);
        viewsById.keySet().removeIf(id -> id <= newestId - RETAINED_VIEW_COUNT);
    }

    private CompletableFuture<WorkerView> fetchView(long viewId) {
        return connection
                .call(ControlMessages.GET_MEMBERS, new ViewId(viewId), ControlMessages.CALL_TIMEOUT)
                .thenApply(members -> new WorkerView(members, groups));
    }
}
