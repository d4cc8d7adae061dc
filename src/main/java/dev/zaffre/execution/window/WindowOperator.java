package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.InputMeter;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.Window}. It buffers rows until an input batch starts another partition, emits the complete
 * partitions, and continues with the remaining rows of that batch.
 */
public final class WindowOperator implements Operator {
    private final PlanNode.Window node;
    private final OperatorContext context;
    private final SpillableMemory memory;
    private final BoundaryMarker marker;
    private final boolean readsPeers;
    private final PartitionBuffer buffer;
    private final List<FrameFinder> frameFinders = new ArrayList<>();
    private final List<WindowFunction> functions = new ArrayList<>();
    private final RowRanges partitions = new RowRanges();
    private final RowRanges peers = new RowRanges();
    private final RowRanges sharedFrames = new RowRanges();
    private final List<ScratchVector> outputCopy;

    /** The input rows of the incomplete partition, while the complete ones before it are emitted. */
    private @Nullable Batch remainingInput;

    private CompletableFuture<?> pendingAppend = CompletableFuture.completedFuture(null);
    private int emittedRowCount;

    /** Evaluated rows that may point into files, and are therefore emitted as verified copies. */
    private @Nullable Batch uncopiedOutput;

    private boolean inputFinished;

    public WindowOperator(PlanNode.Window node, OperatorContext context) {
        this.node = node;
        this.context = context;
        memory = new SpillableMemory(context);
        outputCopy = ScratchVector.createAll(node.getOutputTypes(), context.getMemory());
        BufferedValueOrder valueOrder = new BufferedValueOrder(memory);
        readsPeers = BoundaryMarker.readsPeers(node);
        marker = new BoundaryMarker(node, context.getMemory(), valueOrder);
        List<Type> markedTypes = new ArrayList<>(node.input().getOutputTypes());
        markedTypes.add(Type.BIGINT);
        buffer = new PartitionBuffer(markedTypes, context.getMemory(), memory);
        for (WindowCall call : node.calls()) {
            frameFinders.add(new FrameFinder(call.frame(), node.order(), sharedFrames, valueOrder));
            functions.add(WindowFunction.create(call, context.getMemory(), memory));
        }
    }

    @Override
    public boolean needsInput() {
        return !inputFinished && remainingInput == null && pendingAppend.state() == CompletableFuture.State.SUCCESS;
    }

    @Override
    public void addInput(Batch batch) {
        Batch markedRows = marker.markBoundaries(batch, buffer.getRows());
        int lastStart = BoundaryMarker.findLastPartitionStart(markedRows);
        if (lastStart < 0) {
            startAppend(markedRows);
            return;
        }
        remainingInput = markedRows.slice(lastStart, batch.rowCount() - lastStart);
        if (lastStart > 0) {
            startAppend(markedRows.slice(0, lastStart));
        }
    }

    @Override
    public void finishInput() {
        inputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (!pendingAppend.isDone()) {
            return null;
        }
        if (pendingAppend.isCompletedExceptionally()) {
            throw ZaffreException.from(pendingAppend.exceptionNow());
        }
        if (uncopiedOutput != null) {
            return copyNextRows(uncopiedOutput);
        }
        if ((inputFinished || remainingInput != null) && emittedRowCount < buffer.getRowCount()) {
            Batch output = evaluateNextSlice();
            return memory.hasFiles() ? copyNextRows(output) : output;
        }
        if (remainingInput != null) {
            buffer.clear();
            emittedRowCount = 0;
            startAppend(remainingInput);
            remainingInput = null;
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return inputFinished && uncopiedOutput == null && emittedRowCount == buffer.getRowCount();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return pendingAppend.isDone() ? null : pendingAppend;
    }

    @Override
    public long computeMaxGrowth(InputMeter input) {
        if (!inputFinished || remainingInput != null || !pendingAppend.isDone()) {
            return input.computeMaxWindowGrowth();
        }
        return functions.stream()
                .mapToLong(function -> function.computeMaxGrowth(buffer.getRowCount()))
                .sum();
    }

    @Override
    public boolean isSwappable() {
        return true;
    }

    @Override
    public void close() {
        memory.close();
    }

    private void startAppend(Batch markedRows) {
        if (!buffer.mayBlock(markedRows)) {
            buffer.append(markedRows);
            return;
        }
        // A cancellation frees the previous operator's memory without waiting for this one's I/O.
        MemoryContext copyMemory = context.getMemory().createChild();
        BatchBuilder copy =
                new BatchBuilder(markedRows.columns().stream().map(Vector::type).toList(), copyMemory);
        copy.append(markedRows);
        pendingAppend = context.runIo(() -> {
            try (copyMemory) {
                buffer.append(copy.build(Batch.NO_SOURCE));
            }
            return true;
        });
    }

    private Batch copyNextRows(Batch output) {
        int count = memory.countRowsWithin(output, RowCursor.MAX_BYTE_COUNT);
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < outputCopy.size(); index++) {
            columns.add(memory.copyRows(output.getColumn(index), count, outputCopy.get(index)));
        }
        uncopiedOutput = count < output.rowCount() ? output.slice(count, output.rowCount() - count) : null;
        return new Batch(count, columns);
    }

    private Batch evaluateNextSlice() {
        Batch rows = buffer.getRows();
        int count = Math.min(context.getBatchSize(), rows.rowCount() - emittedRowCount);
        partitions.findGroups(rows, emittedRowCount, count, BoundaryMarker.STARTS_PARTITION, memory);
        if (readsPeers) {
            peers.findGroups(rows, emittedRowCount, count, BoundaryMarker.STARTS_PEERS, memory);
        }
        WindowSlice slice = new WindowSlice(rows, emittedRowCount, count, partitions, peers, memory);
        List<Vector> columns = new ArrayList<>();
        for (int columnIndex : node.outputs()) {
            columns.add(rows.getColumn(columnIndex).slice(emittedRowCount, count));
        }
        for (int index = 0; index < functions.size(); index++) {
            columns.add(
                    functions.get(index).evaluate(slice, frameFinders.get(index).findFrames(slice)));
        }
        emittedRowCount += count;
        return new Batch(count, columns);
    }
}
