package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An aggregation that may emit a group several times: it flushes its table when memory is short or growth is ineffective. */
final class PartialAggregateOperator implements Operator {
    private static final long SEED = -1;

    private final OperatorContext context;
    private final GroupFormat format;
    private final List<ScratchVector> columns;
    private final SpillFile file;
    private final ReductionPolicy policy = new ReductionPolicy();
    private @Nullable GroupTable table;
    private @Nullable Batch input;
    private @Nullable SpillableOutput output;
    private long[] singleRowGroups = new long[0];
    private boolean inputFinished;

    PartialAggregateOperator(Aggregation aggregation, OperatorContext context) {
        this.context = context;
        format = new GroupFormat(aggregation, context.getMemory());
        columns = ScratchVector.createAll(aggregation.outputTypes(), context.getMemory());
        file = new SpillFile(aggregation.outputTypes(), context);
    }

    @Override
    public boolean needsInput() {
        return !inputFinished && input == null;
    }

    @Override
    public void addInput(Batch batch) {
        input = batch;
    }

    @Override
    public void finishInput() {
        inputFinished = true;
        flushTable();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (output != null) {
            if (!output.isFinished()) {
                return output.getOutput();
            }
            output.close();
            output = null;
        }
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
    public boolean isFinished() {
        return inputFinished && (output == null || output.isFinished());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return output == null ? null : output.getBlocker();
    }

    @Override
    public boolean releaseMemory() {
        return output != null && output.releaseMemory();
    }

    @Override
    public void close() {
        file.close();
    }

    private void addToTable(Batch batch) {
        if (table == null) {
            table = new GroupTable(format, SEED, context);
            policy.startTable();
        }
        if ((table.needsGrowth(batch) && !policy.decideGrowth(table.getGroupCount())) || table.isFull(batch)) {
            flushTable();
        } else if (table.tryAdd(batch)) {
            policy.addRows(batch.rowCount());
            input = null;
        }
    }

    private void flushTable() {
        if (table != null) {
            output = table.createOutput(columns, file);
            table = null;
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
