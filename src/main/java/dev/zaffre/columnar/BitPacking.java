package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/** Kernels for integers of a fixed number of bits. They may read and overwrite 8 bytes past the packed form. */
public final class BitPacking {
    /** A wider value may not fit the word at its first byte, so the next width is 64. */
    static final int MAX_UNALIGNED_WIDTH = 56;

    /** The Vector API is very slow until it is compiled, so the small frames of interactive queries avoid it. */
    private static final int MIN_SIMD_COUNT = 1024;

    private static final int MAX_REGISTER_BITS = 2048;

    private BitPacking() {}

    public static int countBits(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    static long getByteCount(int width, int count) {
        return ((long) width * count + 7) >>> 3;
    }

    /** Writes the low {@code width} bits of each {@code value - base}, and returns the end address. */
    public static long pack(Buffer values, int count, long base, int width, long target) {
        if (width == Long.SIZE) {
            packWords(values, count, base, new Buffer(target, 8L * count));
        } else if (width == Integer.SIZE) {
            packInts(values, count, base, target);
        } else if (width > 0) {
            // Groups of eight values end at a byte boundary.
            int groupedCount = 2 * width <= MAX_UNALIGNED_WIDTH ? count & -Byte.SIZE : 0;
            if (width <= Byte.SIZE) {
                packEights(values, groupedCount, base, width, target);
            } else {
                packPairs(values, groupedCount, base, width, target);
            }
            int restCount = count - groupedCount;
            packUnaligned(
                    values.slice(8L * groupedCount, 8L * restCount),
                    restCount,
                    base,
                    width,
                    target + getByteCount(width, groupedCount));
        }
        return target + getByteCount(width, count);
    }

    /** Writes {@code base} plus each of {@code count} values from {@code firstIndex} on. */
    static void unpack(long source, int width, int firstIndex, int count, long base, Buffer target) {
        if (width == 0) {
            fillWords(base, count, target);
            return;
        }
        if (width == Integer.SIZE && count < MIN_SIMD_COUNT) {
            unpackInts(source + 4L * firstIndex, count, base, target);
            return;
        }
        // The SIMD kernel reads and writes whole registers, so the last values are left to the scalar one.
        int simdCount = count < MIN_SIMD_COUNT || width > PackedBits.MAX_SIMD_WIDTH
                ? 0
                : Math.max(0, count - MAX_REGISTER_BITS / width) & -Long.SIZE;
        if (simdCount > 0) {
            PackedBits.unpack(
                    source,
                    width,
                    firstIndex,
                    simdCount,
                    base,
                    target.slice(0, 8L * simdCount).address());
        }
        int restCount = count - simdCount;
        unpackUnaligned(
                source,
                width,
                (long) width * (firstIndex + simdCount),
                restCount,
                base,
                target.slice(8L * simdCount, 8L * restCount));
    }

    private static void packWords(Buffer values, int count, long base, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, values.getLong(index) - base);
        }
    }

    private static void packInts(Buffer values, int count, long base, long target) {
        long source = values.slice(0, 8L * count).address();
        for (int index = 0; index < count; index++) {
            NativeMemory.setInt(target + 4L * index, (int) (NativeMemory.getLong(source + 8L * index) - base));
        }
    }

    /** Eight values of at most 8 bits are {@code width} whole bytes of one word. */
    private static void packEights(Buffer values, int count, long base, int width, long target) {
        long source = values.slice(0, 8L * count).address();
        long mask = -1L >>> -width;
        for (int index = 0; index < count; index += 8) {
            long address = source + 8L * index;
            long low =
                    joinPair(address, base, mask, width) | (joinPair(address + 16, base, mask, width) << (2 * width));
            long high = joinPair(address + 32, base, mask, width)
                    | (joinPair(address + 48, base, mask, width) << (2 * width));
            NativeMemory.setLong(target, low | (high << (4 * width)));
            target += width;
        }
    }

    /** Like {@link #packUnaligned}, with half of its dependent steps. */
    private static void packPairs(Buffer values, int count, long base, int width, long target) {
        long source = values.slice(0, 8L * count).address();
        long mask = -1L >>> -width;
        long word = 0;
        int bitCount = 0;
        for (int index = 0; index < count; index += 2) {
            word |= joinPair(source + 8L * index, base, mask, width) << bitCount;
            NativeMemory.setLong(target, word);
            bitCount += 2 * width;
            target += bitCount >>> 3;
            word >>>= bitCount & ~7;
            bitCount &= 7;
        }
    }

    private static long joinPair(long address, long base, long mask, int width) {
        return ((NativeMemory.getLong(address) - base) & mask)
                | (((NativeMemory.getLong(address + 8) - base) & mask) << width);
    }

    private static void packUnaligned(Buffer values, int count, long base, int width, long target) {
        long mask = -1L >>> -width;
        long word = 0;
        int bitCount = 0;
        for (int index = 0; index < count; index++) {
            word |= ((values.getLong(index) - base) & mask) << bitCount;
            NativeMemory.setLong(target, word);
            bitCount += width;
            target += bitCount >>> 3;
            word >>>= bitCount & ~7;
            bitCount &= 7;
        }
    }

    private static void unpackInts(long sourceAddress, int count, long base, Buffer target) {
        long targetAddress = target.slice(0, 8L * count).address();
        for (int index = 0; index < count; index++) {
            NativeMemory.setLong(
                    targetAddress + 8L * index,
                    base + Integer.toUnsignedLong(NativeMemory.getInt(sourceAddress + 4L * index)));
        }
    }

    private static void fillWords(long value, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, value);
        }
    }

    private static void unpackUnaligned(long source, int width, long bitIndex, int count, long base, Buffer target) {
        long mask = -1L >>> -width;
        for (int index = 0; index < count; index++) {
            target.setLong(index, base + ((NativeMemory.getLong(source + (bitIndex >>> 3)) >>> (bitIndex & 7)) & mask));
            bitIndex += width;
        }
    }
}
