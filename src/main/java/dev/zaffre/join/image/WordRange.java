package dev.zaffre.join.image;

import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.Vector;

/** The bounds of the values added so far. Both are 0 if there are none. */
final class WordRange {
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    void add(long value) {
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
    }

    /** Adds the word at {@code wordIndex} of each value of {@code column} that is not NULL. */
    void addWords(Vector column, int rowCount, int wordIndex) {
        long wordCount = column.getWordCount();
        if (wordCount == 1 && column.nulls() == null) {
            LongBounds bounds = LongBounds.compute(column.values(), rowCount);
            minimum = Math.min(minimum, bounds.minimum());
            maximum = Math.max(maximum, bounds.maximum());
            return;
        }
        long low = minimum;
        long high = maximum;
        for (int row = 0; row < rowCount; row++) {
            if (!column.isNull(row)) {
                long word = column.values().getLong(wordCount * row + wordIndex);
                low = Math.min(low, word);
                high = Math.max(high, word);
            }
        }
        minimum = low;
        maximum = high;
    }

    long getMinimum() {
        return minimum > maximum ? 0 : minimum;
    }

    long getMaximum() {
        return minimum > maximum ? 0 : maximum;
    }
}
