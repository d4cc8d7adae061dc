package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Matcher;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;

/** REGEXP_REPLACE. It matches twice, first for the length, so that the result takes only accounted memory. */
final class RegexReplaceKernel implements Kernel {
    private static final long NO_TARGET = 0;

    private final RegexPattern pattern;
    private final String replacement;
    private final boolean replacesAll;
    private long targetAddress;
    private long resultLength;

    RegexReplaceKernel(Call call, MemoryContext memory) {
        String flags = Kernels.getLiteralText(call, 3);
        pattern = new RegexPattern((flags.contains("i") ? "(?i)" : "") + Kernels.getLiteralText(call, 1), memory);
        replacement = Kernels.getLiteralText(call, 2);
        replacesAll = flags.contains("g");
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                // On UTF-8 bytes, RE2/J matches ^ after a multibyte character.
                String input = Utf8.decode(invocation.getArgument(0), row);
                replaceMatches(input, NO_TARGET);
                replaceMatches(input, invocation.allocateString(row, resultLength));
            }
        }
    }

    /** Sets {@code resultLength}, and writes the result unless {@code address} is NO_TARGET. */
    private void replaceMatches(String input, long address) {
        targetAddress = address;
        resultLength = 0;
        Matcher matcher = pattern.createMatcher(input);
        int copiedEnd = 0;
        int searchStart = 0;
        while (pattern.findMatch(matcher, searchStart)) {
            appendText(input, /* start= */ copiedEnd, /* end= */ matcher.start());
            appendReplacement(input, matcher);
            copiedEnd = matcher.end();
            if (!replacesAll || matcher.start() == input.length()) {
                break;
            }
            searchStart = matcher.start() < copiedEnd ? copiedEnd : input.offsetByCodePoints(copiedEnd, 1);
        }
        appendText(input, copiedEnd, input.length());
    }

    private void appendReplacement(String input, Matcher matcher) {
        int copiedEnd = 0;
        int escapeIndex = replacement.indexOf('\\');
        while (escapeIndex >= 0 && escapeIndex + 1 < replacement.length()) {
            char escaped = replacement.charAt(escapeIndex + 1);
            int group = "&123456789".indexOf(escaped);
            if (group >= 0 || escaped == '\\') {
                appendText(replacement, /* start= */ copiedEnd, /* end= */ escapeIndex);
                copiedEnd = escapeIndex + (group >= 0 ? 2 : 1);
            }
            if (group >= 0 && group <= matcher.groupCount()) {
                appendText(input, matcher.start(group), matcher.end(group));
            }
            escapeIndex = replacement.indexOf('\\', escapeIndex + 2);
        }
        appendText(replacement, copiedEnd, replacement.length());
    }

    private void appendText(String text, int start, int end) {
        if (start < end) {
            byte[] bytes = text.substring(start, end).getBytes(UTF_8);
            if (targetAddress != NO_TARGET) {
                NativeMemory.copyFromArray(bytes, 0, targetAddress + resultLength, bytes.length);
            }
            resultLength += bytes.length;
            Invocation.checkStringLength(resultLength);
        }
    }
}
