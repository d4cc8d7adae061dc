package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import org.jspecify.annotations.Nullable;

/** LIKE. A pattern that is not a literal is compiled again whenever it differs from the previous row's. */
final class LikeKernel implements Kernel {
    private static final int NO_ESCAPE = -1;
    private static final long HEAP_BYTES_PER_WILDCARD = 80;
    private static final long HEAP_BYTES_PER_BYTE = 6;

    private final boolean hasConstantPattern;
    /** Whether the pattern may have the wildcard for one character. Any other pattern only compares bytes. */
    private final boolean countsCharacters;

    private final int escape;
    private final MemoryContext memory;
    private final ByteArena patternBytes;
    private @Nullable LikePattern pattern;
    private long textAddress;
    private int textLength;
    private long reservedHeapBytes;

    LikeKernel(Call call, MemoryContext memory) {
        hasConstantPattern = call.arguments().get(1) instanceof Literal;
        countsCharacters =
                !hasConstantPattern || Kernels.getLiteralText(call, 1).contains("_");
        String escapeText = Kernels.getLiteralText(call, 2);
        if (escapeText.codePointCount(0, escapeText.length()) > 1) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, "The LIKE escape '" + escapeText + "' is longer than one character");
        }
        escape = escapeText.isEmpty() ? NO_ESCAPE : escapeText.codePointAt(0);
        this.memory = memory;
        patternBytes = new ByteArena(memory);
    }

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        Vector patterns = invocation.getArgument(1);
        Buffer output = invocation.output();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                continue;
            }
            if (pattern == null || !(hasConstantPattern || isCompiled(patterns, row))) {
                pattern = compile(patterns, row);
            }
            // A run includes NULL rows, whose bytes must not be validated.
            if (!countsCharacters && pattern.hasInfix() && strings.dictionary() == null) {
                matchRuns(pattern, strings.values(), row, invocation);
                return;
            }
            long start = strings.getStringAddress(row);
            output.setLong(row, pattern.matches(start, start + strings.getStringLength(row)) ? 1 : 0);
        }
    }

    private static void matchRuns(LikePattern pattern, Buffer strings, int firstRow, Invocation invocation) {
        int row = firstRow;
        while (row < invocation.rowCount()) {
            int endRow = Utf8.findRunEnd(strings, row, invocation.rowCount());
            pattern.matchRun(strings, row, endRow, invocation.output());
            row = endRow;
        }
    }

    private boolean isCompiled(Vector patterns, int row) {
        return patterns.getStringLength(row) == textLength
                && Strings.areEqual(patterns.getStringAddress(row), textAddress, textLength);
    }

    private LikePattern compile(Vector patterns, int row) {
        patternBytes.reset();
        textLength = patterns.getStringLength(row);
        textAddress = patternBytes.allocate(textLength);
        Strings.copy(patterns.getStringAddress(row), textAddress, textLength);
        reserveHeap();
        return new LikePattern(Utf8.decode(patterns, row), escape, patternBytes);
    }

    private void reserveHeap() {
        long byteCount = 0;
        for (int index = 0; index < textLength; index++) {
            byte character = NativeMemory.getByte(textAddress + index);
            byteCount += character == '%' || character == '_' ? HEAP_BYTES_PER_WILDCARD : HEAP_BYTES_PER_BYTE;
        }
        if (byteCount > reservedHeapBytes) {
            memory.reserveHeap(byteCount - reservedHeapBytes);
            reservedHeapBytes = byteCount;
        }
    }
}
