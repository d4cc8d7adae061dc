package dev.zaffre.dispatch.layout;

import dev.zaffre.columnar.Batch;
import dev.zaffre.exchange.BucketPartitioner;
import dev.zaffre.exchange.Partitioner;
import dev.zaffre.execution.rows.ScratchArrays;
import java.util.List;

/** Sends each row to the destination of its bucket, and there to one of {@code taskCount} tasks. Not thread-safe. */
final class BucketRouter implements Partitioner {
    private final BucketPartitioner bucketPartitioner;
    private final int[] firstPartitionsByBucket;
    private final Partitioner taskPartitioner;
    private int[] buckets = {};

    BucketRouter(
            List<Integer> bucketKeys, List<Integer> destinationsByBucket, Partitioner taskPartitioner, int taskCount) {
        bucketPartitioner = new BucketPartitioner(bucketKeys, destinationsByBucket.size());
        firstPartitionsByBucket = destinationsByBucket.stream()
                .mapToInt(index -> index * taskCount)
                .toArray();
        this.taskPartitioner = taskPartitioner;
    }

    @Override
    public void assignPartitions(Batch batch, int[] partitions) {
        buckets = ScratchArrays.ensureLength(buckets, batch.rowCount());
        bucketPartitioner.assignPartitions(batch, buckets);
        taskPartitioner.assignPartitions(batch, partitions);
        for (int row = 0; row < batch.rowCount(); row++) {
            partitions[row] += firstPartitionsByBucket[buckets[row]];
        }
    }

    @Override
    public List<Integer> listHashKeys() {
        return taskPartitioner.listHashKeys();
    }
}
