package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillRun;
import dev.zaffre.execution.spill.SpillableOutput;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An external sort with a limit. It buffers rows, and writes them as a sorted run when memory is short. With a limit of
 * N, it prunes the buffer to its first N rows whenever it holds about twice as many, and filters later input by the
 * last of them.
 */
final class SortOperator implements Operator {
    private static final int MAX_BUFFERED_ROW_COUNT = 1 << 29;
    /** Pruning has a fixed cost, which this many surplus rows amortize. */
    private static final int MIN_PRUNED_ROW_COUNT = 512;

    /** What happens to the buffered rows once they are sorted. */
    private enum Destination {
        PRUNED_BUFFER,
        RUN,
        OUTPUT
    }

    private final List<Type> types;
    private final List<SortKey> order;
    private final long limit;
    private final int[] groupedColumns;
    private final OperatorContext context;
    private final List<ScratchVector> columns;
    private final SpillFile file;
    private final List<SpillRun> runs = new ArrayList<>();
    /** Receives new rows. */
    private RowBuffer buffer;
    /** The buffer that is being sorted, or read in order. */
    private @Nullable Drain drain;

    private @Nullable ThresholdFilter filter;
    private @Nullable Operator output;
    private boolean inputFinished;

    private record Drain(RowBuffer rows, SortedRows sorter, Destination destination) {}

    SortOperator(List<Type> types, List<SortKey> order, long limit, OperatorContext context) {
        this(types, order, limit, 0, context);
    }

    /** See {@link PlanNode.Sort} for {@code groupedKeyCount}. Rows that have spilled are in order nevertheless. */
    SortOperator(List<Type> types, List<SortKey> order, long limit, int groupedKeyCount, OperatorContext context) {
        groupedColumns = order.stream()
                .limit(groupedKeyCount)
                .mapToInt(SortKey::columnIndex)
                .toArray();
        this.types = types;
        this.order = order;
        this.limit = limit;
        this.context = context;
        columns = ScratchVector.createAll(types, context.getMemory());
        file = new SpillFile(types, context);
        buffer = new RowBuffer(types, groupedColumns, context.getMemory());
    }

    @Override
    public boolean needsInput() {
        return !inputFinished && drain == null;
    }

    @Override
    public void addInput(Batch batch) {
        append(filter == null ? batch : filter.filter(batch));
        int rowCount = buffer.getRowCount();
        if (rowCount - limit >= Math.max(limit, MIN_PRUNED_ROW_COUNT)) {
            startDrain(Destination.PRUNED_BUFFER);
        } else {
            drainIfFull();
        }
    }

    @Override
    public void finishInput() {
        inputFinished = true;
        context.getFragment().queryMemory().markEmitting();
        if (buffer.getRowCount() > 0) {
            startDrain(runs.isEmpty() ? Destination.OUTPUT : Destination.RUN);
        }
    }

    @Override
    public @Nullable Batch getOutput() {
        if (output != null) {
            return output.getOutput();
        }
        if (drain != null) {
            continueDrain(drain);
        } else if (inputFinished && !runs.isEmpty()) {
            output = new RunMerger(runs, file, types, order, limit, context);
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        if (output != null) {
            return output.isFinished();
        }
        return limit == 0 || (inputFinished && drain == null && runs.isEmpty());
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return output != null ? output.getBlocker() : file.getBlocker();
    }

    @Override
    public boolean releaseMemory() {
        if (output != null) {
            return output.releaseMemory();
        }
        if (drain != null) {
            continueDrain(drain);
            return true;
        }
        drainIfFull();
        return drain != null;
    }

    @Override
    public void releaseBuffers() {
        columns.forEach(ScratchVector::release);
        if (output != null) {
            output.releaseBuffers();
        }
    }

    /** Accounts the memory for sorting the rows now, so that other tasks do not take it. */
    private void append(Batch batch) {
        if (batch.rowCount() > 0) {
            buffer.append(batch, columns);
            buffer.getMemory().addExternalBytes((long) RowSorter.BYTES_PER_ROW * batch.rowCount());
        }
    }

    private void drainIfFull() {
        int rowCount = buffer.getRowCount();
        if (rowCount >= MAX_BUFFERED_ROW_COUNT || !buffer.getMemory().canGrow(0)) {
            startDrain(rowCount / 2 >= limit ? Destination.PRUNED_BUFFER : Destination.RUN);
        }
    }

    private void startDrain(Destination destination) {
        int outputCount = (int) Math.min(limit, buffer.getRowCount());
        int firstSortedIndex = destination == Destination.PRUNED_BUFFER ? outputCount - 1 : 0;
        buffer.getMemory().addExternalBytes((long) -RowSorter.BYTES_PER_ROW * buffer.getRowCount());
        SortedRows sorter = destination == Destination.OUTPUT && groupedColumns.length > 0
                ? new BucketSorter(buffer, order)
                : new RowSorter(buffer, order, firstSortedIndex, outputCount);
        drain = new Drain(buffer, sorter, destination);
        buffer = new RowBuffer(types, groupedColumns, context.getMemory());
        if (destination == Destination.RUN) {
            runs.add(new SpillRun());
        }
    }

    private void continueDrain(Drain current) {
        SortedRows sorter = current.sorter();
        RowBuffer rows = current.rows();
        if (!sorter.advance()) {
            return;
        }
        switch (current.destination()) {
            case PRUNED_BUFFER -> append(sorter.read(columns, context.getBatchSize()));
            case RUN -> file.writeNextFrame(sorter, runs.getLast());
            case OUTPUT ->
                output = new SpillableOutput(
                        sorter, rows.getMemory().getUsedBytes(), rows::close, columns, context.getBatchSize(), file);
        }
        if (!sorter.hasRemaining()) {
            if (rows.getRowCount() >= limit && sorter instanceof RowSorter ordered) {
                setThreshold(ordered.readLastRow(columns));
            }
            rows.close();
            drain = null;
        }
    }

    private void setThreshold(Batch lastRow) {
        if (filter == null) {
            filter = new ThresholdFilter(types, new RowOrder(order), context.getMemory());
        }
        filter.setThreshold(lastRow);
    }
}
