package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.RankFilter}. For each partition it keeps the smallest {@code limit} prefixes of {@link RowOrder} in
 * ascending order, and drops the rows whose prefix is above the last of them. It keeps every row of the partitions that do
 * not fit its table.
 */
public final class RankFilterOperator extends StreamingOperator {
    private static final long MAX_TABLE_SIZE = 32 << 20;
    private static final int PREFIX_SIZE = 2 * Long.BYTES;
    private static final int INITIAL_SLOT_COUNT = 64;
    private static final int NO_PARTITION = -1;

    private final PlanNode.RankFilter node;
    private final MemoryContext memory;
    private final int[] keyIndexes;
    private final RowOrder keyOrder;
    private final RowOrder order;
    private final List<ScratchVector> outputColumns;

    /** The keys of each partition. */
    private final BatchBuilder keys;

    private Batch keyRows;

    /** An open-addressing table. A slot has the high half of a hash and the partition's index plus 1, or is 0. */
    private Buffer slots;

    private Buffer prefixes = Buffer.EMPTY;
    private boolean isFull;
    private long[] hashes = {};
    private long[] firstWords = {};
    private long[] secondWords = {};
    private int[] partitionIndexes = {};
    private int[] selectedRows = {};

    public RankFilterOperator(PlanNode.RankFilter node, MemoryContext memory) {
        this.node = node;
        this.memory = memory;
        List<Type> types = node.getOutputTypes();
        keyIndexes = IntStream.range(0, node.partitionKeys().size()).toArray();
        keyOrder = new RowOrder(
                SortKey.listAscending(IntStream.of(keyIndexes).boxed().toList()));
        order = new RowOrder(node.order());
        outputColumns = ScratchVector.createAll(types, memory);
        keys = new BatchBuilder(node.partitionKeys().stream().map(types::get).toList(), memory);
        keyRows = keys.build(Batch.NO_SOURCE);
        slots = memory.allocateZeroed((long) Long.BYTES * INITIAL_SLOT_COUNT);
    }

    @Override
    protected @Nullable Batch transform(Batch batch) {
        int rowCount = batch.rowCount();
        firstWords = ScratchArrays.ensureLength(firstWords, rowCount);
        secondWords = ScratchArrays.ensureLength(secondWords, rowCount);
        selectedRows = ScratchArrays.ensureLength(selectedRows, rowCount);
        order.computeFirstWords(batch, firstWords);
        order.computeSecondWords(batch, firstWords, secondWords);
        findPartitions(new Batch(
                rowCount, node.partitionKeys().stream().map(batch::getColumn).toList()));
        int candidateCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (isCandidate(row)) {
                insertPrefix(row);
                selectedRows[candidateCount++] = row;
            }
        }
        // Later rows of the batch may have displaced a candidate.
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            if (isCandidate(selectedRows[index])) {
                selectedRows[count++] = selectedRows[index];
            }
        }
        return count == 0 ? null : ScratchVector.gatherRows(outputColumns, batch, selectedRows, count);
    }

    private void findPartitions(Batch batchKeys) {
        hashes = ScratchArrays.ensureLength(hashes, batchKeys.rowCount());
        partitionIndexes = ScratchArrays.ensureLength(partitionIndexes, batchKeys.rowCount());
        Hashing.hashRows(batchKeys, keyIndexes, 0, hashes);
        for (int row = 0; row < batchKeys.rowCount(); row++) {
            partitionIndexes[row] = findPartition(batchKeys, row);
        }
    }

    private int findPartition(Batch batchKeys, int row) {
        long mask = slots.size() / Long.BYTES - 1;
        long tag = hashes[row] >>> Integer.SIZE;
        for (long slotIndex = tag & mask; ; slotIndex = (slotIndex + 1) & mask) {
            long slot = slots.getLong(slotIndex);
            if (slot == 0) {
                return isFull ? NO_PARTITION : addPartition(batchKeys, row, tag);
            }
            if (slot >>> Integer.SIZE == tag && keyOrder.compareRows(batchKeys, row, keyRows, (int) slot - 1) == 0) {
                return (int) slot - 1;
            }
        }
    }

    private int addPartition(Batch batchKeys, int row, long tag) {
        int partitionIndex = keys.getRowCount();
        long endWord = 2L * node.limit() * (partitionIndex + 1);
        if (prefixes.size() < endWord * Long.BYTES || keys.getByteCount() > prefixes.size()) {
            long tableSize = prefixes.size() + slots.size() + keys.getByteCount();
            isFull = 2 * tableSize > MAX_TABLE_SIZE || !memory.canGrow(2 * tableSize);
            if (isFull) {
                return NO_PARTITION;
            }
            prefixes = memory.grow(prefixes, endWord * Long.BYTES);
        }
        for (long word = endWord - 2L * node.limit(); word < endWord; word++) {
            prefixes.setLong(word, Long.MAX_VALUE);
        }
        keys.appendRange(batchKeys, row, 1);
        keyRows = keys.build(Batch.NO_SOURCE);
        insertSlot(tag << Integer.SIZE | keys.getRowCount());
        if (2L * Long.BYTES * keys.getRowCount() > slots.size()) {
            growSlots();
        }
        return partitionIndex;
    }

    private void growSlots() {
        Buffer oldSlots = slots;
        slots = memory.allocateZeroed(2 * oldSlots.size());
        for (long index = 0; index < oldSlots.size() / Long.BYTES; index++) {
            if (oldSlots.getLong(index) != 0) {
                insertSlot(oldSlots.getLong(index));
            }
        }
        memory.free(oldSlots);
    }

    private void insertSlot(long slot) {
        long mask = slots.size() / Long.BYTES - 1;
        long index = (slot >>> Integer.SIZE) & mask;
        while (slots.getLong(index) != 0) {
            index = (index + 1) & mask;
        }
        slots.setLong(index, slot);
    }

    private boolean isCandidate(int row) {
        return partitionIndexes[row] == NO_PARTITION
                || comparePrefix(row, (partitionIndexes[row] + 1L) * node.limit() - 1) <= 0;
    }

    private void insertPrefix(int row) {
        if (partitionIndexes[row] == NO_PARTITION) {
            return;
        }
        long index = (long) partitionIndexes[row] * node.limit();
        long lastIndex = index + node.limit() - 1;
        if (comparePrefix(row, lastIndex) == 0) {
            return;
        }
        while (comparePrefix(row, index) > 0) {
            index++;
        }
        if (!node.dense() || comparePrefix(row, index) != 0) {
            prefixes.copyTo(
                    index * PREFIX_SIZE, prefixes, (index + 1) * PREFIX_SIZE, (lastIndex - index) * PREFIX_SIZE);
            prefixes.setLong(2 * index, firstWords[row]);
            prefixes.setLong(2 * index + 1, secondWords[row]);
        }
    }

    private int comparePrefix(int row, long prefixIndex) {
        int comparison = Long.compare(firstWords[row], prefixes.getLong(2 * prefixIndex));
        return comparison != 0 ? comparison : Long.compare(secondWords[row], prefixes.getLong(2 * prefixIndex + 1));
    }
}
