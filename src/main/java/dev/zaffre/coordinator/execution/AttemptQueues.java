package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Makes attempts wait on the coordinator, where that is free, instead of on every worker. The more workers an attempt has,
 * the more its start and its rejection cost, so the fewer run at a time. Small queries never wait behind large ones.
 */
final class AttemptQueues {
    /** A cluster of fewer workers than this runs proportionally more attempts. */
    private static final int LARGE_WORKER_COUNT = 256;

    /** After this time, an attempt is left to the workers' priorities, so that long queries cannot keep others out. */
    private static final Duration MAX_RUN_TURN = Duration.ofSeconds(10);

    /** A retry that a silent worker delays holds up the others for no longer than this. */
    private static final Duration MAX_RETRY_TURN = Duration.ofMillis(300);

    private static final long MIN_BACKOFF_MILLIS = 20;

    private final int minRunningCount;
    private final Duration maxWait;
    private final TurnQueue runs = new TurnQueue(MAX_RUN_TURN);
    private final TurnQueue retries = new TurnQueue(MAX_RETRY_TURN);

    /** Creates the queues of one size class, of which a large cluster runs {@code minRunningCount} attempts. */
    AttemptQueues(int minRunningCount, Duration maxWait) {
        this.minRunningCount = minRunningCount;
        this.maxWait = maxWait;
    }

    /** Throws BUSY while an admitted query has waited for its turn for longer than {@code maxWait}. */
    void checkCapacity() {
        Duration wait = runs.getLongestWait();
        if (wait.compareTo(maxWait) > 0) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Admitted queries of this size have waited " + wait.toSeconds()
                            + " s for the workers, which exceeds " + SchedulingSettings.MAX_QUEUE_WAIT.key());
        }
    }

    /** Returns a future that completes when an attempt may start. Its turn lasts until {@code end}. */
    CompletableFuture<Void> awaitRun(int workerCount, CompletableFuture<?> end) {
        return runs.awaitTurn(minRunningCount * (1 + LARGE_WORKER_COUNT / Math.max(1, workerCount)), end);
    }

    /** Lets rejected queries try again one at a time. If {@code acceptance} fails, the next waits 1 ms more for each worker. */
    CompletableFuture<Void> awaitRetry(int workerCount, CompletableFuture<Void> acceptance) {
        Executor backoff = CompletableFuture.delayedExecutor(MIN_BACKOFF_MILLIS + workerCount, TimeUnit.MILLISECONDS);
        return retries.awaitTurn(1, acceptance.exceptionallyAsync(_ -> null, backoff));
    }
}
