package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Input rows of one source that wait in a lookup join, with the looked-up rows of one range of them. Reusable. */
final class HeldBatch implements AutoCloseable {
    /** Stands for the objects and the partly used buffers of a batch, so that tiny batches are bounded too. */
    private static final int OVERHEAD_BYTES = 2048;

    private static final int SHRINK_DIVISOR = 4;

    private final MemoryContext memory;
    private final BatchBuilder copiedRows;
    private final ProbeResult probeResult;
    private @Nullable Batch borrowedRows;
    private int sourceId;
    private int emittedRowCount;
    /** The length of the probed range, which follows the emitted rows. */
    private int probedRowCount;

    private int maxProbedRowCount = Integer.MAX_VALUE;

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

    /** Selects the next range to probe, of at most {@code maxRowCount} rows. */
    void selectRange(int maxRowCount) {
        probedRowCount = Math.min(getRowCount() - emittedRowCount, Math.min(maxRowCount, maxProbedRowCount));
    }

    Batch getProbedInput() {
        Batch input = borrowedRows != null ? borrowedRows : copiedRows.build(sourceId);
        return probedRowCount == input.rowCount() ? input : input.slice(emittedRowCount, probedRowCount);
    }

    int getProbedRowCount() {
        return probedRowCount;
    }

    boolean isProbed() {
        return probedRowCount > 0;
    }

    /** Abandons the lookups of the probed range. */
    void cancelProbe() {
        probeResult.releaseDependencies();
        probedRowCount = 0;
    }

    /** Cancels the probe and shortens the next range. Throws {@code failure} unless fewer rows may avoid it. */
    void shrinkRange(ZaffreException failure) {
        if (failure.getCode() != ErrorCode.MEMORY_LIMIT_EXCEEDED || probedRowCount == 1) {
            throw failure;
        }
        maxProbedRowCount = Math.ceilDiv(probedRowCount, SHRINK_DIVISOR);
        cancelProbe();
    }

    /** Marks the probed range as emitted, and returns whether it was the last. */
    boolean finishRange() {
        emittedRowCount += probedRowCount;
        maxProbedRowCount = Math.max(maxProbedRowCount, 2 * probedRowCount);
        probedRowCount = 0;
        return emittedRowCount == getRowCount();
    }

    int getRowCount() {
        return borrowedRows != null ? borrowedRows.rowCount() : copiedRows.getRowCount();
    }

    long getInputByteCount() {
        return OVERHEAD_BYTES + copiedRows.getByteCount();
    }

    /** Copies the borrowed rows, and keeps their probe. */
    void copyBorrowedInput() {
        copyInput(requireNonNull(borrowedRows));
        borrowedRows = null;
    }

    void reset() {
        emittedRowCount = 0;
        maxProbedRowCount = Integer.MAX_VALUE;
        copiedRows.reset();
        borrowedRows = null;
    }

    @Override
    public void close() {
        probeResult.releaseDependencies();
        memory.close();
    }
}
