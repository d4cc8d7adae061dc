package dev.zaffre.table.placement;

import com.google.common.collect.Streams;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.replica.Rebalancer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses and maintains the workers of the hash buckets of a table. */
public final class BucketPlacement {
    private BucketPlacement() {}

    /**
     * Returns the workers of each bucket of a new layout. Consecutive buckets start at consecutive workers. Fewer buckets than
     * workers are spaced evenly around the ring, so that their replicas are on further workers, which can share their scans. Tables that load all
     * workers equally have the same workers for each bucket, so that their joins are local.
     */
    public static List<List<String>> assignBuckets(String tableName, int bucketCount, int replicaCount, CopySets ring) {
        boolean isEven = bucketCount % Math.max(1, ring.getWorkerIds().size()) == 0;
        List<String> workerIds = ring.listWorkersFromOffset(isEven ? "" : tableName);
        int stride = Math.max(1, workerIds.size() / Math.max(1, bucketCount));
        return IntStream.range(0, bucketCount)
                .mapToObj(bucket -> ring.selectWorkers(
                        workerIds.get(bucket * stride % workerIds.size()), bucket / workerIds.size(), replicaCount))
                .toList();
    }

    /** Returns the buckets of {@code table} with a share of them on the added {@code workerId}. */
    static List<List<String>> includeWorker(Manifest table, CopySets ring, String workerId) {
        Rebalancer rebalancer = new Rebalancer(ring);
        return table.properties().listBucketWorkers().stream()
                .map(workerIds -> rebalancer.includeWorker(workerIds, workerId))
                .toList();
    }

    /** Returns the buckets of {@code table} with workers of {@code ring} in place of {@code removedIds}, if the ring has enough. */
    static List<List<String>> replaceWorkers(Manifest table, CopySets ring, Set<String> removedIds) {
        List<List<String>> buckets = table.properties().listBucketWorkers();
        Predicate<List<String>> isKept = workerIds -> Collections.disjoint(workerIds, removedIds)
                || workerIds.size() > ring.getWorkerIds().size();
        Rebalancer rebalancer = new Rebalancer(ring);
        buckets.stream().filter(isKept).forEach(rebalancer::recordFile);
        return buckets.stream()
                .map(workerIds -> isKept.test(workerIds) ? workerIds : rebalancer.replaceWorkers(workerIds))
                .toList();
    }

    /** Returns the buckets of {@code table} without drained workers and in two racks. A table that has none stored gets them. */
    static List<List<String>> repairBuckets(Manifest table, CopySets ring, Set<String> drainedIds) {
        TableProperties properties = table.properties();
        if (properties.listBucketWorkers().isEmpty()) {
            return ring.getWorkerIds().size() < table.replicaCount()
                    ? List.of()
                    : assignBuckets(table.schema().name(), properties.getBucketCount(), table.replicaCount(), ring);
        }
        return Streams.mapWithIndex(
                        replaceWorkers(table, ring, drainedIds).stream(),
                        (workerIds, bucket) -> ring.isConfinedToOneRack(workerIds)
                                ? ring.selectWorkers(workerIds.getFirst(), bucket, workerIds.size())
                                : workerIds)
                .toList();
    }
}
