package dev.zaffre.execution.window;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.SortKey;

/** The comparisons of {@link RowOrder}, for values that may be in the files of a {@link SpillableMemory}. */
final class BufferedValueOrder {
    /** Strings are copied and compared in chunks of this size, so that a long one needs no more memory. */
    private static final int CHUNK_SIZE = 256;

    private final SpillableMemory memory;
    private final Buffer leftCopy;
    private final Buffer rightCopy;

    BufferedValueOrder(SpillableMemory memory) {
        this.memory = memory;
        leftCopy = memory.allocate(CHUNK_SIZE);
        rightCopy = memory.allocate(CHUNK_SIZE);
    }

    int compareKeys(SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
        if (!memory.hasFiles()) {
            return RowOrder.compareKeys(key, left, leftRow, right, rightRow);
        }
        Vector leftValue = copyValue(left, leftRow, leftCopy);
        Vector rightValue = copyValue(right, rightRow, rightCopy);
        if (left.getLayout() != Layout.STRING || leftValue.isNull(0) || rightValue.isNull(0)) {
            return RowOrder.compareKeys(key, leftValue, 0, rightValue, 0);
        }
        int comparison = compareStrings(leftValue, rightValue);
        return key.descending() ? -comparison : comparison;
    }

    int compareValuesTotally(Vector column, int leftRow, int rightRow) {
        if (!memory.hasFiles()) {
            return RowOrder.compareValuesTotally(column, leftRow, column, rightRow);
        }
        Vector leftValue = copyValue(column, leftRow, leftCopy);
        Vector rightValue = copyValue(column, rightRow, rightCopy);
        return column.getLayout() == Layout.STRING
                ? compareStrings(leftValue, rightValue)
                : RowOrder.compareValuesTotally(leftValue, 0, rightValue, 0);
    }

    /** Returns a vector of one row in {@code target}. The bytes of a string are not copied. */
    private Vector copyValue(Vector column, int row, Buffer target) {
        int wordCount = column.getWordCount();
        for (int index = 0; index < wordCount; index++) {
            target.setLong(index, memory.readLong(column.values(), (long) row * wordCount + index));
        }
        Buffer nulls = target.slice((long) Long.BYTES * wordCount, 1);
        nulls.setByte(0, (byte) (memory.isNull(column, row) ? 1 : 0));
        return new Vector(column.type(), target, nulls, column.dictionary());
    }

    /** Compares and overwrites two results of {@link #copyValue}. */
    private int compareStrings(Vector left, Vector right) {
        Buffer leftBytes = new Buffer(left.getStringAddress(0), left.getStringLength(0));
        Buffer rightBytes = new Buffer(right.getStringAddress(0), right.getStringLength(0));
        for (long offset = 0; ; offset += CHUNK_SIZE) {
            int leftLength = copyChunk(leftBytes, offset, leftCopy);
            int rightLength = copyChunk(rightBytes, offset, rightCopy);
            int comparison = Strings.compare(leftCopy.address(), leftLength, rightCopy.address(), rightLength);
            if (comparison != 0 || leftLength < CHUNK_SIZE) {
                return comparison;
            }
        }
    }

    private int copyChunk(Buffer string, long offset, Buffer target) {
        int length = (int) Math.min(CHUNK_SIZE, string.size() - offset);
        memory.copyBytes(string.address() + offset, target.address(), length);
        return length;
    }
}
