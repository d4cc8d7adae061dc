package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.SpillReader;
import dev.zaffre.execution.spill.SpillRun;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that emits each group once. It works in passes: the first reads the input, and whenever its table is
 * full, appends the groups to hash partitions on disk. Each partition is merged by a pass of its own, with another hash
 * seed, which may partition it again.
 */
final class FinalAggregateOperator extends AggregateOperator {
    /** Exchanges partition with seed 0. */
    static final long FIRST_SEED = 1;

    private record Partition(SpillRun run, long seed) {}

    private final Aggregation aggregation;
    private final ArrayDeque<Partition> pendingPartitions = new ArrayDeque<>();
    private GroupFormat format;
    private long seed = FIRST_SEED;
    /** The partitions that the current pass has spilled to, if any. */
    private List<SpillRun> spilledPartitions = List.of();

    private @Nullable SpillReader reader;
    private @Nullable PartitionWriter writer;

    FinalAggregateOperator(Aggregation aggregation, OperatorContext context) {
        super(aggregation, context);
        this.aggregation = aggregation;
        format = new GroupFormat(aggregation, context.getMemory());
    }

    @Override
    void finishTable() {
        context.getFragment().queryMemory().markEmitting();
        if (table == null && aggregation.keys().isEmpty()) {
            table = new GroupTable(format, seed, context);
        }
        finishPass();
    }

    @Override
    @Nullable
    Batch advance() {
        if (writer != null) {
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
        return super.isFinished() && writer == null && reader == null && pendingPartitions.isEmpty();
    }

    @Override
    @Nullable
    CompletableFuture<?> findSpillBlocker() {
        return reader != null && writer == null && input == null ? reader.getBlocker() : file.getBlocker();
    }

    @Override
    boolean releaseTable() {
        if (writer != null) {
            writer = writer.advance() ? null : writer;
        } else if (table != null && table.isFull(0)) {
            spillTable(table);
        }
        return writer != null;
    }

    private void addToTable(Batch batch) {
        if (table == null) {
            table = new GroupTable(format, seed, context);
        }
        if (table.isFull(batch.rowCount())) {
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
        if (spilledPartitions.isEmpty()) {
            emitTable();
            return;
        }
        if (table != null) {
            spillTable(table);
        }
        spilledPartitions.forEach(run -> pendingPartitions.push(new Partition(run, seed + 1)));
        spilledPartitions = List.of();
    }
}
