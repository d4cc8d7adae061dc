package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;

/** Kernels for packed integers and null bitmaps. They may read and overwrite 8 bytes past the packed form. */
public final class Packing {
    private static final long LOW_BITS = 0x0101010101010101L;

    private Packing() {}

    /** Writes {@code count} longs as {@code packed} of {@link FrameFormat}, and returns the end address. */
    static long pack(long values, int count, long target) {
        long base = count == 0 ? 0 : findMinimum(values, count);
        int width = (71 - Long.numberOfLeadingZeros(combineDifferences(values, count, base))) >>> 3;
        NativeMemory.setByte(target, (byte) width);
        NativeMemory.setLong(target + 1, base);
        if (width > 0) {
            packDifferences(values, count, base, width, target + FrameFormat.PACKED_HEADER_SIZE);
        }
        return target + FrameFormat.PACKED_HEADER_SIZE + (long) width * count;
    }

    /** Returns the mask of the low {@code width} bytes. */
    static long getMask(int width) {
        return width == 8 ? -1 : (1L << (8 * width)) - 1;
    }

    /** Writes {@code count} longs to {@code target}. The widths of primitive types have loops that vectorize. */
    static void unpack(long source, int width, long base, int count, long target) {
        switch (width) {
            case 1 -> unpackBytes(source, base, count, target);
            case 2 -> unpackShorts(source, base, count, target);
            case 4 -> unpackInts(source, base, count, target);
            default -> unpackWords(source, width, base, count, target);
        }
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
    static void unpackFlags(long bitmap, int firstBit, int count, long flags) {
        long source = bitmap + (firstBit >>> 3);
        int shift = firstBit & 7;
        for (int index = 0; index < count; index += 8) {
            int bits = (NativeMemory.getShort(source + (index >>> 3)) >>> shift) & 0xFF;
            long selectedBits = (bits * LOW_BITS) & 0x8040201008040201L;
            NativeMemory.setLong(flags + index, ((selectedBits + 0x7F7F7F7F7F7F7F7FL) >>> 7) & LOW_BITS);
        }
    }

    private static void unpackBytes(long source, long base, int count, long target) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(target + 8L * index, base + (NativeMemory.getByte(source + index) & 0xFF));
        }
    }

    private static void unpackShorts(long source, long base, int count, long target) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(target + 8L * index, base + (NativeMemory.getShort(source + 2L * index) & 0xFFFF));
        }
    }

    private static void unpackInts(long source, long base, int count, long target) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(
                    target + 8L * index, base + Integer.toUnsignedLong(NativeMemory.getInt(source + 4L * index)));
        }
    }

    private static void unpackWords(long source, int width, long base, int count, long target) {
        long mask = getMask(width);
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(target + 8L * index, base + (NativeMemory.getLong(source) & mask));
            source += width;
        }
    }

    private static long findMinimum(long values, int count) {
        long minimum = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            long value = NativeMemory.getLong(values + 8L * index);
            if (value < minimum) {
                minimum = value;
            }
        }
        return minimum;
    }

    private static long combineDifferences(long values, int count, long base) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= NativeMemory.getLong(values + 8L * index) - base;
        }
        return bits;
    }

    private static void packDifferences(long values, int count, long base, int width, long target) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(target, NativeMemory.getLong(values + 8L * index) - base);
            target += width;
        }
    }
}
