package dev.zaffre.lookup;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The attempts that one shard has throttled. They are repeated one at a time, interactive ones first, because
 * independent backoffs would give the store's capacity to the query with the most requests. Thread-safe.
 */
final class ThrottledAttempts {
    /** The interval does not grow: a worker that backed off further would lose every slot to the others. */
    private static final long INTERACTIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long BULK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(32);
    /** A waiting bulk attempt gets one in this many turns. */
    private static final int TURNS_PER_BULK_TURN = 16;

    private record Waiter(LongSupplier deadlineNanos, CompletableFuture<Boolean> turn) {}

    private final EventClock clock;
    private final Random random;

    @GuardedBy("this")
    private final Queue<Waiter> interactiveWaiters = new ArrayDeque<>();

    @GuardedBy("this")
    private final Queue<Waiter> bulkWaiters = new ArrayDeque<>();

    @GuardedBy("this")
    private boolean isTimerScheduled;

    @GuardedBy("this")
    private long nextBulkTurnNanos;

    @GuardedBy("this")
    private long turnCount;

    ThrottledAttempts(EventClock clock, Random random) {
        this.clock = clock;
        nextBulkTurnNanos = clock.getNanos();
        this.random = random;
    }

    synchronized boolean isEmpty() {
        return interactiveWaiters.isEmpty() && bulkWaiters.isEmpty();
    }

    /** The future gives true once the attempt may be repeated, or false at {@code deadlineNanos}, which may advance. */
    synchronized CompletableFuture<Boolean> awaitTurn(boolean isInteractive, LongSupplier deadlineNanos) {
        Waiter waiter = new Waiter(deadlineNanos, new CompletableFuture<>());
        (isInteractive ? interactiveWaiters : bulkWaiters).add(waiter);
        scheduleTimer();
        return waiter.turn();
    }

    /** Repeats the next attempt, if any. */
    void grantTurn() {
        Waiter waiter;
        synchronized (this) {
            boolean isBulk =
                    interactiveWaiters.isEmpty() || (++turnCount % TURNS_PER_BULK_TURN == 0 && !bulkWaiters.isEmpty());
            waiter = (isBulk ? bulkWaiters : interactiveWaiters).poll();
            nextBulkTurnNanos = clock.getNanos() + addJitter(BULK_INTERVAL_NANOS);
        }
        if (waiter != null) {
            waiter.turn().complete(true);
        }
    }

    @GuardedBy("this")
    private void scheduleTimer() {
        if (!isTimerScheduled && !isEmpty()) {
            var _ = clock.schedule(Duration.ofNanos(addJitter(INTERACTIVE_INTERVAL_NANOS)), this::handleTimer);
            isTimerScheduled = true;
        }
    }

    private void handleTimer() {
        List<Waiter> expiredWaiters = new ArrayList<>();
        boolean hasTurn;
        synchronized (this) {
            long nowNanos = clock.getNanos();
            Iterables.removeIf(
                    Iterables.concat(interactiveWaiters, bulkWaiters),
                    waiter -> nowNanos - waiter.deadlineNanos().getAsLong() >= 0 && expiredWaiters.add(waiter));
            hasTurn = !interactiveWaiters.isEmpty() || nowNanos - nextBulkTurnNanos >= 0;
            isTimerScheduled = false;
            scheduleTimer();
        }
        expiredWaiters.forEach(waiter -> waiter.turn().complete(false));
        if (hasTurn) {
            grantTurn();
        }
    }

    private long addJitter(long nanos) {
        return random.nextLong(nanos / 2, 3 * nanos / 2);
    }
}
