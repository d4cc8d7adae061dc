package dev.zaffre.coordinator.attempt;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.coordinator.scheduling.HedgingMode;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.ReceivedStreams;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.Fragment;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A primary attempt and its backups on the cluster. The query's event queue drives their {@link AttemptRace};
 * other threads only add events to it.
 */
public final class AttemptGroup implements AttemptRace.Cluster {
    /** A hedged attempt with a result of up to this size commits only when that result is complete. */
    private static final long COMMIT_BUFFER_SIZE = 256 << 10;

    /** With {@link HedgingMode#ALWAYS}, half of the primary root tasks start this late, so that their backups commit. */
    private static final Duration FORCED_DELAY = Duration.ofMillis(500);

    private static final Duration MIN_WAIT_SEARCH_TIMEOUT = Duration.ofMillis(10);
    private static final Duration PENALTY_SEARCH_TIMEOUT = Duration.ofMillis(50);

    /** An attempt with lookups is first checked for a slow store after this time, and then at doubling intervals. */
    private static final Duration FIRST_STORE_CHECK_DELAY = Duration.ofMillis(200);

    private static final Duration MAX_STORE_CHECK_DELAY = Duration.ofSeconds(1);
    /** A wait for the store of this length releases the permit. The tasks of a query overlap shorter ones with their work. */
    private static final Duration SLOW_STORE_WAIT = Duration.ofMillis(100);

    private static final Duration PIN_RELEASE_INTERVAL = Duration.ofSeconds(1);

    /**
     * The stage that the attempts belong to.
     *
     * @param target takes the rows of the attempt that commits
     * @param permit is released when that attempt first waits for {@code target}, or a worker waits for a slow lookup store
     * @param canAvoidWorkers tells whether a new attempt can do without the workers that its argument accepts
     * @param pinReleaser runs repeatedly while only the root task is left, to release the images and drained workers of the stage
     */
    public record Owner(
            ResultTarget target,
            Permit permit,
            Predicate<Predicate<WorkerSession>> canAvoidWorkers,
            Runnable pinReleaser) {}

    private final AttemptServices services;
    private final EventClock clock;
    private final QueryScope scope;
    private final AttemptPlacement placement;
    private final AttemptSpec spec;
    private final Owner owner;
    private final long startNanos;
    private final boolean isHedged;
    private final AttemptRace race;
    private final ShutdownHandover handover;
    private final List<Attempt> attempts = new ArrayList<>();
    private final ReceivedStreams primaryInputs = new ReceivedStreams();
    private final AtomicBoolean isCommitted = new AtomicBoolean();
    private final CompletableFuture<AttemptOutcome> outcome = new CompletableFuture<>();
    private Runnable timerCancellation = () -> {};
    /** Whether the root task of the committed attempt has all rows, so that no worker's fate matters. */
    private volatile boolean areWorkersReleased;

    public AttemptGroup(
            AttemptServices services, QueryScope scope, AttemptPlacement placement, AttemptSpec spec, Owner owner) {
        this.services = services;
        this.scope = scope;
        this.placement = placement;
        this.spec = spec;
        this.owner = owner;
        clock = services.clock();
        startNanos = clock.getNanos();
        handover = new ShutdownHandover(clock, owner.target(), spec.layout().fragments());
        isHedged = spec.retainsOutputs() && scope.allowsBackups();
        int shapeKey = Objects.hash(
                spec.workload().application(),
                spec.layout().fragments().size(),
                Integer.highestOneBit(placement.workers().size()));
        HedgePolicy.Shape shape = isHedged
                ? services.hedging()
                        .policy()
                        .recordAttempt(shapeKey, placement.workers().size())
                : null;
        race = new AttemptRace(this, scope.getRetries(), shape, clock::getNanos);
    }

    /** Runs and releases the attempts. The outcome arrives in the event queue, once no root task can write any more. */
    public CompletableFuture<AttemptOutcome> run(PlanMonitor monitor) {
        scope.setCancellationHandler(() -> advanceRace(() -> race.handleEvent(new AttemptEvent.Cancelled())));
        advanceRace(() -> startPrimary(monitor));
        return outcome.thenCompose(_ -> {
            CompletableFuture<?> rootEnds = releaseAttempts(monitor);
            return rootEnds.isDone()
                    ? outcome
                    : rootEnds.handleAsync((_, _) -> true, scope.getEvents()).thenCompose(_ -> outcome);
        });
    }

    String getQueryId() {
        return scope.getQueryId();
    }

    ReceivedStreams getPrimaryInputs() {
        return primaryInputs;
    }

    RetryBudget getRetries() {
        return scope.getRetries();
    }

    private void addEvent(AttemptEvent event) {
        scope.getEvents().execute(() -> advanceRace(() -> race.handleEvent(event)));
    }

