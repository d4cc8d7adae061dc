package dev.zaffre.columnar;

import com.google.common.primitives.Ints;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.Objects;

/** Kernels that copy {@code source[rows[i]]} to {@code target[targetRow + i]} for each {@code i} below {@code count}. */
public final class Gather {
    private Gather() {}

    /** Copies values of {@code wordCount} words, which is 1 or 2. */
    public static void gatherValues(
            int wordCount, Buffer source, int[] rows, int count, Buffer target, long targetRow) {
        if (wordCount == 1) {
            gatherWords(source, rows, count, target, targetRow);
        } else {
            gatherWordPairs(source, rows, count, target, targetRow);
        }
    }

    public static void gatherBytes(Buffer source, int[] rows, int count, Buffer target, long targetRow) {
        long address = target.slice(targetRow, count).address();
        int rowCount = countRows(source, 1);
        for (int index = 0; index < count; index++) {
            NativeMemory.setByte(
                    address + index,
                    NativeMemory.getByte(source.address() + Objects.checkIndex(rows[index], rowCount)));
        }
    }

    /** Replaces each of {@code count} codes by its string. {@code strings} may be the same buffer as {@code codes}. */
    static void decodeCodes(Dictionary dictionary, Buffer codes, int count, Buffer strings, long targetRow) {
        for (int index = count - 1; index >= 0; index--) {
            long code = codes.getLong(index);
            strings.setLong(2 * (targetRow + index), dictionary.getAddress(code));
            strings.setLong(2 * (targetRow + index) + 1, dictionary.getLength(code));
        }
    }

    private static void gatherWords(Buffer source, int[] rows, int count, Buffer target, long targetRow) {
        long address = target.slice(8 * targetRow, 8L * count).address();
        int rowCount = countRows(source, 8);
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(
                    address + 8L * index,
                    NativeMemory.getLong(source.address() + 8L * Objects.checkIndex(rows[index], rowCount)));
        }
    }

    private static void gatherWordPairs(Buffer source, int[] rows, int count, Buffer target, long targetRow) {
        long address = target.slice(16 * targetRow, 16L * count).address();
        int rowCount = countRows(source, 16);
        for (int index = 0; index < count; index++) {
            long pair = source.address() + 16L * Objects.checkIndex(rows[index], rowCount);
            NativeMemory.setLong(address + 16L * index, NativeMemory.getLong(pair));
            NativeMemory.setLong(address + 16L * index + 8, NativeMemory.getLong(pair + 8));
        }
    }

    /** One check against this count replaces the several of each access to a {@link Buffer}. */
    private static int countRows(Buffer source, int rowSize) {
        return Ints.saturatedCast(source.size() / rowSize);
    }
}
