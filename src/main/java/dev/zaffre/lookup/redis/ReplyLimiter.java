package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the reply bytes in flight from one server, which buffers them within its {@code maxmemory}. Thread-safe. */
final class ReplyLimiter {
    private record Waiter(long byteCount, CompletableFuture<Boolean> permit) {}

    private final long maxByteCount;

    @GuardedBy("this")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    @GuardedBy("this")
    private long inFlightByteCount;

    private volatile long lastReplyNanos = System.nanoTime();
    /** When the pipeline of the last reply was sent. */
    private volatile long lastSendNanos = lastReplyNanos;

    ReplyLimiter(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    long getMaxByteCount() {
        return maxByteCount;
    }

    long getLastReplyNanos() {
        return lastReplyNanos;
    }

    long getLastSendNanos() {
        return lastSendNanos;
    }

    void recordReply(long sendNanos) {
        lastSendNanos = sendNanos;
        lastReplyNanos = System.nanoTime();
    }

    /** Returns the size of the largest pipeline that would start at once without exceeding the limit. */
    synchronized long getFreeByteCount() {
        return waiters.isEmpty() ? Math.max(0, maxByteCount - inFlightByteCount) : 0;
    }

    /** Starts {@code pipeline} once {@code byteCount} fits, in the order of the calls. One above the limit runs alone. */
    <T> CompletableFuture<T> runPipeline(long byteCount, Supplier<CompletableFuture<T>> pipeline) {
        Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
        synchronized (this) {
            waiters.add(waiter);
        }
        grantPermits();
        return waiter.permit().thenCompose(_ -> pipeline.get()).whenComplete((_, _) -> {
            synchronized (this) {
                inFlightByteCount -= byteCount;
            }
            grantPermits();
        });
    }

    private void grantPermits() {
        for (Waiter waiter = admitWaiter(); waiter != null; waiter = admitWaiter()) {
            waiter.permit().complete(true);
        }
    }

    private synchronized @Nullable Waiter admitWaiter() {
        Waiter waiter = waiters.peek();
        if (waiter == null || (inFlightByteCount > 0 && inFlightByteCount + waiter.byteCount() > maxByteCount)) {
            return null;
        }
        inFlightByteCount += waiter.byteCount();
        return waiters.remove();
    }
}
