package dev.zaffre.lookup;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which queries may read one cache. Every row was read after the cache was created, which is enough for a query
 * that began earlier. A later query needs a barrier that was requested after it began, and no cached row may have expired
 * by then. Times are values of the clock.
 */
final class Freshness {
    /** A row that expires sooner is not cached, and any other limits the lifetime of the whole cache. */
    static final long MIN_CACHED_TTL_NANOS = TimeUnit.HOURS.toNanos(1);

    static final long MAX_TTL_NANOS = TimeUnit.DAYS.toNanos(3650);

    private static final int MIN_EXPIRING_ROW_COUNT = 1_000;

    private final long creationNanos;
    private volatile long confirmedNanos;
    private volatile long expiryNanos;
    private volatile boolean isTracked;

    /** Of the rows in responses that have expiry times, those that expire soon minus the others. */
    private final AtomicLong expiringRowExcess = new AtomicLong();

    Freshness(long creationNanos, boolean isTracked) {
        this.creationNanos = creationNanos;
        confirmedNanos = creationNanos;
        expiryNanos = creationNanos + MAX_TTL_NANOS;
        this.isTracked = isTracked;
    }

    /** Returns whether every row that has arrived so far was current at {@code nanos} or later. */
    boolean isFreshAt(long nanos) {
        return creationNanos - nanos >= 0 || (confirmedNanos - nanos >= 0 && expiryNanos - nanos > 0);
    }

    /** Returns whether the cache reflects every change that its feed has applied, and no row expires by {@code nanos}. */
    boolean isTrackedAt(long nanos) {
        return isTracked && expiryNanos - nanos > 0;
    }

    /** Returns whether {@link #isFreshAt} will never be true. */
    boolean isStaleAt(long nanos) {
        return (!isTracked || expiryNanos - nanos <= 0) && !isFreshAt(nanos);
    }

    long getCreationNanos() {
        return creationNanos;
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    /**
     * Returns whether a barrier was sent after the creation. Until then, a pushed row may have been read before it, and so be too
     * old for the queries that need no barrier.
     */
    boolean hasBarrier() {
        return confirmedNanos != creationNanos;
    }

    synchronized void endTracking() {
        isTracked = false;
    }

    synchronized void confirmBarrier(long barrierNanos) {
        if (isTracked && barrierNanos - confirmedNanos > 0) {
            confirmedNanos = barrierNanos;
        }
    }

    synchronized void limitExpiry(long nanos) {
        if (nanos - expiryNanos < 0) {
            expiryNanos = nanos;
        }
    }

    /**
     * Counts rows that have arrived, and returns whether most expire soon. Those are then cached too, at the cost of a short
     * lifetime of the cache, because a query would otherwise request them for each of its batches.
     */
    boolean countExpiringRows(int expiringCount, int rowCount) {
        return expiringRowExcess.addAndGet(2L * expiringCount - rowCount) > MIN_EXPIRING_ROW_COUNT;
    }
}
