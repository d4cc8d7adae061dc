package dev.zaffre.lookup;

import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.change.RecentChanges;
import dev.zaffre.lookup.table.CodedRows;
import dev.zaffre.lookup.table.DistinctKeys;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.PackedLayout;
import dev.zaffre.lookup.table.PackedRowTable;
import dev.zaffre.lookup.table.PackedRows;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One task's access to the {@link PackedCache} of a {@link RowCache}. Only a batch with misses takes the writer's lock. Most batches that would
 * only evict other rows bypass it: their keys are neither claimed nor cached; journal/lookup-misses.md.
 */
final class PackedProber {
    static final int MIN_BYPASS_KEY_COUNT = 1024;

    /** So a bypass costs the store at most a third more keys than a cache that hits all others. */
    private static final double MIN_BYPASS_KEYS_PER_ROW = 0.75;

    private final DistinctKeys distinctKeys = new DistinctKeys();
    private final KeyClaims claims;
    private final PackedKeys packedKeys = new PackedKeys();
    private long[] entries = new long[0];
    private PackedLayout entryLayout = new PackedLayout(0);
    private long[] codes = new long[0];
    private int[] missedRows = new int[0];
    private int missCount;

    PackedProber(KeyClaims claims) {
        this.claims = claims;
    }

    /**
     * Fills {@code result} with cached and pending rows, and claims the other keys.
     * Returns false, with {@code result} unchanged, if the cache is closed or the keys have too many bits.
     */
    boolean probeKeys(Vector keys, int rowCount, ProbeResult result) {
        PackedCache cache = result.getCache().getPackedCache();
        if (!cache.isOpen()) {
            return false;
        }
        loadKeys(keys, rowCount);
        boolean isRead = cache.readTable(table -> readEntries(table, keys, rowCount));
        if (isRead && missCount == 0) {
            result.startPackedRows(entryLayout, entries, rowCount);
            return true;
        }
        if (isRead && shouldBypass(cache, keys, rowCount)) {
            result.startPackedRows(entryLayout, entries, rowCount);
            requestMisses(keys, result);
            return true;
        }
        return cache.writeTable(table -> {
            if (!cache.trySetLayout(table, table.getLayout().widenForKeys(packedKeys))) {
                // One query with an unusual key must not discard the rows of all others.
                if (table.isEmpty()) {
                    cache.close();
                }
                return false;
            }
            if (!isRead || !entryLayout.hasSameBits(table.getLayout())) {
                readEntries(table, keys, rowCount);
            }
            result.startPackedRows(entryLayout, entries, rowCount);
            claimMisses(table, keys, result);
            return true;
        });
    }

    /** Stores the rows of a complete group. Returns false, and closes the cache, if they do not fit. */
    boolean installGroup(RowCache rowCache, KeyGroup group) {
        PackedCache cache = rowCache.getPackedCache();
        RowBlock rows = group.getRows();
        loadKeys(group.getKeys(), rows.getRowCount());
        return cache.writeTable(table -> {
            if (!cache.trySetLayout(table, table.getLayout().widenForRows(rows, codes))) {
                cache.close();
                return false;
            }
            table.getLayout().packRows(rows, codes, entries);
            if (!group.isFullyCacheable()) {
                omitUncacheableEntries(group);
            }
            if (cache.getKeyLog().isOpen()) {
                table.peekEntries(packedKeys, rows.getRowCount(), codes);
                cache.getKeyLog().appendKeys(packedKeys, codes, entries, rows.getRowCount());
            }
            table.putEntries(packedKeys, rows.getRowCount(), entries);
            cache.updateFullness(table);
            if (rowCache.getFeed() != null && !cache.isFull()) {
                cache.getUpwardKeys().addKeys(packedKeys, entries, rows.getRowCount());
            }
            return true;
        });
    }

