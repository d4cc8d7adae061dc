package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.NativeMemory;

/**
 * JSON_KEY. A normalized number has no exponent, so only the zeros at the end of its fraction differ between equal values. A value
 * without such zeros is not copied.
 *
 * @param readsArray whether the argument is an array, whose text quotes its elements and escapes their quotes and backslashes
 */
record JsonKeyKernel(boolean readsArray) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        Vector values = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                invocation.setString(row, Strings.EMPTY_ADDRESS, 0);
            } else {
                computeKey(values.getStringAddress(row), values.getStringLength(row), invocation, row);
            }
        }
    }

    private void computeKey(long start, int length, Invocation invocation, int row) {
        long end = start + length;
        long zerosStart = mayHaveTrailingZeros(start, end) ? findTrailingZeros(start, end) : end;
        if (zerosStart == end) {
            invocation.setString(row, start, length);
            return;
        }
        long keyStart = invocation.allocateString(row, length);
        long target = keyStart;
        long source = start;
        while (source < end) {
            Strings.copy(source, target, (int) (zerosStart - source));
            target += zerosStart - source;
            source = zerosStart < end ? skipDigits(zerosStart + 1, end) : end;
            zerosStart = findTrailingZeros(source, end);
        }
        invocation.setString(row, keyStart, target - keyStart);
    }

    /** Disregards quotes, and so can search a register of bytes at a time. */
    private static boolean mayHaveTrailingZeros(long start, long end) {
        for (long point = Utf8.find(start, end, (byte) '.'); point != Utf8.NOT_FOUND; ) {
            long fractionEnd = skipDigits(point + 1, end);
            if (NativeMemory.getByte(fractionEnd - 1) == '0') {
                return true;
            }
            point = Utf8.find(fractionEnd, end, (byte) '.');
        }
        return false;
    }

    /**
     * Returns the address of the first zeros that end a fraction, or of its point if it has no other digit; otherwise {@code end}.
     *
     * @param start an address outside of JSON's strings
     */
    private long findTrailingZeros(long start, long end) {
        boolean isInString = false;
        boolean isEscaped = false;
        long address = start;
        while (address < end) {
            byte character = NativeMemory.getByte(address++);
            if (readsArray && character == '"') {
                continue;
            }
            if (readsArray && character == '\\') {
                character = NativeMemory.getByte(address++);
            }
            if (isEscaped || character == '\\') {
                isEscaped = !isEscaped;
            } else if (character == '"') {
                isInString = !isInString;
            } else if (character == '.' && !isInString) {
                long fractionEnd = skipDigits(address, end);
                long zerosStart = fractionEnd;
                while (NativeMemory.getByte(zerosStart - 1) == '0') {
                    zerosStart--;
                }
                if (zerosStart < fractionEnd) {
                    return zerosStart == address ? address - 1 : zerosStart;
                }
                address = fractionEnd;
            }
        }
        return end;
    }

    private static long skipDigits(long start, long end) {
        long address = start;
        while (address < end && NativeMemory.getByte(address) >= '0' && NativeMemory.getByte(address) <= '9') {
            address++;
        }
        return address;
    }
}
