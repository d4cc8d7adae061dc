package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BitPacking;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Packs the leading integer keys of a row into one word. If it differs from the word of one of some bounds, it orders the row
 * against that bound. A key needs only the bits that tell the bounds apart, because all values beyond them compare alike.
 */
final class BoundPacker {
    private static final int WORD_BIT_COUNT = 62;
    private static final long MAX_MAGNITUDE = 1L << 60;

    /** A value is clamped from {@code lowest} to {@code highest}. The codes below and above those are for NULL. */
    private record Field(SortKey key, long lowest, long highest, int bitCount, int droppedBitCount) {}

    private final List<Field> fields = new ArrayList<>();
    private final boolean isExact;

    BoundPacker(List<SortKey> order, Batch bounds) {
        int freeBitCount = WORD_BIT_COUNT;
        for (SortKey key : order) {
            Vector column = bounds.getColumn(key.columnIndex());
            if (freeBitCount <= 0 || column.getLayout() != Layout.LONG) {
                break;
            }
            LongSummaryStatistics range = IntStream.range(0, bounds.rowCount())
                    .filter(row -> !column.isNull(row))
                    .mapToLong(column::getLong)
                    .summaryStatistics();
            long minimum = range.getCount() == 0 ? 0 : range.getMin();
            long maximum = range.getCount() == 0 ? 0 : range.getMax();
            if (minimum < -MAX_MAGNITUDE || maximum > MAX_MAGNITUDE) {
                break;
            }
            int bitCount = BitPacking.countBits(maximum - minimum + 4);
            fields.add(new Field(key, minimum - 1, maximum + 1, bitCount, Math.max(0, bitCount - freeBitCount)));
            freeBitCount -= bitCount;
        }
        isExact = fields.size() == order.size() && freeBitCount >= 0;
    }

    int getKeyCount() {
        return fields.size();
    }

    /** Returns whether a row with the word of a bound has its key. */
    boolean isExact() {
        return isExact;
    }

    void packKeys(Batch batch, long[] words) {
        Arrays.fill(words, 0, batch.rowCount(), 0);
        for (Field field : fields) {
            appendField(field, batch.getColumn(field.key().columnIndex()), batch.rowCount(), words);
        }
    }

    private static void appendField(Field field, Vector column, int rowCount, long[] words) {
        long lastCode = field.highest() - field.lowest() + 2;
        long nullCode = field.key().nullsFirst() ? 0 : lastCode;
        boolean isDescending = field.key().descending();
        int shift = field.bitCount() - field.droppedBitCount();
        Buffer values = column.values();
        Buffer nulls = column.nulls();
        long lowest = field.lowest();
        long highest = field.highest();
        int droppedBitCount = field.droppedBitCount();
        for (int row = 0; row < rowCount; row++) {
            long value = Math.min(Math.max(values.getLong(row), lowest), highest);
            long code = isDescending ? highest - value + 1 : value - lowest + 1;
            if (nulls != null) {
                code ^= (code ^ nullCode) & -(long) nulls.getByte(row);
            }
            words[row] = words[row] << shift | code >>> droppedBitCount;
        }
    }
}
