package dev.zaffre.bench.check;

import dev.zaffre.bench.data.RandomField;

/** The row count and the hash of a run of result rows. The digests of pages add up to the digest of the result. */
public record Digest(long rowCount, long hash) {
    public static final Digest EMPTY = new Digest(0, 0);

    /** Digests rows that start at {@code offset} in their result. Positions count only if {@code isOrdered}. */
    public static Digest ofRows(long[] rowHashes, int rowCount, long offset, boolean isOrdered) {
        long hash = 0;
        for (int index = 0; index < rowCount; index++) {
            hash += isOrdered ? RandomField.mixBits(rowHashes[index] + offset + index) : rowHashes[index];
        }
        return new Digest(rowCount, hash);
    }

    public Digest add(Digest other) {
        return new Digest(rowCount + other.rowCount, hash + other.hash);
    }
}
