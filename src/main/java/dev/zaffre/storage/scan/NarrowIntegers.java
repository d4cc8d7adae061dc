package dev.zaffre.storage.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ULE;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Integers in a frame of reference: each is {@code base} plus a signed offset of {@code width} bytes, which is 0, 1, 2,
 * or 4 to 8. The SIMD kernels work in whole registers, and so use the padding of the buffers.
 */
record NarrowIntegers(Buffer offsets, int width, long base) {
    private static final MemorySegment MEMORY = NativeMemory.ALL;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> WIDENED_BYTES = BYTES.withShape(getShapeForLongLanes(Byte.SIZE));
    private static final VectorSpecies<Short> WIDENED_SHORTS = SHORTS.withShape(getShapeForLongLanes(Short.SIZE));
    private static final VectorSpecies<Integer> WIDENED_INTS = INTS.withShape(getShapeForLongLanes(Integer.SIZE));

    /** Returns the fewest bytes that hold the difference between two bounds. Three would lose the SIMD kernels for one byte. */
    static int getWidth(long minimum, long maximum) {
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
        return width == 3 ? Integer.BYTES : width;
    }

    /** Stores {@code count} of {@code values}, none below {@code minimum}, in a {@code width} below 8. */
    static NarrowIntegers narrow(Buffer values, int count, long minimum, int width, Buffer offsets) {
        long base = width == 0 ? minimum : minimum + (1L << (8 * width - 1));
        switch (width) {
            case 0 -> {}
            case 1 -> narrowToBytes(values, count, base, offsets);
            case 2 -> narrowToShorts(values, count, base, offsets);
            case 4 -> narrowToInts(values, count, base, offsets);
            default -> narrowToWords(values, count, base, width, offsets.address());
        }
        return new NarrowIntegers(offsets, width, base);
    }

    /** Stores {@code count} values from {@code firstRow} on as longs. The width is below 8. */
    void widen(int firstRow, int count, Buffer target) {
        long source =
                offsets.slice((long) width * firstRow, (long) width * count).address();
        long targetAddress = target.slice(0, 8L * count).address();
        switch (width) {
            case 0 -> fillLongs(base, count, targetAddress);
            case 1 -> widenBytes(source, base, count, targetAddress);
            case 2 -> widenShorts(source, base, count, targetAddress);
            case 4 -> widenInts(source, base, count, targetAddress);
            default -> widenWords(source, width, base, count, target);
        }
    }

    /** Stores the values of the first {@code count} of {@code rows} as longs. The width is below 8. */
    void gather(int[] rows, int count, Buffer target) {
        switch (width) {
            case 0 -> widen(0, count, target);
            case 1 -> gatherBytes(offsets, base, rows, count, target);
            case 2 -> gatherShorts(offsets, base, rows, count, target);
            case 4 -> gatherInts(offsets, base, rows, count, target);
            default -> gatherWords(offsets.address(), width, base, rows, count, target);
        }
    }

    /**
     * Clears the bit of each row whose value is outside {@code first} to {@code last}, or inside if {@code negated}.
     * Both bounds fit in the frame, and the width is above 0.
     */
    void retainRange(long first, long last, boolean negated, int rowCount, long[] mask) {
        long address = offsets.slice(0, (long) width * rowCount).address();
        long low = first - base;
        long span = last - first;
        long inversion = negated ? -1 : 0;
        int wordCount = rowCount / Long.SIZE;
        switch (width) {
            case 1 -> retainBytes(address, (byte) low, (byte) span, inversion, mask, wordCount);
            case 2 -> retainShorts(address, (short) low, (short) span, inversion, mask, wordCount);
            case 4 -> retainInts(address, (int) low, (int) span, inversion, mask, wordCount);
            case 8 -> retainLongs(address, low, span, inversion, mask, wordCount);
            default -> retainWords(low, span, inversion, mask, wordCount);
        }
        for (int row = wordCount * Long.SIZE; row < rowCount; row++) {
            if ((Long.compareUnsigned(readOffset(address, width, row) - low, span) <= 0) == negated) {
                mask[wordCount] &= ~(1L << row);
            }
        }
    }

    private static long readOffset(long source, int width, int row) {
        int spareBitCount = Long.SIZE - Byte.SIZE * width;
        return NativeMemory.getLong(source + (long) width * row) << spareBitCount >> spareBitCount;
    }

    /** Returns the smallest shape that has a lane of {@code laneBitCount} for each lane of a long vector. */
    private static VectorShape getShapeForLongLanes(int laneBitCount) {
        return VectorShape.forBitSize(Math.max(64, LONGS.length() * laneBitCount));
    }

