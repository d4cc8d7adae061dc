package dev.zaffre.lookup;

import dev.zaffre.lookup.table.RowTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One lock and one memory budget, for one hash partition of every cache of a worker. All access to the tables, and every method but {@link #isBypassed}, needs this object's monitor.
 */
final class CachePartition {
    /** Less growth than this does not amortize a rebuild. */
    private static final double MIN_GROWTH_FACTOR = 1.2;

    /** Rebuilding a table of this size takes a few milliseconds. */
    private static final long BYPASS_BYTE_COUNT = 2 << 20;

    private static final double RETAINED_FRACTION = 0.6;
    /** A table that was idle for this long counts as twice its size when a victim is chosen. */
    private static final double IDLE_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(30);

    private record Member(RowCache cache, RowTable table) {
        double getEvictionWeight(long nowNanos) {
            return table.getByteCount() * (1 + cache.getIdleNanos(nowNanos) / IDLE_DOUBLING_NANOS);
        }
    }

    private final CachePartitions owner;
    private final List<Member> members = new ArrayList<>();
    private volatile boolean isBypassed;

    CachePartition(CachePartitions owner) {
        this.owner = owner;
    }

    /** Returns whether a long rebuild holds the lock. Tasks then request their keys instead of blocking a thread. */
    boolean isBypassed() {
        return isBypassed;
    }

    void setBypassed(boolean bypassed) {
        isBypassed = bypassed;
    }

    void addTable(RowCache cache, RowTable table) {
        members.add(new Member(cache, table));
    }

    void freeTable(RowCache cache) {
        members.stream()
                .filter(member -> member.cache().equals(cache))
                .forEach(member -> member.table().free());
        members.removeIf(member -> member.cache().equals(cache));
    }

    /** Grows a full table, at the expense of much larger ones if needed, or else evicts some of its entries. */
    void freeSpace(RowTable table) {
        long byteCount = table.getByteCount();
        long maxByteCount = owner.raisePartitionLimit(getByteCount() + byteCount);
        shrinkTables(maxByteCount - byteCount, 2.5 * byteCount);
        double growthFactor = Math.min(2, 1 + (double) (maxByteCount - getByteCount()) / byteCount);
        if (growthFactor >= MIN_GROWTH_FACTOR) {
            rebuildTable(table, (int) Math.min(1 << 30, table.getCapacity() * growthFactor), table.getEntryCount());
        } else {
            rebuildTable(table, table.getCapacity(), (int) (table.getEntryCount() * RETAINED_FRACTION));
        }
    }

    /** Restores the budget after strings were added. */
    void enforceBudget() {
        shrinkTables(owner.raisePartitionLimit(getByteCount()), 0);
    }

    /** Shrinks tables that weigh more than {@code minWeight}, heaviest first, down to a total of {@code byteLimit}. */
    void shrinkTables(long byteLimit, double minWeight) {
        while (getByteCount() > byteLimit) {
            long nowNanos = owner.getNanos();
            RowTable victim = null;
            double victimWeight = minWeight;
            for (Member member : members) {
                RowTable table = member.table();
                boolean canShrink = table.getCapacity() > RowTable.MIN_CAPACITY || table.getEntryCount() > 0;
                if (canShrink && member.getEvictionWeight(nowNanos) > victimWeight) {
                    victim = table;
                    victimWeight = member.getEvictionWeight(nowNanos);
                }
            }
            if (victim == null) {
                return;
            }
            rebuildTable(victim, (int) (victim.getCapacity() * RETAINED_FRACTION), (int)
                    (victim.getEntryCount() * RETAINED_FRACTION));
        }
    }

    private void rebuildTable(RowTable table, int capacity, int maxEntryCount) {
        setBypassed(table.getByteCount() >= BYPASS_BYTE_COUNT);
        try {
            table.rebuild(capacity, maxEntryCount);
        } finally {
            setBypassed(false);
        }
    }

    private long getByteCount() {
        long byteCount = 0;
        for (Member member : members) {
            byteCount += member.table().getByteCount();
        }
        return byteCount;
    }
}
