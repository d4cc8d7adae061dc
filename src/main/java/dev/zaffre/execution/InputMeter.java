package dev.zaffre.execution;

import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Measures the rows that the operators of one task have received by the time at which it only emits. Its task calls the record methods. */
public final class InputMeter {
    /** The strings of a dictionary are measured for one in this many rows. */
    private static final int SAMPLE_STRIDE = 16;

    private final long[] byteCountsByOperator;
    private final BooleanSupplier mayRequireSpill;
    private final CompletableFuture<Long> maxByteCount = new CompletableFuture<>();

    /** {@code mayRequireSpill} is {@link Operator#mayRequireSpill} for any open operator of the task. */
    InputMeter(int operatorCount, BooleanSupplier mayRequireSpill) {
        this.mayRequireSpill = mayRequireSpill;
        byteCountsByOperator = new long[operatorCount];
    }

    /**
     * Returns a future for the first output after the end of the task's source, with the most flat bytes that one operator has received,
     * or with 0 if no operator may spill them any more.
     */
    public CompletableFuture<Long> whenEmitting() {
        return maxByteCount;
    }

    void recordInput(int operatorIndex, Batch batch, boolean hasSourceEnded) {
        if (maxByteCount.isDone()) {
            return;
        }
        if (operatorIndex < byteCountsByOperator.length - 1) {
            byteCountsByOperator[operatorIndex] += estimateFlatBytes(batch);
        } else if (hasSourceEnded) {
            recordInputEnd(operatorIndex);
        }
    }

    void recordInputEnd(int operatorIndex) {
        if (operatorIndex == byteCountsByOperator.length - 1) {
            maxByteCount.complete(mayRequireSpill.getAsBoolean() ? Longs.max(byteCountsByOperator) : 0);
        }
    }

    private static long estimateFlatBytes(Batch batch) {
        long byteCount = batch.computeByteCount();
        for (Vector column : batch.columns()) {
            if (column.getLayout() == Layout.STRING && column.dictionary() != null) {
                for (int row = 0; row < batch.rowCount(); row += SAMPLE_STRIDE) {
                    byteCount += column.isNull(row) ? 0 : (long) SAMPLE_STRIDE * column.getStringLength(row);
                }
            }
        }
        return byteCount;
    }
}
