package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression over one string column once for each dictionary code that occurs, and once for NULL. The
 * results are kept across batches for as long as the dictionary stays the same.
 */
final class DictionaryMemoEvaluator implements Evaluator {
    private final int columnIndex;
    private final ResultMemo memo;
    private final @Nullable ResultDictionary resultDictionary;
    private @Nullable Dictionary dictionary;

    DictionaryMemoEvaluator(int columnIndex, ResultMemo memo, @Nullable ResultDictionary resultDictionary) {
        this.columnIndex = columnIndex;
        this.memo = memo;
        this.resultDictionary = resultDictionary;
    }

    @Override
    public Vector evaluate(Batch batch) {
        Vector column = batch.getColumn(columnIndex);
        Dictionary columnDictionary = column.dictionary();
        if (columnDictionary == null) {
            return memo.evaluateEachRow(batch);
        }
        if (!columnDictionary.equals(dictionary)) {
            dictionary = columnDictionary;
            memo.clearResults();
        }
        int codeCount = columnDictionary.getSize();
        return memo.evaluate(
                batch,
                column,
                codeCount,
                (results, count) ->
                        resultDictionary == null ? results : resultDictionary.encodeStrings(results, count, codeCount));
    }
}
