package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** Groups in a {@link PackedFormat}: in {@link PackedSlots} while they fit the cache, and then in {@link PackedPartitions}. */
final class PackedTable implements AggregateTable {
    private static final long MAX_UNPARTITIONED_BYTE_COUNT = 4 << 20;
    private static final int MAX_GROUP_COUNT = 1 << 28;
    private static final int MAX_CARRIED_GROUP_COUNT = 1 << 13;
    private static final int FREE_CARRY_COUNT = 256;
    private static final int MIN_ROWS_PER_CARRY = 128;

    private final PackedFormat format;
    private final long seed;
    private final int batchSize;
    private final MemoryContext memory;
    private PackedGroups groups;
    private long rowCount;

    /**
     * Creates an empty table. Its input must not be partitioned by the hash with {@code seed}.
     *
     * @param expectedGroupCount lets the table skip smaller sizes; 0 if unknown
     */
    PackedTable(PackedFormat format, long seed, long expectedGroupCount, OperatorContext context) {
        this.format = format;
        this.seed = seed;
        batchSize = context.getBatchSize();
        memory = context.getMemory().createChild();
        PackedSlots slots = new PackedSlots(format, seed, memory);
        slots.setExpectedGroupCount(expectedGroupCount);
        slots.expectSortedRuns();
        groups = slots;
    }

    /** Prepares {@link #tryAdd}, which must follow on the same thread, and returns whether {@code batch} fits the format. */
    boolean tryPack(Batch batch) {
        return !hasTooManyCarries() && format.tryPack(batch);
    }

    boolean hasTooManyCarries() {
        return groups.countCarriedGroups() > MAX_CARRIED_GROUP_COUNT
                || groups.countCarries() > FREE_CARRY_COUNT + rowCount / MIN_ROWS_PER_CARRY;
    }

    long getRowCount() {
        return rowCount;
    }

    /** See {@link PackedGroups#countGroups}. */
    int countGroups() {
        return groups.countGroups();
    }

    @Override
    public int getGroupCount() {
        return groups.getGroupCount();
    }

    @Override
    public boolean needsGrowth(Batch batch) {
        return groups.needsGrowth(batch.rowCount());
    }

    @Override
    public boolean isFull(int addedRowCount) {
        int groupCount = groups.getGroupCount();
        return groupCount > 1
                && groups.isReadable()
                && (groupCount >= MAX_GROUP_COUNT || !memory.canGrow(groups.getGrowthByteCount(addedRowCount)));
    }

    @Override
    public boolean tryAdd(Batch batch) {
        if (groups instanceof PackedSlots slots
                && !slots.isSorted()
                && slots.getGrowthByteCount(batch.rowCount()) > MAX_UNPARTITIONED_BYTE_COUNT) {
            groups = new PackedPartitions(format, seed, slots, memory);
            slots.close();
            return false;
        }
        boolean isAdded = groups.tryAdd(batch.rowCount());
        rowCount += isAdded ? batch.rowCount() : 0;
        return isAdded;
    }

    @Override
    public SpillableOutput createOutput(List<ScratchVector> columns, SpillFile file) {
        return new SpillableOutput(createCursor(), memory.getUsedBytes(), this::close, columns, batchSize, file);
    }

    /** Returns every group. The table must not be growing. */
    RowCursor createCursor() {
        return groups.createCursor();
    }

    @Override
    public void close() {
        memory.close();
    }
}
