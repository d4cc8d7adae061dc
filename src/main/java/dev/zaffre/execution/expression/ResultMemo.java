package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression once for each key that occurs, and once for NULL. A key is a small integer that determines the result. */
public final class ResultMemo {
    private static final long MAX_RESULT_BYTES = 4 << 20;

    private final SubsetEvaluator expression;
    private final MemoryContext memory;
    private final VectorBuilder results;
    private final ScratchVector output;

    /** For each key (0 for NULL, else the key plus one), its index in {@code results} plus one; 0 if unknown. */
    private Buffer resultNumbers = Buffer.EMPTY;

    private int keyCount;
    private int[] resultIndexes = new int[0];
    private int[] newRows = new int[0];

    public ResultMemo(Expression expression, MemoryContext memory) {
        this.expression = new EvaluatorFactory(memory, false).createSubsetEvaluator(expression);
        this.memory = memory;
        results = new VectorBuilder(expression.type(), memory);
        output = new ScratchVector(expression.type(), memory);
    }

    /** Returns the result of each row, valid until the next call. {@code keys} are from 0 to below {@code keyLimit}. */
    public Vector evaluate(Batch batch, Vector keys, int keyLimit) {
        return evaluate(batch, keys, keyLimit, (newResults, _) -> newResults);
    }

    /** {@code encoder} converts new results, given with their count, before they are stored. */
    Vector evaluate(Batch batch, Vector keys, int keyLimit, BiFunction<Vector, Integer, Vector> encoder) {
        prepareKeys(keyLimit + 1);
        int rowCount = batch.rowCount();
        resultIndexes = RowIndexes.ensureCapacity(resultIndexes, rowCount, memory);
        if (!tryFindResults(keys, rowCount, resultNumbers, resultIndexes)) {
            int newCount = numberNewKeys(keys, rowCount);
            results.appendRange(encoder.apply(expression.evaluate(batch, newRows, newCount), newCount), 0, newCount);
        }
        return output.gather(results.build(), resultIndexes, rowCount);
    }

    Vector evaluateEachRow(Batch batch) {
        return expression.evaluator().evaluate(batch);
    }

    void clearResults() {
        results.reset();
        keyCount = 0;
    }

    private void prepareKeys(int newKeyCount) {
        if (results.getByteCount() > MAX_RESULT_BYTES) {
            clearResults();
        }
        if (newKeyCount > keyCount) {
            resultNumbers = memory.grow(resultNumbers, 4L * newKeyCount);
            resultNumbers.slice(4L * keyCount, 4L * (newKeyCount - keyCount)).fill((byte) 0);
            keyCount = newKeyCount;
        }
    }

    private static boolean tryFindResults(Vector column, int rowCount, Buffer resultNumbers, int[] resultIndexes) {
        Buffer codes = column.values();
        Buffer nulls = column.nulls();
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            int resultIndex = resultNumbers.getInt(getKey(codes, nulls, row)) - 1;
            resultIndexes[row] = resultIndex;
            signBits |= resultIndex;
        }
        return signBits >= 0;
    }

    /** Completes {@code resultIndexes}, lists the first row of each unknown key, and returns their number. */
    private int numberNewKeys(Vector column, int rowCount) {
        newRows = RowIndexes.ensureCapacity(newRows, rowCount, memory);
        int newCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long key = getKey(column.values(), column.nulls(), row);
            if (resultNumbers.getInt(key) == 0) {
                newRows[newCount++] = row;
                resultNumbers.setInt(key, results.getRowCount() + newCount);
            }
            resultIndexes[row] = resultNumbers.getInt(key) - 1;
        }
        return newCount;
    }

    private static long getKey(Buffer codes, @Nullable Buffer nulls, int row) {
        long key = codes.getLong(row) + 1;
        return nulls == null ? key : key & (nulls.getByte(row) - 1);
    }
}
