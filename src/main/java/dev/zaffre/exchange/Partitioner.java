package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.plan.Output;
import java.util.Arrays;
import java.util.List;

/** Chooses the consumer of each row. */
@FunctionalInterface
public interface Partitioner {
    void assignPartitions(Batch batch, int[] partitions);

    /** Returns the columns whose hash chooses the partition, if any. The order of such a partition's rows is arbitrary. */
    default List<Integer> listHashKeys() {
        return List.of();
    }

    /**
     * Returns a partitioner that deals the quotients of {@code output} to {@code workerCount} workers in turn, from
     * {@code offset} on. Each worker has {@code taskCount} consecutive partitions.
     */
    static Partitioner byModulo(Output.Modulo output, int offset, int workerCount, int taskCount) {
        int[] partitionsByRemainder = new int[workerCount * taskCount];
        Arrays.setAll(
                partitionsByRemainder, remainder -> remainder % workerCount * taskCount + remainder / workerCount);
        return (batch, partitions) -> {
            Vector values = batch.getColumn(output.column());
            for (int row = 0; row < batch.rowCount(); row++) {
                long quotient = output.divisor() == 1 ? values.getLong(row) : values.getLong(row) / output.divisor();
                partitions[row] = partitionsByRemainder[Math.floorMod(quotient + offset, partitionsByRemainder.length)];
            }
        };
    }

    /**
     * Returns a partitioner that cuts the hash of {@code keys} into equal ranges. When each worker gets the same number
     * of consecutive partitions, a key has the same owner whatever that number is, which keeps its lookups cached.
     */
    static Partitioner byHash(List<Integer> keys, long seed, int partitionCount) {
        int[] keyIndexes = keys.stream().mapToInt(Integer::intValue).toArray();
        return new Partitioner() {
            private long[] hashes = {};

            @Override
            public void assignPartitions(Batch batch, int[] partitions) {
                hashes = ScratchArrays.ensureLength(hashes, batch.rowCount());
                Hashing.hashRows(batch, keyIndexes, seed, hashes);
                Hashing.toRanges(hashes, batch.rowCount(), partitionCount, partitions);
            }

            @Override
            public List<Integer> listHashKeys() {
                return keys;
            }
        };
    }
}