    private static void narrowToBytes(Buffer values, int count, long base, Buffer offsets) {
        for (int row = 0; row < count; row++) {
            offsets.setByte(row, (byte) (values.getLong(row) - base));
        }
    }

    private static void narrowToShorts(Buffer values, int count, long base, Buffer offsets) {
        for (int row = 0; row < count; row++) {
            offsets.setShort(row, (short) (values.getLong(row) - base));
        }
    }

    private static void narrowToInts(Buffer values, int count, long base, Buffer offsets) {
        for (int row = 0; row < count; row++) {
            offsets.setInt(row, (int) (values.getLong(row) - base));
        }
    }

    private static void narrowToWords(Buffer values, int count, long base, long width, long target) {
        for (int row = 0; row < count; row++) {
            NativeMemory.setLong(target + width * row, values.getLong(row) - base);
        }
    }

    private static void fillLongs(long value, int count, long target) {
        for (int row = 0; row < count; row += LONGS.length()) {
            LongVector.broadcast(LONGS, value).intoMemorySegment(MEMORY, target + 8L * row, LITTLE_ENDIAN);
        }
    }

    private static void widenBytes(long source, long base, int count, long target) {
        for (int row = 0; row < count; row += LONGS.length()) {
            ByteVector offsets = ByteVector.fromMemorySegment(WIDENED_BYTES, MEMORY, source + row, LITTLE_ENDIAN);
            ((LongVector) offsets.convertShape(VectorOperators.B2L, LONGS, 0))
                    .add(base)
                    .intoMemorySegment(MEMORY, target + 8L * row, LITTLE_ENDIAN);
        }
    }

    private static void widenShorts(long source, long base, int count, long target) {
        for (int row = 0; row < count; row += LONGS.length()) {
            ShortVector offsets =
                    ShortVector.fromMemorySegment(WIDENED_SHORTS, MEMORY, source + 2L * row, LITTLE_ENDIAN);
            ((LongVector) offsets.convertShape(VectorOperators.S2L, LONGS, 0))
                    .add(base)
                    .intoMemorySegment(MEMORY, target + 8L * row, LITTLE_ENDIAN);
        }
    }

    private static void widenInts(long source, long base, int count, long target) {
        for (int row = 0; row < count; row += LONGS.length()) {
            IntVector offsets = IntVector.fromMemorySegment(WIDENED_INTS, MEMORY, source + 4L * row, LITTLE_ENDIAN);
            ((LongVector) offsets.convertShape(VectorOperators.I2L, LONGS, 0))
                    .add(base)
                    .intoMemorySegment(MEMORY, target + 8L * row, LITTLE_ENDIAN);
        }
    }

    private static void widenWords(long source, int width, long base, int count, Buffer target) {
        for (int row = 0; row < count; row++) {
            target.setLong(row, base + readOffset(source, width, row));
        }
    }

    private static void gatherBytes(Buffer offsets, long base, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, base + offsets.getByte(rows[index]));
        }
    }

    private static void gatherShorts(Buffer offsets, long base, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, base + offsets.getShort(rows[index]));
        }
    }

    private static void gatherInts(Buffer offsets, long base, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, base + offsets.getInt(rows[index]));
        }
    }

    private static void gatherWords(long source, int width, long base, int[] rows, int count, Buffer target) {
        for (int index = 0; index < count; index++) {
            target.setLong(index, base + readOffset(source, width, rows[index]));
        }
    }

    private void retainWords(long low, long span, long inversion, long[] mask, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long source = offsets.address() + (long) Long.SIZE * width * word;
            long outsideBits = 0;
            for (int lane = 0; lane < Long.SIZE; lane++) {
                long distance = readOffset(source, width, lane) - low;
                outsideBits |= ((distance | (span - distance)) >>> 63) << lane;
            }
            mask[word] &= ~outsideBits ^ inversion;
        }
    }

    private static void retainBytes(long address, byte low, byte span, long inversion, long[] mask, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                bits |= ByteVector.fromMemorySegment(BYTES, MEMORY, address + 64L * word + lane, LITTLE_ENDIAN)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }

    private static void retainShorts(long address, short low, short span, long inversion, long[] mask, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                bits |= ShortVector.fromMemorySegment(SHORTS, MEMORY, address + 128L * word + 2L * lane, LITTLE_ENDIAN)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }

    private static void retainInts(long address, int low, int span, long inversion, long[] mask, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                bits |= IntVector.fromMemorySegment(INTS, MEMORY, address + 256L * word + 4L * lane, LITTLE_ENDIAN)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }

    private static void retainLongs(long address, long low, long span, long inversion, long[] mask, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                bits |= LongVector.fromMemorySegment(LONGS, MEMORY, address + 512L * word + 8L * lane, LITTLE_ENDIAN)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }
}
