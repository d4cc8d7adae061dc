package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The non-NULL keys of a vector with their hashes, sorted by partition, so that one lock covers many keys. A position
 * is an index into that order. The hash of a LONG or DOUBLE key is bijective. Its high 5 bits select the partition,
 * the next 32 the slot, and the low 27 the shard of the store. Reusable; not thread-safe.
 */
public final class PartitionedKeys {
    public static final int PARTITION_COUNT = 32;

    private static final int PARTITION_SHIFT = 59;
    private static final int SHARD_BIT_COUNT = 27;
    /** Differs from the seeds of exchanges, so that the keys of one reducer spread over partitions and shards. */
    private static final long SEED = 0x6C6F6F6B75704B31L;

    /** Processes the keys from {@code startPosition} up to {@code endPosition}. */
    @FunctionalInterface
    public interface PartitionVisitor {
        int visitPartition(int partitionIndex, int startPosition, int endPosition);
    }

    /** NULL keys are sorted into one more partition at the end. */
    private final int[] endPositions = new int[PARTITION_COUNT + 1];

    private long[] hashesByRow = new long[0];
    private byte[] partitionsByRow = new byte[0];
    private long[] hashes = new long[0];
    private int[] rows = new int[0];
    private long[] slotCursors = new long[0];
    private int[] scratchPositions = new int[0];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads of a prefetch.
    private long prefetchSum;

    public static void hashKeys(Vector keys, int rowCount, long[] hashesByRow) {
        Arrays.fill(hashesByRow, 0, rowCount, SEED);
        Hashing.combineColumn(keys, rowCount, hashesByRow);
    }

    /** As {@link #hashKeys}, for one key of the LONG layout. */
    public static long hashKey(long key) {
        return Hashing.combine(SEED, key);
    }

    public static int getShardIndex(long hash, int shardCount) {
        return (int) (((hash & ((1L << SHARD_BIT_COUNT) - 1)) * shardCount) >>> SHARD_BIT_COUNT);
    }

    static int getSlotIndex(long hash, int capacity) {
        return (int) ((((hash >>> SHARD_BIT_COUNT) & 0xFFFF_FFFFL) * capacity) >>> Integer.SIZE);
    }

    public void loadKeys(Vector keys, int rowCount) {
        if (rows.length < rowCount) {
            int capacity = Math.max(rowCount, 2 * rows.length);
            hashesByRow = new long[capacity];
            partitionsByRow = new byte[capacity];
            hashes = new long[capacity];
            rows = new int[capacity];
            slotCursors = new long[capacity];
            scratchPositions = new int[capacity];
        }
        hashKeys(keys, rowCount, hashesByRow);
        assignPartitions(hashesByRow, keys.nulls() == null ? Buffer.EMPTY : keys.nulls(), rowCount, partitionsByRow);
        computeStartPositions(partitionsByRow, rowCount, endPositions);
        scatterKeys(rowCount);
    }

    /**
     * Visits the partitions that have keys, and returns the sum of the results. The first partition is random, so that
     * threads that lock partitions do not queue behind each other.
     */
    public int visitPartitions(PartitionVisitor visitor) {
        int sum = 0;
        int firstIndex = ThreadLocalRandom.current().nextInt(PARTITION_COUNT);
        for (int step = 0; step < PARTITION_COUNT; step++) {
            int partitionIndex = (firstIndex + step) % PARTITION_COUNT;
            int startPosition = partitionIndex == 0 ? 0 : endPositions[partitionIndex - 1];
            if (startPosition < endPositions[partitionIndex]) {
                sum += visitor.visitPartition(partitionIndex, startPosition, endPositions[partitionIndex]);
            }
        }
        return sum;
    }

    /** Returns the number of keys that are not NULL. */
    public int getKeyCount() {
        return endPositions[PARTITION_COUNT - 1];
    }

    public long getHash(int position) {
        return hashes[position];
    }

    public int getRow(int position) {
        return rows[position];
    }

    /** Returns, by position, the slot that {@link RowTable#locateKeys} has reached. */
    long[] getSlotCursors() {
        return slotCursors;
    }

    int[] getScratchPositions() {
        return scratchPositions;
    }

    void consumePrefetch(long sum) {
        prefetchSum += sum;
    }

    private static void assignPartitions(long[] hashes, Buffer nulls, int rowCount, byte[] partitions) {
        if (nulls.size() == 0) {
            for (int row = 0; row < rowCount; row++) {
                partitions[row] = (byte) (hashes[row] >>> PARTITION_SHIFT);
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int isNull = nulls.getByte(row);
            partitions[row] =
                    (byte) (((int) (hashes[row] >>> PARTITION_SHIFT) & (isNull - 1)) + isNull * PARTITION_COUNT);
        }
    }

    private static void computeStartPositions(byte[] partitions, int rowCount, int[] positions) {
        Arrays.fill(positions, 0);
        for (int row = 0; row < rowCount; row++) {
            positions[partitions[row]]++;
        }
        int position = 0;
        for (int partitionIndex = 0; partitionIndex < positions.length; partitionIndex++) {
            int keyCount = positions[partitionIndex];
            positions[partitionIndex] = position;
            position += keyCount;
        }
    }

    /** Advances each partition's position from its start to its end. */
    private void scatterKeys(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int position = endPositions[partitionsByRow[row]]++;
            hashes[position] = hashesByRow[row];
            rows[position] = row;
        }
    }
}
