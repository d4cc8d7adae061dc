package dev.zaffre.execution.sort;

import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** Allocates the rows of each bucket next to each other, in chunks, so that reading one bucket fills the cache with its rows only. */
final class RowBuckets {
    /** With its padding, the size of the smallest of the {@link RowPages}. */
    static final int CHUNK_SIZE = (8 << 10) - Buffer.PADDING;

    /** A larger row has its own allocation, so that the unused end of a chunk stays small. */
    private static final int MAX_CHUNKED_ROW_SIZE = CHUNK_SIZE / 8;

    private final RowPages pages;

    /** For each bucket, the start and the end address of each run of adjacent rows. The last run ends at {@link #nextAddresses}. */
    private final LongArrayList[] runBounds;

    private final long[] nextAddresses;
    private final long[] endAddresses;
    private final int[] rowCounts;

    RowBuckets(int bucketCount, RowPages pages) {
        this.pages = pages;
        runBounds = new LongArrayList[bucketCount];
        Arrays.setAll(runBounds, _ -> LongArrayList.of(0));
        nextAddresses = new long[bucketCount];
        endAddresses = new long[bucketCount];
        rowCounts = new int[bucketCount];
    }

    int getBucketCount() {
        return rowCounts.length;
    }

    int countRows(int firstBucket, int endBucket) {
        return Arrays.stream(rowCounts, firstBucket, endBucket).sum();
    }

    /**
     * Stores the addresses of {@code count} new rows of {@code sizes} in {@code rows}. Their buckets start at {@code firstIndex} of
     * {@code buckets}. The {@link Buffer#PADDING} bytes after a row hold no earlier row.
     */
    void allocateRows(int[] buckets, int firstIndex, long[] sizes, int count, long[] rows) {
        for (int index = 0; index < count; index++) {
            int bucket = buckets[firstIndex + index];
            long row = nextAddresses[bucket];
            if (row + sizes[index] <= endAddresses[bucket]) {
                nextAddresses[bucket] = row + sizes[index];
            } else {
                row = startRun(bucket, sizes[index]);
            }
            rows[index] = row;
            rowCounts[bucket]++;
        }
    }

    /** Returns a kernel that stores the rows from {@code firstBucket} on in consecutive ranges of {@code entries}. */
    StepStack.RangeKernel createReader(int firstBucket, LongUnaryOperator computeRowSize, SortEntries entries) {
        return new StepStack.RangeKernel() {
            private int bucket = firstBucket;
            private int boundIndex;
            private long nextRow;
            private long runEnd;

            @Override
            public void process(int start, int end) {
                long row = nextRow;
                for (int index = start; index < end; index++) {
                    while (row == runEnd) {
                        row = openNextRun();
                    }
                    entries.set(index, 0, row);
                    row += computeRowSize.applyAsLong(row);
                }
                nextRow = row;
            }

            private long openNextRun() {
                if (boundIndex > runBounds[bucket].size()) {
                    bucket++;
                    boundIndex = 0;
                }
                LongArrayList bounds = runBounds[bucket];
                boundIndex += 2;
                runEnd = boundIndex < bounds.size() ? bounds.getLong(boundIndex - 1) : nextAddresses[bucket];
                return bounds.getLong(boundIndex - 2);
            }
        };
    }

    private long startRun(int bucket, long rowSize) {
        boolean isChunked = rowSize <= MAX_CHUNKED_ROW_SIZE;
        long row = pages.allocate(isChunked ? CHUNK_SIZE : rowSize + Buffer.PADDING);
        LongArrayList bounds = runBounds[bucket];
        bounds.add(nextAddresses[bucket]);
        bounds.add(row);
        if (isChunked) {
            nextAddresses[bucket] = row + rowSize;
            endAddresses[bucket] = row + CHUNK_SIZE - Buffer.PADDING;
        } else {
            bounds.add(row + rowSize);
            bounds.add(nextAddresses[bucket]);
        }
        return row;
    }
}
