package dev.zaffre.coordinator.attempt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.result.SuspensionException;
import dev.zaffre.coordinator.retry.FailureRule;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.layout.WorkerStates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one primary attempt and its backups, of which the first with a result commits. It has no threads,
 * timers or connections: its owner delivers the events, and calls {@link #handleTimeout}. Not thread-safe.
 */
final class AttemptRace {
    static final int PRIMARY = 0;
    static final int MAX_BACKUP_COUNT = ControlMessages.MAX_FAILURE_REPORT_COUNT - 1;

    /** If more than one in this many workers is late, the query is slow and not the workers. */
    private static final int WORKERS_PER_STRAGGLER = 8;

    /** If at most one in this many workers waits for lookups, the cause is more likely their machines than the store. */
    private static final int WORKERS_PER_WAITING_STRAGGLER = 16;

    private static final long MIN_PARTITION_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int PARTITION_WAIT_FACTOR = 4;

    /** A check computes a layout, and each unresponsive worker is reported many times a second. */
    private static final long RESCHEDULE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The actions of a race. Their results come back as events. */
    interface Cluster {
        /** Returns the workers that have a task in the attempt. */
        BitSet getWorkers(int attemptIndex);

        String getWorkerId(int workerIndex);

        /** Returns whether the primary attempt has a task that a shift would move. */
        boolean hasConsumerOnWorker();

        /** Returns whether every worker has acknowledged the primary attempt. */
        boolean haveScansEnded();

        /** Starts the next attempt, as a {@link dev.zaffre.dispatch.layout.BackupSpec} describes, if replicas allow it. */
        boolean tryStartBackup(Set<Integer> replacedWorkers, int shift);

        /** Finds the workers that delay an attempt. A worker that is asked is one if it takes {@code timeout} to respond. */
        void findStragglers(Duration timeout);

        /** Returns whether a new primary attempt can and may avoid the unresponsive workers. */
        boolean canReschedule();

        /** Releases all attempts but {@code attemptIndex}, which did without {@code replacedWorkers}. */
        void handleCommit(int attemptIndex, Set<Integer> replacedWorkers);
    }

    /** Every state can be followed by COMMITTED, or by the outcome. */
    private enum State {
        /** Next: AWAITING_DEADLINE. */
        AWAITING_QUORUM,
        /** Next: AWAITING_DEADLINE, FINDING_STRAGGLERS or AWAITING_COMMIT. */
        AWAITING_DEADLINE,
        /** Next: AWAITING_DEADLINE, with or without a new backup. */
        FINDING_STRAGGLERS,
        /** Only a failure starts a backup. */
        AWAITING_COMMIT,
        /** One attempt writes the result, and its failure is the outcome. */
        COMMITTED
    }

    private final Cluster cluster;
    private final RetryBudget retries;
    private final HedgePolicy.@Nullable Shape hedging;
    private final LongSupplier clock;
    private final long startNanos;
    private final List<Set<Integer>> replacedByAttempt = new ArrayList<>(List.of(Set.of()));
    private final BitSet failedAttempts = new BitSet();
    private final Set<Integer> failedWorkers = new HashSet<>();
    private State state;
    private int committedIndex;
    private int shift;
    private boolean hasWaitedForStore;
    private long quorumNanos;
    private long delayNanos;
    private long deadlineNanos;
    /** Until then, only scans are late. */
    private long consumerDeadlineNanos;

    private long nextRescheduleCheckNanos;
    private @Nullable AttemptOutcome lastFailure;
    private @Nullable AttemptOutcome outcome;

    /** {@code hedging} is absent if the primary attempt retains no output, and so has no backups. */
    AttemptRace(Cluster cluster, RetryBudget retries, HedgePolicy.@Nullable Shape hedging, LongSupplier clock) {
        this.cluster = cluster;
        this.retries = retries;
        this.hedging = hedging;
        this.clock = clock;
        startNanos = clock.getAsLong();
        nextRescheduleCheckNanos = startNanos;
        state = hedging == null ? State.AWAITING_COMMIT : State.AWAITING_QUORUM;
    }

    /** Returns the outcome; absent while the race runs. */
    @Nullable
    AttemptOutcome getOutcome() {
        return outcome;
    }

    /** Returns the time until {@link #handleTimeout} is due, or Long.MAX_VALUE. */
    long getTimeoutNanos() {
        return state == State.AWAITING_DEADLINE ? Math.max(0, deadlineNanos - clock.getAsLong()) : Long.MAX_VALUE;
    }

    /** It does nothing unless the timeout is due, because a timer may expire just as it is cancelled. */
    void handleTimeout() {
        if (getTimeoutNanos() > 0) {
            return;
        }
        if (!mayStartBackup()) {
            state = State.AWAITING_COMMIT;
        } else if (!areConsumersLate() && cluster.haveScansEnded()) {
            deadlineNanos = consumerDeadlineNanos;
        } else if (requireNonNull(hedging).hasBudget()) {
            state = State.FINDING_STRAGGLERS;
            cluster.findStragglers(Duration.ofNanos(Math.max(HedgePolicy.MIN_DELAY_NANOS, delayNanos / 2)));
        } else {
            awaitNextDeadline();
        }
    }

    void handleEvent(AttemptEvent event) {
        switch (event) {
            case AttemptEvent.QuorumReached _ -> handleQuorum();
            case AttemptEvent.StragglersFound found -> handleStragglers(found.workerIndexes(), found.waitingWorkers());
            case AttemptEvent.Committed committed -> handleCommit(committed.attemptIndex());
            case AttemptEvent.Failed failed -> handleFailure(failed);
            case AttemptEvent.WorkerUnresponsive worker -> handleUnresponsiveWorker(worker.workerIndex());
            case AttemptEvent.Cancelled _ ->
                outcome = new AttemptOutcome.Failed(QueryScope.createCancellation(), WorkerStates.NO_WORKER);
            case AttemptEvent.WorkerLost lost -> {
                if (cluster.getWorkers(lost.attemptIndex()).get(lost.workerIndex())) {
                    handleFailure(new AttemptEvent.Failed(lost.attemptIndex(), lost.workerIndex(), lost.failure()));
                }
            }
            case AttemptEvent.PeerUnresponsive peer -> {
                if (state != State.COMMITTED) {
                    handleFailure(peer.failure());
                } else if (peer.failure().attemptIndex() == committedIndex && cluster.canReschedule()) {
                    outcome = new AttemptOutcome.Rescheduled();
                }
            }
            case AttemptEvent.RootEnded root -> {
                if (state == State.COMMITTED && root.attemptIndex() == committedIndex) {
                    outcome = new AttemptOutcome.Completed();
                }
            }
        }
    }

    void abandonAttempts(AttemptOutcome reason) {
        outcome = reason;
    }

    /** Starts a backup outside the budget: without {@code workerIndex} if possible, or else with moved consumers. */
    void forceBackup(int workerIndex) {
        var _ = state == State.COMMITTED || tryStartBackup(Set.of(workerIndex)) || tryMoveConsumers();
    }

    private void handleQuorum() {
        if (state == State.AWAITING_QUORUM) {
            quorumNanos = clock.getAsLong();
            delayNanos = requireNonNull(hedging)
                    .computeScanDelayNanos(
                            quorumNanos - startNanos,
                            cluster.getWorkers(PRIMARY).cardinality());
            deadlineNanos = quorumNanos + delayNanos;
            consumerDeadlineNanos = quorumNanos + hedging.computeDelayNanos(quorumNanos - startNanos);
            state = State.AWAITING_DEADLINE;
        }
    }

    /** Workers that wait for a slow lookup store are not late: a backup would repeat its lookups, and wait as long. */
    private void handleStragglers(Set<Integer> stragglers, Set<Integer> waitingWorkers) {
        if (state != State.FINDING_STRAGGLERS) {
            return;
        }
        HedgePolicy.Shape policy = requireNonNull(hedging);
        Set<Integer> delayedWorkers =
                areRare(waitingWorkers) || mayBePartitionedFromStore(waitingWorkers) ? Set.of() : waitingWorkers;
        Set<Integer> lateWorkers = Sets.difference(stragglers, delayedWorkers);
        hasWaitedForStore |= !areRare(waitingWorkers);
        boolean isLate =
                delayedWorkers.isEmpty() || !replacedByAttempt.getLast().containsAll(lateWorkers);
        if (isLate && policy.hasBudget() && tryHedge(lateWorkers)) {
            policy.chargeHedge(countWorkersOfLastAttempt());
        }
        awaitNextDeadline();
    }

    private int countWorkersOfLastAttempt() {
        return cluster.getWorkers(replacedByAttempt.size() - 1).cardinality();
    }

    private boolean areConsumersLate() {
        return clock.getAsLong() - consumerDeadlineNanos >= 0;
    }

    private boolean areRare(Set<Integer> waitingWorkers) {
        return WORKERS_PER_WAITING_STRAGGLER * waitingWorkers.size()
                <= cluster.getWorkers(PRIMARY).cardinality();
    }

    /** A minority that waits many times as long as the others have needed probably cannot reach a store that its replicas can. */
    private boolean mayBePartitionedFromStore(Set<Integer> waitingWorkers) {
        return 2 * waitingWorkers.size() <= cluster.getWorkers(PRIMARY).cardinality()
                && clock.getAsLong() - quorumNanos
                        > MIN_PARTITION_WAIT_NANOS + PARTITION_WAIT_FACTOR * (quorumNanos - startNanos);
    }

    /** Leaves a new backup at least the time in which the primary attempt reached its quorum. */
    private void awaitNextDeadline() {
        delayNanos += delayNanos / 2;
        deadlineNanos = clock.getAsLong() + Math.max(quorumNanos - startNanos, delayNanos);
        state = State.AWAITING_DEADLINE;
    }

    /** Without a new straggler, the rows of every scan have arrived, and some consumer is late. */
    private boolean tryHedge(Set<Integer> stragglers) {
        Set<Integer> replaced = replacedByAttempt.getLast();
        Set<Integer> newStragglers = Sets.difference(stragglers, replaced);
        if (newStragglers.isEmpty()) {
            return areConsumersLate() && tryMoveConsumers();
        }
        if (newStragglers.size() > 1 + cluster.getWorkers(PRIMARY).cardinality() / WORKERS_PER_STRAGGLER) {
            return false;
        }
        // If the replicas of a replaced worker are late too, the last backup may have replaced the wrong one.
        return tryStartBackup(Sets.union(replaced, newStragglers))
                || (!replaced.isEmpty() && (tryMoveConsumers() || tryStartBackup(newStragglers)));
    }

    private boolean tryMoveConsumers() {
        if (shift > 0) {
            return false;
        }
        shift = 1;
        return cluster.hasConsumerOnWorker() && tryStartBackup(replacedByAttempt.getLast());
    }

    private void handleCommit(int attemptIndex) {
        if (hedging != null && attemptIndex != PRIMARY) {
            hedging.recordBackupCommit(cluster.getWorkers(attemptIndex).cardinality());
        } else if (hedging != null && !hasWaitedForStore) {
            hedging.recordTail(state == State.AWAITING_QUORUM ? 0 : clock.getAsLong() - quorumNanos);
        }
        state = State.COMMITTED;
        committedIndex = attemptIndex;
        cluster.handleCommit(attemptIndex, replacedByAttempt.get(attemptIndex));
        if (failedAttempts.get(attemptIndex)) {
            // It may never end. If it has committed its whole result, the caller finds the target complete.
            outcome = lastFailure;
        }
    }

    private void handleFailure(AttemptEvent.Failed event) {
        ZaffreException failure = event.failure();
        int attemptIndex = event.attemptIndex();
        if (state == State.COMMITTED && attemptIndex != committedIndex) {
            return;
        }
        lastFailure = failure instanceof SuspensionException
                ? new AttemptOutcome.Suspended()
                : new AttemptOutcome.Failed(convertFailure(failure), event.workerIndex());
        boolean isWorkerFault = event.workerIndex() != WorkerStates.NO_WORKER && FailureRule.isWorkerFault(failure);
        // A backup needs memory beside the primary attempt, which may succeed alone.
        boolean isBackupFault = attemptIndex != PRIMARY && failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED;
        if (state == State.COMMITTED || !(isWorkerFault || isBackupFault)) {
            outcome = lastFailure;
            return;
        }
        failedAttempts.set(attemptIndex);
        boolean isNewFault = isWorkerFault && failedWorkers.add(event.workerIndex());
        if (attemptIndex == PRIMARY) {
            streamLiveAttempts()
                    .filter(index -> !replacedByAttempt.get(index).contains(event.workerIndex()))
                    .forEach(failedAttempts::set);
            if (isNewFault && streamLiveAttempts().findAny().isPresent()) {
                retries.recordBackup(failure, cluster.getWorkerId(event.workerIndex()), startNanos);
            }
        }
        if (streamLiveAttempts().findAny().isEmpty() && !(isWorkerFault && tryRecover(failure, event.workerIndex()))) {
            outcome = lastFailure;
        }
    }

    /** An attempt that shares a node's memory with a backup spills more, so a limit that it has exceeded may suffice for it alone. */
    private ZaffreException convertFailure(ZaffreException failure) {
        return failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED
                        && state != State.COMMITTED
                        && replacedByAttempt.size() > 1
                ? new ZaffreException(ErrorCode.BUSY, "The query does not fit beside its backup attempt", failure)
                : failure;
    }

    /** It is charged to the budget, because under overload the backups would fail too. */
    private boolean tryRecover(ZaffreException failure, int workerIndex) {
        if (hedging == null
                || !hedging.hasBudget()
                || !retries.allowsBackup(failure, cluster.getWorkerId(workerIndex))
                || !(tryStartBackup(replacedByAttempt.getLast()) || tryStartBackup(Set.of()))) {
            return false;
        }
        retries.recordBackup(failure, cluster.getWorkerId(workerIndex), startNanos);
        hedging.chargeHedge(countWorkersOfLastAttempt());
        return true;
    }

    private void handleUnresponsiveWorker(int workerIndex) {
        boolean isBlocked = state == State.COMMITTED
                ? cluster.getWorkers(committedIndex).get(workerIndex)
                : streamLiveAttempts().max().stream().anyMatch(index -> dependsOn(index, workerIndex));
        if (isBlocked && clock.getAsLong() - nextRescheduleCheckNanos >= 0) {
            nextRescheduleCheckNanos = clock.getAsLong() + RESCHEDULE_CHECK_INTERVAL_NANOS;
            if (cluster.canReschedule()) {
                outcome = new AttemptOutcome.Rescheduled();
            }
        }
    }

    private boolean dependsOn(int attemptIndex, int workerIndex) {
        return !replacedByAttempt.get(attemptIndex).contains(workerIndex)
                && (cluster.getWorkers(attemptIndex).get(workerIndex)
                        || cluster.getWorkers(PRIMARY).get(workerIndex));
    }

    private IntStream streamLiveAttempts() {
        return IntStream.range(0, replacedByAttempt.size()).filter(index -> !failedAttempts.get(index));
    }

    private boolean mayStartBackup() {
        return replacedByAttempt.size() <= MAX_BACKUP_COUNT
                && clock.getAsLong() - startNanos < ControlMessages.RETENTION_TIME.toNanos();
    }

    /** A backup also replaces every failed worker, because it would otherwise wait for that worker's output. */
    private boolean tryStartBackup(Set<Integer> workers) {
        Set<Integer> replaced = Set.copyOf(Sets.union(workers, failedWorkers));
        return mayStartBackup() && cluster.tryStartBackup(replaced, shift) && replacedByAttempt.add(replaced);
    }
}
