package dev.zaffre.memory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The memory of one query on one node, and its reservation with the node's {@link MemoryArbiter}. Thread-safe. */
public final class QueryMemory implements AutoCloseable {
    /** A reservation exceeds the used bytes by up to about this much, so that it seldom changes. */
    private static final long RESERVATION_MARGIN = 256 << 10;

    /** A query is cheap to restart for this many ticks of the arbiter, and for some more for each tick that it was paused. */
    private static final int YOUNG_TICK_COUNT = 10;

    private static final int YOUNG_TICKS_PER_PAUSED_TICK = 4;

    final Workload workload;
    final QueryGroup user;
    final QueryGroup application;
    final long sequence;
    final int taskCount;
    final AtomicLong pausedTickCount = new AtomicLong();
    /** These two are written under the arbiter's lock. */
    volatile long reservedBytes;

    volatile boolean mayExceedPauseThreshold;

    /** These two are written under the arbiter's lock: the growth that the query has claimed, and the size that it may reach by that. */
    volatile long claimedGrowth;

    volatile long claimedSize;

    private final MemoryArbiter arbiter;
    private final MemoryContext context;
    private final long openingTick;
    private final CompletableFuture<ZaffreException> abortCause = new CompletableFuture<>();
    /** Set by the first {@link #abort} or {@link #tryMarkDelivering}, which exclude each other. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    @GuardedBy("this")
    private final Multiset<Object> sharedKeys = HashMultiset.create();

    private volatile long minimumBytes;
    private volatile boolean isEmitting;
    private volatile boolean isDelivering;
    private volatile boolean isEvicted;

    QueryMemory(
            MemoryArbiter arbiter,
            Workload workload,
            QueryGroup user,
            QueryGroup application,
            long sequence,
            int taskCount,
            long minimumBytes) {
        this.arbiter = arbiter;
        this.workload = workload;
        this.user = user;
        this.application = application;
        openingTick = arbiter.getTickCount();
        this.sequence = sequence;
        this.taskCount = taskCount;
        this.minimumBytes = minimumBytes;
        context = new MemoryContext(arbiter.getPool(), null, this);
    }

    public MemoryContext getContext() {
        return context;
    }

    /** Returns the future to wait for if the query has grown while memory is short. A task calls it before each step. It throws BUSY if the arbiter has aborted the query. */
    public @Nullable CompletableFuture<?> getBlocker() {
        if (isAborted()) {
            throw abortCause.join();
        }
        long surplusBytes = reservedBytes - Math.max(minimumBytes, context.getUsedBytes());
        return surplusBytes >= 0 && surplusBytes <= 2 * RESERVATION_MARGIN ? null : arbiter.updateReservation(this);
    }

    /** Returns whether other queries need the memory that this one can release. */
    public boolean isScarce() {
        return arbiter.isScarce() || exceedsUserLimit(PressureThreshold.SHRINK_BUFFERS.aboveShare, 0);
    }

    /** Sets whether all state that can spill must do so, however much memory is free. */
    public void setEvicted(boolean evicted) {
        isEvicted = evicted;
    }

    public boolean isEvicted() {
        return isEvicted;
    }

    /** Reduces the reservation to the used bytes, because the query's consumer is idle. */
    public void releaseMinimum() {
        minimumBytes = 0;
        if (getNeededBytes() < reservedBytes) {
            var _ = arbiter.updateReservation(this);
        }
    }

    /** Records that a sort or an aggregation emits its rows. Most of its work is done, so others yield first. */
    public void markEmitting() {
        isEmitting = true;
    }

    /** Exempts the query from preemption, because its client gets rows that a new attempt might not repeat. Returns false if it is aborted. */
    public synchronized boolean tryMarkDelivering() {
        if (isClaimed.compareAndSet(false, true)) {
            markEmitting();
            isDelivering = true;
        }
        return isDelivering;
    }

    /** Accounts memory that is allocated elsewhere, once for all callers with an equal {@code key}. It throws like an allocation. */
    public synchronized void reserveSharedBytes(Object key, long byteCount) {
        if (!sharedKeys.contains(key)) {
            arbiter.reserveExternalBytes(this, byteCount);
        }
        sharedKeys.add(key);
    }

    /** Undoes one {@link #reserveSharedBytes}; {@link #close} undoes all. */
    public synchronized void releaseSharedBytes(Object key, long byteCount) {
        if (sharedKeys.remove(key, 1) == 1) {
            context.addExternalBytes(-byteCount);
        }
    }

    /** Returns a future that completes when {@link #getBlocker} begins to throw. */
    public CompletableFuture<?> whenAborted() {
        return abortCause;
    }

    /** Frees the memory. Call it once. */
    @Override
    public void close() {
        context.close();
        arbiter.closeQuery(this);
    }

    /** Makes {@link #getBlocker} throw {@code cause}, unless the query is marked as delivering. */
    public void abort(ZaffreException cause) {
        if (isClaimed.compareAndSet(false, true)) {
            abortCause.complete(cause);
        }
    }

    public boolean isAborted() {
        return abortCause.isDone();
    }

    /** Returns false if the query might fail because a new attempt does not repeat the rows that its client has. */
    public boolean isRestartable() {
        return !isDelivering;
    }

    boolean isEmitting() {
        return isEmitting;
    }

    boolean isCheapToRestart() {
        return !isEmitting
                && arbiter.getTickCount() - openingTick
                        <= YOUNG_TICK_COUNT + YOUNG_TICKS_PER_PAUSED_TICK * pausedTickCount.get();
    }

    long getNeededBytes() {
        long usedBytes = context.getUsedBytes();
        return Math.max(minimumBytes, usedBytes + Math.min(usedBytes, RESERVATION_MARGIN));
    }

    MemoryArbiter getArbiter() {
        return arbiter;
    }

    /** Returns whether {@code addedBytes} would take the user's queries beyond {@code fraction} of the user's limit. */
    boolean exceedsUserLimit(double fraction, long addedBytes) {
        return getUserBytes() + addedBytes > fraction * workload.memoryLimit();
    }

    long getUserBytes() {
        return user.getReservedBytes() - reservedBytes + context.getUsedBytes();
    }
}
