package dev.zaffre.columnar;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULE;

import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Kernels on unsigned integers of {@code width} bits each, lowest first. The SIMD kernels move the bytes of each integer into
 * a lane and then shift it, so they read and write whole registers, into the padding of the buffers. Each
 * repeats those steps, because a vector that crosses a call which is not inlined is allocated on the heap.
 */
public final class PackedBits {
    private static final MemorySegment MEMORY = NativeMemory.ALL;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    /** A lane is shifted by its own bit offset and by that of the register, each up to 7. */
    private static final int MAX_SHIFT = 14;

    static final int MAX_SIMD_WIDTH = Long.SIZE - MAX_SHIFT;

    /** Eight lanes or more end at a byte boundary, so the registers of a filter have no bit offset. */
    private static final int MAX_INT_WIDTH = Integer.SIZE - (INTS.length() >= Byte.SIZE ? MAX_SHIFT / 2 : MAX_SHIFT);

    private static final byte[][] INT_BYTE_INDEXES = createByteIndexes(Integer.BYTES);
    private static final byte[][] LONG_BYTE_INDEXES = createByteIndexes(Long.BYTES);
    private static final int[][] INT_SHIFTS = new int[Long.SIZE + 1][INTS.length()];
    private static final long[][] LONG_SHIFTS = new long[Long.SIZE + 1][LONGS.length()];

    static {
        IntStream.rangeClosed(0, Long.SIZE).forEach(width -> {
            Arrays.setAll(INT_SHIFTS[width], lane -> lane * width % Byte.SIZE);
            Arrays.setAll(LONG_SHIFTS[width], lane -> INT_SHIFTS[width][lane]);
        });
    }

    private PackedBits() {}

    /** Returns whether {@link #compact} beats {@link #gather}. A CPU with narrow registers has no instruction for it. */
    public static boolean isCompactionFaster(int selectedCount, int rowCount) {
        return INTS.length() >= Byte.SIZE && (long) selectedCount * INTS.length() >= rowCount;
    }

    /** Returns the smallest supported width that holds the unsigned {@code maximum}. */
    public static int getWidth(long maximum) {
        int bitCount = BitPacking.countBits(maximum);
        return bitCount <= MAX_SIMD_WIDTH ? bitCount : Math.ceilDiv(bitCount, Byte.SIZE) * Byte.SIZE;
    }

    /** Returns the bytes of {@code count} integers, padded to a multiple of 64 integers. */
    public static int getByteCount(int width, int count) {
        return Long.BYTES * width * Math.ceilDiv(count, Long.SIZE);
    }

    /** Writes {@code base} plus each of {@code count} integers from {@code firstIndex} on, as longs. */
    public static void unpack(long source, int width, int firstIndex, int count, long base, long target) {
        ByteVector byteIndexes = ByteVector.fromArray(BYTES, LONG_BYTE_INDEXES[width], 0);
        LongVector shifts = LongVector.fromArray(LONGS, LONG_SHIFTS[width], 0);
        long valueMask = getValueMask(width);
        for (int index = 0; index < count; index += LONGS.length()) {
            long bitIndex = (long) width * (firstIndex + index);
            byteIndexes
                    .selectFrom(ByteVector.fromMemorySegment(BYTES, MEMORY, source + (bitIndex >>> 3), LITTLE_ENDIAN))
                    .reinterpretAsLongs()
                    .lanewise(LSHR, shifts)
                    .lanewise(LSHR, bitIndex & 7)
                    .and(valueMask)
                    .add(base)
                    .intoMemorySegment(MEMORY, target + 8L * index, LITTLE_ENDIAN);
        }
    }

    /**
     * Writes {@code base} plus the integer of {@code rows[i]} to long {@code i} of {@code target}, from {@code index} on. Returns
     * the first index that is {@code count} or whose row is not below {@code endRow}. {@code origin} is the address of row 0.
     */
    public static int gather(
            long origin, long width, long base, int[] rows, int index, int count, int endRow, long target) {
        long valueMask = getValueMask((int) width);
        for (; index < count && rows[index] < endRow; index++) {
            long bitIndex = width * rows[index];
            long word = NativeMemory.getLong(origin + (bitIndex >>> 3));
            NativeMemory.setLong(target + 8L * index, base + ((word >>> (bitIndex & 7)) & valueMask));
        }
        return index;
    }

    /**
     * Writes {@code base} plus each integer that {@code mask} selects, as longs, and returns their number. The integers start at
     * {@code firstWord} of the mask.
     */
    public static int compact(long source, int width, long base, long[] mask, int firstWord, int endWord, long target) {
        long origin = source - 8L * width * firstWord;
        if (width > MAX_INT_WIDTH) {
            return compactLongs(origin, width, base, mask, firstWord, endWord, target);
        }
        int count = compactInts(origin, width, mask, firstWord, endWord, target);
        widenInts(target, count, base);
        return count;
    }

    /**
     * Clears the bit of each integer that is not from {@code low} to {@code low + span}, or that is if {@code negated}. The
     * integers start at {@code firstWord} of {@code mask}.
     */
    public static void retainRange(
            long source, int width, long low, long span, boolean negated, long[] mask, int firstWord, int endWord) {
        long origin = source - 8L * width * firstWord;
        long inversion = negated ? -1 : 0;
        if (width <= MAX_INT_WIDTH) {
            retainInts(origin, width, (int) low, (int) span, inversion, mask, firstWord, endWord);
        } else {
            retainLongs(origin, width, low, span, inversion, mask, firstWord, endWord);
        }
    }

