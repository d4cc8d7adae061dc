package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted sources, and closes each when it has ended. Output strings point into the batches of the sources, so an
 * output batch ends where a source's batch does.
 */
public final class SortedMerge implements SourceOperator {
    private static final int MAX_LOADS_PER_CALL = 8;

    private final MemoryContext memory;
    private final MergeInput[] inputs;
    private final RowOrder order;
    private final List<ScratchVector> columns;
    /** The input and the row of each output row. */
    private final int[] inputIndexes;

    private final int[] rows;
    /** For each input, the address of the values or the null flags of the column that is being gathered. */
    private final long[] columnAddresses;

    private @Nullable LoserTree tree;
    private @Nullable MergeInput awaitedInput;
    private boolean finished;

    public SortedMerge(
            List<? extends Operator> sources, List<Type> types, List<SortKey> order, OperatorContext context) {
        this.order = new RowOrder(order);
        memory = context.getMemory().createChild();
        inputs = sources.stream()
                .map(source -> new MergeInput(source, types, this.order, memory))
                .toArray(MergeInput[]::new);
        columns = ScratchVector.createAll(types, memory);
        int maxRowCount =
                Math.clamp(Batch.MAX_BYTE_COUNT / (2L * Long.BYTES * types.size()), 1, context.getBatchSize());
        inputIndexes = new int[maxRowCount];
        rows = new int[maxRowCount];
        columnAddresses = new long[inputs.length];
        finished = inputs.length == 0;
    }

    @Override
    public @Nullable Batch getOutput() {
        LoserTree loadedTree = finished ? null : loadInputs();
        if (loadedTree == null) {
            return null;
        }
        MergeInput winner = inputs[loadedTree.getWinner()];
        if (!winner.hasRow()) {
            finished = true;
            return null;
        }
        if (loadedTree.isWinningBatchFirst()) {
            int rowCount = Math.min(rows.length, winner.batch.rowCount() - winner.nextRow);
            winner.nextRow += rowCount;
            return winner.batch.slice(winner.nextRow - rowCount, rowCount);
        }
        int rowCount = selectRows(loadedTree);
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            vectors.add(gatherColumn(columnIndex, rowCount));
        }
        return new Batch(rowCount, vectors);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return awaitedInput == null ? null : awaitedInput.getBlocker();
    }

    @Override
    public void releaseBuffers() {
        columns.forEach(ScratchVector::release);
        for (MergeInput input : inputs) {
            input.releaseBuffers();
        }
        tree = null;
    }

    @Override
    public void close() {
        for (MergeInput input : inputs) {
            input.close();
        }
        memory.close();
    }

    /** Returns the tree once every input has a row or has ended. After the first time, only the winner can lack one. */
    private @Nullable LoserTree loadInputs() {
        awaitedInput = null;
        if (tree == null) {
            tree = loadFirstBatches() ? new LoserTree(inputs, order) : null;
        } else if (inputs[tree.getWinner()].load()) {
            tree.replay();
        } else {
            awaitedInput = inputs[tree.getWinner()];
        }
        return awaitedInput == null ? tree : null;
    }

    /** Loads some of the inputs, and returns whether all are loaded. */
    private boolean loadFirstBatches() {
        int loadedCount = 0;
        for (MergeInput input : inputs) {
            if (input.isLoaded()) {
                continue;
            }
            if (!input.load()) {
                awaitedInput = input;
            } else if (++loadedCount == MAX_LOADS_PER_CALL) {
                awaitedInput = null;
                return false;
            }
        }
        return awaitedInput == null;
    }

    /** Takes rows until the output is full or a batch has ended; {@link #loadInputs} does the last replay. */
    private int selectRows(LoserTree loadedTree) {
        int rowCount = 0;
        while (true) {
            int winner = loadedTree.getWinner();
            MergeInput input = inputs[winner];
            inputIndexes[rowCount] = winner;
            rows[rowCount++] = input.nextRow++;
            if (rowCount == rows.length || !input.hasRow()) {
                return rowCount;
            }
            loadedTree.replay();
        }
    }

    private Vector gatherColumn(int columnIndex, int rowCount) {
        ScratchVector column = columns.get(columnIndex);
        for (int index = 0; index < inputs.length; index++) {
            Batch batch = inputs[index].batch;
            columnAddresses[index] = batch.rowCount() == 0
                    ? 0
                    : batch.getColumn(columnIndex).values().address();
        }
        Buffer values = column.prepareValues(rowCount);
        if (column.getType().getLayout().getWordCount() == 1) {
            gatherWords(columnAddresses, inputIndexes, rows, rowCount, values);
        } else {
            gatherWordPairs(columnAddresses, inputIndexes, rows, rowCount, values);
        }
        return new Vector(column.getType(), values, gatherNulls(columnIndex, rowCount), null);
    }

    private @Nullable Buffer gatherNulls(int columnIndex, int rowCount) {
        boolean hasNulls = false;
        for (int index = 0; index < inputs.length; index++) {
            Batch batch = inputs[index].batch;
            Buffer nulls =
                    batch.rowCount() == 0 ? null : batch.getColumn(columnIndex).nulls();
            columnAddresses[index] = nulls == null ? 0 : nulls.address();
            hasNulls |= nulls != null;
        }
        if (!hasNulls) {
            return null;
        }
        Buffer nulls = columns.get(columnIndex).prepareNulls(rowCount);
        gatherFlags(columnAddresses, inputIndexes, rows, rowCount, nulls);
        return nulls;
    }

    private static void gatherWords(long[] addresses, int[] inputIndexes, int[] rows, int count, Buffer values) {
        for (int index = 0; index < count; index++) {
            values.setLong(index, NativeMemory.getLong(addresses[inputIndexes[index]] + 8L * rows[index]));
        }
    }

    private static void gatherWordPairs(long[] addresses, int[] inputIndexes, int[] rows, int count, Buffer values) {
        for (int index = 0; index < count; index++) {
            long address = addresses[inputIndexes[index]] + 16L * rows[index];
            values.setLong(2L * index, NativeMemory.getLong(address));
            values.setLong(2L * index + 1, NativeMemory.getLong(address + 8));
        }
    }

    private static void gatherFlags(long[] addresses, int[] inputIndexes, int[] rows, int count, Buffer flags) {
        for (int index = 0; index < count; index++) {
            long address = addresses[inputIndexes[index]];
            flags.setByte(index, address == 0 ? 0 : NativeMemory.getByte(address + rows[index]));
        }
    }
}
