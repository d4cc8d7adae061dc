package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.RewindableSource;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One source of a merge: its current batch, without dictionary encoding, and the prefix words of the batch's rows. */
final class MergeInput {
    private static final Batch NO_ROWS = new Batch(0, List.of());

    private final Operator source;
    private final RowOrder order;
    private final List<ScratchVector> flatColumns;
    private boolean closed;

    Batch batch = NO_ROWS;
    long[] firstWords = new long[0];
    long[] secondWords = new long[0];
    /** The first row of {@link #batch} that has not been merged. */
    int nextRow;

    MergeInput(Operator source, List<Type> types, RowOrder order, MemoryContext memory) {
        this.source = source;
        this.order = order;
        flatColumns = ScratchVector.createAll(types, memory);
    }

    boolean hasRow() {
        return nextRow < batch.rowCount();
    }

    /** Returns whether this input has a row or has ended. */
    boolean isLoaded() {
        return hasRow() || closed;
    }

    /** Asks the source for a batch if it needs one, and returns {@link #isLoaded}. */
    boolean load() {
        if (isLoaded()) {
            return true;
        }
        Batch next = source.isFinished() ? null : source.getOutput();
        if (next != null) {
            setBatch(next);
        } else if (source.isFinished()) {
            close();
        }
        return isLoaded();
    }

    @Nullable
    CompletableFuture<?> getBlocker() {
        return source.getBlocker();
    }

    /** Gives the unmerged rows back to the source, if that can take them, and frees what both hold. */
    void releaseBuffers() {
        if (!closed && source instanceof RewindableSource rewindable) {
            rewindable.rewindRows(batch.rowCount() - nextRow);
            rewindable.releaseBuffers();
            flatColumns.forEach(ScratchVector::release);
            batch = NO_ROWS;
            nextRow = 0;
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            source.close();
        }
    }

    private void setBatch(Batch next) {
        int rowCount = next.rowCount();
        List<Vector> columns = new ArrayList<>(flatColumns.size());
        for (int index = 0; index < flatColumns.size(); index++) {
            columns.add(flatColumns.get(index).flatten(next.getColumn(index), rowCount));
        }
        batch = new Batch(rowCount, columns);
        nextRow = 0;
        if (firstWords.length < rowCount) {
            firstWords = new long[rowCount];
            secondWords = new long[rowCount];
        }
        order.computeFirstWords(batch, firstWords);
        order.computeSecondWords(batch, firstWords, secondWords);
    }
}
