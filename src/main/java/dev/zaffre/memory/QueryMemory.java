package dev.zaffre.memory;

import dev.zaffre.common.Workload;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The memory of one query on one node, and its reservation with the node's {@link MemoryArbiter}. Thread-safe. */
public final class QueryMemory implements AutoCloseable {
    /** A reservation exceeds the used bytes by about this much, so that it seldom changes. */
    private static final long RESERVATION_MARGIN = 256 << 10;

    final Workload workload;
    final MemoryArbiter.UserTotals user;
    final long sequence;
    final int taskCount;
    /** These two are written under the arbiter's lock. */
    volatile long reservedBytes;

    boolean mayExceedPauseThreshold;

    private final MemoryArbiter arbiter;
    private final MemoryContext context;
    private volatile long minimumBytes;

    QueryMemory(
            MemoryArbiter arbiter,
            Workload workload,
            MemoryArbiter.UserTotals user,
            long sequence,
            int taskCount,
            long minimumBytes) {
        this.arbiter = arbiter;
        this.workload = workload;
        this.user = user;
        this.sequence = sequence;
        this.taskCount = taskCount;
        this.minimumBytes = minimumBytes;
        context = new MemoryContext(arbiter.getPool(), null, this);
    }

    public MemoryContext getContext() {
        return context;
    }

    /** Returns the future to wait for if the query has grown while memory is short. A task calls it before each step. */
    public @Nullable CompletableFuture<?> getBlocker() {
        long surplusBytes = reservedBytes - Math.max(minimumBytes, context.getUsedBytes());
        return surplusBytes >= 0 && surplusBytes <= 2 * RESERVATION_MARGIN ? null : arbiter.updateReservation(this);
    }

    /** Reduces the reservation to the used bytes, because the query's consumer is idle. */
    public void releaseMinimum() {
        minimumBytes = 0;
        if (getNeededBytes() < reservedBytes) {
            var _ = arbiter.updateReservation(this);
        }
    }

    /** Frees the memory. Call it once. */
    @Override
    public void close() {
        context.close();
        arbiter.closeQuery(this);
    }

    long getNeededBytes() {
        return Math.max(minimumBytes, context.getUsedBytes() + RESERVATION_MARGIN);
    }

    MemoryArbiter getArbiter() {
        return arbiter;
    }

    /** Returns whether {@code addedBytes} would take the user's queries beyond {@code fraction} of the user's limit. */
    boolean exceedsUserLimit(double fraction, long addedBytes) {
        return user.getReservedBytes() - reservedBytes + context.getUsedBytes() + addedBytes
                > fraction * workload.memoryLimit();
    }
}
