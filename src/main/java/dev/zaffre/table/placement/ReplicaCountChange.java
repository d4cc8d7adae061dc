package dev.zaffre.table.placement;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import java.util.List;
import java.util.stream.Stream;

/** Gives a table another replica count. Its files and its buckets, whose workers later files get, change together. */
public final class ReplicaCountChange {
    private ReplicaCountChange() {}

    /** Returns whether the buckets disagree with the table's replica count, as releases of cluster version 10 could leave them. */
    public static boolean hasBucketsOfOtherCount(Manifest table) {
        return table.properties().listBucketWorkers().stream().anyMatch(ids -> ids.size() != table.replicaCount());
    }

    /** Returns {@code table} with {@code replicaCount} workers of {@code ring} for each bucket and file. It copies nothing. */
    public static Manifest assignReplicas(Manifest table, int replicaCount, CopySets ring) {
        if (ring.getWorkerIds().size() < replicaCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store %d replicas of table %s on the connected workers %s"
                            .formatted(replicaCount, table.schema().name(), ring.getWorkerIds()));
        }
        List<List<String>> buckets = Streams.mapWithIndex(
                        table.properties().listBucketWorkers().stream(),
                        (workerIds, bucket) -> resizeWorkers(workerIds, bucket, replicaCount, ring))
                .toList();
        List<Manifest.Entry> entries = Streams.mapWithIndex(table.entries().stream(), (entry, index) -> {
                    int bucket = table.properties().getBucket(entry.distribution());
                    return entry.withWorkerIds(
                            bucket == FileDistribution.NO_BUCKET || buckets.isEmpty()
                                    ? resizeWorkers(entry.workerIds(), index, replicaCount, ring)
                                    : buckets.get(bucket));
                })
                .toList();
        return table.withReplicaCount(replicaCount)
                .withProperties(table.properties().withBucketWorkers(buckets))
                .withEntries(entries);
    }

    /** Prefers the present workers. {@code index} spreads the others. */
    private static List<String> resizeWorkers(List<String> workerIds, long index, int replicaCount, CopySets ring) {
        List<String> keptIds = workerIds.stream().filter(ring::containsWorker).toList();
        List<String> ringIds = ring.getWorkerIds();
        String firstId = Iterables.getFirst(keptIds, ringIds.get(Math.floorMod(index, ringIds.size())));
        return Stream.concat(keptIds.stream(), ring.selectWorkers(firstId, index, replicaCount).stream())
                .distinct()
                .limit(replicaCount)
                .toList();
    }
}
