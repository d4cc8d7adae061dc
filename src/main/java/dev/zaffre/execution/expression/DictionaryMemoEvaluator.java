package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression over one string column once for each dictionary code that occurs, and once for NULL. The
 * results are kept across batches for as long as the dictionary stays the same.
 */
final class DictionaryMemoEvaluator implements Evaluator {
    private static final long MAX_RESULT_BYTES = 4 << 20;

    private final int columnIndex;
    private final SubsetEvaluator expression;
    private final MemoryContext memory;
    private final VectorBuilder results;
    private final ScratchVector output;
    private final @Nullable ResultDictionary resultDictionary;
    private @Nullable Dictionary dictionary;
    /** For each key (0 for NULL, else the code plus one), its index in {@code results} plus one; 0 if unknown. */
    private Buffer resultNumbers = Buffer.EMPTY;

    private int keyCount;
    private int[] resultIndexes = new int[0];
    private int[] newRows = new int[0];

    DictionaryMemoEvaluator(
            int columnIndex,
            SubsetEvaluator expression,
            Type type,
            @Nullable ResultDictionary resultDictionary,
            MemoryContext memory) {
        this.resultDictionary = resultDictionary;
        this.columnIndex = columnIndex;
        this.expression = expression;
        this.memory = memory;
        this.results = new VectorBuilder(type, memory);
        this.output = new ScratchVector(type, memory);
    }

    @Override
    public Vector evaluate(Batch batch) {
        Vector column = batch.getColumn(columnIndex);
        Dictionary columnDictionary = column.dictionary();
        if (columnDictionary == null) {
            return expression.evaluator().evaluate(batch);
        }
        prepareKeys(columnDictionary);
        int rowCount = batch.rowCount();
        resultIndexes = RowIndexes.ensureCapacity(resultIndexes, rowCount, memory);
        if (!tryFindResults(column, rowCount, resultNumbers, resultIndexes)) {
            int newCount = numberNewKeys(column, rowCount);
            Vector newResults = expression.evaluate(batch, newRows, newCount);
            results.appendRange(
                    resultDictionary == null
                            ? newResults
                            : resultDictionary.encodeStrings(newResults, newCount, columnDictionary.getSize()),
                    0,
                    newCount);
        }
        return output.gather(results.build(), resultIndexes, rowCount);
    }

    private void prepareKeys(Dictionary columnDictionary) {
        if (!columnDictionary.equals(dictionary) || results.getByteCount() > MAX_RESULT_BYTES) {
            dictionary = columnDictionary;
            results.reset();
            keyCount = 0;
        }
        int newKeyCount = columnDictionary.getSize() + 1;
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
