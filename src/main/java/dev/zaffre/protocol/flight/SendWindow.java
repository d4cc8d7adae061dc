package dev.zaffre.protocol.flight;

import com.google.common.primitives.Longs;
import dev.zaffre.coordinator.admission.FairQuota;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import dev.zaffre.coordinator.admission.QueryOwner;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one stream that wait for the socket. Encoding overlaps with sending only if several batches may
 * wait, so a stream has its full window while all streams together stay within a budget. Beyond the
 * budget, it holds one batch, if that fits its share of a quota. Thread-safe.
 */
final class SendWindow {
    private static final long REDUCED_BYTES = 2 << 20;
    private static final long MAX_BYTES = 16 << 20;

    /** A stream can always send a batch of this size, so that stalled streams cannot block it. */
    private static final long UNRESERVED_BYTES = 96 << 10;

    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong sharedFreeBytes;
    private final long maxDeficit;
    private final Reservation reservation;
    /** A larger row is charged only in part, so that a row of any size can be sent. */
    private final long maxReservedBytes;
    /** It stays reserved between batches, so that streams that start later cannot block this one. */
    private long largestBatchBytes;

    private long minReservedBytes;
    private boolean isEnded;

    /** {@code sharedFreeBytes} is the rest of the budget, which can be negative. Beyond {@code maxDeficit}, a window is one batch. */
    SendWindow(AtomicLong sharedFreeBytes, long maxDeficit, FairQuota quota, QueryOwner owner) {
        reservation = quota.openReservation(owner, /* isInteractive= */ true);
        maxReservedBytes = quota.getCapacity() / 2;
        this.maxDeficit = maxDeficit;
        this.sharedFreeBytes = sharedFreeBytes;
    }

    /** A window that is closed has unsent bytes, so a call of {@link #removeBytes} follows. */
    boolean isOpen() {
        return unsentBytes.get() < getLimit();
    }

    boolean isHalfEmpty() {
        return unsentBytes.get() <= getLimit() / 2;
    }

    boolean isWithinBudget() {
        return sharedFreeBytes.get() > 0;
    }

    boolean isEmpty() {
        return unsentBytes.get() == 0;
    }

    /** Returns whether the quota allows a further batch of {@code byteCount} bytes. */
    synchronized boolean tryReserve(long byteCount) {
        if (resizeReservation(unsentBytes.get() + byteCount)) {
            largestBatchBytes = Math.max(largestBatchBytes, byteCount);
            return true;
        }
        // Batches with equal row counts vary in size.
        return isEmpty() && byteCount <= 2 * largestBatchBytes;
    }

    /** Returns whether the quota allows several batches of {@code byteCount} bytes in all, until {@link #releaseBatchReservation}. */
    synchronized boolean tryReserveBatches(long byteCount) {
        boolean isReserved = resizeReservation(unsentBytes.get() + byteCount);
        minReservedBytes = isReserved ? unsentBytes.get() + byteCount : 0;
        return isReserved;
    }

    synchronized void releaseBatchReservation() {
        minReservedBytes = 0;
    }

    /** Releases the reservation as soon as no bytes are unsent. */
    synchronized void endStream() {
        isEnded = true;
        removeBytes(0);
    }

    void addBytes(long byteCount) {
        unsentBytes.addAndGet(byteCount);
        sharedFreeBytes.addAndGet(-byteCount);
    }

    synchronized void removeBytes(long byteCount) {
        addBytes(-byteCount);
        if (isEnded && isEmpty()) {
            reservation.close();
        } else {
            var _ = resizeReservation(unsentBytes.get());
        }
    }

    private boolean resizeReservation(long byteCount) {
        return reservation.tryResize(Math.clamp(
                Longs.max(byteCount, largestBatchBytes, minReservedBytes) - UNRESERVED_BYTES, 0, maxReservedBytes));
    }

    private long getLimit() {
        if (isWithinBudget()) {
            return MAX_BYTES;
        }
        return sharedFreeBytes.get() > -maxDeficit ? REDUCED_BYTES : 1;
    }
}
