package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** Rejects the rows that cannot be among the first N, because N rows up to a threshold row are known. */
final class ThresholdFilter {
    /** If more than one in this many rows pass the first word, a pass over the second is cheaper than comparing them. */
    private static final int SECOND_WORD_DIVISOR = 16;

    private final RowOrder order;
    private final BatchBuilder thresholdBuilder;
    private final List<ScratchVector> columns;
    private long[] words = new long[1];
    private int[] selectedRows = {};
    private long[] secondWords = new long[1];
    private long thresholdWord;
    private long secondThresholdWord;

    ThresholdFilter(List<Type> types, RowOrder order, MemoryContext memory) {
        this.order = order;
        thresholdBuilder = new BatchBuilder(types, memory);
        columns = ScratchVector.createAll(types, memory);
    }

    /** Copies the only row of {@code threshold}. */
    void setThreshold(Batch threshold) {
        thresholdBuilder.reset();
        thresholdBuilder.append(threshold);
        order.computeFirstWords(threshold, words);
        thresholdWord = words[0];
        order.computeSecondWords(threshold, words, secondWords);
        secondThresholdWord = secondWords[0];
    }

    /** Returns the rows of {@code batch} that sort before the threshold; there may be none. */
    Batch filter(Batch batch) {
        words = ScratchArrays.ensureLength(words, batch.rowCount());
        selectedRows = ScratchArrays.ensureLength(selectedRows, batch.rowCount());
        order.computeFirstWords(batch, words);
        int candidateCount = selectCandidates(words, batch.rowCount(), thresholdWord, selectedRows);
        if (candidateCount > batch.rowCount() / SECOND_WORD_DIVISOR) {
            candidateCount = narrowBySecondWords(batch, candidateCount);
        }
        Batch threshold = thresholdBuilder.build(Batch.NO_SOURCE);
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int row = selectedRows[index];
            if (words[row] < thresholdWord || order.compareRowsTotally(batch, row, threshold, 0) < 0) {
                selectedRows[count++] = row;
            }
        }
        return count == batch.rowCount() ? batch : ScratchVector.gatherRows(columns, batch, selectedRows, count);
    }

    private int narrowBySecondWords(Batch batch, int candidateCount) {
        secondWords = ScratchArrays.ensureLength(secondWords, batch.rowCount());
        order.computeSecondWords(batch, words, secondWords);
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int row = selectedRows[index];
            if (words[row] < thresholdWord || secondWords[row] <= secondThresholdWord) {
                selectedRows[count++] = row;
            }
        }
        return count;
    }

    private static int selectCandidates(long[] words, int rowCount, long thresholdWord, int[] rows) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (words[row] <= thresholdWord) {
                rows[count++] = row;
            }
        }
        return count;
    }
}
