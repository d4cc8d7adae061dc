package dev.zaffre.execution.rows;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/** Kernels that copy between a column and the field at {@code offset} of the first {@code count} row addresses. */
public final class RowFields {
    private RowFields() {}

    /** Copies values of {@code wordCount} words, which is 1 or 2, into the rows. */
    public static void scatterValues(int wordCount, Buffer values, long[] rows, int count, int offset) {
        if (wordCount == 1) {
            scatterWords(values, rows, count, offset);
        } else {
            scatterWordPairs(values, rows, count, offset);
        }
    }

    /** Copies values of {@code wordCount} words, which is 1 or 2, out of the rows. */
    public static void gatherValues(int wordCount, long[] rows, int count, int offset, Buffer values) {
        if (wordCount == 1) {
            gatherWords(rows, count, offset, values);
        } else {
            gatherWordPairs(rows, count, offset, values);
        }
    }

    /** Stores {@code bit} of the byte at {@code offset}, XOR {@code inversion}, and returns whether any flag is 1. */
    public static boolean gatherFlags(long[] rows, int count, int offset, int bit, int inversion, Buffer flags) {
        int union = 0;
        for (int index = 0; index < count; index++) {
            int flag = (NativeMemory.getByte(rows[index] + offset) >> bit & 1) ^ inversion;
            flags.setByte(index, (byte) flag);
            union |= flag;
        }
        return union != 0;
    }

    /** Copies strings out of the rows, which hold an address at {@code offset} and an int at {@code lengthOffset}. */
    public static void gatherStrings(
            long[] rows, int count, int offset, int lengthOffset, Buffer strings, ScratchVector owner) {
        for (int index = 0; index < count; index++) {
            int length = NativeMemory.getInt(rows[index] + lengthOffset);
            strings.setLong(
                    2L * index, length == 0 ? Strings.EMPTY_ADDRESS : NativeMemory.getLong(rows[index] + offset));
            strings.setLong(2L * index + 1, length);
        }
        copyStringBytes(strings, count, owner);
    }

    /** Points the first {@code count} of {@code strings} to copies in {@code owner}, so that they outlive the rows. */
    public static void copyStringBytes(Buffer strings, int count, ScratchVector owner) {
        Strings.copyAll(strings, count, owner.allocateStringBytes(Strings.sumLengths(strings, count)));
    }

    private static void scatterWords(Buffer values, long[] rows, int count, int offset) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(rows[index] + offset, values.getLong(index));
        }
    }

    private static void scatterWordPairs(Buffer values, long[] rows, int count, int offset) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(rows[index] + offset, values.getLong(2L * index));
            NativeMemory.setLong(rows[index] + offset + 8, values.getLong(2L * index + 1));
        }
    }

    private static void gatherWords(long[] rows, int count, int offset, Buffer values) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, NativeMemory.getLong(rows[index] + offset));
        }
    }

    private static void gatherWordPairs(long[] rows, int count, int offset, Buffer values) {
        for (int index = 0; index < count; index++) {
            values.setLong(2L * index, NativeMemory.getLong(rows[index] + offset));
            values.setLong(2L * index + 1, NativeMemory.getLong(rows[index] + offset + 8));
        }
    }
}