    /**
     * Caches those of {@code copied} that are missing and have room. A key that a change after {@code changeSequence} may have superseded
     * goes to {@code changedKeys} instead. With {@code isUpward}, the parent gets the added rows too.
     */
    void addRows(
            RowCache rowCache, CopiedRows copied, long changeSequence, LongConsumer changedKeys, boolean isUpward) {
        CodedRows rows = copied.rows();
        PackedCache cache = rowCache.getPackedCache();
        int rowCount = rows.getRowCount();
        loadKeys(copied.keys(), rowCount);
        var _ = cache.writeTable(table -> {
            if (!cache.trySetLayout(table, table.getLayout().widenForKeys(packedKeys))
                    || !cache.trySetLayout(table, table.getLayout().widenForRows(rows, codes))) {
                return false;
            }
            table.getLayout().packRows(rows, codes, entries);
            omitChangedEntries(rowCache.findChangesSince(changeSequence), changeSequence, rowCount, changedKeys);
            table.addMissingEntries(packedKeys, rowCount, entries, codes);
            cache.updateFullness(table);
            if (cache.getKeyLog().isOpen()) {
                cache.getKeyLog().appendKeys(packedKeys, codes, entries, rowCount);
            }
            if (isUpward) {
                cache.getUpwardKeys().addKeys(packedKeys, entries, rowCount);
            }
            return true;
        });
    }

    /** Replaces the entries that {@code keys} have by {@code rows}. An EMPTY row invalidates its entry. */
    void replaceRows(RowCache rowCache, Vector keys, RowBlock rows) {
        PackedCache cache = rowCache.getPackedCache();
        if (!cache.isOpen()) {
            return;
        }
        loadKeys(keys, rows.getRowCount());
        var _ = cache.writeTable(table -> {
            if (cache.trySetLayout(table, table.getLayout().widenForRows(rows, codes))) {
                table.getLayout().packRows(rows, codes, entries);
            } else {
                Arrays.fill(entries, 0, rows.getRowCount(), RowHeader.EMPTY);
            }
            for (int row = 0; row < rows.getRowCount(); row++) {
                table.updateEntry(packedKeys.getKey(row), entries[row]);
            }
            return true;
        });
    }

    /** Reads the first {@code count} of {@code rows} again. Returns false if one is pending or no longer cached. */
    boolean refreshRows(Vector keys, int[] rows, int count, ProbeResult result) {
        PackedRows packedRows = result.getPackedRows();
        return result.getCache().getPackedCache().readTable(table -> {
            if (!table.getLayout().hasSameBits(packedRows.getLayout())) {
                return false;
            }
            for (int index = 0; index < count; index++) {
                long entry = table.findEntry(keys.getLong(rows[index]));
                if (!RowHeader.isResolved(entry) || !RowHeader.isResolved(packedRows.getHeader(rows[index]))) {
                    return false;
                }
                packedRows.setHeader(rows[index], entry);
            }
            return true;
        });
    }

    private void omitChangedEntries(
            @Nullable RecentChanges changes, long changeSequence, int rowCount, LongConsumer changedKeys) {
        for (int row = 0; changes != null && row < rowCount; row++) {
            long key = packedKeys.getKey(row);
            if (changes.hasChangedSince(PartitionedKeys.hashKey(key), changeSequence)) {
                entries[row] = 0;
                changedKeys.accept(key);
            }
        }
    }

    private void omitUncacheableEntries(KeyGroup group) {
        int rowCount = group.getRows().getRowCount();
        PartitionedKeys.hashKeys(group.getKeys(), rowCount, codes);
        for (int row = 0; row < rowCount; row++) {
            if (!group.isCacheable(row, codes[row])) {
                entries[row] = 0;
            }
        }
    }

    private void loadKeys(Vector keys, int rowCount) {
        if (entries.length < rowCount) {
            entries = new long[Math.max(rowCount, 2 * entries.length)];
            missedRows = new int[entries.length];
            codes = new long[entries.length];
        }
        packedKeys.loadKeys(keys, rowCount);
    }

