package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ScalarFunction;

/** The functions that assemble a new string. Each computes the length first, and then writes from left to right. */
record StringBuildKernel(ScalarFunction function) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                continue;
            }
            switch (function) {
                case CONCAT -> concatenate(invocation, row);
                case LEFT_PAD, RIGHT_PAD -> pad(invocation, row);
                case REPLACE -> replace(invocation, row);
                case REPEAT -> repeat(invocation, row);
                case REVERSE -> reverse(invocation, row);
                default -> encodeCodePoint(invocation, row);
            }
        }
    }

    private static void concatenate(Invocation invocation, int row) {
        int argumentCount = invocation.arguments().size();
        long length = 0;
        for (int index = 0; index < argumentCount; index++) {
            length += invocation.getArgument(index).getStringLength(row);
        }
        long target = invocation.allocateString(row, length);
        for (int index = 0; index < argumentCount; index++) {
            Vector part = invocation.getArgument(index);
            target = append(target, part.getStringAddress(row), part.getStringLength(row));
        }
    }

    /** A string that is longer than the requested length is cut on the right. */
    private void pad(Invocation invocation, int row) {
        Utf8.requireValidText(invocation.getArgument(2), row);
        long start = invocation.getArgument(0).getStringAddress(row);
        long paddedCount = Math.max(0, invocation.getArgument(1).getLong(row));
        long length = Utf8.skip(start, start + invocation.getArgument(0).getStringLength(row), paddedCount) - start;
        Utf8.requireValidRange(start, start + length);
        long fillStart = invocation.getArgument(2).getStringAddress(row);
        long fillLength = invocation.getArgument(2).getStringLength(row);
        long missingCount = paddedCount - Utf8.countCodePoints(start, start + length);
        long fillCount = Utf8.countCodePoints(fillStart, fillStart + fillLength);
        if (missingCount <= 0 || fillCount == 0) {
            invocation.setString(row, start, length);
            return;
        }
        Invocation.checkStringLength(paddedCount);
        long repetitionCount = missingCount / fillCount;
        long partialLength = Utf8.skip(fillStart, fillStart + fillLength, missingCount % fillCount) - fillStart;
        long target = invocation.allocateString(row, length + repetitionCount * fillLength + partialLength);
        if (function == ScalarFunction.RIGHT_PAD) {
            target = append(target, start, length);
        }
        target = append(appendRepeatedly(target, fillStart, fillLength, repetitionCount), fillStart, partialLength);
        if (function == ScalarFunction.LEFT_PAD) {
            append(target, start, length);
        }
    }

    private static void replace(Invocation invocation, int row) {
        long start = invocation.getArgument(0).getStringAddress(row);
        long end = start + invocation.getArgument(0).getStringLength(row);
        long searchAddress = invocation.getArgument(1).getStringAddress(row);
        int searchLength = invocation.getArgument(1).getStringLength(row);
        long count = Utf8.countOccurrences(start, end, searchAddress, searchLength);
        if (count == 0) {
            invocation.setString(row, start, end - start);
            return;
        }
        long replacementAddress = invocation.getArgument(2).getStringAddress(row);
        int replacementLength = invocation.getArgument(2).getStringLength(row);
        long target = invocation.allocateString(row, end - start + count * (replacementLength - searchLength));
        for (; count > 0; count--) {
            long occurrence = Utf8.find(start, end, searchAddress, searchLength);
            target = append(append(target, start, occurrence - start), replacementAddress, replacementLength);
            start = occurrence + searchLength;
        }
        append(target, start, end - start);
    }

    private static void repeat(Invocation invocation, int row) {
        long length = invocation.getArgument(0).getStringLength(row);
        long count = length == 0 ? 0 : Math.max(0, invocation.getArgument(1).getLong(row));
        Invocation.checkStringLength(count);
        long target = invocation.allocateString(row, length * count);
        appendRepeatedly(target, invocation.getArgument(0).getStringAddress(row), length, count);
    }

    private static void reverse(Invocation invocation, int row) {
        Utf8.requireValidText(invocation.getArgument(0), row);
        long start = invocation.getArgument(0).getStringAddress(row);
        long end = start + invocation.getArgument(0).getStringLength(row);
        long target = invocation.allocateString(row, end - start);
        while (end > start) {
            long previous = Utf8.findPrevious(start, end);
            target = append(target, previous, end - previous);
            end = previous;
        }
    }

    private static void encodeCodePoint(Invocation invocation, int row) {
        long codePoint = invocation.getArgument(0).getLong(row);
        if (codePoint <= 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType((int) codePoint) == Character.SURROGATE) {
            throw new ZaffreException(ErrorCode.INVALID_VALUE, codePoint + " is not a valid code point for chr");
        }
        invocation.setString(row, Character.toString((int) codePoint).getBytes(UTF_8));
    }

    private static long appendRepeatedly(long target, long address, long length, long count) {
        long position = target;
        for (long index = 0; index < count; index++) {
            position = append(position, address, length);
        }
        return position;
    }

    /** Copies a string to {@code target}, and returns the address after the copy. */
    private static long append(long target, long address, long length) {
        Strings.copy(address, target, (int) length);
        return target + length;
    }
}
