package dev.zaffre.worker;

import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.PeerMonitor;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Starts and releases attempts as coordinators ask, and releases those whose coordinator is lost. */
final class AttemptRegistry {
    private record Entry(WorkerAttempt attempt, Connection coordinator, Runnable onLeaseEnd) {}

    private final Transport transport;
    private final TaskHost host;
    private final DataServices services;
    private final MemoryAdmission admission;
    private final PeerMonitor monitor;
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();

    AttemptRegistry(
            Transport transport, TaskHost host, DataServices services, MemoryAdmission admission, PeerMonitor monitor) {
        this.transport = transport;
        this.host = host;
        this.services = services;
        this.admission = admission;
        this.monitor = monitor;
    }

    void registerHandlers() {
        transport.registerSyncHandler(ControlMessages.START, this::startAttempt);
        transport.registerHandler(
                ControlMessages.RELEASE,
                (_, release, _) -> releaseAttempt(release.attemptId()).thenApply(Response::of));
    }

    private Empty startAttempt(Connection coordinator, Start request) {
        int taskCount = request.groups().stream().mapToInt(TaskGroup::taskCount).sum();
        admission.reserve(taskCount, request.small());
        WorkerAttempt attempt;
        try {
            attempt = new WorkerAttempt(request, coordinator, services, host);
        } catch (RuntimeException e) {
            admission.release(taskCount);
            throw e;
        }
        var _ = attempt.getEnd().whenComplete((_, _) -> admission.release(taskCount));
        attempt.start(transport, monitor);
        Runnable onLeaseEnd = () -> {
            var _ = releaseAttempt(request.attemptId());
        };
        entries.put(request.attemptId(), new Entry(attempt, coordinator, onLeaseEnd));
        coordinator.addCloseListener(onLeaseEnd);
        return Empty.INSTANCE;
    }

    private CompletableFuture<Usage> releaseAttempt(String attemptId) {
        Entry entry = entries.remove(attemptId);
        if (entry == null) {
            host.discardFrames(attemptId);
            return CompletableFuture.completedFuture(new Usage(0));
        }
        entry.coordinator().removeCloseListener(entry.onLeaseEnd());
        return entry.attempt().release();
    }
}