    /** Fills {@code entries} and {@code missedRows}, unless the tags are too narrow. A NULL key is ABSENT. */
    private boolean readEntries(PackedRowTable table, Vector keys, int rowCount) {
        entryLayout = table.getLayout();
        if (!entryLayout.holdsKeys(packedKeys)) {
            return false;
        }
        table.findEntries(packedKeys, rowCount, entries);
        PackedKeys.fillNullRows(keys, rowCount, entries, RowHeader.ABSENT);
        missCount = selectMisses(entries, rowCount, missedRows);
        return true;
    }

    private static int selectMisses(long[] entries, int rowCount, int[] rows) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (!RowHeader.isResolved(entries[row])) {
                rows[count++] = row;
            }
        }
        return count;
    }

    private boolean shouldBypass(PackedCache cache, Vector keys, int rowCount) {
        if (!cache.isFull() || missCount < MIN_BYPASS_KEY_COUNT) {
            return false;
        }
        int keyCount = distinctKeys.numberKeys(packedKeys, missedRows, missCount);
        return keyCount
                        >= Math.max(
                                MIN_BYPASS_KEY_COUNT, MIN_BYPASS_KEYS_PER_ROW * CacheProber.countKeys(keys, rowCount))
                && !cache.admitBatch();
    }

    /** Requests the keys that {@link #shouldBypass} has numbered. No other probe can join them. */
    private void requestMisses(Vector keys, ProbeResult result) {
        claims.openOwnGroup(result).skipInstall();
        for (int index = 0; index < missCount; index++) {
            int keyIndex = distinctKeys.getKeyIndex(index);
            if (keyIndex == claims.getClaimedCount()) {
                claims.claimKey(missedRows[index], result);
            } else {
                claims.joinOwnKey(missedRows[index], keyIndex, result);
            }
        }
        claims.sealGroup(keys, result);
    }

    private void claimMisses(PackedRowTable table, Vector keys, ProbeResult result) {
        for (int startIndex = 0; startIndex < missCount; startIndex += PackedRowTable.CHUNK_KEY_COUNT) {
            int endIndex = Math.min(missCount, startIndex + PackedRowTable.CHUNK_KEY_COUNT);
            table.prefetchKeys(packedKeys, missedRows, startIndex, endIndex - startIndex);
            claimChunk(table, keys, startIndex, endIndex, result);
        }
        // The next writer compares its keys with those of the group.
        claims.sealGroup(keys, result);
    }

    private void claimChunk(PackedRowTable table, Vector keys, int startIndex, int endIndex, ProbeResult result) {
        long groupId = claims.openOwnGroup(result).getId();
        for (int index = startIndex; index < endIndex; index++) {
            int row = missedRows[index];
            long pendingEntry = PackedLayout.createPending(groupId, claims.getClaimedCount());
            long entry = table.putIfAbsent(packedKeys, row, index - startIndex, pendingEntry);
            if (entry == 0) {
                claims.claimKey(row, result);
            } else if (RowHeader.isResolved(entry)) {
                result.getRows().setHeader(row, entry);
            } else if ((entry & ~RowHeader.REFERENCED) == RowHeader.INVALIDATED
                    || !joinPendingEntry(entry, keys, row, result)) {
                table.putEntry(packedKeys.getKey(row), pendingEntry);
                claims.claimKey(row, result);
            }
        }
    }

    private boolean joinPendingEntry(long entry, Vector keys, int row, ProbeResult result) {
        int keyIndex = PackedLayout.getKeyIndex(entry);
        int dependencyIndex =
                claims.joinGroup(result.getCache().findGroupId(PackedLayout.getGroupIdBits(entry)), result);
        if (dependencyIndex == KeyClaims.NO_DEPENDENCY
                || !claims.hasKey(dependencyIndex, keyIndex, keys, row, result)
                || !KeyClaims.isCurrent(dependencyIndex, PartitionedKeys.hashKey(keys.getLong(row)), result)) {
            return false;
        }
        claims.joinKey(row, dependencyIndex, keyIndex, result);
        return true;
    }
}
