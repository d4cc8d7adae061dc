package dev.zaffre.transport.codec;

import java.util.Arrays;

/** A growing byte array of variable-length integers and byte strings, which {@link WireInput} reads. */
public sealed class WireOutput permits SizeCounter {
    private static final int MAX_INTEGER_BYTE_COUNT = 10;
    private static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;

    /** A larger array grows by half, and no longer fourfold. */
    private static final int MAX_SMALL_CAPACITY = 1 << 20;

    private byte[] bytes = new byte[128];
    private int length;

    /** Writes 7 bits to a byte, with the sign in the lowest bit, so that a value from -64 to 63 takes one byte. */
    public void writeLong(long value) {
        ensureSpace(MAX_INTEGER_BYTE_COUNT);
        long bits = (value << 1) ^ (value >> 63);
        while ((bits & ~0x7FL) != 0) {
            bytes[length++] = (byte) (bits | 0x80);
            bits >>>= 7;
        }
        bytes[length++] = (byte) bits;
    }

    public void writeBytes(byte[] value) {
        writeLong(value.length);
        ensureSpace(value.length);
        System.arraycopy(value, 0, bytes, length, value.length);
        length += value.length;
    }

    /** Starts bytes that {@link #endBlock} prefixes with their count, and returns their offset. */
    int beginBlock() {
        writeLong(0);
        return length;
    }

    void endBlock(int startOffset) {
        int byteCount = length - startOffset;
        // The count has a sign bit, and beginBlock has reserved the byte of its first 7 bits.
        int extraByteCount = (Integer.SIZE - Integer.numberOfLeadingZeros(byteCount)) / 7;
        if (extraByteCount > 0) {
            ensureSpace(extraByteCount);
            System.arraycopy(bytes, startOffset, bytes, startOffset + extraByteCount, byteCount);
        }
        length = startOffset - 1;
        writeLong(byteCount);
        length += byteCount;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    static int computeCapacity(int capacity, int requiredCapacity) {
        long grownCapacity = capacity <= MAX_SMALL_CAPACITY ? 4L * capacity : 3L * capacity / 2;
        return Math.max(requiredCapacity, (int) Math.min(grownCapacity, MAX_CAPACITY));
    }

    private void ensureSpace(int byteCount) {
        if (bytes.length - length < byteCount) {
            bytes = Arrays.copyOf(bytes, computeCapacity(bytes.length, Math.addExact(length, byteCount)));
        }
    }
}
