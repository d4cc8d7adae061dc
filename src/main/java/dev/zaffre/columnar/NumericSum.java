package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;
import java.math.BigDecimal;

/**
 * A sum of NUMERIC values that does not depend on their order, in {@link #SIZE} bytes of native memory. Zeros are the empty sum.
 *
 * <p>The decimal positions are divided into bins of 18 digits. The sum has a 128-bit total for the highest bin that any value reaches,
 * and for each of the three below. No carry passes between bins, so the digits that it drops, which are at least 55 positions below the
 * first digit of the largest value, are the same in every order.
 */
public final class NumericSum {
    private static final int BIN_COUNT = 4;
    private static final int BIN_DIGIT_COUNT = Type.MAX_LONG_PRECISION;
    private static final int TOTAL_SIZE = 2 * Long.BYTES;

    /** The number of the highest bin, followed by the totals from that bin downwards. */
    public static final int SIZE = Long.BYTES + BIN_COUNT * TOTAL_SIZE;

    /** The number of the bin that starts with the units. It makes the numbers of all bins positive. */
    private static final int UNIT_BIN = 64;

    private NumericSum() {}

    /** Adds a stored value to the sum at {@code address}. */
    public static void addValue(long address, long low, long high) {
        if (high == 0) {
            raiseHighestBin(address, 1);
            return;
        }
        long sign = high >> 63 | 1;
        long magnitudeHigh = high < 0 ? -high - Int128.getBorrow(0, low) : high;
        long leadingDigits = sign * (magnitudeHigh % Numeric.EXPONENT_UNIT);
        int firstPosition = UNIT_BIN * BIN_DIGIT_COUNT + Numeric.decodeExponent(magnitudeHigh);
        int lastPosition = firstPosition - (Numeric.PRECISION - 1);
        raiseHighestBin(address, firstPosition / BIN_DIGIT_COUNT);
        // The low word is the signed trailing digits. Each of the two words straddles two bins.
        int lastBin = lastPosition / BIN_DIGIT_COUNT;
        long factor = Int128.getPowerOfTen(lastPosition % BIN_DIGIT_COUNT);
        long divisor = Int128.getPowerOfTen(BIN_DIGIT_COUNT - lastPosition % BIN_DIGIT_COUNT);
        long lowerDigits = low % divisor * factor;
        long middleDigits = low / divisor + leadingDigits % divisor * factor;
        long upperDigits = leadingDigits / divisor;
        int lastIndex = getHighestBin(address) - lastBin;
        addToTotal(address, lastIndex, lowerDigits, lowerDigits >> 63);
        addToTotal(address, lastIndex - 1, middleDigits, middleDigits >> 63);
        addToTotal(address, lastIndex - 2, upperDigits, upperDigits >> 63);
    }

    public static void merge(long address, long sourceAddress) {
        int sourceBin = getHighestBin(sourceAddress);
        raiseHighestBin(address, sourceBin);
        for (int index = 0; index < BIN_COUNT; index++) {
            long total = locateTotal(sourceAddress, index);
            addToTotal(
                    address,
                    getHighestBin(address) - sourceBin + index,
                    NativeMemory.getLong(total),
                    NativeMemory.getLong(total + Long.BYTES));
        }
    }

    /** Returns whether no value has been added. */
    public static boolean isEmpty(long address) {
        return getHighestBin(address) == 0;
    }

    public static BigDecimal computeSum(long address) {
        BigDecimal sum = BigDecimal.ZERO;
        Int128 digits = new Int128();
        for (int index = 0; index < BIN_COUNT; index++) {
            long total = locateTotal(address, index);
            digits.set(NativeMemory.getLong(total), NativeMemory.getLong(total + Long.BYTES));
            if (!digits.isZero()) {
                sum = sum.add(digits.toBigDecimal((UNIT_BIN - getHighestBin(address) + index) * BIN_DIGIT_COUNT));
            }
        }
        return sum;
    }

    private static int getHighestBin(long address) {
        return (int) NativeMemory.getLong(address);
    }

    private static long locateTotal(long address, int index) {
        return address + Long.BYTES + (long) index * TOTAL_SIZE;
    }

    private static void raiseHighestBin(long address, int bin) {
        int distance = bin - getHighestBin(address);
        if (distance <= 0) {
            return;
        }
        NativeMemory.setLong(address, bin);
        for (long word = address + SIZE - Long.BYTES; word > address; word -= Long.BYTES) {
            long source = word - (long) distance * TOTAL_SIZE;
            NativeMemory.setLong(word, source > address ? NativeMemory.getLong(source) : 0);
        }
    }

    private static void addToTotal(long address, int index, long low, long high) {
        if (index >= 0 && index < BIN_COUNT) {
            long total = locateTotal(address, index);
            long previousLow = NativeMemory.getLong(total);
            NativeMemory.setLong(total, previousLow + low);
            NativeMemory.setLong(
                    total + Long.BYTES,
                    NativeMemory.getLong(total + Long.BYTES) + high + Int128.getCarry(previousLow, low));
        }
    }
}
