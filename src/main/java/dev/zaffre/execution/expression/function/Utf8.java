package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.Cancellation;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Code point arithmetic on UTF-8 bytes from {@code start} to {@code end}, which are addresses. Every byte that is not a
 * continuation byte starts a code point, so invalid text is never read past its end by more than one word.
 */
public final class Utf8 {
    static final long LOW_BITS = 0x0101010101010101L;
    static final long HIGH_BITS = 0x8080808080808080L;
    static final long NOT_FOUND = -1;

    /** No wider than what may be read past the end of a string. */
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED.withShape(VectorShape.forBitSize(
            Math.min(ByteVector.SPECIES_PREFERRED.vectorBitSize(), Byte.SIZE * Strings.READ_AHEAD)));

    private static final int MAX_UNCHECKED_SEARCH_LENGTH = 8 << 10;

    private Utf8() {}

    static byte[] getBytes(Vector vector, int row) {
        return NativeMemory.toArray(vector.getStringAddress(row), vector.getStringLength(row));
    }

    public static String decode(Vector vector, int row) {
        requireValidText(vector, row);
        return new String(getBytes(vector, row), UTF_8);
    }

    /** Throws INVALID_VALUE for a VARCHAR with invalid UTF-8, whose characters are undefined. */
    static void requireValidText(Vector vector, int row) {
        if (vector.type().kind() == Type.Kind.VARCHAR && !vector.isNull(row)) {
            Strings.requireUtf8(vector.getStringAddress(row), vector.getStringLength(row));
        }
    }

    static void requireValidRange(long start, long end) {
        Strings.requireUtf8(start, (int) (end - start));
    }

    /** Returns the row, up to {@code endRow}, that ends the run of flat strings whose bytes follow those of {@code firstRow}. */
    static int findRunEnd(Buffer strings, int firstRow, int endRow) {
        for (int row = firstRow + 1; row < endRow; row++) {
            if (strings.getLong(2L * row) != strings.getLong(2L * row - 2) + strings.getLong(2L * row - 1)) {
                return row;
            }
        }
        return endRow;
    }

    /** A search may take quadratic time, so a long one calls this after each failed candidate to notice a cancellation. */
    static void checkLongSearch(long start, long end) {
        if (end - start > MAX_UNCHECKED_SEARCH_LENGTH) {
            Cancellation.throwIfCancelled();
        }
    }

    static boolean isAscii(long start, long end) {
        long bits = 0;
        long position = start;
        for (; position + 8 <= end; position += 8) {
            bits |= NativeMemory.getLong(position);
        }
        return ((bits | getWord(position, end)) & HIGH_BITS) == 0;
    }

    static long countCodePoints(long start, long end) {
        long count = end - start;
        for (long position = start; position < end; position += 8) {
            long word = getWord(position, end);
            count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
        }
        return count;
    }

    /** Returns the address {@code count} code points after {@code start}; {@code end} if there are fewer. */
    static long skip(long start, long end, long count) {
        long position = start;
        for (long remaining = count; remaining > 0 && position < end; ) {
            boolean isAsciiWord = (NativeMemory.getLong(position) & HIGH_BITS) == 0;
            long step = isAsciiWord ? Math.min(remaining, 8) : 1;
            position = isAsciiWord ? position + step : findNext(position, end);
            remaining -= step;
        }
        return Math.min(position, end);
    }

    /** Returns the address {@code count} code points before {@code end}; {@code start} if there are fewer. */
    static long skipBack(long start, long end, long count) {
        long position = end;
        for (long remaining = count; remaining > 0 && position > start; remaining--) {
            position = findPrevious(start, position);
        }
        return position;
    }

    /** Returns the end of the code point at {@code position}. */
    static long findNext(long position, long end) {
        long next = position + 1;
        while (next < end && isContinuation(next)) {
            next++;
        }
        return next;
    }

    /** Returns the start of the code point that ends at {@code position}. */
    static long findPrevious(long start, long position) {
        long previous = position - 1;
        while (previous > start && isContinuation(previous)) {
            previous--;
        }
        return previous;
    }

    /**
     * Returns the address of the first occurrence of a string, or {@link #NOT_FOUND}. It tests the first and the last
     * byte at a register of positions at once.
     */
    static long find(long start, long end, long searchAddress, int searchLength) {
        if (searchLength == 0) {
            return start;
        }
        byte firstByte = NativeMemory.getByte(searchAddress);
        byte lastByte = NativeMemory.getByte(searchAddress + searchLength - 1);
        long lastStart = end - searchLength;
        for (long position = start; position <= lastStart; position += BYTES.length()) {
            long matches = findByte(position, firstByte) & findByte(position + searchLength - 1, lastByte);
            for (; matches != 0; matches &= matches - 1) {
                long candidate = position + Long.numberOfTrailingZeros(matches);
                if (candidate <= lastStart && Strings.areEqual(candidate, searchAddress, searchLength)) {
                    return candidate;
                }
                checkLongSearch(start, end);
            }
        }
        return NOT_FOUND;
    }

    /** Returns the address of the first byte that equals {@code value}, or {@link #NOT_FOUND}. */
    static long find(long start, long end, byte value) {
        for (long position = start; position < end; position += BYTES.length()) {
            long matches = findByte(position, value);
            if (matches != 0) {
                long address = position + Long.numberOfTrailingZeros(matches);
                return address < end ? address : NOT_FOUND;
            }
        }
        return NOT_FOUND;
    }

    /** Returns the number of occurrences of a string that do not overlap; none for the empty string. */
    static long countOccurrences(long start, long end, long searchAddress, int searchLength) {
        long count = 0;
        long position = searchLength == 0 ? NOT_FOUND : find(start, end, searchAddress, searchLength);
        for (; position != NOT_FOUND; count++) {
            position = find(position + searchLength, end, searchAddress, searchLength);
        }
        return count;
    }

    /** Returns a bit for each byte of the register at {@code position} that equals {@code value}. */
    private static long findByte(long position, byte value) {
        return ByteVector.fromMemorySegment(BYTES, NativeMemory.ALL, position, ByteOrder.LITTLE_ENDIAN)
                .eq(value)
                .toLong();
    }

    private static boolean isContinuation(long position) {
        return (NativeMemory.getByte(position) & 0xC0) == 0x80;
    }

    /** Returns the word at {@code position}, with zeros from {@code end} on. */
    private static long getWord(long position, long end) {
        long word = NativeMemory.getLong(position);
        return end - position >= 8 ? word : word & ((1L << ((end - position) * 8)) - 1);
    }
}
