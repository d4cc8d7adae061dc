package dev.zaffre.memory;

import java.util.concurrent.atomic.AtomicLong;

/** Keeps the arrays of all joins within about a quarter of this process's Java heap, by shortening those of new joins. Thread-safe. */
final class JoinHeap {
    /** Arrays of this length are always granted, and are charged to the {@link OperatorHeap} as well. */
    static final int MIN_ROW_COUNT = 64;

    private static final long FULL_LENGTH_BYTES = Runtime.getRuntime().maxMemory() / 6;

    /** Beyond {@link #FULL_LENGTH_BYTES}, each step of this size halves the length of new arrays. */
    private static final long STEP_BYTES = Runtime.getRuntime().maxMemory() / 64;

    private static final AtomicLong USED_BYTES = new AtomicLong();

    private JoinHeap() {}

    /** Reserves up to {@code maxRowCount} rows, and returns their number. */
    static int reserveRows(int maxRowCount, int bytesPerRow) {
        int shift = Math.clamp((USED_BYTES.get() - FULL_LENGTH_BYTES) / STEP_BYTES, 0, Integer.SIZE - 1);
        int rowCount = Math.clamp(MIN_ROW_COUNT, maxRowCount >> shift, maxRowCount);
        USED_BYTES.addAndGet((long) rowCount * bytesPerRow);
        return rowCount;
    }

    static void releaseBytes(long byteCount) {
        USED_BYTES.addAndGet(-byteCount);
    }
}
