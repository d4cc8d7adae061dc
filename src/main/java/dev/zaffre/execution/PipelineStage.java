package dev.zaffre.execution;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One operator of a {@link Pipeline}. It passes each input batch on in slices that are bounded in bytes and, if the operator
 * {@link Operator#hasUnboundedRowCost}, in the time and the memory that a call takes.
 */
final class PipelineStage {
    private static final double MAX_CALL_NANOS = 1e6;
    /** The rows of the first slice. Time alone never makes a slice smaller, because part of it does not depend on the rows. */
    private static final int MIN_TIMED_ROW_COUNT = 4;

    private static final int MAX_GROWTH_FACTOR = 8;

    final Operator operator;
    final OperatorContext context;
    private boolean isMeasured;
    private @Nullable Batch input;
    private int nextRow;
    private int maxSliceRowCount;
    private int sliceRowCount;
    /** The most time and memory that one call has taken since the last slice began. */
    private long maxCallNanos;

    private long maxCallBytes;
    private long callStartNanos;
    private long callStartBytes;

    PipelineStage(Operator operator, OperatorContext context) {
        this.operator = operator;
        this.context = context;
    }

    /** Returns whether some rows of the last input batch have not reached the operator. */
    boolean hasPendingInput() {
        return input != null;
    }

    void addInput(Batch batch) {
        if (sliceRowCount == 0) {
            isMeasured = operator.hasUnboundedRowCost();
            maxSliceRowCount = isMeasured ? MIN_TIMED_ROW_COUNT : Integer.MAX_VALUE;
        }
        input = batch;
        nextRow = 0;
        addNextSlice();
    }

    void addNextSlice() {
        if (isMeasured && sliceRowCount > 0) {
            adaptSliceSize();
        }
        Batch batch = requireNonNull(input);
        Batch slice = batch.sliceWithin(nextRow, maxSliceRowCount, Batch.MAX_BYTE_COUNT);
        sliceRowCount = slice.rowCount();
        nextRow += sliceRowCount;
        if (nextRow == batch.rowCount()) {
            input = null;
        }
        beginCall();
        operator.addInput(slice);
        endCall();
    }

    @Nullable
    Batch getOutput() {
        beginCall();
        Batch batch = operator.getOutput();
        endCall();
        return batch;
    }

    /** A slice that was short for lack of rows, and within the bounds, says nothing against the current size. */
    private void adaptSliceSize() {
        double rowCountByTime = Math.max(MIN_TIMED_ROW_COUNT, sliceRowCount * MAX_CALL_NANOS / maxCallNanos);
        double rowCount = Math.min(rowCountByTime, (double) sliceRowCount * Batch.MAX_BYTE_COUNT / maxCallBytes);
        maxSliceRowCount = rowCount < sliceRowCount
                ? Math.max(1, (int) rowCount)
                : Math.min(
                        context.getBatchSize(),
                        Math.clamp((long) rowCount, maxSliceRowCount, MAX_GROWTH_FACTOR * maxSliceRowCount));
        maxCallNanos = 0;
        maxCallBytes = 0;
    }

    private void beginCall() {
        if (isMeasured) {
            callStartNanos = System.nanoTime();
            callStartBytes = context.getMemory().getTotalAllocatedBytes();
        }
    }

    private void endCall() {
        if (isMeasured) {
            maxCallNanos = Math.max(maxCallNanos, System.nanoTime() - callStartNanos);
            maxCallBytes = Math.max(maxCallBytes, context.getMemory().getTotalAllocatedBytes() - callStartBytes);
        }
    }
}
