package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;

/**
 * The sum of doubles and the sum of their squares, in {@link #SIZE} bytes of native memory. Each sum is a pair of doubles
 * with 106 significant bits, so rounding errors are far below the precision of the inputs. Zeros are the empty sums.
 */
public final class PowerSums {
    public static final int SIZE = 32;

    private static final int LOW_OFFSET = 8;
    private static final int SQUARES_OFFSET = 16;

    private PowerSums() {}

    public static void addValue(long address, double value) {
        double square = value * value;
        addPair(address, value, 0);
        addPair(address + SQUARES_OFFSET, square, Math.fma(value, value, -square));
    }

    public static void merge(long address, long sourceAddress) {
        for (int offset = 0; offset < SIZE; offset += SQUARES_OFFSET) {
            addPair(address + offset, getHigh(sourceAddress + offset), getLow(sourceAddress + offset));
        }
    }

    public static double getSum(long address) {
        return getHigh(address);
    }

    /** Returns the sum of the squared deviations from the mean, given that {@code count} values were added. */
    public static double sumSquaredDeviations(long address, double count) {
        double sum = getHigh(address);
        double squareSum = getHigh(address + SQUARES_OFFSET);
        double mean = sum / count;
        double meanLow = (Math.fma(-mean, count, sum) + getLow(address)) / count;
        double lowTerms = getLow(address + SQUARES_OFFSET) - mean * getLow(address) - meanLow * sum;
        return Math.max(0, Math.fma(-mean, sum, squareSum) + lowTerms);
    }

    /** Adds {@code high + low} with Knuth's two-sum, and normalizes the pair so that its high part is the rounded sum. */
    private static void addPair(long address, double high, double low) {
        double previous = getHigh(address);
        double sum = previous + high;
        double addend = sum - previous;
        double error = Double.isFinite(sum) ? (previous - (sum - addend)) + (high - addend) + getLow(address) + low : 0;
        double rounded = sum + error;
        NativeMemory.setDouble(address, rounded);
        NativeMemory.setDouble(address + LOW_OFFSET, error - (rounded - sum));
    }

    private static double getHigh(long pairAddress) {
        return NativeMemory.getDouble(pairAddress);
    }

    private static double getLow(long pairAddress) {
        return NativeMemory.getDouble(pairAddress + LOW_OFFSET);
    }
}
