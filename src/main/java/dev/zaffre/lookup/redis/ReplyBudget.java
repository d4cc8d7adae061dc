package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.Semaphore;

/** The heap that the values of one request occupy until they are decoded. Thread-safe. */
final class ReplyBudget implements AutoCloseable {
    /** What all requests of a process may hold, and therefore the largest row. */
    static final int TOTAL_BYTE_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() / 8, 1, 512 << 20);

    /** A request that holds this much keeps no further row. */
    static final int REQUEST_BYTE_COUNT = 2 << 20;

    /** Static, like the heap that it divides. */
    private static final Semaphore FREE_BYTES = new Semaphore(TOTAL_BYTE_COUNT);

    @GuardedBy("this")
    private int reservedByteCount;

    @GuardedBy("this")
    private boolean isClosed;

    /** Returns whether a value of {@code byteCount} may be kept. */
    synchronized boolean tryReserve(int byteCount, boolean startsRow) {
        if (isClosed || (startsRow && reservedByteCount >= REQUEST_BYTE_COUNT) || !FREE_BYTES.tryAcquire(byteCount)) {
            return false;
        }
        reservedByteCount += byteCount;
        return true;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        FREE_BYTES.release(reservedByteCount);
        reservedByteCount = 0;
    }
}
