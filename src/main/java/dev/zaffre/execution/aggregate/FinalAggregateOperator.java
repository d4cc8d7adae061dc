package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillReader;
import dev.zaffre.execution.spill.SpillRun;
import dev.zaffre.execution.spill.SpillableOutput;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that emits each group once. It works in passes: the first reads the input, and whenever its table is
 * full, appends the groups to hash partitions on disk. Each partition is merged by a pass of its own, with another hash
 * seed, which may partition it again.
 */
final class FinalAggregateOperator implements Operator {
    /** Exchanges partition with seed 0. */
    static final long FIRST_SEED = 1;

    private record Partition(SpillRun run, long seed) {}

    private final Aggregation aggregation;
    private final OperatorContext context;
    private final List<ScratchVector> columns;
    private final SpillFile file;
    private final ArrayDeque<Partition> pendingPartitions = new ArrayDeque<>();
    private GroupFormat format;
    private long seed = FIRST_SEED;
    private @Nullable GroupTable table;
    /** The partitions that the current pass has spilled to, if any. */
    private List<SpillRun> spilledPartitions = List.of();

    private @Nullable Batch input;
    private @Nullable SpillReader reader;
    private @Nullable PartitionWriter writer;
    private @Nullable SpillableOutput output;
    private boolean inputFinished;

    FinalAggregateOperator(Aggregation aggregation, OperatorContext context) {
        this.aggregation = aggregation;
        this.context = context;
        columns = ScratchVector.createAll(aggregation.outputTypes(), context.getMemory());
        file = new SpillFile(aggregation.outputTypes(), context);
        format = new GroupFormat(aggregation, context.getMemory());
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
        if (table == null && aggregation.keys().isEmpty()) {
            table = new GroupTable(format, seed, context);
        }
        finishPass();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (output != null) {
            if (!output.isFinished()) {
                return output.getOutput();
            }
            output.close();
            output = null;
        } else if (writer != null) {
            writer = writer.advance() ? null : writer;
        } else if (input != null) {
            addToTable(input);
        } else if (reader != null) {
            readPartition(reader);
        } else if (!pendingPartitions.isEmpty() && file.flush()) {
            startPass(pendingPartitions.pop());
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return inputFinished
                && writer == null
                && reader == null
                && pendingPartitions.isEmpty()
                && (output == null || output.isFinished());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        if (output != null) {
            return output.getBlocker();
        }
        return reader != null && writer == null && input == null ? reader.getBlocker() : file.getBlocker();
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
            table = new GroupTable(format, seed, context);
        }
        if (table.isFull(batch)) {
            spillTable(table);
        } else if (table.tryAdd(batch)) {
            input = null;
        }
    }

    private void spillTable(GroupTable fullTable) {
        if (spilledPartitions.isEmpty()) {
            spilledPartitions = PartitionWriter.createPartitions();
        }
        writer = new PartitionWriter(fullTable, spilledPartitions, file);
        table = null;
    }

    private void startPass(Partition partition) {
        if (partition.run().isEmpty()) {
            return;
        }
        if (seed == FIRST_SEED) {
            format = new GroupFormat(aggregation.createMerge(), context.getMemory());
        }
        seed = partition.seed();
        reader = file.createReader(partition.run());
    }

    private void readPartition(SpillReader source) {
        if (source.isFinished()) {
            source.close();
            reader = null;
            finishPass();
        } else {
            input = source.getOutput();
        }
    }

    private void finishPass() {
        if (table == null) {
            return;
        }
        if (spilledPartitions.isEmpty()) {
            output = table.createOutput(columns, file);
            table = null;
            return;
        }
        spillTable(table);
        spilledPartitions.forEach(run -> pendingPartitions.push(new Partition(run, seed + 1)));
        spilledPartitions = List.of();
    }
}
