package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;

/** The functions from strings to a number or a truth value. */
final class StringMeasureKernel implements Kernel {
    private final ScalarFunction function;
    private final boolean isBinary;

    StringMeasureKernel(Call call) {
        function = call.function();
        isBinary = call.arguments().getFirst().type().kind() == Kind.VARBINARY;
    }

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.arguments().getFirst();
        Vector searches = invocation.arguments().getLast();
        Buffer output = invocation.output();
        boolean readsCharacters = function == ScalarFunction.LENGTH
                || function == ScalarFunction.ASCII
                || function == ScalarFunction.POSITION;
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (readsCharacters && invocation.isNull(row)) {
                output.setLong(row, 0);
                continue;
            }
            long start = strings.getStringAddress(row);
            int length = strings.getStringLength(row);
            output.setLong(
                    row,
                    switch (function) {
                        case LENGTH -> countCharacters(start, start + length);
                        case OCTET_LENGTH -> length;
                        case ASCII -> getFirstCodePoint(start, length);
                        default -> search(start, length, searches.getStringAddress(row), searches.getStringLength(row));
                    });
        }
    }

    private long search(long start, int length, long searchAddress, int searchLength) {
        if (function == ScalarFunction.POSITION) {
            long position = Utf8.find(start, start + length, searchAddress, searchLength);
            return position == Utf8.NOT_FOUND ? 0 : countCharacters(start, position) + 1;
        }
        long position = function == ScalarFunction.STARTS_WITH ? start : start + length - searchLength;
        return searchLength <= length && Strings.areEqual(position, searchAddress, searchLength) ? 1 : 0;
    }

    private long countCharacters(long start, long end) {
        if (isBinary) {
            return end - start;
        }
        Utf8.requireValidRange(start, end);
        return Utf8.countCodePoints(start, end);
    }

    private static int getFirstCodePoint(long start, int length) {
        if (length == 0) {
            return 0;
        }
        Strings.requireUtf8(start, Strings.getSequenceLength(start, length));
        byte firstByte = NativeMemory.getByte(start);
        return firstByte >= 0
                ? firstByte
                : new String(NativeMemory.toArray(start, Math.min(length, 4)), UTF_8).codePointAt(0);
    }
}
