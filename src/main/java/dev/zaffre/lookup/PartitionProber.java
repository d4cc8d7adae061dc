package dev.zaffre.lookup;

import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.RowTable;

/** One task's access to the tables of a {@link RowCache}: a batch at a time, with one lock acquisition for each partition. */
final class PartitionProber {
    private final KeyClaims claims;
    private final PartitionedKeys partitionedKeys = new PartitionedKeys();
    private int[] missPositions = new int[0];

    PartitionProber(KeyClaims claims) {
        this.claims = claims;
    }

    /** Fills {@code result} with cached and pending rows, and claims the other keys. */
    void probeKeys(Vector keys, int rowCount, ProbeResult result) {
        if (missPositions.length < rowCount) {
            missPositions = new int[Math.max(rowCount, 2 * missPositions.length)];
        }
        result.getCache().recordProbe();
        RowBlock rows = result.startRowBlock(rowCount);
        partitionedKeys.loadKeys(keys, rowCount);
        partitionedKeys.visitPartitions(
                (partitionIndex, start, end) -> probePartition(partitionIndex, keys, start, end, result, rows));
        claims.sealGroup(keys, result);
    }

    /** Replaces the pending entries of a complete group by its rows. It first adds them if the group has none here. */
    void installGroup(RowCache cache, KeyGroup group) {
        boolean addsKeys = group.isPacked();
        Vector keys = group.getKeys();
        RowBlock rows = group.getRows();
        partitionedKeys.loadKeys(keys, rows.getRowCount());
        partitionedKeys.visitPartitions((partitionIndex, start, end) -> {
            CachePartition partition = cache.getPartition(partitionIndex);
            if (!partition.isBypassed()) {
                synchronized (partition) {
                    RowTable table = cache.getTable(partitionIndex);
                    try {
                        for (int position = start; addsKeys && position < end; position++) {
                            addPendingKey(partition, table, keys, position, group.getId());
                        }
                        table.locateKeys(partitionedKeys, start, end);
                        writeRows(table, keys, start, end, group);
                        partition.enforceBudget();
                    } catch (ZaffreException e) {
                        if (e.getCode() != ErrorCode.MEMORY_LIMIT_EXCEEDED) {
                            throw e;
                        }
                        // The join reads the rows from the group. A partial eviction would need memory for a copy.
                        table.rebuild(RowTable.MIN_CAPACITY, /* maxEntryCount= */ 0);
                    }
                }
            }
            return 0;
        });
    }

    /** Replaces the entries that {@code keys} have by {@code rows}. An EMPTY row invalidates its entry. */
    void replaceRows(RowCache cache, Vector keys, RowBlock rows) {
        if (!cache.hasTables()) {
            return;
        }
        partitionedKeys.loadKeys(keys, rows.getRowCount());
        partitionedKeys.visitPartitions((partitionIndex, start, end) -> {
            CachePartition partition = cache.getPartition(partitionIndex);
            synchronized (partition) {
                RowTable table = cache.getTable(partitionIndex);
                for (int position = start; position < end; position++) {
                    int row = partitionedKeys.getRow(position);
                    long slot = table.findSlot(partitionedKeys.getHash(position), keys, row);
                    if (RowTable.getHeader(slot) != 0 && RowHeader.isResolved(rows.getHeader(row))) {
                        table.writeRow(slot, rows, row);
                    } else if (RowHeader.isResolved(RowTable.getHeader(slot))) {
                        RowTable.setHeader(slot, RowHeader.INVALIDATED);
                    }
                }
                partition.enforceBudget();
            }
            return 0;
        });
    }

    /** Returns the number of PENDING rows. */
    private int probePartition(int partitionIndex, Vector keys, int start, int end, ProbeResult result, RowBlock rows) {
        CachePartition partition = result.getCache().getPartition(partitionIndex);
        if (partition.isBypassed()) {
            claims.openOwnGroup(result);
            for (int position = start; position < end; position++) {
                claims.claimKey(partitionedKeys.getRow(position), result);
            }
            return end - start;
        }
        synchronized (partition) {
            RowTable table = result.getCache().getTable(partitionIndex);
            table.locateKeys(partitionedKeys, start, end);
            int missCount = readRows(table, keys, start, end, rows);
            for (int index = 0; index < missCount; index++) {
                handleMiss(partition, table, keys, missPositions[index], result);
            }
            return missCount;
        }
    }

    /** Copies the cached rows, and returns the number of other keys, whose positions are in {@code missPositions}. */
    private int readRows(RowTable table, Vector keys, int start, int end, RowBlock target) {
        int missCount = 0;
        for (int position = start; position < end; position++) {
            int row = partitionedKeys.getRow(position);
            long slot = table.getLocatedSlot(partitionedKeys, position, keys);
            long header = RowTable.getHeader(slot);
            if (RowHeader.isResolved(header)) {
                if ((header & RowHeader.REFERENCED) == 0) {
                    RowTable.setHeader(slot, header | RowHeader.REFERENCED);
                }
                table.readRow(slot, target, row);
            } else {
                missPositions[missCount++] = position;
            }
        }
        return missCount;
    }

    private void writeRows(RowTable table, Vector keys, int start, int end, KeyGroup group) {
        for (int position = start; position < end; position++) {
            int row = partitionedKeys.getRow(position);
            long slot = table.getLocatedSlot(partitionedKeys, position, keys);
            if (RowHeader.getState(RowTable.getHeader(slot)) == RowHeader.PENDING
                    && group.isCacheable(row, partitionedKeys.getHash(position))) {
                table.writeRow(slot, group.getRows(), row);
            }
        }
    }

    /** Joins the group that has requested a key, or else claims the key for the own group. */
    private void handleMiss(CachePartition partition, RowTable table, Vector keys, int position, ProbeResult result) {
        int row = partitionedKeys.getRow(position);
        long slot = findWritableSlot(partition, table, keys, position);
        long header = RowTable.getHeader(slot);
        if (header != 0) {
            int dependencyIndex = claims.joinGroup(RowHeader.getGroupId(header), result);
            if (dependencyIndex != KeyClaims.NO_DEPENDENCY
                    && KeyClaims.isCurrent(dependencyIndex, partitionedKeys.getHash(position), result)) {
                claims.joinKey(row, dependencyIndex, RowHeader.getKeyIndex(header), result);
                return;
            }
        }
        long pendingHeader = RowHeader.createPending(claims.openOwnGroup(result).getId(), claims.claimKey(row, result));
        if (header == 0) {
            table.addKey(slot, partitionedKeys.getHash(position), keys, row);
        }
        RowTable.setHeader(slot, pendingHeader);
    }

    private void addPendingKey(CachePartition partition, RowTable table, Vector keys, int position, long groupId) {
        int row = partitionedKeys.getRow(position);
        long slot = findWritableSlot(partition, table, keys, position);
        if (RowTable.getHeader(slot) == 0) {
            table.addKey(slot, partitionedKeys.getHash(position), keys, row);
            RowTable.setHeader(slot, RowHeader.createPending(groupId, row));
        }
    }

    private long findWritableSlot(CachePartition partition, RowTable table, Vector keys, int position) {
        if (table.isFull()) {
            partition.freeSpace(table);
        }
        return table.findSlot(partitionedKeys.getHash(position), keys, partitionedKeys.getRow(position));
    }
}
