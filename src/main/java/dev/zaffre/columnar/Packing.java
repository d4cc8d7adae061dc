package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;

/** Kernels for null bitmaps and sign extension. They may read and overwrite 8 bytes past their input and output. */
public final class Packing {
    private static final long LOW_BITS = 0x0101010101010101L;

    private Packing() {}

    /** Returns the mask of the low {@code width} bytes. */
    static long getMask(int width) {
        return width == 8 ? -1 : (1L << (8 * width)) - 1;
    }

    /** Widens longs to the INT128 layout. */
    public static void extendSigns(long lowWords, int rowCount, long target) {
        for (int row = 0; row < rowCount; row++) {
            long lowWord = NativeMemory.getLong(lowWords + 8L * row);
            NativeMemory.setLong(target + 16L * row, lowWord);
            NativeMemory.setLong(target + 16L * row + 8, lowWord >> 63);
        }
    }

    /** Packs {@code count} bytes of 0 or 1 into bits, lowest first, and returns how many are 1. Spare bits are 0. */
    public static int packFlags(long flags, int count, long bitmap) {
        int setCount = 0;
        for (int index = 0; index < count; index += 8) {
            long word = NativeMemory.getLong(flags + index) & getMask(Math.min(8, count - index));
            setCount += Long.bitCount(word);
            NativeMemory.setByte(bitmap + (index >>> 3), (byte) ((word * 0x0102040810204080L) >>> 56));
        }
        return setCount;
    }

    /** Expands {@code count} bits from {@code firstBit} on into bytes of 0 or 1. */
    public static void unpackFlags(long bitmap, int firstBit, int count, long flags) {
        long source = bitmap + (firstBit >>> 3);
        int shift = firstBit & 7;
        for (int index = 0; index < count; index += 8) {
            int bits = (NativeMemory.getShort(source + (index >>> 3)) >>> shift) & 0xFF;
            long selectedBits = (bits * LOW_BITS) & 0x8040201008040201L;
            NativeMemory.setLong(flags + index, ((selectedBits + 0x7F7F7F7F7F7F7F7FL) >>> 7) & LOW_BITS);
        }
    }
}
