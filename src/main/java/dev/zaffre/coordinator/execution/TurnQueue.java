package dev.zaffre.coordinator.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets a limited number of callers proceed at a time, in order of arrival. Thread-safe. */
final class TurnQueue {
    private record Turn(CompletableFuture<Void> start, CompletableFuture<?> end, long arrivalNanos) {}

    private final Duration maxTurn;

    @GuardedBy("this")
    private final Queue<Turn> waitingTurns = new ArrayDeque<>();

    @GuardedBy("this")
    private int runningCount;

    @GuardedBy("this")
    private int limit;

    /** A turn that lasts longer than {@code maxTurn} no longer counts toward the limit. */
    TurnQueue(Duration maxTurn) {
        this.maxTurn = maxTurn;
    }

    /** Returns a future that completes when the caller's turn starts. The turn lasts until {@code end} completes in any way. */
    CompletableFuture<Void> awaitTurn(int currentLimit, CompletableFuture<?> end) {
        Turn turn = new Turn(new CompletableFuture<>(), end, System.nanoTime());
        synchronized (this) {
            limit = currentLimit;
            waitingTurns.add(turn);
        }
        startTurns();
        return turn.start();
    }

    /** Returns how long the first caller in the queue has waited; zero if none waits. */
    synchronized Duration getLongestWait() {
        Turn first = waitingTurns.peek();
        return first == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - first.arrivalNanos());
    }

    private void startTurns() {
        for (Turn turn = pollTurn(); turn != null; turn = pollTurn()) {
            var _ = turn.end()
                    .copy()
                    .orTimeout(maxTurn.toNanos(), TimeUnit.NANOSECONDS)
                    .whenComplete((_, _) -> endTurn());
            turn.start().complete(null);
        }
    }

    private synchronized @Nullable Turn pollTurn() {
        while (runningCount < limit && !waitingTurns.isEmpty()) {
            Turn turn = waitingTurns.remove();
            // Its query was cancelled while it waited.
            if (!turn.end().isDone()) {
                runningCount++;
                return turn;
            }
        }
        return null;
    }

    private void endTurn() {
        synchronized (this) {
            runningCount--;
        }
        startTurns();
    }
}
