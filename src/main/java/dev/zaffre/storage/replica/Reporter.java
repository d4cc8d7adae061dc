package dev.zaffre.storage.replica;

import dev.zaffre.storage.replica.StorageMessages.Instructions;
import dev.zaffre.storage.replica.StorageMessages.Report;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a worker's state to its coordinators. Each report is complete, so the last one to arrive is the truth. */
final class Reporter {
    /** A first report may have to wait while the coordinator copies the manifests. */
    private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    private final Supplier<Report> reportSupplier;
    private final Set<Connection> coordinators = ConcurrentHashMap.newKeySet();

    Reporter(Supplier<Report> reportSupplier) {
        this.reportSupplier = reportSupplier;
    }

    /** Reports to {@code coordinator} now, and includes it in later reports until the connection closes. */
    CompletableFuture<Instructions> addCoordinator(Connection coordinator) {
        if (coordinators.add(coordinator)) {
            coordinator.addCloseListener(() -> coordinators.remove(coordinator));
        }
        return sendReport(coordinator, FIRST_REPORT_TIMEOUT);
    }

    /** Blocks for the responses; that of a coordinator that did not respond in time is absent. */
    Map<Connection, @Nullable Instructions> reportToAll() {
        Map<Connection, CompletableFuture<Instructions>> calls = new HashMap<>();
        coordinators.forEach(coordinator -> calls.put(coordinator, sendReport(coordinator, REPORT_TIMEOUT)));
        Map<Connection, @Nullable Instructions> responses = new HashMap<>();
        calls.forEach((coordinator, call) -> responses.put(
                coordinator, call.handle((_, failure) -> failure == null).join() ? call.join() : null));
        return responses;
    }

    /** The lock makes reports leave in the order in which they were taken. */
    private synchronized CompletableFuture<Instructions> sendReport(Connection coordinator, Duration timeout) {
        return coordinator.call(StorageMessages.REPORT, reportSupplier.get(), timeout);
    }
}
