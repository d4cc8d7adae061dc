package dev.zaffre.coordinator.flight;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one stream that wait for the socket. Encoding overlaps with sending only if several batches may
 * wait, so a stream has its full window while all streams together stay within a budget. Thread-safe.
 */
final class SendWindow {
    private static final long REDUCED_BYTES = 2 << 20;
    private static final long MAX_BYTES = 16 << 20;

    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong sharedFreeBytes;
    private final long maxDeficit;

    /** {@code sharedFreeBytes} is the rest of the budget, which can be negative. Beyond {@code maxDeficit}, a window is one batch. */
    SendWindow(AtomicLong sharedFreeBytes, long maxDeficit) {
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

    void addBytes(long byteCount) {
        unsentBytes.addAndGet(byteCount);
        sharedFreeBytes.addAndGet(-byteCount);
    }

    void removeBytes(long byteCount) {
        addBytes(-byteCount);
    }

    private long getLimit() {
        if (isWithinBudget()) {
            return MAX_BYTES;
        }
        return sharedFreeBytes.get() > -maxDeficit ? REDUCED_BYTES : 1;
    }
}
