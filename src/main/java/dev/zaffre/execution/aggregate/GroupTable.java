package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.execution.rows.RowPrefetcher;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an aggregation that are in memory. A batch is added in passes, so that cache misses overlap: hash the
 * keys, probe the index, store the keys of new groups, verify those of the others, and run one loop for each aggregate.
 */
final class GroupTable implements AutoCloseable {
    /** A smaller table stays in the cache, so that prefetching would only add passes. */
    private static final long MIN_PREFETCHED_BYTES = 512 << 10;

    private final GroupFormat format;
    private final long seed;
    private final int batchSize;
    private final MemoryContext memory;
    private final GroupRows rows;
    private final RowPages stringPages;
    private final HashIndex hashIndex;
    private final DirectIndex directIndex;
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private final int[] keyIndexes;
    private final List<ScratchVector> missedKeys;
    private long[] groups = {};
    private long[] missedGroups = {};
    private long[] hashes = {};
    private int[] entries = {};
    private int[] missedRows = {};
    private int[] newRows = {};
    private int[] foundRows = {};
    private long[] foundGroups = {};
    private final BitSet mismatches = new BitSet();

    /** Absent from the first batch on that the direct index has entries for, but that it cannot add. */
    private @Nullable PendingTotals pendingTotals;

    /** Creates a table, which is empty unless there are no keys. Its input must not be partitioned or ordered by the hash with {@code seed}. */
    GroupTable(GroupFormat format, long seed, OperatorContext context) {
        this.format = format;
        this.seed = seed;
        batchSize = context.getBatchSize();
        memory = context.getMemory().createChild();
        rows = new GroupRows(format.getRowSize(), memory);
        stringPages = new RowPages(memory);
        hashIndex = new HashIndex(rows, memory);
        keyIndexes = IntStream.range(0, format.getKeyTypes().size()).toArray();
        directIndex = new DirectIndex(keyIndexes.length, memory, this::flushTotals);
        pendingTotals = format.createPendingTotals(memory);
        missedKeys = ScratchVector.createAll(format.getKeyTypes(), memory);
        if (keyIndexes.length == 0) {
            rows.createGroups(1);
        }
    }

    int getGroupCount() {
        return rows.getGroupCount();
    }

    /** Returns whether {@link #tryAdd} would start to grow the index. */
    boolean needsGrowth(Batch batch) {
        return keyIndexes.length > 0 && hashIndex.getGrowthByteCount(batch.rowCount()) > 0;
    }

    /** Returns whether the groups must leave memory before {@code batch} is added. A single group never has to. */
    boolean isFull(Batch batch) {
        if (getGroupCount() <= 1 || hashIndex.isGrowing()) {
            return false;
        }
        return getGroupCount() >= HashIndex.MAX_GROUP_COUNT
                || !memory.canGrow(hashIndex.getGrowthByteCount(batch.rowCount()));
    }

    /** Adds a batch, or does a part of growing the index and returns false; then call it again with the same batch. */
    boolean tryAdd(Batch batch) {
        if (keyIndexes.length == 0) {
            if (groups.length < batch.rowCount()) {
                groups = ScratchArrays.ensureLength(groups, batch.rowCount());
                Arrays.fill(groups, rows.getAddress(0));
            }
            format.accumulateInSingleGroup(batch, groups, stringPages);
            return true;
        }
        if (!hashIndex.reserve(batch.rowCount())) {
            return false;
        }
        Batch keys = format.selectKeys(batch);
        if (directIndex.prepare(keys)) {
            findEntries(keys);
            addToEntries(batch);
        } else {
            groups = ScratchArrays.ensureLength(groups, batch.rowCount());
            findGroupsByHash(keys, groups);
            format.accumulate(batch, groups, stringPages);
        }
        return true;
    }

    /** Returns a source of every group, of which there is at least one. It closes the table after the last. */
    SpillableOutput createOutput(List<ScratchVector> columns, SpillFile file) {
        return new SpillableOutput(
                createCursor(rows.createIterator(), false),
                memory.getUsedBytes(),
                this::close,
                columns,
                batchSize,
                file);
    }

    /** Returns the groups of one of {@code 1 << partitionBits} hash partitions, of which there are at most 64. */
    RowCursor createPartitionCursor(int partition, int partitionBits) {
        return createCursor(hashIndex.createPartitionIterator(partition, partitionBits), true);
    }

