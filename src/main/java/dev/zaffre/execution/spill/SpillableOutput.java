package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.rows.RowCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Emits the rows of a cursor. When asked to release memory, it moves the remaining rows to disk and emits them from there. After a
 * failed write it emits the rows that it has moved, and then the rest of the cursor.
 */
public final class SpillableOutput implements SourceOperator {
    /** Less memory than this is not worth a file. */
    private static final long MIN_RELEASED_BYTES = 64 << 10;

    private final RowCursor cursor;
    private final Runnable freeRows;
    private final long residentBytes;
    private final List<ScratchVector> columns;
    private final int batchSize;
    private final SpillFile file;
    private @Nullable SpillRun run;
    private @Nullable SpillReader reader;

    /**
     * Creates an output that writes its batches to {@code columns}.
     *
     * @param residentBytes the memory that {@code freeRows} releases
     * @param freeRows runs once, after the last row has been read from {@code cursor}, which must not be empty
     */
    public SpillableOutput(
            RowCursor cursor,
            long residentBytes,
            Runnable freeRows,
            List<ScratchVector> columns,
            int batchSize,
            SpillFile file) {
        this.cursor = cursor;
        this.freeRows = freeRows;
        this.residentBytes = residentBytes;
        this.columns = columns;
        this.batchSize = batchSize;
        this.file = file;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (reader != null && !reader.isFinished()) {
            return reader.getOutput();
        }
        if (run != null && reader == null) {
            continueSpill(run);
            return null;
        }
        Batch batch = cursor.read(columns, batchSize);
        if (!cursor.hasRemaining()) {
            freeRows.run();
        }
        return batch;
    }

    @Override
    public boolean isFinished() {
        return (run == null || (reader != null && reader.isFinished())) && !cursor.hasRemaining();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        if (reader != null) {
            return reader.getBlocker();
        }
        return run != null ? file.getBlocker() : null;
    }

    @Override
    public boolean releaseMemory() {
        if (reader != null || residentBytes < MIN_RELEASED_BYTES || isFinished()) {
            return false;
        }
        if (run == null) {
            if (!file.hasRoomFor(residentBytes)) {
                return false;
            }
            run = SpillRun.createOptional();
        }
        continueSpill(run);
        return reader == null;
    }

    @Override
    public void releaseBuffers() {
        columns.forEach(ScratchVector::release);
        if (reader != null) {
            reader.releaseBuffers();
        }
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }

    private void continueSpill(SpillRun target) {
        if (cursor.hasRemaining() && !file.hasWriteFailed()) {
            file.writeNextFrame(cursor, target);
        } else if (file.flush()) {
            if (!cursor.hasRemaining()) {
                freeRows.run();
            }
            reader = file.createReader(target);
        }
    }
}
