package dev.zaffre.bench.data;

/** Unique keys that ascend with the row index and use one value in a thousand. */
public final class SparseKeys {
    public static final int STRIDE = 1000;

    private final RandomField offsets;

    SparseKeys(long seed, String name) {
        offsets = new RandomField(seed, name);
    }

    public long getKey(long row) {
        return row * STRIDE + 1 + offsets.getInt(row, STRIDE - 1);
    }

    /** Returns a key that no row has, next to the key of {@code row}. */
    static long getAbsentKey(long row) {
        return row * STRIDE;
    }

    /** Returns the row that has {@code key}, or -1 for a result of {@link #getAbsentKey}. */
    public static int findRow(long key) {
        return key % STRIDE == 0 ? -1 : (int) (key / STRIDE);
    }
}
