package dev.zaffre.coordinator.scheduling;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import dev.zaffre.dispatch.layout.BucketOwners;
import dev.zaffre.plan.Output;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects which workers read the files of each hash bucket in one attempt, and chooses the buckets' owners. */
final class BucketReaders {
    private final TableProperties properties;
    private final int bucketCount;
    private final int maxShufflingCount;
    private final Table<Integer, Integer, Long> rowCountsByBucketAndWorker = HashBasedTable.create();
    private final Set<Integer> tailReaders = new HashSet<>();
    private long tailRowCount;

    private BucketReaders(TableProperties properties, int bucketCount, int maxShufflingCount) {
        this.properties = properties;
        this.bucketCount = bucketCount;
        this.maxShufflingCount = maxShufflingCount;
    }

    /** Returns nothing unless {@code table} has {@code buckets}, because a cached plan may be older than the table's layout. */
    static @Nullable BucketReaders create(Manifest table, Output.Buckets buckets, int maxShufflingCount) {
        TableProperties.Distribution hash = table.findHashDistribution();
        return hash != null
                        && hash.bucketCount() == buckets.bucketCount()
                        && hash.columns().equals(buckets.columnNames())
                ? new BucketReaders(table.properties(), hash.bucketCount(), maxShufflingCount)
                : null;
    }

    /** Records that {@code workerIndex} may read {@code rowCount} rows of a file with {@code distribution}. */
    void addRows(FileDistribution distribution, int workerIndex, long rowCount) {
        int bucket = properties.getBucket(distribution);
        if (bucket == FileDistribution.NO_BUCKET) {
            tailReaders.add(workerIndex);
            tailRowCount += rowCount;
        } else {
            rowCountsByBucketAndWorker.row(bucket).merge(workerIndex, rowCount, Long::sum);
        }
    }

    /**
     * Gives each bucket to the worker that reads most of its rows. Returns nothing if an ordinary shuffle is cheaper, because most
     * rows have no bucket, or more than {@code maxShufflingCount} workers would need a stream to every owner.
     */
    @Nullable
    BucketOwners chooseOwners() {
        if (rowCountsByBucketAndWorker.values().stream()
                        .mapToLong(Long::longValue)
                        .sum()
                <= tailRowCount) {
            return null;
        }
        Set<Integer> shufflingWorkers = new HashSet<>(tailReaders);
        Map<Integer, Integer> ownersByBucket = new TreeMap<>();
        rowCountsByBucketAndWorker.rowMap().forEach((bucket, rowCounts) -> {
            int owner = Collections.max(rowCounts.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            ownersByBucket.put(bucket, owner);
            shufflingWorkers.addAll(Sets.difference(rowCounts.keySet(), Set.of(owner)));
        });
        if (shufflingWorkers.size() > maxShufflingCount) {
            return null;
        }
        // The other producers may have rows of a bucket that has no selected file.
        List<Integer> owners = List.copyOf(ownersByBucket.values());
        int[] workersByBucket = new int[bucketCount];
        Arrays.setAll(
                workersByBucket, bucket -> ownersByBucket.getOrDefault(bucket, owners.get(bucket % owners.size())));
        return new BucketOwners(workersByBucket, shufflingWorkers);
    }
}
