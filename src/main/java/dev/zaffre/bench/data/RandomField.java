package dev.zaffre.bench.data;

/** A pseudorandom value for each row index: a pure function of the seed, the field's name and the row. */
public final class RandomField {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private final long fieldSeed;

    RandomField(long seed, String name) {
        fieldSeed = mixBits(mixBits(seed) + name.hashCode());
    }

    /** The SplitMix64 finalizer, a bijection in which every input bit affects every output bit. */
    public static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    long getLong(long row) {
        return mixBits(fieldSeed + row * GOLDEN_GAMMA);
    }

    /** Returns a uniform value in [0, bound). */
    int getInt(long row, int bound) {
        return (int) Math.unsignedMultiplyHigh(getLong(row), bound);
    }

    /** Returns a uniform value in [0, 1). */
    double getFraction(long row) {
        return (getLong(row) >>> 11) * 0x1.0p-53;
    }

    String getElement(long row, String[] elements) {
        return elements[getInt(row, elements.length)];
    }
}
