package dev.zaffre.coordinator.scheduling;

import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Rotates the scans of a table with fewer buckets than workers among the holders of each bucket. A replica takes part only if it
 * reads no other bucket of the table, so no worker caches or scans more of it than without the rotation. Thread-safe.
 */
final class BucketRotation {
    /** Slow holders are skipped only if this many remain, because all scans on one holder would make it the slow one. */
    private static final int MIN_FAST_HOLDER_COUNT = 2;

    private final AtomicLong scanCount = new AtomicLong();

    /** Returns the {@link dev.zaffre.dispatch.layout.ScanSpec#holderIndexesByBucket} of the next scan. */
    Map<Integer, Integer> chooseHolders(
            List<List<String>> workerIdsByBucket, WorkerNumbering numbering, WorkerStates workers) {
        if (workerIdsByBucket.isEmpty() || workerIdsByBucket.size() >= workers.shares().length) {
            return Map.of();
        }
        List<List<Integer>> holdersByBucket = workerIdsByBucket.stream()
                .map(ids -> numbering.findIndexes(ids).stream()
                        .filter(workers::isHealthy)
                        .toList())
                .toList();
        BitSet readers = new BitSet();
        holdersByBucket.stream()
                .filter(holders -> !holders.isEmpty())
                .forEach(holders -> readers.set(holders.getFirst()));
        long scanNumber = scanCount.getAndIncrement();
        Map<Integer, Integer> holderIndexesByBucket = new HashMap<>();
        for (int bucket = 0; bucket < holdersByBucket.size(); bucket++) {
            List<Integer> holders = holdersByBucket.get(bucket);
            List<Integer> candidates = new ArrayList<>(holders.stream()
                    .filter(holder -> holder.equals(holders.getFirst()) || !readers.get(holder))
                    .toList());
            candidates.forEach(readers::set);
            if (candidates.stream().filter(holder -> !workers.isSlow(holder)).count() >= MIN_FAST_HOLDER_COUNT) {
                candidates.removeIf(workers::isSlow);
            }
            int holderIndex = candidates.isEmpty()
                    ? 0
                    : holders.indexOf(candidates.get(Math.floorMod(scanNumber, candidates.size())));
            if (holderIndex > 0) {
                holderIndexesByBucket.put(bucket, holderIndex);
            }
        }
        return holderIndexesByBucket;
    }
}
