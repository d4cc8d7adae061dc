package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/** An aggregation that may emit a group several times: it flushes its table when memory is short or growth is ineffective. */
final class PartialAggregateOperator extends AggregateOperator {
    private static final long SEED = -1;

    private final GroupFormat format;
    private final ReductionPolicy policy;
    private final PackedFormatPlanner formatPlanner;
    private @Nullable AggregateTable table;
    private long[] singleRowGroups = new long[0];

    PartialAggregateOperator(Aggregation aggregation, ReductionPolicy policy, OperatorContext context) {
        super(aggregation, context);
        format = new GroupFormat(aggregation, context.getMemory());
        formatPlanner = new PackedFormatPlanner(aggregation, true);
        this.policy = policy;
    }

    @Override
    @Nullable
    Batch advance() {
        if (input == null) {
            return null;
        }
        if (policy.shouldPassThrough()) {
            return passThrough(input);
        }
        addToTable(input);
        return null;
    }

    @Override
    void finishTable() {
        emitTable();
    }

    @Override
    boolean releaseTable() {
        if (table == null || !table.isFull(0)) {
            return false;
        }
        emitTable();
        return true;
    }

    private void emitTable() {
        startOutput(table);
        table = null;
    }

    private void addToTable(Batch batch) {
        if (table instanceof PackedTable packed && !packed.tryPack(batch)) {
            formatPlanner.recordReplacement(packed);
            emitTable();
            return;
        }
        if (table == null) {
            PackedFormat packedFormat = formatPlanner.planFormat(batch);
            table = packedFormat == null
                    ? new GroupTable(format, SEED, context)
                    : new PackedTable(packedFormat, SEED, policy.getExpectedGroupCount(), context);
            policy.startTable(packedFormat != null);
        }
        if ((table.needsGrowth(batch) && !policy.decideGrowth(table.getGroupCount(), format.selectKeys(batch)))
                || table.isFull(batch.rowCount())) {
            emitTable();
        } else if (table.tryAdd(batch)) {
            policy.addRows(batch.rowCount());
            input = null;
        }
    }

    /** Makes each row a group of its own. */
    private Batch passThrough(Batch batch) {
        policy.addRows(batch.rowCount());
        input = null;
        if (singleRowGroups.length == 0) {
            singleRowGroups = new long[context.getBatchSize()];
        }
        try (MemoryContext memory = context.getMemory().createChild()) {
            long address = memory.allocateZeroed((long) format.getRowSize() * batch.rowCount())
                    .address();
            for (int row = 0; row < batch.rowCount(); row++) {
                singleRowGroups[row] = address + (long) format.getRowSize() * row;
            }
            format.accumulate(batch, singleRowGroups, new RowPages(memory));
            return format.appendAggregates(format.selectKeys(batch), singleRowGroups, columns);
        }
    }
}
