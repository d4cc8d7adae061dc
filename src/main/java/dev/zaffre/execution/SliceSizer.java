package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;

/** Sizes the slices of rows whose cost is unbounded, by the time and the memory that the calls for the last slice took. */
public final class SliceSizer {
    private static final double MAX_CALL_NANOS = 1e6;

    /** The rows of the first slice. Time alone never makes a slice smaller, because part of it does not depend on the rows. */
    private static final int MIN_TIMED_ROW_COUNT = 4;

    /** Each call has a fixed cost for each output column, which alone can exceed the time bound; larger slices amortize it. */
    private static final int COLUMNS_PER_TIMED_ROW = 4;

    private static final int MAX_UNTIMED_ROW_COUNT = 64;
    private static final int MAX_GROWTH_FACTOR = 8;

    private final OperatorContext context;

    private int minTimedRowCount = MIN_TIMED_ROW_COUNT;
    private int maxSliceRowCount = MIN_TIMED_ROW_COUNT;

    /** The most time and memory that one call has taken since the last slice began. */
    private long maxCallNanos;

    private long maxCallBytes;
    private long callStartNanos;
    private long callStartBytes;

    public SliceSizer(OperatorContext context) {
        this.context = context;
    }

    /** Returns the most rows for the next slice. The last one had {@code sliceRowCount}, which is 0 before the first. */
    public int computeNextSize(int sliceRowCount) {
        if (sliceRowCount > 0) {
            adaptSliceSize(sliceRowCount);
        }
        return maxSliceRowCount;
    }

    void setOutputColumnCount(int columnCount) {
        minTimedRowCount = Math.clamp(columnCount / COLUMNS_PER_TIMED_ROW, MIN_TIMED_ROW_COUNT, MAX_UNTIMED_ROW_COUNT);
    }

    public void beginCall() {
        callStartNanos = System.nanoTime();
        callStartBytes = context.getMemory().getTotalAllocatedBytes();
    }

    public void endCall() {
        maxCallNanos = Math.max(maxCallNanos, System.nanoTime() - callStartNanos);
        maxCallBytes = Math.max(maxCallBytes, context.getMemory().getTotalAllocatedBytes() - callStartBytes);
    }

    /** A slice that was short for lack of rows, and within the bounds, says nothing against the current size. */
    private void adaptSliceSize(int sliceRowCount) {
        double rowCountByTime = Math.max(minTimedRowCount, sliceRowCount * MAX_CALL_NANOS / maxCallNanos);
        double rowCount = Math.min(rowCountByTime, (double) sliceRowCount * Batch.MAX_BYTE_COUNT / maxCallBytes);
        maxSliceRowCount = rowCount < sliceRowCount
                ? Math.max(1, (int) rowCount)
                : Math.min(
                        context.getBatchSize(),
                        Math.clamp((long) rowCount, maxSliceRowCount, MAX_GROWTH_FACTOR * maxSliceRowCount));
        maxCallNanos = 0;
        maxCallBytes = 0;
    }
}
