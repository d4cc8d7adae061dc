package dev.zaffre.coordinator.postgres;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Bounds the bytes of the wide rows that all sessions send at once. Thread-safe. */
final class SendLimiter {
    /**
     * Keeps stalled clients from blocking others. Afterwards, only eviction bounds their buffers. A socket accepts more bytes
     * only when a third of its send buffer is free, so a slow client's progress can be seconds apart.
     */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

    private final int maxByteCount;
    private final Semaphore availableBytes;

    SendLimiter(long maxByteCount) {
        this.maxByteCount = Ints.saturatedCast(maxByteCount);
        availableBytes = new Semaphore(this.maxByteCount, /* fair= */ true);
    }

    /**
     * Returns null unless {@code byteCount} is available within {@code timeout}. The bytes are released when the result is
     * completed, or when {@code writer} stalls.
     */
    @Nullable
    CompletableFuture<Boolean> tryAcquireLease(long byteCount, Duration timeout, MessageWriter writer) {
        int permitCount = (int) Math.min(byteCount, maxByteCount);
        if (!Uninterruptibles.tryAcquireUninterruptibly(availableBytes, permitCount, timeout)) {
            return null;
        }
        CompletableFuture<Boolean> lease = new CompletableFuture<>();
        var _ = lease.thenRun(() -> availableBytes.release(permitCount));
        scheduleExpiry(lease, writer, STALL_TIMEOUT);
        return lease;
    }

    private static void scheduleExpiry(CompletableFuture<Boolean> lease, MessageWriter writer, Duration delay) {
        var _ = lease.copy()
                .completeOnTimeout(false, delay.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(() -> {
                    Duration remainingTime = STALL_TIMEOUT.minus(writer.getTimeSinceProgress());
                    if (!lease.isDone() && remainingTime.isPositive()) {
                        scheduleExpiry(lease, writer, remainingTime);
                    } else {
                        lease.complete(false);
                    }
                });
    }
}
