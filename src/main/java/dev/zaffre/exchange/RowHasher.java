package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Vector;
import java.util.Arrays;

/** Sums 64-bit hashes of rows. The sum identifies a multiset of rows, however it is ordered or cut into frames. */
public final class RowHasher {
    private long[] hashes = new long[0];

    public long sumHashes(Batch batch) {
        int rowCount = batch.rowCount();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
        }
        Arrays.fill(hashes, 0, rowCount, 1);
        for (Vector column : batch.columns()) {
            Hashing.combineColumn(column, rowCount, hashes);
        }
        long sum = 0;
        for (int row = 0; row < rowCount; row++) {
            sum += hashes[row];
        }
        return sum;
    }
}
