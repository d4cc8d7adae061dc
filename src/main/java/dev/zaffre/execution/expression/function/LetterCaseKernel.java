package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.ScalarFunction;

/** UPPER, LOWER and INITCAP. Each code point maps to one code point, whatever the locale. */
record LetterCaseKernel(ScalarFunction function) implements Kernel {
    private static final int LETTER_COUNT = 26;

    /** Adjacent strings are converted together. One other than ASCII sends only this many to the slower path. */
    private static final int MAX_RUN_LENGTH = 64;

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        int row = 0;
        while (row < invocation.rowCount()) {
            int endRow = strings.dictionary() != null
                    ? row + 1
                    : Utf8.findRunEnd(strings.values(), row, Math.min(invocation.rowCount(), row + MAX_RUN_LENGTH));
            if (!tryConvertAscii(invocation, row, endRow)) {
                convertEachRow(invocation, row, endRow);
            }
            row = endRow;
        }
    }

    private void convertEachRow(Invocation invocation, int firstRow, int endRow) {
        for (int row = firstRow; row < endRow; row++) {
            if (!tryConvertAscii(invocation, row, row + 1)) {
                invocation.setString(
                        row,
                        convert(Utf8.decode(invocation.getArgument(0), row)).getBytes(UTF_8));
            }
        }
    }

    /** Converts a run of adjacent strings and returns true, if all their bytes are ASCII. */
    private boolean tryConvertAscii(Invocation invocation, int firstRow, int endRow) {
        Vector strings = invocation.getArgument(0);
        long start = strings.getStringAddress(firstRow);
        long end = strings.getStringAddress(endRow - 1) + strings.getStringLength(endRow - 1);
        if (function == ScalarFunction.INITCAP || !Utf8.isAscii(start, end)) {
            return false;
        }
        long target = invocation.scratch().allocateStringBytes(end - start);
        flipAsciiCase(start, end - start, function == ScalarFunction.UPPER ? 'a' : 'A', target);
        for (int row = firstRow; row < endRow; row++) {
            invocation.setString(row, target + strings.getStringAddress(row) - start, strings.getStringLength(row));
        }
        return true;
    }

    /** Flips the case bit of the 26 letters from {@code firstLetter} on, eight bytes at a time. */
    private static void flipAsciiCase(long source, long length, char firstLetter, long target) {
        long firstCarries = (0x80 - firstLetter) * Utf8.LOW_BITS;
        long endCarries = (0x80 - firstLetter - LETTER_COUNT) * Utf8.LOW_BITS;
        for (long offset = 0; offset < length; offset += 8) {
            long word = NativeMemory.getLong(source + offset);
            long letters = (word + firstCarries) & ~(word + endCarries) & Utf8.HIGH_BITS;
            NativeMemory.setLong(target + offset, word ^ (letters >>> 2));
        }
    }

    private String convert(String text) {
        StringBuilder converted = new StringBuilder(text.length());
        boolean isInWord = false;
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            boolean isUpper = function == ScalarFunction.UPPER || (function == ScalarFunction.INITCAP && !isInWord);
            converted.appendCodePoint(isUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint));
            isInWord = Character.isLetterOrDigit(codePoint);
            index += Character.charCount(codePoint);
        }
        return converted.toString();
    }
}
