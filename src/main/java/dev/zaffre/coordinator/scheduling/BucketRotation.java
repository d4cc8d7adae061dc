package dev.zaffre.coordinator.scheduling;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Chooses the holder that reads each bucket of a scan, if that should not always be the first. Thread-safe.
 *
 * <p>A bucket whose first holder is not healthy rotates among the least loaded of the others. Any other bucket rotates among its first
 * holder and the replicas that read no further bucket, so that they cache and scan no more of the table than the first holders.
 */
final class BucketRotation {
    /** Slow holders are skipped only if this many remain, because all scans on one holder would make it the slow one. */
    private static final int MIN_FAST_HOLDER_COUNT = 2;

    private static final int MAX_TABLE_COUNT = 1024;

    private final LoadingCache<String, AtomicLong> scanCountsByTable =
            CacheBuilder.newBuilder().maximumSize(MAX_TABLE_COUNT).build(CacheLoader.from(_ -> new AtomicLong()));

    /** Returns the {@link dev.zaffre.dispatch.layout.ScanSpec#holderIndexesByBucket} of the next scan of {@code table}. */
    Map<Integer, Integer> chooseHolders(
            String table, List<List<String>> workerIdsByBucket, WorkerNumbering numbering, WorkerStates workers) {
        int workerCount = workers.shares().length;
        if (workerIdsByBucket.isEmpty()
                || (workerIdsByBucket.size() >= workerCount
                        && IntStream.range(0, workerCount).allMatch(workers::isHealthy))) {
            return Map.of();
        }
        List<List<Integer>> holdersByBucket = new ArrayList<>();
        List<Integer> displacedBuckets = new ArrayList<>();
        List<Integer> otherBuckets = new ArrayList<>();
        int[] bucketCounts = new int[workerCount];
        for (List<String> workerIds : workerIdsByBucket) {
            List<Integer> holders = numbering.findIndexes(workerIds).stream()
                    .filter(workers::isHealthy)
                    .toList();
            if (!holders.isEmpty() && holders.getFirst() == numbering.findIndex(workerIds.getFirst())) {
                otherBuckets.add(holdersByBucket.size());
                bucketCounts[holders.getFirst()]++;
            } else if (!holders.isEmpty()) {
                displacedBuckets.add(holdersByBucket.size());
            }
            holdersByBucket.add(holders);
        }
        long scanNumber = scanCountsByTable.getUnchecked(table).getAndIncrement();
        Map<Integer, Integer> holderIndexesByBucket = new HashMap<>();
        displacedBuckets.sort(
                Comparator.comparingInt(bucket -> holdersByBucket.get(bucket).size()));
        for (int bucket : displacedBuckets) {
            List<Integer> holders = holdersByBucket.get(bucket);
            int minCount = holders.stream()
                    .mapToInt(holder -> bucketCounts[holder])
                    .min()
                    .orElseThrow();
            int reader = chooseCandidate(
                    holders.stream()
                            .filter(holder -> bucketCounts[holder] == minCount)
                            .toList(),
                    workers,
                    scanNumber);
            bucketCounts[reader]++;
            holderIndexesByBucket.put(bucket, holders.indexOf(reader));
        }
        for (int bucket : otherBuckets) {
            List<Integer> holders = holdersByBucket.get(bucket);
            List<Integer> candidates = holders.stream()
                    .filter(holder -> holder.equals(holders.getFirst()) || bucketCounts[holder] == 0)
                    .toList();
            candidates.forEach(holder -> bucketCounts[holder]++);
            holderIndexesByBucket.put(bucket, holders.indexOf(chooseCandidate(candidates, workers, scanNumber)));
        }
        holderIndexesByBucket.values().removeIf(index -> index == 0);
        return holderIndexesByBucket;
    }

    private static int chooseCandidate(List<Integer> candidates, WorkerStates workers, long scanNumber) {
        List<Integer> fastHolders =
                candidates.stream().filter(holder -> !workers.isSlow(holder)).toList();
        List<Integer> holders = fastHolders.size() >= MIN_FAST_HOLDER_COUNT ? fastHolders : candidates;
        return holders.get(Math.floorMod(scanNumber, holders.size()));
    }
}
