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
    /** Keeps stalled clients from blocking others. Afterwards, only eviction bounds their buffers. */
    private static final long LEASE_TIMEOUT_MILLIS = 2000;

    private final int maxByteCount;
    private final Semaphore availableBytes;

    SendLimiter(long maxByteCount) {
        this.maxByteCount = Ints.saturatedCast(maxByteCount);
        availableBytes = new Semaphore(this.maxByteCount, /* fair= */ true);
    }

    /** Returns null unless {@code byteCount} is available within {@code timeout}. Completing the result releases the bytes. */
    @Nullable
    CompletableFuture<Boolean> tryAcquireLease(long byteCount, Duration timeout) {
        int permitCount = (int) Math.min(byteCount, maxByteCount);
        if (!Uninterruptibles.tryAcquireUninterruptibly(availableBytes, permitCount, timeout)) {
            return null;
        }
        CompletableFuture<Boolean> lease = new CompletableFuture<>();
        var _ = lease.thenRun(() -> availableBytes.release(permitCount));
        return lease.completeOnTimeout(false, LEASE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