    private static int compactInts(long origin, int width, long[] mask, int firstWord, int endWord, long target) {
        ByteVector byteIndexes = ByteVector.fromArray(BYTES, INT_BYTE_INDEXES[width], 0);
        IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS[width], 0);
        int valueMask = (int) getValueMask(width);
        int count = 0;
        for (int word = firstWord; word < endWord; word++) {
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long bits = (mask[word] >>> lane) & getValueMask(INTS.length());
                long address = origin + 8L * width * word + ((lane * width) >>> 3);
                byteIndexes
                        .selectFrom(ByteVector.fromMemorySegment(BYTES, MEMORY, address, LITTLE_ENDIAN))
                        .reinterpretAsInts()
                        .lanewise(LSHR, shifts)
                        .and(valueMask)
                        .compress(VectorMask.fromLong(INTS, bits))
                        .intoMemorySegment(MEMORY, target + 4L * count, LITTLE_ENDIAN);
                count += Long.bitCount(bits);
            }
        }
        return count;
    }

    private static int compactLongs(
            long origin, int width, long base, long[] mask, int firstWord, int endWord, long target) {
        ByteVector byteIndexes = ByteVector.fromArray(BYTES, LONG_BYTE_INDEXES[width], 0);
        LongVector shifts = LongVector.fromArray(LONGS, LONG_SHIFTS[width], 0);
        long valueMask = getValueMask(width);
        int count = 0;
        for (int word = firstWord; word < endWord; word++) {
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                long bits = (mask[word] >>> lane) & getValueMask(LONGS.length());
                long address = origin + 8L * width * word + ((lane * width) >>> 3);
                byteIndexes
                        .selectFrom(ByteVector.fromMemorySegment(BYTES, MEMORY, address, LITTLE_ENDIAN))
                        .reinterpretAsLongs()
                        .lanewise(LSHR, shifts)
                        .lanewise(LSHR, (lane * width) & 7)
                        .and(valueMask)
                        .add(base)
                        .compress(VectorMask.fromLong(LONGS, bits))
                        .intoMemorySegment(MEMORY, target + 8L * count, LITTLE_ENDIAN);
                count += Long.bitCount(bits);
            }
        }
        return count;
    }

    /** Replaces ints by longs, from the last register to the first. */
    private static void widenInts(long address, int count, long base) {
        for (int index = (count - 1) & -LONGS.length(); index >= 0; index -= LONGS.length()) {
            IntVector ints = IntVector.fromMemorySegment(INTS, MEMORY, address + 4L * index, LITTLE_ENDIAN);
            ((LongVector) ints.convert(VectorOperators.I2L, 0))
                    .add(base)
                    .intoMemorySegment(MEMORY, address + 8L * index, LITTLE_ENDIAN);
        }
    }

    private static void retainInts(
            long origin, int width, int low, int span, long inversion, long[] mask, int firstWord, int endWord) {
        ByteVector byteIndexes = ByteVector.fromArray(BYTES, INT_BYTE_INDEXES[width], 0);
        IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS[width], 0);
        int valueMask = (int) getValueMask(width);
        for (int word = firstWord; word < endWord; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long address = origin + 8L * width * word + ((lane * width) >>> 3);
                bits |= byteIndexes
                                .selectFrom(ByteVector.fromMemorySegment(BYTES, MEMORY, address, LITTLE_ENDIAN))
                                .reinterpretAsInts()
                                .lanewise(LSHR, shifts)
                                .lanewise(LSHR, (lane * width) & 7)
                                .and(valueMask)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }

    private static void retainLongs(
            long origin, int width, long low, long span, long inversion, long[] mask, int firstWord, int endWord) {
        ByteVector byteIndexes = ByteVector.fromArray(BYTES, LONG_BYTE_INDEXES[width], 0);
        LongVector shifts = LongVector.fromArray(LONGS, LONG_SHIFTS[width], 0);
        long valueMask = getValueMask(width);
        for (int word = firstWord; word < endWord; word++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                long address = origin + 8L * width * word + ((lane * width) >>> 3);
                bits |= byteIndexes
                                .selectFrom(ByteVector.fromMemorySegment(BYTES, MEMORY, address, LITTLE_ENDIAN))
                                .reinterpretAsLongs()
                                .lanewise(LSHR, shifts)
                                .lanewise(LSHR, (lane * width) & 7)
                                .and(valueMask)
                                .sub(low)
                                .compare(ULE, span)
                                .toLong()
                        << lane;
            }
            mask[word] &= bits ^ inversion;
        }
    }

    private static long getValueMask(int width) {
        return width == 0 ? 0 : -1L >>> -width;
    }

    /** Returns, for each width, the source byte of each byte of a register with lanes of {@code laneSize} bytes. */
    private static byte[][] createByteIndexes(int laneSize) {
        byte[][] indexes = new byte[Long.SIZE + 1][BYTES.length()];
        for (int width = 0; width <= Byte.SIZE * laneSize; width++) {
            for (int index = 0; index < BYTES.length(); index++) {
                indexes[width][index] = (byte) (index / laneSize * width / Byte.SIZE + index % laneSize);
            }
        }
        return indexes;
    }
}
