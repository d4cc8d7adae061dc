package dev.zaffre.lookup.change;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The barriers that queries wait for. The queries that arrive before a round is sent share it, and rounds are paced, so
 * their rate is bounded whatever the rate of queries. A round to another worker asks only for the changes before the last
 * submission of its queries, which that worker may already have. Times are values of the clock. Thread-safe.
 */
final class BarrierRounds {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int ROUNDS_PER_ROUND_TRIP = 4;

    /** After an idle period, this many rounds leave at once, as for the tiles of a dashboard. */
    private static final int MAX_BURST_ROUND_COUNT = 16;

    /** Covers the first connection to the store. */
    private static final long INITIAL_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * {@code result} is true once every change before {@code barrierNanos} has been applied, or else every change before
     * {@code submission}, which precedes that time. It is false on a failure.
     */
    record Round(long barrierNanos, @Nullable Submission submission, CompletableFuture<Boolean> result) {
        Round withoutSubmission() {
            return new Round(barrierNanos, null, result);
        }

        private boolean coversQuery(long queryNanos, @Nullable Submission querySubmission) {
            return submission == null ? barrierNanos - queryNanos >= 0 : submission.coversSubmission(querySubmission);
        }

        private Round addQuery(long queryNanos, @Nullable Submission querySubmission) {
            Submission lastSubmission = querySubmission != null && querySubmission.coversSubmission(submission)
                    ? querySubmission
                    : submission != null && submission.coversSubmission(querySubmission) ? submission : null;
            return new Round(getLaterNanos(barrierNanos, queryNanos), lastSubmission, result);
        }
    }

    private record SentRound(Round round, long sendNanos) {}

    private final EventClock clock;
    private final BooleanSupplier followsStore;
    private final Consumer<Round> sender;

    /** No barrier counts as older, so the first round is always sent. */
    private final long creationNanos;

    private volatile long confirmedNanos;

    @GuardedBy("this")
    private final Deque<SentRound> sentRounds = new ArrayDeque<>();

    @GuardedBy("this")
    private @Nullable Round nextRound;

    @GuardedBy("this")
    private long nextSendNanos;

    /** The moving average of the round trips, or 0 before the first. */
    private volatile long latencyNanos;

    /** {@code followsStore} and {@code sender} run on {@code clock}. The latter completes a round that fails. */
    BarrierRounds(EventClock clock, BooleanSupplier followsStore, Consumer<Round> sender) {
        this.clock = clock;
        creationNanos = clock.getNanos();
        confirmedNanos = creationNanos - 1;
        nextSendNanos = clock.getNanos();
        this.followsStore = followsStore;
        this.sender = sender;
    }

    /** Returns the time of the last barrier, or one before the creation. */
    long getConfirmedNanos() {
        return confirmedNanos;
    }

    /** Returns the result of a round whose barrier follows {@code nanos}, or {@code submission}, which precedes that time. */
    synchronized CompletableFuture<Boolean> joinRound(long nanos, @Nullable Submission submission) {
        long barrierNanos = getLaterNanos(nanos, creationNanos);
        if (confirmedNanos - barrierNanos >= 0) {
            return CompletableFuture.completedFuture(true);
        }
        for (SentRound sent : sentRounds) {
            Round round = sent.round();
            if (round.coversQuery(barrierNanos, submission) && !round.result().isDone()) {
                return round.result();
            }
        }
        if (nextRound == null) {
            var _ = clock.schedule(Duration.ofNanos(computeDelayNanos()), this::sendRound);
            nextRound = new Round(barrierNanos, submission, new CompletableFuture<>());
        } else {
            nextRound = nextRound.addQuery(barrierNanos, submission);
        }
        return nextRound.result();
    }

    /** Records a barrier after the last one, and completes the rounds that it covers. */
    void completeRounds(long barrierNanos) {
        List<Round> completedRounds = new ArrayList<>();
        synchronized (this) {
            confirmedNanos = barrierNanos;
            sentRounds.removeIf(
                    sent -> barrierNanos - sent.round().barrierNanos() >= 0 && completedRounds.add(sent.round()));
        }
        completedRounds.forEach(round -> round.result().complete(true));
    }

    /** The average rises faster than it falls, so that a store that has become slow is soon waited for. */
    void recordLatency(long sampleNanos) {
        long averageNanos = latencyNanos;
        int divisor = sampleNanos > averageNanos ? 2 : 4;
        latencyNanos = averageNanos == 0 ? sampleNanos : averageNanos + (sampleNanos - averageNanos) / divisor;
    }

    long getLatencyNanos() {
        long averageNanos = latencyNanos;
        return averageNanos == 0 ? INITIAL_LATENCY_NANOS : averageNanos;
    }

    /** The later a parent answers, the fewer rounds it gets, so that overload does not multiply them. */
    @GuardedBy("this")
    private long computeDelayNanos() {
        long nowNanos = clock.getNanos();
        sentRounds.removeIf(sent -> sent.round().result().isDone());
        if (sentRounds.size() < ROUNDS_PER_ROUND_TRIP) {
            return nextSendNanos - nowNanos;
        }
        long oldestAgeNanos = nowNanos - sentRounds.element().sendNanos();
        return Math.max(
                nextSendNanos - nowNanos,
                sentRounds.getLast().sendNanos() + oldestAgeNanos / ROUNDS_PER_ROUND_TRIP - nowNanos);
    }

    private static long getLaterNanos(long firstNanos, long secondNanos) {
        return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
    }

    private void sendRound() {
        boolean isToStore = followsStore.getAsBoolean();
        Round round;
        synchronized (this) {
            long nowNanos = clock.getNanos();
            Round requested = requireNonNull(nextRound);
            round = isToStore ? new Round(nowNanos, null, requested.result()) : requested;
            nextRound = null;
            long intervalNanos =
                    Math.clamp(latencyNanos / ROUNDS_PER_ROUND_TRIP, MIN_INTERVAL_NANOS, 5 * MIN_INTERVAL_NANOS);
            nextSendNanos = nowNanos
                    + intervalNanos
                    - Math.min(nowNanos - nextSendNanos, MAX_BURST_ROUND_COUNT * intervalNanos);
            sentRounds.add(new SentRound(round, nowNanos));
        }
        if (confirmedNanos - round.barrierNanos() >= 0) {
            round.result().complete(true);
        } else {
            sender.accept(round);
        }
    }
}
