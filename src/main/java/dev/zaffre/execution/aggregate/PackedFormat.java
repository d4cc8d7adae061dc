package dev.zaffre.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs a row's integer, dictionary and short string keys into word 0, and what it adds to every count and sum into the following words,
 * usually one. A group is then updated by a single addition for each word.
 */
final class PackedFormat {
    /** The fields of one input column. Without {@code nulls}, it must have none. */
    record PackedColumn(
            int columnIndex,
            @Nullable Dictionary dictionary,
            @Nullable BitField values,
            @Nullable BitField nulls,
            @Nullable TextPacking text) {
        PackedColumn(
                int columnIndex, @Nullable Dictionary dictionary, @Nullable BitField values, @Nullable BitField nulls) {
            this(columnIndex, dictionary, values, nulls, null);
        }

        boolean tryPack(Batch batch, long[][] words) {
            Vector column = batch.getColumn(columnIndex);
            Buffer nullFlags = column.nulls();
            if (nullFlags != null) {
                if (nulls == null) {
                    return false;
                }
                nulls.addFlags(nullFlags, batch.rowCount(), words[nulls.wordIndex()]);
            }
            if (text != null) {
                return text.tryAddStrings(
                        column, batch.rowCount(), requireNonNull(values).shift(), words[0]);
            }
            return values == null
                    || (Objects.equals(dictionary, column.dictionary())
                            && values.tryAddValues(column, batch.rowCount(), words[values.wordIndex()]));
        }
    }

    final Aggregation aggregation;
    final List<PackedColumn> keys;
    /** The positions of all totals. The first, in the lowest bits of word 1, is the row count. */
    final List<BitField> totals;

    private final List<PackedColumn> arguments;
    private final long[] carryBitsByWord;

    PackedFormat(
            Aggregation aggregation, List<PackedColumn> keys, List<PackedColumn> arguments, List<BitField> totals) {
        this.aggregation = aggregation;
        this.keys = keys;
        this.arguments = arguments;
        this.totals = totals;
        carryBitsByWord = new long[totals.getLast().wordIndex() + 1];
        totals.forEach(total -> carryBitsByWord[total.wordIndex()] |= total.getCarryBit());
    }

    /** Returns the number of words, including the key. */
    int getWordCount() {
        return carryBitsByWord.length;
    }

    long getCarryBits(int wordIndex) {
        return carryBitsByWord[wordIndex];
    }

    int countKeyBits() {
        int bitCount = 0;
        for (PackedColumn key : keys) {
            bitCount += requireNonNull(key.values()).bitCount() + (key.nulls() == null ? 0 : 1);
        }
        return bitCount;
    }

    PackedColumn findArgument(int columnIndex) {
        for (PackedColumn argument : arguments) {
            if (argument.columnIndex() == columnIndex) {
                return argument;
            }
        }
        throw new IllegalArgumentException("Column " + columnIndex + " is no argument of an aggregate");
    }

    /** Returns this thread's array for each word, with room for {@code rowCount} rows. */
    long[][] getScratchWords(int rowCount) {
        return GroupScratch.getForThread(rowCount).getWords(getWordCount());
    }

    /** Stores the words of each row in {@link #getScratchWords}, and returns whether every row fits the format. */
    boolean tryPack(Batch batch) {
        long[][] words = getScratchWords(batch.rowCount());
        for (int wordIndex = 0; wordIndex < getWordCount(); wordIndex++) {
            Arrays.fill(words[wordIndex], 0, batch.rowCount(), wordIndex == 1 ? 1 : 0);
        }
        return tryPackColumns(keys, batch, words) && tryPackColumns(arguments, batch, words);
    }

    private static boolean tryPackColumns(List<PackedColumn> columns, Batch batch, long[][] words) {
        for (PackedColumn column : columns) {
            if (!column.tryPack(batch, words)) {
                return false;
            }
        }
        return true;
    }
}
