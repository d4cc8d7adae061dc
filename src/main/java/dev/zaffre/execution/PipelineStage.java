package dev.zaffre.execution;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One operator of a {@link Pipeline}. It passes each input batch on in slices that are bounded in bytes and, if the operator
 * {@link Operator#hasUnboundedRowCost}, in the time and the memory that a call takes.
 */
final class PipelineStage {

    final Operator operator;
    final OperatorContext context;
    /** Present while the operator's memory is swapped out, or being transferred. */
    @Nullable
    SwappedMemory swap;

    private @Nullable SliceSizer sizer;
    private @Nullable Batch input;
    private int nextRow;
    private int sliceRowCount;

    PipelineStage(Operator operator, OperatorContext context) {
        this.operator = operator;
        this.context = context;
    }

    /** Returns whether some rows of the last input batch have not reached the operator. */
    boolean hasPendingInput() {
        return input != null;
    }

    void addInput(Batch batch) {
        if (sliceRowCount == 0 && operator.hasUnboundedRowCost()) {
            sizer = new SliceSizer(context);
        }
        input = batch;
        nextRow = 0;
        addNextSlice();
    }

    void addNextSlice() {
        int maxSliceRowCount = sizer == null ? Integer.MAX_VALUE : sizer.computeNextSize(sliceRowCount);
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
        if (sizer != null && batch != null) {
            sizer.setOutputColumnCount(batch.columns().size());
        }
        return batch;
    }

    private void beginCall() {
        if (sizer != null) {
            sizer.beginCall();
        }
    }

    private void endCall() {
        if (sizer != null) {
            sizer.endCall();
        }
    }
}
