package dev.zaffre.lookup;

import dev.zaffre.lookup.table.PackedRowTable;
import dev.zaffre.lookup.table.PartitionedKeys;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The partitions that hold a worker's cached rows of more than one word, and their part of the {@link CacheBudget}. */
final class CachePartitions implements CacheBudget.Member {
    private final CacheBudget budget;
    private final List<CachePartition> partitions;
    private final AtomicInteger pageCount = new AtomicInteger(1);
    private volatile long lastProbeNanos;

    /** Takes the first page of a new {@code budget}. */
    CachePartitions(CacheBudget budget) {
        this.budget = budget;
        lastProbeNanos = budget.getNanos();
        partitions = Stream.generate(() -> new CachePartition(this))
                .limit(PartitionedKeys.PARTITION_COUNT)
                .toList();
        budget.tryAddMember(this);
    }

    List<CachePartition> listPartitions() {
        return partitions;
    }

    long getNanos() {
        return budget.getNanos();
    }

    void recordProbe() {
        lastProbeNanos = budget.getNanos();
    }

    /** Returns the bytes that each partition may use. */
    long getPartitionLimit() {
        return (long) pageCount.get() * PackedRowTable.PAGE_BYTE_COUNT / partitions.size();
    }

    /** Raises that limit toward {@code byteCount} as far as the budget allows, and returns it. */
    long raisePartitionLimit(long byteCount) {
        while (getPartitionLimit() < byteCount && budget.tryAcquirePage(this)) {
            pageCount.incrementAndGet();
        }
        return getPartitionLimit();
    }

    @Override
    public int getPageCount() {
        return pageCount.get();
    }

    @Override
    public long getLastProbeNanos() {
        return lastProbeNanos;
    }

    @Override
    public boolean tryFreePage() {
        if (pageCount.getAndUpdate(count -> Math.max(1, count - 1)) == 1) {
            return false;
        }
        for (CachePartition partition : partitions) {
            synchronized (partition) {
                partition.shrinkTables(getPartitionLimit(), 0);
            }
        }
        return true;
    }
}
