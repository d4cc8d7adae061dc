package dev.zaffre.lookup.change;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The barriers that queries wait for. The queries that arrive before a round is sent share it, and rounds are paced, so
 * their rate is bounded whatever the rate of queries. Times are values of System.nanoTime. Thread-safe.
 */
final class BarrierRounds {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int ROUNDS_PER_ROUND_TRIP = 4;

    /** After an idle period, this many rounds leave at once, as for the tiles of a dashboard. */
    private static final int MAX_BURST_ROUND_COUNT = 16;

    /** Covers the first connection to the store. */
    private static final long INITIAL_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Round(long sendNanos, CompletableFuture<Boolean> result) {}

    private final ScheduledExecutorService executor;
    private final Consumer<CompletableFuture<Boolean>> sender;

    @GuardedBy("this")
    private final Deque<Round> sentRounds = new ArrayDeque<>();

    @GuardedBy("this")
    private @Nullable CompletableFuture<Boolean> nextResult;

    @GuardedBy("this")
    private long nextSendNanos = System.nanoTime();

    /** The moving average of the round trips, or 0 before the first. */
    private volatile long latencyNanos;

    /** {@code sender} runs on {@code executor}, and completes its argument with false if the round fails. */
    BarrierRounds(ScheduledExecutorService executor, Consumer<CompletableFuture<Boolean>> sender) {
        this.executor = executor;
        this.sender = sender;
    }

    /** Returns the result of a round that is sent at {@code nanos} or later. */
    synchronized CompletableFuture<Boolean> joinRound(long nanos) {
        for (Round round : sentRounds) {
            if (round.sendNanos() - nanos >= 0 && !round.result().isDone()) {
                return round.result();
            }
        }
        if (nextResult == null) {
            var _ = executor.schedule(this::sendRound, nextSendNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            nextResult = new CompletableFuture<>();
        }
        return nextResult;
    }

    /** Completes the rounds that were sent by {@code barrierNanos}. */
    void completeRounds(long barrierNanos) {
        List<Round> completedRounds = new ArrayList<>();
        synchronized (this) {
            while (!sentRounds.isEmpty() && barrierNanos - sentRounds.element().sendNanos() >= 0) {
                completedRounds.add(sentRounds.remove());
            }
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

    private void sendRound() {
        CompletableFuture<Boolean> result;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            result = requireNonNull(nextResult);
            nextResult = null;
            long intervalNanos =
                    Math.clamp(latencyNanos / ROUNDS_PER_ROUND_TRIP, MIN_INTERVAL_NANOS, 5 * MIN_INTERVAL_NANOS);
            nextSendNanos = nowNanos
                    + intervalNanos
                    - Math.min(nowNanos - nextSendNanos, MAX_BURST_ROUND_COUNT * intervalNanos);
            sentRounds.removeIf(round -> round.result().isDone());
            sentRounds.add(new Round(nowNanos, result));
        }
        sender.accept(result);
    }
}
