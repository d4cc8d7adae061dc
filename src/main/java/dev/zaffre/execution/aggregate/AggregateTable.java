package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillableOutput;
import java.util.List;

/** The groups of an aggregation that are in memory. */
interface AggregateTable extends AutoCloseable {
    int getGroupCount();

    /** Returns whether {@link #tryAdd} would start to grow the table. */
    boolean needsGrowth(Batch batch);

    /** Returns whether the groups must leave memory before {@code rowCount} rows are added. A single group never has to. */
    boolean isFull(int rowCount);

    /** Adds a batch, or does a part of growing the table and returns false; then call it again with the same batch. */
    boolean tryAdd(Batch batch);

    /** Returns a source of every group, of which there is at least one. It closes the table after the last. */
    SpillableOutput createOutput(List<ScratchVector> columns, SpillFile file);

    @Override
    void close();
}
