package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;

/** Refuses new queries while workers keep rejecting an admitted one of the same size class for lack of memory. */
final class MemoryShortage {
    private static final Duration MAX_WAIT = Duration.ofSeconds(10);
    /** It is longer than the backoff between two rejections of one query. */
    private static final Duration REFUSAL_TIME = Duration.ofMillis(400);

    private volatile long smallRefusedUntilNanos = System.nanoTime();
    private volatile long largeRefusedUntilNanos = System.nanoTime();

    void recordRejection(boolean small, Duration queryAge) {
        if (queryAge.compareTo(MAX_WAIT) > 0) {
            largeRefusedUntilNanos = System.nanoTime() + REFUSAL_TIME.toNanos();
            if (small) {
                smallRefusedUntilNanos = largeRefusedUntilNanos;
            }
        }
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
