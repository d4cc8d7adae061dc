package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.InputMeter;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.spill.SpillReader;
import dev.zaffre.execution.spill.SpillRun;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that emits each group once. It works in passes: the first reads the input, and whenever its table is
 * full, appends the groups to hash partitions on disk. Each partition is merged by a pass of its own, with another hash
 * seed, which may partition it again. The first pass begins with a {@link PackedTable} where it can, whose groups
 * become input again if it cannot take all rows.
 */
final class FinalAggregateOperator extends AggregateOperator {
    /** Exchanges partition with seed 0. */
    static final long FIRST_SEED = 1;

    private record Partition(SpillRun run, long seed) {}

    private final Aggregation aggregation;
    private final ArrayDeque<Partition> pendingPartitions = new ArrayDeque<>();
    private @Nullable GroupTable table;
    private @Nullable PackedTable packedTable;
    /** Present while the groups of {@link #packedTable} move to {@link #table}, as is the batch that is on its way. */
    private @Nullable RowCursor packedGroups;

    private @Nullable Batch packedBatch;
    private boolean hasInput;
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
        if (packedTable != null) {
            if (packedGroups == null) {
                startOutput(packedTable);
                packedTable = null;
            }
            return;
        }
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
        } else if (packedTable != null && packedGroups != null) {
            movePackedGroups(packedTable, packedGroups);
        } else if (input != null) {
            input = tryAddInput(input) ? null : input;
        } else if (reader != null) {
            readPartition(reader);
        } else if (!pendingPartitions.isEmpty() && file.flush()) {
            startPass(pendingPartitions.pop());
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return super.isFinished() && !hasRemainingGroups();
    }

    @Override
    public long computeMaxGrowth(InputMeter meter) {
        return hasRemainingGroups() ? meter.computeMaxGrowth() : 0;
    }

    private boolean hasRemainingGroups() {
        return packedTable != null || writer != null || reader != null || !pendingPartitions.isEmpty();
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
        } else if (packedTable != null && packedGroups != null) {
            movePackedGroups(packedTable, packedGroups);
        } else if (packedTable != null && packedTable.isFull(0)) {
            packedGroups = packedTable.createCursor();
        } else if (table != null && table.isFull(0)) {
            spillTable(table);
        }
        return writer != null || packedGroups != null;
    }

    private boolean tryAddInput(Batch batch) {
        if (!hasInput && aggregation.acceptsOwnOutput()) {
            PackedFormat packedFormat = new PackedFormatPlanner(aggregation, false).planFormat(batch);
            packedTable = packedFormat == null
                    ? null
                    : new PackedTable(packedFormat, seed, /* expectedGroupCount= */ 0, context);
        }
        hasInput = true;
        if (packedTable == null) {
            return tryAddToTable(batch);
        }
        if (packedTable.isFull(batch.rowCount()) || !packedTable.tryPack(batch)) {
            packedGroups = packedTable.createCursor();
            return false;
        }
        return packedTable.tryAdd(batch);
    }

    private void movePackedGroups(PackedTable source, RowCursor groups) {
        if (packedBatch != null) {
            packedBatch = tryAddToTable(packedBatch) ? null : packedBatch;
        } else if (groups.hasRemaining()) {
            packedBatch = aggregation.convertToInput(groups.read(columns, context.getBatchSize()));
        } else {
            source.close();
            packedTable = null;
            packedGroups = null;
            if (isInputFinished()) {
                finishPass();
            }
        }
    }

    private boolean tryAddToTable(Batch batch) {
        if (table == null) {
            table = new GroupTable(format, seed, context);
        }
        if (table.isFull(batch.rowCount())) {
            spillTable(table);
            return false;
        }
        return table.tryAdd(batch);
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
            startOutput(table);
            table = null;
            return;
        }
        if (table != null) {
            spillTable(table);
        }
        spilledPartitions.forEach(run -> pendingPartitions.push(new Partition(run, seed + 1)));
        spilledPartitions = List.of();
    }
}
