package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/** Branch-free kernels on arrays of ascending row indexes. */
final class RowIndexes {
    private RowIndexes() {}

    /** Returns {@code rows} if it holds {@code count} indexes, or else a new array. */
    static int[] ensureCapacity(int[] rows, int count, MemoryContext memory) {
        if (rows.length >= count) {
            return rows;
        }
        int capacity = Math.max(count, 2 * rows.length);
        memory.reserveHeap((long) Integer.BYTES * (capacity - rows.length));
        return new int[capacity];
    }

    /** Returns the indexes below {@code count}, in {@code reusedRows} if it is long enough. */
    static int[] listAll(int[] reusedRows, int count, MemoryContext memory) {
        int[] rows = ensureCapacity(reusedRows, count, memory);
        fillAscending(rows, count);
        return rows;
    }

    static void fillAscending(int[] rows, int count) {
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
    }

    /** Keeps each {@code rows[i]} for which {@code flags[i]} is TRUE, and returns their number. */
    static int retainTrue(Vector flags, int[] rows, int count) {
        Buffer nulls = flags.nulls();
        return nulls == null ? retainSet(flags.values(), rows, count) : retainSet(flags.values(), nulls, rows, count);
    }

    /** Keeps each {@code rows[i]} for which {@code nulls[rows[i]]} is clear, and returns their number. */
    static int removeNulls(@Nullable Buffer nulls, int[] rows, int count) {
        if (nulls == null) {
            return count;
        }
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[retainedCount] = row;
            retainedCount += nulls.getByte(row) ^ 1;
        }
        return retainedCount;
    }

    private static int retainSet(Buffer flags, int[] rows, int count) {
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            rows[retainedCount] = rows[index];
            retainedCount += (int) flags.getLong(index);
        }
        return retainedCount;
    }

    private static int retainSet(Buffer flags, Buffer nulls, int[] rows, int count) {
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            rows[retainedCount] = rows[index];
            retainedCount += (int) flags.getLong(index) & (nulls.getByte(index) ^ 1);
        }
        return retainedCount;
    }
}
