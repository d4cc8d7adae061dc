package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.execution.rows.RowPrefetcher;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups with any keys and aggregates. A batch is added in passes, so that cache misses overlap: hash the
 * keys, probe the index, store the keys of new groups, verify those of the others, and run one loop for each aggregate.
 */
final class GroupTable implements AggregateTable {
    /** A smaller table stays in the cache, so that prefetching would only add passes. */
    private static final long MIN_PREFETCHED_BYTES = 512 << 10;

    private final GroupFormat format;
    private final long seed;
    private final int batchSize;
    private final MemoryContext memory;
    private final GroupRows rows;
    private final MemoryContext stringMemory;
    private final RowPages stringPages;
    private final HashIndex hashIndex;
    private final DirectIndex directIndex;
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private final int[] keyIndexes;
    private final List<ScratchVector> missedKeys;
    private final BitSet mismatches = new BitSet();

    /** Set by each call from outside, because a task moves between threads. */
    private GroupScratch scratch;

    /** Creates a table, which is empty unless there are no keys. Its input must not be partitioned or ordered by the hash with {@code seed}. */
    GroupTable(GroupFormat format, long seed, OperatorContext context) {
        this.format = format;
        this.seed = seed;
        batchSize = context.getBatchSize();
        scratch = GroupScratch.getForThread(batchSize);
        memory = context.getMemory().createChild();
        rows = new GroupRows(format.getRowSize(), memory);
        stringMemory = memory.createChild();
        stringPages = new RowPages(stringMemory);
        hashIndex = new HashIndex(rows, memory);
        keyIndexes = IntStream.range(0, format.getKeyTypes().size()).toArray();
        directIndex = new DirectIndex(keyIndexes.length, memory);

        missedKeys = ScratchVector.createAll(format.getKeyTypes(), memory);
        if (keyIndexes.length == 0) {
            rows.createGroups(1);
        }
    }

    @Override
    public int getGroupCount() {
        return rows.getGroupCount();
    }

    @Override
    public boolean needsGrowth(Batch batch) {
        return keyIndexes.length > 0 && hashIndex.getGrowthByteCount(batch.rowCount()) > 0;
    }

    @Override
    public boolean isFull(int rowCount) {
        if (getGroupCount() <= 1 || hashIndex.isGrowing()) {
            return false;
        }
        return getGroupCount() >= HashIndex.MAX_GROUP_COUNT || !memory.canGrow(hashIndex.getGrowthByteCount(rowCount));
    }

    @Override
    public boolean tryAdd(Batch batch) {
        scratch = GroupScratch.getForThread(batchSize);
        if (keyIndexes.length == 0) {
            Arrays.fill(scratch.groups, 0, batch.rowCount(), rows.getAddress(0));
            format.accumulateInSingleGroup(batch, scratch.groups, stringPages);
            return true;
        }
        if (!hashIndex.reserve(batch.rowCount())) {
            return false;
        }
        Batch keys = format.selectKeys(batch);
        if (directIndex.prepare(keys, scratch.slotIndexes)) {
            findEntries(keys);
            directIndex.gatherGroups(scratch.entries, batch.rowCount(), scratch.groups);
        } else {
            findGroupsByHash(keys, scratch.groups);
        }
        format.accumulate(batch, scratch.groups, stringPages);
        return true;
    }

    @Override
    public SpillableOutput createOutput(List<ScratchVector> columns, SpillFile file) {
        return new SpillableOutput(createCursor(), memory.getUsedBytes(), this::close, columns, batchSize, file);
    }

    /** Returns the groups in the order of their creation, including those that are added later. */
    RowCursor createCursor() {
        return createCursor(rows.createIterator(), false);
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

        long meanGroupSize = format.getRowSize() + stringMemory.getUsedBytes() / Math.max(1, getGroupCount());
        return new RowCursor() {
            @Override
            public boolean hasRemaining() {
                return iterator.hasNext();
            }

            @Override
            public Batch read(List<ScratchVector> columns, int maxRowCount) {
                scratch = GroupScratch.getForThread(batchSize);
                int count = iterator.next(
                        scratch.groups, Math.clamp(MAX_BYTE_COUNT / Math.max(1, meanGroupSize), 1, maxRowCount));
                if (isRandomOrder && needsPrefetch()) {
                    prefetchGroups(scratch.groups, count);
                }
                return format.read(scratch.groups, count, columns);
            }
        };
    }

    private void findEntries(Batch keys) {
        int missCount =
                directIndex.findEntries(scratch.slotIndexes, keys.rowCount(), scratch.entries, scratch.missedRows);
        if (missCount == 0) {
            return;
        }
        List<Vector> columns = new ArrayList<>(keyIndexes.length);
        for (int keyIndex : keyIndexes) {
            columns.add(missedKeys.get(keyIndex).gather(keys.getColumn(keyIndex), scratch.missedRows, missCount));
        }
        findGroupsByHash(new Batch(missCount, columns), scratch.missedGroups);
        directIndex.addGroups(scratch.missedGroups, missCount);
    }

    private void findGroupsByHash(Batch keys, long[] target) {
        int rowCount = keys.rowCount();
        for (int keyIndex : keyIndexes) {
            format.getKeyColumns().get(keyIndex).setInput(keys.getColumn(keyIndex), rowCount, rows);
        }
        Hashing.hashRows(keys, keyIndexes, seed, scratch.hashes);
        if (needsPrefetch()) {
            hashIndex.prefetch(scratch.hashes, rowCount, target);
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
        int newCount =
                hashIndex.probe(scratch.hashes, start, end, skippedCount, target, scratch.newRows, scratch.foundRows);
        for (KeyColumn keyColumn : format.getKeyColumns()) {
            keyColumn.store(scratch.newRows, newCount, target, stringPages);
        }
        int foundCount = end - start - newCount;
        if (needsPrefetch()) {
            for (int index = 0; index < foundCount; index++) {
                scratch.foundGroups[index] = target[scratch.foundRows[index]];
            }
            prefetchGroups(scratch.foundGroups, foundCount);
        }
        for (KeyColumn keyColumn : format.getKeyColumns()) {
            keyColumn.markMismatches(scratch.foundRows, foundCount, target, mismatches);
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
