package dev.zaffre.table.placement;

import com.google.common.collect.Maps;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends a worker's state to its coordinators. The first report on a connection lists every file, and later ones the changes. */
final class Reporter {
    /** A starting coordinator gets the first reports of all workers at once. */
    private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    /** The queries of a coordinator without workers have all failed by then. */
    private static final Duration MAX_ABSENCE = Duration.ofMinutes(1);

    private final long startNanos = System.nanoTime();
    private final int coordinatorCount;
    private final Function<Connection, Report> createReport;
    /** Each future completes once the coordinator has responded, so that no report is built for one that is down. */
    private final Map<Connection, CompletableFuture<?>> coordinators = new ConcurrentHashMap<>();

    /** By node id, the last connection on which each coordinator has answered. */
    private final Map<String, Connection> recentCoordinators = new ConcurrentHashMap<>();

    /** {@code coordinatorCount} is the configured number. {@code createReport} returns the changes since its last call for a connection. */
    Reporter(int coordinatorCount, Function<Connection, Report> createReport) {
        this.coordinatorCount = coordinatorCount;

        this.createReport = createReport;
    }

    /** Reports to {@code coordinator} now, and includes it in later reports until the connection closes. */
    CompletableFuture<?> addCoordinator(Connection coordinator) {
        CompletableFuture<?> opened =
                coordinator.call(StorageMessages.OPEN_REPORTS, Empty.INSTANCE, FIRST_REPORT_TIMEOUT);
        if (coordinators.putIfAbsent(coordinator, opened) == null) {
            coordinator.addCloseListener(() -> coordinators.remove(coordinator));
        }
        return opened.thenCompose(_ -> sendReport(coordinator, FIRST_REPORT_TIMEOUT))
                .thenRun(() -> addRecentCoordinator(coordinator));
    }

    /** Returns whether {@code responders} are all coordinators that may have queries, also those that have disconnected. */
    boolean includesEveryCoordinator(Set<Connection> responders) {
        // Any configured coordinator may have been connected to the previous process of this worker.
        return responders.containsAll(recentCoordinators.values())
                && (responders.size() >= coordinatorCount || System.nanoTime() - startNanos > MAX_ABSENCE.toNanos());
    }

    /** Blocks for the responses; that of a coordinator that did not respond in time is absent. */
    Map<Connection, @Nullable Instructions> reportToAll() {
        return reportTo(coordinators);
    }

    /** Like {@link #reportToAll}, without the coordinators that have not responded yet, whose first report will list every file. */
    void reportToConnected() {
        var _ = reportTo(Maps.filterValues(coordinators, CompletableFuture::isDone));
    }

    private Map<Connection, @Nullable Instructions> reportTo(Map<Connection, CompletableFuture<?>> receivers) {
        Map<Connection, CompletableFuture<Instructions>> calls = new HashMap<>();
        receivers.forEach((coordinator, opened) -> calls.put(
                coordinator,
                opened.thenCompose(_ -> sendReport(coordinator, REPORT_TIMEOUT))
                        .orTimeout(REPORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)));
        Map<Connection, @Nullable Instructions> responses = new HashMap<>();
        calls.forEach((coordinator, call) -> responses.put(
                coordinator, call.handle((_, failure) -> failure == null).join() ? call.join() : null));
        return responses;
    }

    void closeConnections(String reason) {
        coordinators.keySet().forEach(coordinator -> coordinator.close(reason));
    }

    private void addRecentCoordinator(Connection coordinator) {
        String nodeId = coordinator.getPeer().nodeId();
        recentCoordinators.put(nodeId, coordinator);
        coordinator.addCloseListener(
                () -> CompletableFuture.delayedExecutor(MAX_ABSENCE.toNanos(), TimeUnit.NANOSECONDS)
                        .execute(() -> recentCoordinators.remove(nodeId, coordinator)));
    }

    /** The lock makes reports leave in the order in which they were taken. */
    private synchronized CompletableFuture<Instructions> sendReport(Connection coordinator, Duration timeout) {
        return coordinator.call(StorageMessages.REPORT, createReport.apply(coordinator), timeout);
    }
}