    @Override
    public void close() {
        memory.close();
    }

    private RowCursor createCursor(GroupIterator iterator, boolean isRandomOrder) {
        flushTotals();
        return new RowCursor() {
            @Override
            public boolean hasRemaining() {
                return iterator.hasNext();
            }

            @Override
            public Batch read(List<ScratchVector> columns, int maxRowCount) {
                groups = ScratchArrays.ensureLength(groups, Math.min(maxRowCount, getGroupCount()));
                int count = iterator.next(groups, maxRowCount);
                if (isRandomOrder && needsPrefetch()) {
                    prefetchGroups(groups, count);
                }
                return format.read(groups, count, columns);
            }
        };
    }

    private void findEntries(Batch keys) {
        entries = ScratchArrays.ensureLength(entries, keys.rowCount());
        missedRows = ScratchArrays.ensureLength(missedRows, keys.rowCount());
        int missCount = directIndex.findEntries(keys.rowCount(), entries, missedRows);
        if (missCount == 0) {
            return;
        }
        List<Vector> columns = new ArrayList<>(keyIndexes.length);
        for (int keyIndex : keyIndexes) {
            columns.add(missedKeys.get(keyIndex).gather(keys.getColumn(keyIndex), missedRows, missCount));
        }
        missedGroups = ScratchArrays.ensureLength(missedGroups, missCount);
        findGroupsByHash(new Batch(missCount, columns), missedGroups);
        directIndex.addGroups(missedGroups, missCount);
    }

    private void addToEntries(Batch batch) {
        if (pendingTotals != null && pendingTotals.tryAdd(batch, entries, directIndex.getEntryCount())) {
            return;
        }
        flushTotals();
        pendingTotals = null;
        groups = ScratchArrays.ensureLength(groups, batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            groups[row] = directIndex.getGroup(entries[row]);
        }
        format.accumulate(batch, groups, stringPages);
    }

    private void flushTotals() {
        if (pendingTotals != null) {
            pendingTotals.flushTotals(directIndex, missedGroups);
        }
    }

    private void findGroupsByHash(Batch keys, long[] target) {
        int rowCount = keys.rowCount();
        for (int keyIndex : keyIndexes) {
            format.getKeyColumns().get(keyIndex).setInput(keys.getColumn(keyIndex), rowCount, rows);
        }
        hashes = ScratchArrays.ensureLength(hashes, rowCount);
        newRows = ScratchArrays.ensureLength(newRows, rowCount);
        foundRows = ScratchArrays.ensureLength(foundRows, rowCount);
        Hashing.hashRows(keys, keyIndexes, seed, hashes);
        if (needsPrefetch()) {
            hashIndex.prefetch(hashes, rowCount, target);
        }
        probe(0, rowCount, 0, target);
        for (int row = mismatches.nextSetBit(0); row >= 0; row = mismatches.nextSetBit(row)) {
            for (int skippedCount = 1; mismatches.get(row); skippedCount++) {
                mismatches.clear(row);
                probe(row, row + 1, skippedCount, target);
            }
        }
    }

    /** Also marks the rows whose group has the right tag but another key. */
    private void probe(int start, int end, int skippedCount, long[] target) {
        int newCount = hashIndex.probe(hashes, start, end, skippedCount, target, newRows, foundRows);
        for (KeyColumn keyColumn : format.getKeyColumns()) {
            keyColumn.store(newRows, newCount, target, stringPages);
        }
        int foundCount = end - start - newCount;
        if (needsPrefetch()) {
            foundGroups = ScratchArrays.ensureLength(foundGroups, foundCount);
            for (int index = 0; index < foundCount; index++) {
                foundGroups[index] = target[foundRows[index]];
            }
            prefetchGroups(foundGroups, foundCount);
        }
        for (KeyColumn keyColumn : format.getKeyColumns()) {
            keyColumn.markMismatches(foundRows, foundCount, target, mismatches);
        }
    }

    private boolean needsPrefetch() {
        return memory.getUsedBytes() >= MIN_PREFETCHED_BYTES;
    }

    private void prefetchGroups(long[] addresses, int count) {
        prefetcher.prefetchRows(addresses, count, format.getRowSize());
        for (KeyColumn keyColumn : format.getKeyColumns()) {
            if (keyColumn.hasCopiedStrings()) {
                prefetcher.prefetchReferents(
                        addresses, count, keyColumn.getField().offset());
            }
        }
    }
}
