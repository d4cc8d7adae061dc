package dev.zaffre.columnar;

import java.util.Arrays;

/** A stable sort of row numbers by small integers. */
public final class CountingSort {
    private CountingSort() {}

    /**
     * Stores the rows in the order of their {@code buckets} in {@code rows}, and the index after each bucket's last row in
     * {@code bucketEnds}, which has more than {@code bucketCount} elements.
     */
    public static void sortRows(int[] buckets, int rowCount, int[] bucketEnds, int bucketCount, int[] rows) {
        Arrays.fill(bucketEnds, 0, bucketCount + 1, 0);
        for (int row = 0; row < rowCount; row++) {
            bucketEnds[buckets[row] + 1]++;
        }
        int start = 0;
        for (int bucket = 1; bucket < bucketCount; bucket++) {
            start += bucketEnds[bucket];
            bucketEnds[bucket] = start;
        }
        for (int row = 0; row < rowCount; row++) {
            rows[bucketEnds[buckets[row]]++] = row;
        }
    }
}
