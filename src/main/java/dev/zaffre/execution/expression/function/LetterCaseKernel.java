package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.ScalarFunction;

/** UPPER, LOWER and INITCAP. Each code point maps to one code point, whatever the locale. */
record LetterCaseKernel(ScalarFunction function) implements Kernel {
    private static final int LETTER_COUNT = 26;

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            long start = strings.getStringAddress(row);
            int length = strings.getStringLength(row);
            if (function != ScalarFunction.INITCAP && Utf8.isAscii(start, start + length)) {
                char firstLetter = function == ScalarFunction.UPPER ? 'a' : 'A';
                flipAsciiCase(start, length, firstLetter, invocation.allocateString(row, length));
            } else {
                invocation.setString(row, convert(Utf8.decode(strings, row)).getBytes(UTF_8));
            }
        }
    }

    /** Flips the case bit of the 26 letters from {@code firstLetter} on, eight bytes at a time. */
    private static void flipAsciiCase(long source, int length, char firstLetter, long target) {
        long firstCarries = (0x80 - firstLetter) * Utf8.LOW_BITS;
        long endCarries = (0x80 - firstLetter - LETTER_COUNT) * Utf8.LOW_BITS;
        for (int offset = 0; offset < length; offset += 8) {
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
