package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;

/**
 * A sum of doubles that does not depend on their order, in {@link #SIZE} bytes of native memory. The range of exponents is
 * divided into fixed bins, each of which adds its bits of the values as an integer, without carries. Only the highest bins are
 * kept, which hold at least 120 bits of the largest value. Zeros are the empty sum.
 */
public final class BinnedSum {
    public static final int SIZE = 64;

    /** A bin can add 2^43 values of this many bits. */
    private static final int BIN_BIT_COUNT = 20;

    private static final int KEPT_BIN_COUNT = 7;
    private static final int FRACTION_BIT_COUNT = Double.PRECISION - 1;
    private static final int LOWEST_EXPONENT = Double.MIN_EXPONENT - FRACTION_BIT_COUNT;

    /** The index of the highest bin is at offset 0, followed by the sum of the infinities and NaNs as a float. */
    private static final int NON_FINITE_OFFSET = 4;

    private static final int BINS_OFFSET = 8;

    private BinnedSum() {}

    public static void addValue(long address, double value) {
        if (!Double.isFinite(value)) {
            addNonFinite(address, (float) value);
            return;
        }
        int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT);
        long bits = Double.doubleToRawLongBits(Math.abs(value));
        int lowestBit = exponent - Double.MIN_EXPONENT;
        long significand = bits - ((long) lowestBit << FRACTION_BIT_COUNT);
        int highestBin = (lowestBit + FRACTION_BIT_COUNT) / BIN_BIT_COUNT;
        raiseHighestBin(address, highestBin);
        for (int bin = Math.max(lowestBit / BIN_BIT_COUNT, getLowestBin(address)); bin <= highestBin; bin++) {
            int shift = bin * BIN_BIT_COUNT - lowestBit;
            long digit = (shift >= 0 ? significand >>> shift : significand << -shift) & ((1L << BIN_BIT_COUNT) - 1);
            addToBin(address, bin, value < 0 ? -digit : digit);
        }
    }

    /** Adds the square of {@code value} without rounding it. */
    public static void addSquare(long address, double value) {
        addValue(address, value * value);
        addValue(address, PowerSums.computeProductError(value, value));
    }

    public static void merge(long address, long sourceAddress) {
        addNonFinite(address, getNonFinite(sourceAddress));
        raiseHighestBin(address, getHighestBin(sourceAddress));
        for (int bin = getLowestBin(address); bin <= getHighestBin(sourceAddress); bin++) {
            addToBin(address, bin, NativeMemory.getLong(getBinAddress(sourceAddress, bin)));
        }
    }

    /** Writes the sum to {@code pairAddress} as one of the pairs of {@link PowerSums}. */
    public static void roundToPair(long address, long pairAddress) {
        NativeMemory.setDouble(pairAddress, getNonFinite(address));
        NativeMemory.setDouble(pairAddress + Double.BYTES, 0);
        for (int bin = getHighestBin(address); bin >= getLowestBin(address); bin--) {
            long total = NativeMemory.getLong(getBinAddress(address, bin));
            double high = (double) total;
            int exponent = bin * BIN_BIT_COUNT + LOWEST_EXPONENT;
            PowerSums.addPair(
                    pairAddress, Math.scalb(high, exponent), Math.scalb((double) (total - (long) high), exponent));
        }
    }

    /** The bins form a ring, so each new one replaces the lowest. */
    private static void raiseHighestBin(long address, int highestBin) {
        int previousBin = getHighestBin(address);
        for (int bin = highestBin; bin > Math.max(previousBin, highestBin - KEPT_BIN_COUNT); bin--) {
            NativeMemory.setLong(getBinAddress(address, bin), 0);
        }
        NativeMemory.setInt(address, Math.max(previousBin, highestBin));
    }

    private static void addToBin(long address, int bin, long addend) {
        long binAddress = getBinAddress(address, bin);
        NativeMemory.setLong(binAddress, NativeMemory.getLong(binAddress) + addend);
    }

    private static void addNonFinite(long address, float value) {
        NativeMemory.setInt(address + NON_FINITE_OFFSET, Float.floatToIntBits(getNonFinite(address) + value));
    }

    private static float getNonFinite(long address) {
        return Float.intBitsToFloat(NativeMemory.getInt(address + NON_FINITE_OFFSET));
    }

    private static int getHighestBin(long address) {
        return NativeMemory.getInt(address);
    }

    private static int getLowestBin(long address) {
        return Math.max(0, getHighestBin(address) - KEPT_BIN_COUNT + 1);
    }

    private static long getBinAddress(long address, int bin) {
        return address + BINS_OFFSET + (long) (bin % KEPT_BIN_COUNT) * Long.BYTES;
    }
}
