package dev.zaffre.columnar;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.Arena;

/**
 * Kernels on strings, each given as an address and a length. They work in whole words, so every string must be followed
 * by at least {@link #READ_AHEAD} readable bytes. The padding of allocated buffers ensures that; the owner of other
 * memory, such as a mapped file or a network buffer, adds the padding itself.
 */
public final class Strings {
    public static final int READ_AHEAD = 32;
    /** A valid address for the empty string, which also fills the slots of NULL rows. */
    public static final long EMPTY_ADDRESS =
            Arena.global().allocate(Buffer.PADDING).address();

    private static final long NON_ASCII_BITS = 0x8080_8080_8080_8080L;

    private Strings() {}

    /** Copies a string, and may overwrite up to {@link #READ_AHEAD} bytes after it in the target. */
    public static void copy(long sourceAddress, long targetAddress, int length) {
        if (length > READ_AHEAD) {
            NativeMemory.copy(sourceAddress, targetAddress, length);
            return;
        }
        copyTwoWords(sourceAddress, targetAddress);
        if (length > 16) {
            copyTwoWords(sourceAddress + 16, targetAddress + 16);
        }
    }

    /** Returns the bytes of the first {@code count} values of a flat string vector. */
    public static long sumLengths(Buffer strings, int count) {
        long address = strings.slice(0, 16L * count).address();
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += NativeMemory.getLong(address + 16L * index + 8);
        }
        return byteCount;
    }

    /** Copies the first {@code count} values of a flat string vector to consecutive addresses, points them there, and returns the end address. */
    public static long copyAll(Buffer strings, int count, long targetAddress) {
        long address = targetAddress;
        for (int index = 0; index < count; index++) {
            int length = (int) strings.getLong(2L * index + 1);
            copy(strings.getLong(2L * index), address, length);
            strings.setLong(2L * index, address);
            address += length;
        }
        return address;
    }

    /**
     * Copies {@code count} strings of the STRING layout one after another, each without its first {@code skippedLength}
     * bytes, and returns the end address.
     */
    public static long concatenate(long strings, int count, int skippedLength, long target) {
        for (int index = 0; index < count; index++) {
            int length = NativeMemory.getInt(strings + 16L * index + 8) - skippedLength;
            copy(NativeMemory.getLong(strings + 16L * index) + skippedLength, target, length);
            target += length;
        }
        return target;
    }

    public static boolean areEqual(long leftAddress, long rightAddress, int length) {
        int offset = 0;
        for (; offset + 8 <= length; offset += 8) {
            if (NativeMemory.getLong(leftAddress + offset) != NativeMemory.getLong(rightAddress + offset)) {
                return false;
            }
        }
        return getPartialWord(leftAddress + offset, length - offset)
                == getPartialWord(rightAddress + offset, length - offset);
    }

    /** Compares by unsigned bytes. */
    public static int compare(long leftAddress, int leftLength, long rightAddress, int rightLength) {
        int commonLength = Math.min(leftLength, rightLength);
        for (int offset = 0; offset < commonLength; offset += 8) {
            long leftWord = getPrefix(leftAddress + offset, commonLength - offset);
            long rightWord = getPrefix(rightAddress + offset, commonLength - offset);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
        }
        return Integer.compare(leftLength, rightLength);
    }

    /** Returns the first 8 bytes, padded with zeros, as a word whose unsigned order is the order of the bytes. */
    public static long getPrefix(long address, int length) {
        return Long.reverseBytes(length >= 8 ? NativeMemory.getLong(address) : getPartialWord(address, length));
    }

    /** Returns a well-mixed hash that is the same in every process. */
    public static long hash(long address, int length) {
        long hash = length;
        int offset = 0;
        for (; offset + 8 <= length; offset += 8) {
            hash = Hashing.combine(hash, NativeMemory.getLong(address + offset));
        }
        return Hashing.combine(hash, getPartialWord(address + offset, length - offset));
    }

    /** Throws INVALID_VALUE if {@code values} is a VARCHAR with invalid UTF-8, which tables store as their files have it. */
    public static void requireUtf8(Vector values, int rowCount) {
        if (values.type().kind() == Type.Kind.VARCHAR) {
            for (int row = 0; row < rowCount; row++) {
                if (!values.isNull(row)) {
                    requireUtf8(values.getStringAddress(row), values.getStringLength(row));
                }
            }
        }
    }

    public static void requireUtf8(long address, int length) {
        int offset = findInvalidUtf8(address, length);
        if (offset >= 0) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "A VARCHAR value is not valid UTF-8: byte 0x%02x at offset %d. Cast its column to bytea to read the bytes"
                            .formatted(NativeMemory.getByte(address + offset), offset));
        }
    }

    /** Returns the offset of the first byte that belongs to no valid UTF-8 sequence, or -1. */
    static int findInvalidUtf8(long address, int length) {
        int offset = 0;
        // Unlike in the next loop, no load depends on the one before.
        while (offset < length && (NativeMemory.getLong(address + offset) & NON_ASCII_BITS) == 0) {
            offset += Long.BYTES;
        }
        while (offset < length) {
            int asciiCount = Long.numberOfTrailingZeros(NativeMemory.getLong(address + offset) & NON_ASCII_BITS) / 8;
            int byteCount = asciiCount > 0 ? asciiCount : getSequenceLength(address + offset, length - offset);
            if (asciiCount == 0 && byteCount == 1) {
                return offset;
            }
            offset += byteCount;
        }
        return -1;
    }

    static boolean isAscii(Buffer bytes) {
        int wordCount = (int) (bytes.size() / Long.BYTES);
        long bits = getPartialWord(bytes.address() + 8L * wordCount, (int) (bytes.size() % Long.BYTES));
        for (int index = 0; index < wordCount; index++) {
            bits |= bytes.getLong(index);
        }
        return (bits & NON_ASCII_BITS) == 0;
    }

    /** Returns the length of the valid multi-byte UTF-8 sequence at {@code source}, or else 1. */
    public static int getSequenceLength(long source, long availableCount) {
        int first = NativeMemory.getByte(source) & 0xFF;
        int length = Integer.numberOfLeadingZeros(~first << 24);
        if (first < 0xC2 || first > 0xF4 || length > availableCount) {
            return 1;
        }
        int codePoint = first & (0x7F >>> length);
        for (int index = 1; index < length; index++) {
            int next = NativeMemory.getByte(source + index);
            if ((next & 0xC0) != 0x80) {
                return 1;
            }
            codePoint = (codePoint << 6) | (next & 0x3F);
        }
        boolean isValid = switch (length) {
            case 3 -> codePoint >= 0x800 && !Character.isSurrogate((char) codePoint);
            case 4 -> Character.isSupplementaryCodePoint(codePoint);
            default -> true;
        };
        return isValid ? length : 1;
    }

    /** Returns the first {@code byteCount} bytes at {@code address}, where {@code byteCount} is below 8. */
    private static long getPartialWord(long address, int byteCount) {
        return NativeMemory.getLong(address) & ((1L << (byteCount * 8)) - 1);
    }

    private static void copyTwoWords(long sourceAddress, long targetAddress) {
        NativeMemory.setLong(targetAddress, NativeMemory.getLong(sourceAddress));
        NativeMemory.setLong(targetAddress + 8, NativeMemory.getLong(sourceAddress + 8));
    }
}
