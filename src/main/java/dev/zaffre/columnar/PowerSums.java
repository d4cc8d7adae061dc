package dev.zaffre.columnar;

import dev.zaffre.memory.NativeMemory;

/**
 * The sum of doubles and the sum of their squares, in {@link #SIZE} bytes of native memory. Each sum is a pair of doubles
 * with 106 significant bits, so rounding errors are far below the precision of the inputs. Zeros are the empty sums.
 */
public final class PowerSums {
    public static final int SIZE = 32;
    public static final int PAIR_SIZE = 16;

    private static final int LOW_OFFSET = 8;
    private static final int SQUARES_OFFSET = PAIR_SIZE;

    private PowerSums() {}

    public static void addValue(long address, double value) {

        addPair(address, value, 0);
        addPair(address + SQUARES_OFFSET, value * value, computeProductError(value, value));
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
        return Math.max(0, sumDeviationProducts(address, address, address + SQUARES_OFFSET, 0, count));
    }

    /**
     * Returns the sum of the products of the deviations of {@code count} pairs of values.
     *
     * @param productAddress the sums of the rounded products
     * @param errorSum the sum of the results of {@link #computeProductError}
     */
    public static double sumDeviationProducts(
            long firstAddress, long secondAddress, long productAddress, double errorSum, double count) {
        double firstSum = getHigh(firstAddress);
        double secondSum = getHigh(secondAddress);
        double mean = firstSum / count;
        double meanLow = (Math.fma(-mean, count, firstSum) + getLow(firstAddress)) / count;
        double lowTerms = getLow(productAddress) + errorSum - mean * getLow(secondAddress) - meanLow * secondSum;
        return Math.fma(-mean, secondSum, getHigh(productAddress)) + lowTerms;
    }

    /** Returns the exact product minus the rounded one. */
    public static double computeProductError(double first, double second) {
        return Math.fma(first, second, -(first * second));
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
