package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.InputMeter;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An operator that alternates between filling an {@link AggregateTable} and emitting its groups. */
abstract class AggregateOperator implements Operator {
    final OperatorContext context;
    final List<ScratchVector> columns;
    final SpillFile file;

    /** The batch that is not in the table yet. */
    @Nullable
    Batch input;

    private @Nullable SpillableOutput output;
    private boolean inputFinished;

    AggregateOperator(Aggregation aggregation, OperatorContext context) {
        this.context = context;
        columns = ScratchVector.createAll(aggregation.outputTypes(), context.getMemory());
        file = new SpillFile(aggregation.outputTypes(), context);
    }

    /** Does one unit of work while no table is being emitted, and returns the rows that need no table, if any. */
    abstract @Nullable Batch advance();

    /** Disposes of the table after the last input batch. */
    abstract void finishTable();

    /** Does one unit of the work of removing a table that exceeds its memory, and returns whether there was any. */
    abstract boolean releaseTable();

    @Override
    public final boolean needsInput() {
        return !inputFinished && input == null;
    }

    @Override
    public final void addInput(Batch batch) {
        input = batch;
    }

    @Override
    public final void finishInput() {
        inputFinished = true;
        finishTable();
    }

    @Override
    public final @Nullable Batch getOutput() {
        if (output != null) {
            if (!output.isFinished()) {
                return output.getOutput();
            }
            output.close();
            output = null;
        }
        return advance();
    }

    @Override
    public boolean isFinished() {
        return inputFinished && (output == null || output.isFinished());
    }

    @Override
    public final @Nullable CompletableFuture<?> getBlocker() {
        return output == null ? findSpillBlocker() : output.getBlocker();
    }

    @Override
    public long computeMaxGrowth(InputMeter meter) {
        return meter.computeMaxGrowth();
    }

    @Override
    public final boolean releaseMemory() {
        return output == null ? releaseTable() : output.releaseMemory();
    }

    @Override
    public final void releaseBuffers() {
        if (output != null) {
            output.releaseBuffers();
        }
    }

    /** Returns what {@link #advance} waits for, if anything. */
    @Nullable
    CompletableFuture<?> findSpillBlocker() {
        return null;
    }

    final boolean isInputFinished() {
        return inputFinished;
    }

    /** Starts to emit the groups of {@code table}, if there is one. */
    final void startOutput(@Nullable AggregateTable table) {
        if (table != null) {
            output = table.createOutput(columns, file);
        }
    }
}
