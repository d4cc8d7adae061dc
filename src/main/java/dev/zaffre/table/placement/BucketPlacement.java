package dev.zaffre.table.placement;

import java.util.List;
import java.util.stream.IntStream;

/** Chooses and maintains the workers of the hash buckets of a table. */
public final class BucketPlacement {
    private BucketPlacement() {}

    /** Returns the workers of each bucket of a new layout. Consecutive buckets start at consecutive workers. */
    public static List<List<String>> assignBuckets(String tableName, int bucketCount, int replicaCount, CopySets ring) {
        List<String> workerIds = ring.listWorkersFromOffset(tableName);
        return IntStream.range(0, bucketCount)
                .mapToObj(bucket -> ring.selectWorkers(
                        workerIds.get(bucket % workerIds.size()), bucket / workerIds.size(), replicaCount))
                .toList();
    }
}
