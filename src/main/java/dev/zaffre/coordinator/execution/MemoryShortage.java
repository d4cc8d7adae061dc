package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;

/**
 * Reacts while workers keep rejecting an admitted query for lack of memory: first queries with idle clients are
 * suspended, then new queries of the same size class are refused.
 */
final class MemoryShortage {
    private static final Duration WAIT_BEFORE_SUSPENSION = Duration.ofSeconds(1);
    private static final Duration MAX_WAIT = Duration.ofSeconds(10);
    /** It is longer than the timeout of a retry's permit. */
    private static final Duration REFUSAL_TIME = Duration.ofMillis(400);

    private volatile long suspendingUntilNanos = System.nanoTime();
    private volatile long smallRefusedUntilNanos = System.nanoTime();
    private volatile long largeRefusedUntilNanos = System.nanoTime();

    void recordRejection(boolean small, Duration waitTime) {
        if (waitTime.compareTo(WAIT_BEFORE_SUSPENSION) > 0) {
            suspendingUntilNanos = System.nanoTime() + REFUSAL_TIME.toNanos();
        }
        if (waitTime.compareTo(MAX_WAIT) > 0) {
            largeRefusedUntilNanos = System.nanoTime() + REFUSAL_TIME.toNanos();
            if (small) {
                smallRefusedUntilNanos = largeRefusedUntilNanos;
            }
        }
    }

    /** Returns whether queries with idle clients should release their workers. */
    boolean requiresSuspension() {
        return System.nanoTime() - suspendingUntilNanos < 0;
    }

    /** Throws BUSY during a shortage. */
    void checkCapacity(boolean small) {
        if (System.nanoTime() - (small ? smallRefusedUntilNanos : largeRefusedUntilNanos) < 0) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Worker memory (worker.memory_limit) is exhausted, and admitted queries wait for it");
        }
    }
}
