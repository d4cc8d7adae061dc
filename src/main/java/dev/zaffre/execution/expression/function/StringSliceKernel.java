package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;

/** The functions whose result is a part of their first argument. They copy no bytes. */
final class StringSliceKernel implements Kernel {
    /** Positions and counts are clamped to this, which is past the end of any string, so that sums cannot overflow. */
    private static final long MAX_COUNT = 1L << 61;

    private final ScalarFunction function;
    private final boolean isBinary;
    /** The addresses that bound the current row's string, which each function narrows. */
    private long start;

    private long end;

    StringSliceKernel(Call call) {
        function = call.function();
        isBinary = call.type().kind() == Kind.VARBINARY;
    }

    @Override
    public void apply(Invocation invocation) {
        Vector strings = invocation.getArgument(0);
        Vector second = invocation.getArgument(1);
        Vector third = invocation.arguments().size() > 2 ? invocation.getArgument(2) : null;
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                start = strings.getStringAddress(row);
                end = start + strings.getStringLength(row);
                slice(second, third == null ? 2 * MAX_COUNT : getCount(third, row), row);
                invocation.setString(row, start, end - start);
            }
        }
    }

    private void slice(Vector second, long third, int row) {
        switch (function) {
            case SUBSTRING -> keepRange(getCount(second, row), third);
            case LEFT -> keepLeft(getCount(second, row));
            case RIGHT -> keepRight(getCount(second, row));
            case LEFT_TRIM -> trimLeft(second.getStringAddress(row), second.getStringLength(row));
            case RIGHT_TRIM -> trimRight(second.getStringAddress(row), second.getStringLength(row));
            default -> keepField(second.getStringAddress(row), second.getStringLength(row), third);
        }
    }

    private static long getCount(Vector counts, int row) {
        return Math.max(-MAX_COUNT, Math.min(MAX_COUNT, counts.getLong(row)));
    }

    private void keepRange(long position, long length) {
        if (length < 0) {
            throw new ZaffreException(ErrorCode.INVALID_VALUE, "The substring length " + length + " is negative");
        }
        long firstPosition = Math.max(position, 1);
        start = skip(firstPosition - 1);
        end = skip(Math.max(0, position + length - firstPosition));
    }

    /** A negative {@code count} removes that many characters from the other end. */
    private void keepLeft(long count) {
        end = count >= 0 ? skip(count) : skipBack(-count);
    }

    private void keepRight(long count) {
        start = count >= 0 ? skipBack(count) : skip(-count);
    }

    private void trimLeft(long charactersAddress, int charactersLength) {
        while (start < end) {
            long next = skip(1);
            if (!contains(charactersAddress, charactersLength, start, next)) {
                return;
            }
            start = next;
        }
    }

    private void trimRight(long charactersAddress, int charactersLength) {
        while (start < end) {
            long previous = skipBack(1);
            if (!contains(charactersAddress, charactersLength, previous, end)) {
                return;
            }
            end = previous;
        }
    }

    private static boolean contains(long address, int length, long characterStart, long characterEnd) {
        Utf8.checkLongSearch(address, address + length);
        return Utf8.find(address, address + length, characterStart, (int) (characterEnd - characterStart))
                != Utf8.NOT_FOUND;
    }

    /** A negative {@code fieldNumber} counts from the last field. */
    private void keepField(long delimiterAddress, int delimiterLength, long fieldNumber) {
        if (fieldNumber == 0) {
            throw new ZaffreException(ErrorCode.INVALID_VALUE, "The field number of split_part is 0");
        }
        long fieldIndex = fieldNumber > 0
                ? fieldNumber - 1
                : Utf8.countOccurrences(start, end, delimiterAddress, delimiterLength) + 1 + fieldNumber;
        for (; fieldIndex >= 0; fieldIndex--) {
            long delimiter =
                    delimiterLength == 0 ? Utf8.NOT_FOUND : Utf8.find(start, end, delimiterAddress, delimiterLength);
            if (fieldIndex == 0) {
                end = delimiter == Utf8.NOT_FOUND ? end : delimiter;
                return;
            } else if (delimiter == Utf8.NOT_FOUND) {
                break;
            }
            start = delimiter + delimiterLength;
        }
        end = start;
    }

    private long skip(long count) {
        if (isBinary || count > end - start) {
            return Math.min(start + count, end);
        }
        long position = Utf8.skip(start, end, count);
        // A prefix is either right or itself invalid, and the sample of a sort takes one of any key.
        if (function != ScalarFunction.LEFT) {
            Utf8.requireValidRange(start, position);
        }
        return position;
    }

    private long skipBack(long count) {
        if (isBinary) {
            return Math.max(end - count, start);
        }
        long position = Utf8.skipBack(start, end, count);
        Utf8.requireValidRange(position, end);
        return position;
    }
}
