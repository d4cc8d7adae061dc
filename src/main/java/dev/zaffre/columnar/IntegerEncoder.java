package dev.zaffre.columnar;

import static dev.zaffre.columnar.BitPacking.countBits;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/** Chooses and writes the {@code packed} form of {@link FrameFormat}. It may overwrite 8 bytes after the widest form. */
final class IntegerEncoder {
    /** High parts take another pass to encode and to decode, so they must save this many bits of each value. */
    private static final int MIN_SAVED_BIT_COUNT = 2;

    /** The word count of high parts, and the unused bits of their last word. */
    private static final int HIGH_PARTS_OVERHEAD_BITS = Integer.SIZE + Long.SIZE;

    private final MemoryContext memory;
    private Buffer quotients = Buffer.EMPTY;

    /** The distances of {@code count} {@code values} from {@code base}. Their maximum and their sum are modulo 2^64. */
    private record Offsets(Buffer values, int count, long base, long span, long sum) {}

    IntegerEncoder(MemoryContext memory) {
        this.memory = memory;
    }

    /** Returns how many low bits {@code count} values keep so that {@code total} is below two 0 bits for each. */
    static int chooseLowWidth(long total, int count) {
        return countBits(Long.divideUnsigned(total, count) >>> 1);
    }

    /** Writes {@code count} longs, and returns the end address. */
    long encode(long values, int count, long target) {
        Offsets offsets = measureOffsets(new Buffer(values, 8L * count), count);
        NativeMemory.setByte(target, (byte) 0);
        NativeMemory.setLong(target + 2, offsets.base());
        long address = target + FrameFormat.PACKED_HEADER_SIZE;
        long step = CommonStep.guessStep(offsets.values(), count, offsets.base(), offsets.span());
        quotients = memory.grow(quotients, step > 1 ? 8L * count : 0);
        if (step > 1
                && CommonStep.tryDivide(offsets.values(), count, offsets.base(), offsets.span(), step, quotients)) {
            BatchEncoder.addFlag(target, FrameFormat.HAS_STEP);
            NativeMemory.setLong(address, step);
            return writeOffsets(measureOffsets(quotients, count), target, address + Long.BYTES);
        }
        return writeOffsets(offsets, target, address);
    }

    /** As {@link #encode}, with a width of 0, 32 or 64 bits. */
    static long encodeAligned(long values, int count, long target) {
        Buffer words = new Buffer(values, 8L * count);
        long first = count == 0 ? 0 : words.getLong(0);
        // The distances from the first value bound the range. Their OR is vectorized, unlike a minimum and a maximum.
        long centeredBase = first - (1L << (Integer.SIZE - 1));
        long offsetBits = 0;
        long differingBits = 0;
        for (int index = 0; index < count; index++) {
            offsetBits |= words.getLong(index) - centeredBase;
            differingBits |= words.getLong(index) ^ first;
        }
        int width = differingBits == 0 ? 0 : Math.ceilDiv(countBits(offsetBits), Integer.SIZE) * Integer.SIZE;
        long base = width == 0 ? first : centeredBase;
        NativeMemory.setByte(target, (byte) 0);
        NativeMemory.setByte(target + 1, (byte) width);
        NativeMemory.setLong(target + 2, base);
        return BitPacking.pack(words, count, base, width, target + FrameFormat.PACKED_HEADER_SIZE);
    }

    private static long writeOffsets(Offsets offsets, long headerAddress, long address) {
        int width = countBits(offsets.span());
        boolean isSumExact = width + countBits(offsets.count()) < Long.SIZE;
        boolean isCumulative = savesBits(offsets, offsets.span()) && hasAscendingHighParts(offsets);
        if (isCumulative || (isSumExact && savesBits(offsets, offsets.sum()))) {
            long total = isCumulative ? offsets.span() : offsets.sum();
            width = chooseLowWidth(total, offsets.count());
            Buffer words = new Buffer(address + 4, 8 * Math.ceilDiv((total >>> width) + offsets.count(), Long.SIZE));
            int wordCount =
                    UnaryCodes.encode(offsets.values(), offsets.count(), offsets.base(), width, isCumulative, words);
            NativeMemory.setInt(address, wordCount);
            address = words.address() + 8L * wordCount;
            BatchEncoder.addFlag(
                    headerAddress, FrameFormat.HAS_HIGH_PARTS | (isCumulative ? FrameFormat.IS_CUMULATIVE : 0));
        } else if (width > BitPacking.MAX_UNALIGNED_WIDTH) {
            width = Long.SIZE;
        }
        NativeMemory.setByte(headerAddress + 1, (byte) width);
        return BitPacking.pack(offsets.values(), offsets.count(), offsets.base(), width, address);
    }

    /** Returns whether high parts are worthwhile if their runs, before the low bits are removed, add up to {@code total}. */
    private static boolean savesBits(Offsets offsets, long total) {
        long count = offsets.count();
        if (count == 0) {
            return false;
        }
        int lowWidth = chooseLowWidth(total, offsets.count());
        long bitCount = HIGH_PARTS_OVERHEAD_BITS + count * (lowWidth + 1) + (total >>> lowWidth);
        return lowWidth <= BitPacking.MAX_UNALIGNED_WIDTH
                && bitCount <= count * (countBits(offsets.span()) - MIN_SAVED_BIT_COUNT);
    }

    private static boolean hasAscendingHighParts(Offsets offsets) {
        int shift = chooseLowWidth(offsets.span(), offsets.count());
        long previous = 0;
        for (int index = 0; index < offsets.count(); index++) {
            long highPart = (offsets.values().getLong(index) - offsets.base()) >>> shift;
            if (highPart < previous) {
                return false;
            }
            previous = highPart;
        }
        return true;
    }

    private static Offsets measureOffsets(Buffer values, int count) {
        long minimum = count == 0 ? 0 : values.getLong(0);
        long maximum = minimum;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            long value = values.getLong(index);
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            sum += value;
        }
        return new Offsets(values, count, minimum, maximum - minimum, sum - minimum * count);
    }
}
