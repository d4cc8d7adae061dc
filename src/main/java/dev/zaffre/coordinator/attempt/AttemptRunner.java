package dev.zaffre.coordinator.attempt;

import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptIds;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.transport.HandlerRegistry;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the attempts of a coordinator, and routes lost workers and the failures that workers report to their groups. */
public final class AttemptRunner {
    private record Registration(AttemptGroup group, int attemptIndex, BitSet workerIndexes) {}

    private final RootTask.Factory rootTasks;
    private final BarrierPrefetcher lookupBarriers;
    private final long incarnation;
    private final AtomicLong attemptCount = new AtomicLong();
    private final Map<String, Registration> registrationsById = new ConcurrentHashMap<>();
    private final StartFlusher startFlusher;
    private volatile FinishedAttempts finishedAttempts = FinishedAttempts.NONE;

    /** {@code incarnation} is that of the coordinator. */
    public AttemptRunner(
            HandlerRegistry transport,
            long incarnation,
            StartFlusher startFlusher,
            RootTask.Factory rootTasks,
            BarrierPrefetcher lookupBarriers,
            Membership membership) {
        this.lookupBarriers = lookupBarriers;
        this.rootTasks = rootTasks;
        this.incarnation = incarnation;
        this.startFlusher = startFlusher;
        membership.setFinishedAttempts(() -> finishedAttempts);
        membership.addLossListener(worker -> registrationsById
                .values()
                .forEach(registration -> registration
                        .group()
                        .handleLoss(registration.attemptIndex(), registration.workerIndexes(), worker)));
        transport.registerHandler(ControlMessages.FAILURE, (reporter, failure, _) -> {
            Registration registration = registrationsById.get(failure.attemptId());
            if (registration != null) {
                registration.group().handleReport(registration.attemptIndex(), reporter, failure);
            }
        });
        transport.registerHandler(ControlMessages.HEAP_REPORT, (reporter, report, _) -> {
            Registration registration = registrationsById.get(report.attemptId());
            if (registration != null) {
                registration
                        .group()
                        .getRetries()
                        .recordHeapReport(reporter.getPeer().nodeId());
            }
        });
        transport.registerSyncHandler(ControlMessages.FIND_ENDED, (_, request) -> findEndedAttempts(request));
    }

    public StartFlusher getStartFlusher() {
        return startFlusher;
    }

    /** Creates the attempt {@code attemptIndex} of {@code group}. The caller passes it to {@link #releaseAttempt}. */
    Attempt createAttempt(
            AttemptGroup group,
            int attemptIndex,
            AttemptPlacement placement,
            AttemptSpec spec,
            Attempt.SinkFactory sinks) {
        Attempt attempt = new Attempt(
                incarnation,
                attemptCount.incrementAndGet(),
                finishedAttempts,
                placement,
                spec,
                group.getPrimaryInputs(),
                rootTasks,
                sinks);
        if (BarrierPrefetcher.isBarrierPushed(
                attempt.getWorkerIndexes(), placement.dispatchSpec().getGrid().workerCount())) {
            lookupBarriers.pushBarriers(spec.layout().fragments(), spec.workload());
        }
        attempt.recordLaunch(group.getQueryId());
        group.getRetries().recordAttempt(attempt.getId());
        registrationsById.put(attempt.getId(), new Registration(group, attemptIndex, attempt.getWorkerIndexes()));
        return attempt;
    }

    CompletableFuture<Usage> releaseAttempt(Attempt attempt) {
        registrationsById.remove(attempt.getId());
        return attempt.release(this::tryRecordFinish);
    }

    private synchronized boolean tryRecordFinish(long attemptNumber) {
        boolean isRecent = finishedAttempts.canAdd(attemptNumber);
        if (isRecent) {
            finishedAttempts = finishedAttempts.add(attemptNumber);
        }
        return isRecent;
    }

    private AttemptIds findEndedAttempts(AttemptIds request) {
        return new AttemptIds(request.attemptIds().stream()
                .filter(id -> !registrationsById.containsKey(id))
                .toList());
    }
}