    /** Saves a thread's wake-up for an event of every query, whose handling is short and never blocks. */
    private void addShortEvent(AttemptEvent event) {
        scope.getEvents().executeInline(() -> advanceRace(() -> race.handleEvent(event)));
    }

    private void advanceRace(Runnable step) {
        if (outcome.isDone()) {
            return;
        }
        timerCancellation.run();
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            outcome.complete(new AttemptOutcome.Failed(ZaffreException.from(e), WorkerStates.NO_WORKER));
            return;
        }
        AttemptOutcome result = race.getOutcome();
        if (result != null) {
            recordOutcome(result);
            outcome.complete(result);
        } else if (race.getTimeoutNanos() != Long.MAX_VALUE) {
            timerCancellation = clock.schedule(
                    Duration.ofNanos(race.getTimeoutNanos()),
                    () -> scope.getEvents().execute(() -> advanceRace(race::handleTimeout)));
        }
    }

    private void recordOutcome(AttemptOutcome result) {
        if (result instanceof AttemptOutcome.Failed failed && failed.failure().getCode() == ErrorCode.BUSY) {
            // A backup competes with its primary attempt for the memory or spill space that is short.
            scope.disableBackups();
        } else if (result instanceof AttemptOutcome.Completed && hasLookups()) {
            services.health().recordLookupSuccess();
        }
    }

    /** Returns a future that completes when every root task has ended. */
    private CompletableFuture<?> releaseAttempts(PlanMonitor monitor) {
        scope.setCancellationHandler(null);
        attempts.forEach(attempt -> scope.addRelease(services.attempts().releaseAttempt(attempt)));
        attempts.stream()
                .findFirst()
                .map(services.attempts()::releaseAttempt)
                .ifPresent(usage -> monitor.setSource(() -> usage));
        return Futures.whenAllEnd(attempts.stream().map(Attempt::whenRootEnded).toList());
    }

    /** Handles a worker that is dropped, suspected or stopping, if it is among the attempt's {@code workerIndexes}. */
    void handleLoss(int attemptIndex, BitSet workerIndexes, WorkerSession worker) {
        int workerIndex = placement.view().findIndex(worker);
        if (areWorkersReleased || workerIndex == WorkerStates.NO_WORKER || !workerIndexes.get(workerIndex)) {
            return;
        }
        if (!worker.isLost()) {
            scope.getEvents().execute(() -> advanceRace(() -> handleStoppingWorker(workerIndex)));
        } else {
            addEvent(
                    worker.getConnection().isOpen()
                            ? new AttemptEvent.WorkerUnresponsive(workerIndex)
                            : new AttemptEvent.WorkerLost(
                                    attemptIndex,
                                    workerIndex,
                                    worker.getConnection().createCloseException()));
        }
    }

    private void handleStoppingWorker(int workerIndex) {
        if (getWorkers(AttemptRace.PRIMARY).get(workerIndex)) {
            AttemptOutcome move = handover.checkAttempt();
            if (move != null
                    && owner.canAvoidWorkers().test(worker -> worker.isStopping() || worker.isLost())
                    && tryAbandonAttempts()) {
                race.abandonAttempts(move);
            }
        }
    }

    /** Taking the commit keeps the attempts from writing rows while they are abandoned. */
    private boolean tryAbandonAttempts() {
        return isCommitted.compareAndSet(false, true) || owner.target().tryAbandonAttempt();
    }

    void handleReport(int attemptIndex, Connection reporter, Failure failure) {
        if (areWorkersReleased) {
            return;
        }
        List<WorkerSession> members = placement.view().getMembers();
        CompletableFuture<?> diagnosis = members.stream()
                .filter(peer -> peer.getAddress().equals(failure.unreachablePeer()))
                .findFirst()
                .<CompletableFuture<?>>flatMap(peer -> members.stream()
                        .filter(worker -> worker.getConnection().equals(reporter))
                        .findFirst()
                        .map(worker -> worker.diagnoseBrokenLink(peer, members)))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
        AttemptEvent.Failed failed =
                new AttemptEvent.Failed(attemptIndex, failure.workerIndex(), failure.toException());
        if (failure.isSuspicion()) {
            var _ = diagnosis.whenComplete((_, _) -> addEvent(new AttemptEvent.PeerUnresponsive(failed)));
        } else {
            addEvent(failed);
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
    public boolean haveScansEnded() {
        return attempts.getFirst().whenAcknowledged().isDone();
    }

    @Override
    public boolean tryStartBackup(Set<Integer> replacedWorkers, int shift) {
        List<BackupSpec.ReplicaScan> scans = placement.placeReplicaScans(replacedWorkers);
        if (scans == null) {
            return false;
        }
        BackupSpec backup = new BackupSpec(
                attempts.getFirst().getId(),
                replacedWorkers,
                scans,
                shift,
                /* bypassesRelays= */ true,
                primaryInputs.listCompleteInputs());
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
                                addEvent(new AttemptEvent.StragglersFound(stragglers, waitingWorkers)));
    }

    @Override
    public boolean canReschedule() {
        return scope.getRetries().allowsRescheduling(clock.getTimeSince(startNanos))
                && owner.canAvoidWorkers().test(WorkerSession::isLost)
                && tryAbandonAttempts();
    }

    @Override
    public void handleCommit(int attemptIndex, Set<Integer> replacedWorkers) {
        if (services.hedging().mode() != HedgingMode.ALWAYS && !replacedWorkers.isEmpty()) {
            penalizeStragglers(replacedWorkers);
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

    /** A backup may have replaced many workers, of which it has overtaken only those that are still late. */
    private void penalizeStragglers(Set<Integer> replacedWorkers) {
        CompletableFuture<Set<Integer>> stragglers = replacedWorkers.size() == 1 || haveScansEnded()
                ? CompletableFuture.completedFuture(replacedWorkers)
                : attempts.getFirst().findStragglers(PENALTY_SEARCH_TIMEOUT);
        var _ = stragglers.thenAccept(indexes -> Sets.intersection(indexes, replacedWorkers)
                .forEach(index -> services.hedging()
                        .penalties()
                        .recordStraggler(getWorkerId(index), startNanos, clock.getNanos())));
    }

    private void startPrimary(PlanMonitor monitor) {
        boolean isForced = isHedged && services.hedging().mode() == HedgingMode.ALWAYS;
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Attempt primary = startAttempt(
                placement,
                spec,
                isForced && random.nextBoolean() ? task -> clock.schedule(FORCED_DELAY, task) : Runnable::run);
        monitor.setSource(primary::collectUsage);
        if (hasLookups()) {
            scheduleStoreCheck(primary, FIRST_STORE_CHECK_DELAY);
        }
        if (isHedged) {
            var _ = primary.whenHalfAcknowledged().thenRun(() -> addShortEvent(new AttemptEvent.QuorumReached()));
        }
        if (isForced) {
            int[] workerIndexes = primary.getWorkerIndexes().stream().toArray();
            int workerIndex = workerIndexes[random.nextInt(workerIndexes.length)];
            if (random.nextBoolean()) {
                race.forceBackup(workerIndex);
            } else {
                // By then, some of the root task's streams have arrived.
                var _ = primary.whenHalfAcknowledged()
                        .thenRun(() ->
                                scope.getEvents().execute(() -> advanceRace(() -> race.forceBackup(workerIndex))));
            }
        }
    }

    private boolean hasLookups() {
        return spec.layout().fragments().stream().anyMatch(Fragment::hasLookups);
    }

    /** An attempt that waits for the store costs no CPU, so it must not keep others waiting. */
    private void scheduleStoreCheck(Attempt attempt, Duration delay) {
        clock.runOnTimeout(owner.permit().whenReleased(), delay, () -> {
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
        attemptPlacement.workers().stream()
                .filter(WorkerSession::isLost)
                .forEach(worker -> handleLoss(index, attempt.getWorkerIndexes(), worker));
        var _ = attempt.startWorkers(
                (workerIndex, failure) -> addEvent(new AttemptEvent.Failed(index, workerIndex, failure)));
        services.attempts().getStartFlusher().handleStart();
        rootStarter.execute(() -> {
            var _ = attempt.startRoot()
                    .thenCompose(_ -> attempt.whenRootEnded())
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            addShortEvent(new AttemptEvent.RootEnded(index));
                        } else {
                            addEvent(new AttemptEvent.Failed(
                                    index, WorkerStates.NO_WORKER, ZaffreException.from(failure)));
                        }
                    });
        });
        return attempt;
    }

    private void releaseWorkers(Attempt attempt) {
        areWorkersReleased = true;
        scope.getEvents().execute(() -> {
            var _ = attempt.releaseWorkers();
            releasePins();
        });
    }

    private void releasePins() {
        if (!outcome.isDone()) {
            owner.pinReleaser().run();
            clock.runOnTimeout(
                    outcome, PIN_RELEASE_INTERVAL, () -> scope.getEvents().execute(this::releasePins));
        }
    }

    private FrameSink openSink(int attemptIndex, OperatorContext context, Attempt attempt) {
        CommitSink sink = new CommitSink(
                context.getMemory(), spec.retainsOutputs() ? COMMIT_BUFFER_SIZE : 0, attempt.whenAcknowledged(), () -> {
                    if (!isCommitted.compareAndSet(false, true)) {
                        return Optional.empty();
                    }
                    addShortEvent(new AttemptEvent.Committed(attemptIndex));
                    EarlyDelivery delivery = attempt.createEarlyDelivery(() -> releaseWorkers(attempt));
                    return Optional.of(
                            new PermitReleasingSink(owner.target().openSink(context, delivery), owner.permit()));
                });
        return new CoverageCheck(sink, spec.layout().fragments(), spec.layout().scansByFragment());
    }
}
