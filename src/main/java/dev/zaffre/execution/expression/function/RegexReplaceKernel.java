package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Strings;
import dev.zaffre.execution.regex.Regex;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;
import java.util.List;
import java.util.stream.IntStream;

/** REGEXP_REPLACE. A result that exceeds the buffer is computed twice, first for its length, so that it takes only accounted memory. */
final class RegexReplaceKernel implements Kernel {
    private static final int BUFFER_SIZE = 1 << 10;

    private final Regex pattern;
    private final String replacement;
    private final boolean replacesAll;
    private final Buffer buffer;
    private Buffer target = Buffer.EMPTY;
    private long resultLength;

    RegexReplaceKernel(Call call, MemoryContext memory) {
        String flags = Kernels.getLiteralText(call, 3);
        replacement = Kernels.getLiteralText(call, 2);
        List<Integer> groups = IntStream.rangeClosed(0, 9)
                .filter(group -> group == 0 || replacement.contains("\\" + group))
                .boxed()
                .toList();
        pattern = new Regex((flags.contains("i") ? "(?i)" : "") + Kernels.getLiteralText(call, 1), groups);
        memory.reserveHeap(pattern.getHeapBytes());
        buffer = memory.allocate(BUFFER_SIZE);
        replacesAll = flags.contains("g");
    }

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                String input = Utf8.decode(invocation.getArgument(0), row);
                replaceMatches(input, buffer);
                long address = invocation.allocateString(row, resultLength);
                if (resultLength <= BUFFER_SIZE) {
                    Strings.copy(buffer.address(), address, (int) resultLength);
                } else {
                    replaceMatches(input, new Buffer(address, resultLength));
                }
            }
        }
    }

    /** Sets {@code resultLength}, and writes the result to {@code resultBuffer} if it fits. */
    private void replaceMatches(String input, Buffer resultBuffer) {
        target = resultBuffer;
        resultLength = 0;
        int copiedEnd = 0;
        int searchStart = 0;
        while (pattern.findMatch(input, searchStart)) {
            appendText(input, /* start= */ copiedEnd, /* end= */ pattern.getStart(0));
            appendReplacement(input);
            copiedEnd = pattern.getEnd(0);
            if (!replacesAll || pattern.getStart(0) == input.length()) {
                break;
            }
            searchStart = pattern.getStart(0) < copiedEnd ? copiedEnd : input.offsetByCodePoints(copiedEnd, 1);
        }
        appendText(input, copiedEnd, input.length());
    }

    private void appendReplacement(String input) {
        int copiedEnd = 0;
        int escapeIndex = replacement.indexOf('\\');
        while (escapeIndex >= 0 && escapeIndex + 1 < replacement.length()) {
            char escaped = replacement.charAt(escapeIndex + 1);
            int group = "&123456789".indexOf(escaped);
            if (group >= 0 || escaped == '\\') {
                appendText(replacement, /* start= */ copiedEnd, /* end= */ escapeIndex);
                copiedEnd = escapeIndex + (group >= 0 ? 2 : 1);
            }
            if (group >= 0) {
                appendText(input, pattern.getStart(group), pattern.getEnd(group));
            }
            escapeIndex = replacement.indexOf('\\', escapeIndex + 2);
        }
        appendText(replacement, copiedEnd, replacement.length());
    }

    private void appendText(String text, int start, int end) {
        int index = start;
        for (; index < end && text.charAt(index) < 0x80 && resultLength < target.size(); index++) {
            target.setByte(resultLength++, (byte) text.charAt(index));
        }
        if (index < end) {
            byte[] bytes = text.substring(index, end).getBytes(UTF_8);
            if (resultLength + bytes.length <= target.size()) {
                NativeMemory.copyFromArray(bytes, 0, target.address() + resultLength, bytes.length);
            }
            resultLength += bytes.length;
            Invocation.checkStringLength(resultLength);
        }
    }
}
