package dev.zaffre.storage.conversion;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.BitPacking;
import dev.zaffre.columnar.CountingSort;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Sorts row numbers by a clustering key: ascending, NULLs last, and stable. */
final class RowOrdering {
    private static final int DIGIT_BIT_COUNT = 12;
    private static final int BUCKET_COUNT = 1 << DIGIT_BIT_COUNT;

    private final int[] digits;
    private final int[] bucketEnds = new int[BUCKET_COUNT + 1];
    private int[] rows;
    private int[] spareRows;

    private RowOrdering(int rowCount) {
        rows = IntStream.range(0, rowCount).toArray();
        spareRows = new int[rowCount];
        digits = new int[rowCount];
    }

    /** A radix sort, from the lowest digit of the last key on. */
    static int[] sortRows(List<Vector> keys, int rowCount, MemoryContext memory) {
        RowOrdering ordering = new RowOrdering(rowCount);
        for (Vector key : keys.reversed()) {
            ordering.sortByIntegers(key.getLayout() == Layout.LONG ? key : rankValues(key, rowCount, memory));
            if (key.nulls() != null) {
                ordering.sortByDigit(row -> key.isNull(row) ? 1 : 0);
            }
        }
        return ordering.rows;
    }

    /** Returns SQL's order of two rows of {@code vector} that are not NULL. */
    static IntBinaryOperator createComparator(Vector vector) {
        return switch (vector.getLayout()) {
            case LONG -> (left, right) -> Long.compare(vector.getLong(left), vector.getLong(right));
            case DOUBLE -> (left, right) -> Double.compare(vector.getDouble(left) + 0.0, vector.getDouble(right) + 0.0);
            case INT128 ->
                (left, right) -> vector.getHigh(left) != vector.getHigh(right)
                        ? Long.compare(vector.getHigh(left), vector.getHigh(right))
                        : Long.compareUnsigned(vector.getLow(left), vector.getLow(right));
            case STRING ->
                (left, right) -> Strings.compare(
                        vector.getStringAddress(left),
                        vector.getStringLength(left),
                        vector.getStringAddress(right),
                        vector.getStringLength(right));
        };
    }

    /** Returns integers that sort as the values of {@code key} do. */
    private static Vector rankValues(Vector key, int rowCount, MemoryContext memory) {
        IntBinaryOperator order = createComparator(key);
        int[] sortedRows =
                IntStream.range(0, rowCount).filter(row -> !key.isNull(row)).toArray();
        Ints.asList(sortedRows).sort(order::applyAsInt);
        Buffer ranks = memory.allocateZeroed(8L * rowCount);
        for (int index = 1, rank = 0; index < sortedRows.length; index++) {
            rank += order.applyAsInt(sortedRows[index - 1], sortedRows[index]) == 0 ? 0 : 1;
            ranks.setLong(sortedRows[index], rank);
        }
        return new Vector(Type.BIGINT, ranks, key.nulls(), null);
    }

    private void sortByIntegers(Vector key) {
        LongSummaryStatistics bounds = IntStream.range(0, rows.length)
                .filter(row -> !key.isNull(row))
                .mapToLong(key::getLong)
                .summaryStatistics();
        long minimum = bounds.getMin();
        int bitCount = BitPacking.countBits(bounds.getMax() - minimum);
        for (int lowestBit = 0; lowestBit < bitCount; lowestBit += DIGIT_BIT_COUNT) {
            int shift = lowestBit;
            sortByDigit(
                    row -> key.isNull(row) ? 0 : (int) ((key.getLong(row) - minimum) >>> shift) & (BUCKET_COUNT - 1));
        }
    }

    private void sortByDigit(IntUnaryOperator getDigit) {
        int[] previousRows = rows;
        int[] sortedIndexes = spareRows;
        Arrays.setAll(digits, index -> getDigit.applyAsInt(previousRows[index]));
        CountingSort.sortRows(digits, digits.length, bucketEnds, BUCKET_COUNT, sortedIndexes);
        Arrays.setAll(sortedIndexes, index -> previousRows[sortedIndexes[index]]);
        rows = sortedIndexes;
        spareRows = previousRows;
    }
}
