package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Input rows of one source that wait in a lookup join, with their looked-up rows. Reusable. */
final class HeldBatch implements AutoCloseable {
    /** Stands for the objects and the partly used buffers of a batch, so that tiny batches are bounded too. */
    private static final int OVERHEAD_BYTES = 2048;

    private final MemoryContext memory;
    private final BatchBuilder copiedRows;
    private final ProbeResult probeResult;
    private @Nullable Batch borrowedRows;
    private int sourceId;

    HeldBatch(List<Type> inputTypes, RowCache cache, MemoryContext parentMemory) {
        memory = parentMemory.createChild();
        copiedRows = new BatchBuilder(inputTypes, memory);
        probeResult = new ProbeResult(cache, memory);
    }

    ProbeResult getProbeResult() {
        return probeResult;
    }

    void copyInput(Batch batch) {
        copiedRows.append(batch);
        sourceId = batch.sourceId();
    }

    /** Refers to {@code batch} without copying it; the operator accepts no input until it is emitted. */
    void borrowInput(Batch batch) {
        borrowedRows = batch;
    }

    boolean isBorrowed() {
        return borrowedRows != null;
    }

    boolean canAppend(Batch batch, int maxRowCount) {
        return batch.sourceId() == sourceId && copiedRows.getRowCount() + batch.rowCount() <= maxRowCount;
    }

    Batch getInput() {
        return borrowedRows != null ? borrowedRows : copiedRows.build(sourceId);
    }

    int getRowCount() {
        return borrowedRows != null ? borrowedRows.rowCount() : copiedRows.getRowCount();
    }

    long getInputByteCount() {
        return OVERHEAD_BYTES + copiedRows.getByteCount();
    }

    void reset() {
        copiedRows.reset();
        borrowedRows = null;
    }

    @Override
    public void close() {
        probeResult.releaseDependencies();
        memory.close();
    }
}
