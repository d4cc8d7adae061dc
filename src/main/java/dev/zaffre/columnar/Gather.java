package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;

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
        for (int index = 0; index < count; index++) {
            target.setByte(targetRow + index, source.getByte(rows[index]));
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
        for (int index = 0; index < count; index++) {
            target.setLong(targetRow + index, source.getLong(rows[index]));
        }
    }

    private static void gatherWordPairs(Buffer source, int[] rows, int count, Buffer target, long targetRow) {
        for (int index = 0; index < count; index++) {
            long sourceWord = 2L * rows[index];
            long targetWord = 2 * (targetRow + index);
            target.setLong(targetWord, source.getLong(sourceWord));
            target.setLong(targetWord + 1, source.getLong(sourceWord + 1));
        }
    }
}
