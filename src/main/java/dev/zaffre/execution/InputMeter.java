package dev.zaffre.execution;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Measures the rows that the operators of one task have received by the time at which it only emits. Its task calls the record methods. */
public final class InputMeter {
    /**
     * An operator grows by at most this multiple of the rows that it holds. The largest case is a window: its buffers double, the old and
     * the new one overlap, and its functions have states.
     */
    private static final int MAX_GROWTH_PER_BYTE = 8;

    /** The strings of a dictionary are measured for one in this many rows. */
    private static final int SAMPLE_STRIDE = 16;

    private static final int BUCKET_COUNT = 1024;
    private static final long SEED = Hashing.hashText("input meter");

    private final long[] byteCountsByOperator;
    private final ToLongFunction<InputMeter> growthFunction;
    private final CompletableFuture<Long> maxGrowth = new CompletableFuture<>();

    /** The last sort. The rows of a partition of any later window are equal in the {@link #partitionKeys} of its input. */
    private final int sortIndex;

    private final int[] partitionKeys;
    private final long[] byteCountsByBucket;
    private long[] hashes = {};

    /** The task has one operator for each of {@code steps}, and a sink. {@code growthFunction} sums their {@link Operator#computeMaxGrowth}. */
    InputMeter(List<PlanNode> steps, ToLongFunction<InputMeter> growthFunction) {
        this.growthFunction = growthFunction;
        byteCountsByOperator = new long[steps.size() + 1];
        int index = steps.size() - 1;
        List<Integer> keys = null;
        for (; index > 0 && !(steps.get(index) instanceof PlanNode.Sort); index--) {
            keys = keys == null ? null : findInputColumns(steps.get(index), keys);
            if (steps.get(index) instanceof PlanNode.Window window) {
                keys = new ArrayList<>(keys == null ? window.partitionKeys() : keys);
                keys.retainAll(window.partitionKeys());
            }
        }
        sortIndex = index;
        partitionKeys = keys == null || index == 0 ? new int[0] : Ints.toArray(keys);
        byteCountsByBucket = new long[partitionKeys.length == 0 ? 0 : BUCKET_COUNT];
    }

    /** Returns a future for the first output after the end of the task's source, with the bytes by which its operators may still grow. */
    public CompletableFuture<Long> whenEmitting() {
        return maxGrowth;
    }

    /** Returns the most growth of an operator that may hold all rows of the task. */
    public long computeMaxGrowth() {
        return MAX_GROWTH_PER_BYTE * Longs.max(byteCountsByOperator);
    }

    /** Returns the most growth of a window, which holds a partition and a batch of its sort. */
    public long computeMaxWindowGrowth() {
        if (partitionKeys.length == 0) {
            return computeMaxGrowth();
        }
        return Math.min(
                computeMaxGrowth(), MAX_GROWTH_PER_BYTE * (Longs.max(byteCountsByBucket) + RowCursor.MAX_BYTE_COUNT));
    }

    void recordInput(int operatorIndex, Batch batch, boolean hasSourceEnded) {
        if (maxGrowth.isDone()) {
            return;
        }
        if (operatorIndex < byteCountsByOperator.length - 1) {
            long dictionaryBytes = estimateDictionaryBytes(batch);
            byteCountsByOperator[operatorIndex] += batch.computeByteCount() + dictionaryBytes;
            if (operatorIndex == sortIndex && partitionKeys.length > 0 && batch.rowCount() > 0) {
                addToBuckets(batch, dictionaryBytes);
            }
        } else if (hasSourceEnded) {
            recordInputEnd(operatorIndex);
        }
    }

    void recordInputEnd(int operatorIndex) {
        if (operatorIndex == byteCountsByOperator.length - 1 && !maxGrowth.isDone()) {
            maxGrowth.complete(growthFunction.applyAsLong(this));
        }
    }

    private void addToBuckets(Batch batch, long dictionaryBytes) {
        int rowCount = batch.rowCount();
        hashes = ScratchArrays.ensureLength(hashes, rowCount);
        Hashing.hashRows(batch, partitionKeys, SEED, hashes);
        long rowBytes = Math.ceilDiv(dictionaryBytes, rowCount);
        for (Vector column : batch.columns()) {
            rowBytes += (long) Long.BYTES * column.getWordCount();
            if (column.getLayout() == Layout.STRING && column.dictionary() == null) {
                for (int row = 0; row < rowCount; row++) {
                    byteCountsByBucket[(int) hashes[row] & (BUCKET_COUNT - 1)] += column.getStringLength(row);
                }
            }
        }
        for (int row = 0; row < rowCount; row++) {
            byteCountsByBucket[(int) hashes[row] & (BUCKET_COUNT - 1)] += rowBytes;
        }
    }

    /** Returns the columns of the input of {@code step} that are known to be copied to {@code outputColumns}. */
    private static List<Integer> findInputColumns(PlanNode step, List<Integer> outputColumns) {
        List<Integer> columns = new ArrayList<>();
        for (int column : outputColumns) {
            if (step instanceof PlanNode.Window window
                    && column < window.outputs().size()) {
                columns.add(window.outputs().get(column));
            } else if (step instanceof PlanNode.Project project
                    && project.projections().get(column) instanceof Expression.ColumnReference reference) {
                columns.add(reference.index());
            }
        }
        return columns;
    }

    private static long estimateDictionaryBytes(Batch batch) {
        long byteCount = 0;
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
