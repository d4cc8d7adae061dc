package dev.zaffre.coordinator.attempt;

import com.google.common.collect.Comparators;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Timeouts;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.HedgingMode;
import dev.zaffre.coordinator.stage.ExecutionServices;
import dev.zaffre.coordinator.stage.PlanMonitor;
import dev.zaffre.coordinator.stage.QueryScope;
import dev.zaffre.coordinator.stage.RetryPolicy;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A primary attempt and its backups on the cluster. The thread that calls {@link #run} drives their {@link AttemptRace};
 * other threads only add events.
 */
public final class AttemptGroup implements AttemptRace.Cluster {
    /** A hedged attempt with a result of up to this size commits only when that result is complete. */
    private static final long COMMIT_BUFFER_SIZE = 256 << 10;

    /** With {@link HedgingMode#ALWAYS}, half of the primary root tasks start this late, so that their backups commit. */
    private static final Executor FORCED_DELAY = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

    private static final Duration MIN_WAIT_SEARCH_TIMEOUT = Duration.ofMillis(10);

    /** An attempt with lookups is first checked for a slow store after this time, and then at doubling intervals. */
    private static final Duration FIRST_STORE_CHECK_DELAY = Duration.ofMillis(200);

    private static final Duration MAX_STORE_CHECK_DELAY = Duration.ofSeconds(1);
    /** A wait for the store of this length releases the permit. The tasks of a query overlap shorter ones with their work. */
    private static final Duration SLOW_STORE_WAIT = Duration.ofMillis(100);

    /**
     * The stage that the attempts belong to.
     *
     * @param target takes the rows of the attempt that commits
     * @param permit is released when that attempt first waits for {@code target}, or a worker waits for a slow lookup store
     * @param acknowledgement is completed when all workers have acknowledged an attempt
     * @param canReschedule see {@link AttemptRace.Cluster#canReschedule}
     */
    public record Owner(
            ResultTarget target,
            Permit permit,
            CompletableFuture<Void> acknowledgement,

            BooleanSupplier canReschedule) {}

    private final ExecutionServices services;
    private final AttemptPlacement placement;
    private final AttemptSpec spec;
    private final Owner owner;
    private final long startNanos = System.nanoTime();
    private final List<Attempt> attempts = new ArrayList<>();
    private final BlockingQueue<AttemptEvent> events = new LinkedBlockingQueue<>();
    private final AtomicBoolean isCommitted = new AtomicBoolean();

    public AttemptGroup(ExecutionServices services, AttemptPlacement placement, AttemptSpec spec, Owner owner) {
        this.services = services;
        this.placement = placement;
        this.spec = spec;
        this.owner = owner;
    }

    /** Runs and releases the attempts. */
    public AttemptOutcome run(RetryPolicy retries, QueryScope scope, PlanMonitor monitor) {
        int shapeKey = Objects.hash(
                spec.workload().application(), spec.layout().fragments().size());
        HedgePolicy.Shape shape = spec.retainsOutputs() && scope.allowsBackups()
                ? services.hedging().policy().recordAttempt(shapeKey)
                : null;
        AttemptRace race = new AttemptRace(this, retries, shape, System::nanoTime);
        scope.addCancellationListener(() -> events.add(new AttemptEvent.Cancelled()));
        try {
            startPrimary(race, monitor, shape != null);
            while (race.getOutcome() == null) {
                AttemptEvent event = events.poll(race.getTimeoutNanos(), TimeUnit.NANOSECONDS);

                if (event == null) {
                    race.handleTimeout();
                } else {
                    race.handleEvent(event);
                }
            }
            if (race.getOutcome() instanceof AttemptOutcome.Failed failed
                    && failed.failure().getCode() == ErrorCode.BUSY) {
                // A backup competes with its primary attempt for the memory or spill space that is short.
                scope.disableBackups();
            }
            return race.getOutcome();
        } catch (InterruptedException e) {
            throw ZaffreException.from(e);
        } finally {
            attempts.forEach(attempt -> scope.addRelease(services.attempts().releaseAttempt(attempt)));
            attempts.stream()
                    .findFirst()
                    .map(services.attempts()::releaseAttempt)
                    .ifPresent(usage -> monitor.setSource(() -> usage));
        }
    }

    /** Handles a worker that is dropped or suspected. */
    void handleLoss(int attemptIndex, WorkerSession worker) {
        int workerIndex = placement.view().findIndex(worker);
        if (workerIndex != WorkerStates.NO_WORKER) {
            events.add(
                    worker.getConnection().isOpen()
                            ? new AttemptEvent.WorkerUnresponsive(workerIndex)
                            : new AttemptEvent.WorkerLost(
                                    attemptIndex,
                                    workerIndex,
                                    worker.getConnection().createCloseException()));
        }
    }

    void handleReport(int attemptIndex, Connection reporter, Failure failure) {
        List<WorkerSession> members = placement.view().getMembers();
        CompletableFuture<?> diagnosis = members.stream()
                .filter(peer -> peer.getAddress().equals(failure.unreachablePeer()))
                .findFirst()
                .<CompletableFuture<?>>flatMap(peer -> members.stream()
                        .filter(worker -> worker.getConnection().equals(reporter))
                        .findFirst()
                        .map(worker -> worker.diagnoseBrokenLink(peer, members)))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
        AttemptEvent.Failed failed = new AttemptEvent.Failed(
                attemptIndex, failure.workerIndex(), new ZaffreException(failure.code(), failure.message()));
        if (failure.isSuspicion()) {
            var _ = diagnosis.whenComplete((_, _) -> events.add(new AttemptEvent.PeerUnresponsive(failed)));
        } else {
            events.add(failed);
        }
    }

    @Override
    public BitSet getWorkers(int attemptIndex) {
        return attempts.get(attemptIndex).getWorkerIndexes();
    }

    @Override
    public String getWorkerId(int workerIndex) {
        return placement.view().getMembers().get(workerIndex).getId();
    }

    @Override
    public boolean hasConsumerOnWorker() {
        return placement.layout().hasConsumerOnWorker();
    }

    @Override
    public boolean tryStartBackup(Set<Integer> replacedWorkers, int shift) {
        List<BackupSpec.ReplicaScan> scans = placement.placeReplicaScans(replacedWorkers);
        if (scans == null) {
            return false;
        }
        BackupSpec backup = new BackupSpec(attempts.getFirst().getId(), replacedWorkers, scans, shift);
        services.hedging().backupCount().increment();
        var _ = startAttempt(placement.placeBackup(backup), spec.withBackup(backup), Runnable::run);
        return true;
    }

    @Override
    public void findStragglers(Duration timeout) {
        List<Attempt> searchedAttempts =
                Stream.of(attempts.getFirst(), attempts.getLast()).distinct().toList();
        // A backup for a worker that does not respond waits for this search.
        Duration waitSearchTimeout = Comparators.max(timeout.dividedBy(4), MIN_WAIT_SEARCH_TIMEOUT);
        var _ = DispatchTree.uniteWorkers(searchedAttempts.stream()
                        .map(attempt -> attempt.findStragglers(timeout))
                        .toList())
                .thenAcceptBoth(
                        DispatchTree.uniteWorkers(searchedAttempts.stream()
                                .filter(_ -> hasLookups())
                                .map(attempt -> attempt.findLookupWaits(waitSearchTimeout, Duration.ZERO))
                                .toList()),
                        (stragglers, waitingWorkers) ->
                                events.add(new AttemptEvent.StragglersFound(stragglers, waitingWorkers)));
    }

    @Override
    public boolean canReschedule() {
        // Taking the commit keeps the attempts from writing rows while they are abandoned.
        return owner.canReschedule().getAsBoolean()
                && (isCommitted.compareAndSet(false, true) || owner.target().tryAbandonAttempt());
    }

    @Override
    public void handleCommit(int attemptIndex, Set<Integer> replacedWorkers) {
        for (int workerIndex : services.hedging().mode() == HedgingMode.ALWAYS ? Set.<Integer>of() : replacedWorkers) {
            services.hedging().penalties().recordStraggler(getWorkerId(workerIndex), startNanos, System.nanoTime());
        }
        if (attemptIndex != AttemptRace.PRIMARY) {
            services.hedging().backupCommitCount().increment();
        }
        for (int index = attempts.size() - 1; index >= 0; index--) {
            if (index != attemptIndex) {
                var _ = services.attempts().releaseAttempt(attempts.get(index));
            }
        }
    }

    private void startPrimary(AttemptRace race, PlanMonitor monitor, boolean isHedged) {
        boolean isForced = isHedged && services.hedging().mode() == HedgingMode.ALWAYS;
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Attempt primary =
                startAttempt(placement, spec, isForced && random.nextBoolean() ? FORCED_DELAY : Runnable::run);
        monitor.setSource(primary::collectUsage);
        if (hasLookups()) {
            scheduleStoreCheck(primary, FIRST_STORE_CHECK_DELAY);
        }
        if (isHedged) {
            var _ = primary.whenHalfAcknowledged().thenRun(() -> events.add(new AttemptEvent.QuorumReached()));
        }
        if (isForced) {
            int[] workerIndexes = primary.getWorkerIndexes().stream().toArray();
            race.forceBackup(workerIndexes[random.nextInt(workerIndexes.length)]);
        }
    }

    private boolean hasLookups() {
        return spec.layout().fragments().stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .anyMatch(PlanNode.LookupJoin.class::isInstance);
    }

    /** An attempt that waits for the store costs no CPU, so it must neither keep others waiting nor time out as congestion. */
    private void scheduleStoreCheck(Attempt attempt, Duration delay) {
        Timeouts.runOnTimeout(owner.permit().whenReleased(), delay, () -> {
            var _ = attempt.findLookupWaits(MAX_STORE_CHECK_DELAY, SLOW_STORE_WAIT)
                    .thenAccept(waitingWorkers -> {
                        if (waitingWorkers.isEmpty()) {
                            scheduleStoreCheck(attempt, Comparators.min(delay.multipliedBy(2), MAX_STORE_CHECK_DELAY));
                        } else {
                            owner.permit().close();
                        }
                    });
        });
    }

    private Attempt startAttempt(AttemptPlacement attemptPlacement, AttemptSpec attemptSpec, Executor rootStarter) {
        int index = attempts.size();
        Attempt attempt = services.attempts()
                .createAttempt(
                        this,
                        index,
                        attemptPlacement,
                        attemptSpec,
                        (context, owningAttempt) -> openSink(index, context, owningAttempt));
        attempts.add(attempt);
        // A worker that was dropped before this attempt was registered is reported to no listener.
        attemptPlacement.workers().stream().filter(WorkerSession::isLost).forEach(worker -> handleLoss(index, worker));
        var _ = attempt.startWorkers(
                        (workerIndex, failure) -> events.add(new AttemptEvent.Failed(index, workerIndex, failure)))
                .thenRun(() -> owner.acknowledgement().complete(null));
        services.attempts().getStartFlusher().handleStart();
        rootStarter.execute(() -> {
            var _ = attempt.startRoot()
                    .whenComplete((_, failure) -> events.add(
                            failure == null
                                    ? new AttemptEvent.RootEnded(index)
                                    : new AttemptEvent.Failed(
                                            index, WorkerStates.NO_WORKER, ZaffreException.from(failure))));
        });
        return attempt;
    }

    private FrameSink openSink(int attemptIndex, OperatorContext context, Attempt attempt) {
        CommitSink sink = new CommitSink(
                context.getMemory(), spec.retainsOutputs() ? COMMIT_BUFFER_SIZE : 0, attempt.whenAcknowledged(), () -> {
                    if (!isCommitted.compareAndSet(false, true)) {
                        return Optional.empty();
                    }
                    events.add(new AttemptEvent.Committed(attemptIndex));
                    return Optional.of(new PermitReleasingSink(
                            owner.target().openSink(context, attempt::markDelivering), owner.permit()));
                });
        return new CoverageCheck(sink, spec.layout().fragments(), spec.layout().scansByFragment());
    }
}
