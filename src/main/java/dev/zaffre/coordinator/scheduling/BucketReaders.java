package dev.zaffre.coordinator.scheduling;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import dev.zaffre.dispatch.layout.BucketOwners;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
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
    /** Each task that shares a bucket may emit all of its groups, which is worthwhile only after this many rows for each. */
    private static final int ROWS_PER_REPEATED_GROUP = 32;

    /** A bucket is shared in any case where a task would have this many times its usual rows. */
    private static final int MAX_TASK_SIZE_FACTOR = 32;

    private final TableProperties properties;
    private final int bucketCount;
    private final Limits limits;
    private final long workerGroupCount;
    private final Table<Integer, Integer, Long> rowCountsByBucketAndWorker = HashBasedTable.create();
    private final SetMultimap<Integer, Integer> bucketsByWorker = HashMultimap.create();
    private final Set<Integer> tailReaders = new HashSet<>();
    private long tailRowCount;

    private BucketReaders(TableProperties properties, int bucketCount, Limits limits, long workerGroupCount) {
        this.properties = properties;
        this.bucketCount = bucketCount;
        this.limits = limits;
        this.workerGroupCount = workerGroupCount;
    }

    /**
     * Returns nothing unless {@code table} has {@code buckets}, because a cached plan may be older than the table's layout.
     *
     * @param workerGroupCount the groups that the scan's tasks of one worker are expected to form; 0 if they do not reduce the rows
     */
    static @Nullable BucketReaders create(
            Manifest table, Output.Buckets buckets, Limits limits, long workerGroupCount) {
        TableProperties.Distribution hash = table.findHashDistribution();
        return hash != null
                        && hash.bucketCount() == buckets.bucketCount()
                        && hash.columns().equals(buckets.columnNames())
                ? new BucketReaders(table.properties(), hash.bucketCount(), limits, workerGroupCount)
                : null;
    }

    /** Records that {@code workerIndex} may read {@code rowCount} rows of a file with {@code distribution}. */
    void addRows(FileDistribution distribution, int workerIndex, long rowCount) {
        int bucket = properties.getBucket(distribution);
        if (bucket == FileDistribution.NO_BUCKET) {
            tailReaders.add(workerIndex);
            tailRowCount += rowCount;
        } else {
            bucketsByWorker.put(workerIndex, bucket);
            rowCountsByBucketAndWorker.row(bucket).merge(workerIndex, rowCount, Long::sum);
        }
    }

    /** Returns the most tasks among which it pays to divide the {@code rowCount} rows of a worker. */
    int computeMaxTaskCount(int workerIndex, long rowCount) {
        long minRowCount = Math.min(
                ROWS_PER_REPEATED_GROUP * workerGroupCount, (long) MAX_TASK_SIZE_FACTOR * limits.rowsPerTask());
        return Math.max(
                bucketsByWorker.get(workerIndex).size(),
                Ints.saturatedCast(Math.ceilDiv(rowCount + 1, minRowCount + 1)));
    }

    /**
     * Gives each bucket to the worker that reads most of its rows. Returns nothing if an ordinary shuffle is cheaper, because most
     * rows have no bucket, or too many workers would need a stream to every owner.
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
        if (shufflingWorkers.size() > limits.maxPartitionCount()) {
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
