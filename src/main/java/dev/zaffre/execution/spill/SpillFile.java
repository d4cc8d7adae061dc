package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The temporary file of one operator, which holds any number of {@link SpillRun}s. No method waits: I/O runs on other
 * threads, and a later call throws its failure.
 */
public final class SpillFile {
    /** Bounds the memory of a reader, of which a merge has many. */
    private static final int MAX_FRAME_ROW_COUNT = 2048;

    private static final int MAX_PENDING_WRITE_COUNT = 4;

    private final List<Type> types;
    private final OperatorContext context;
    private final SpillChannel channel;
    private final TransferQueue writes = new TransferQueue();
    /** The frames of optional writes that have failed, by position. They stay in memory. */
    private final Map<Long, Buffer> unwrittenFrames = new ConcurrentHashMap<>();
    /** Present from a write until the next {@link #flush}. */
    private @Nullable WriteScratch scratch;

    private boolean isWaiting;

    private record WriteScratch(MemoryContext memory, List<ScratchVector> columns, BatchEncoder encoder) {}

    /** Creates a file for batches of {@code types}. */
    public SpillFile(List<Type> types, OperatorContext context) {
        this.types = types;
        this.context = context;
        channel = context.getSpillChannel();
    }

    /** Returns whether few enough writes are pending to start another. */
    public boolean isWritable() {
        return checkPendingWrites(MAX_PENDING_WRITE_COUNT - 1);
    }

    /** Appends a copy of {@code batch} to {@code run}. Call it only if the file {@link #isWritable}. */
    public void write(Batch batch, SpillRun run) {
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            Batch slice = batch.sliceWithin(firstRow, MAX_FRAME_ROW_COUNT, RowCursor.MAX_BYTE_COUNT);
            writeFrame(slice, run);
            firstRow += slice.rowCount();
        }
    }

    /** Appends the next rows of {@code cursor} to {@code run}, unless the file is not writable now. */
    public void writeNextFrame(RowCursor cursor, SpillRun run) {
        if (isWritable()) {
            writeFrame(cursor.read(getScratch().columns(), Math.min(MAX_FRAME_ROW_COUNT, context.getBatchSize())), run);
        }
    }

    /** Returns whether every write has completed, so that runs can be read. */
    public boolean flush() {
        if (scratch != null) {
            scratch.memory().close();
            scratch = null;
        }
        return checkPendingWrites(0);
    }

    /** Returns the write to wait for, if the last {@link #isWritable} or {@link #flush} returned false. */
    public @Nullable CompletableFuture<?> getBlocker() {
        return isWaiting ? writes.getBlocker() : null;
    }

    /** Returns a source of the batches of {@code run}. Call it only after {@link #flush} has returned true. */
    public SpillReader createReader(SpillRun run) {
        return new SpillReader(channel, run, types, context.getMemory(), unwrittenFrames);
    }

    /** Returns whether a write of an optional run has failed. That run is still complete, but should not grow. */
    public boolean hasWriteFailed() {
        return !unwrittenFrames.isEmpty();
    }

    /** Returns whether a spill of {@code byteCount} that could be left out is unlikely to fail. */
    public boolean hasRoomFor(long byteCount) {
        return !hasWriteFailed() && channel.hasRoomFor(byteCount);
    }

    private WriteScratch getScratch() {
        if (scratch == null) {
            MemoryContext memory = context.getMemory().createChild();
            scratch = new WriteScratch(memory, ScratchVector.createAll(types, memory), new BatchEncoder(memory));
        }
        return scratch;
    }

    /** Frees the written frames, and returns whether at most {@code maxCount} remain. */
    private boolean checkPendingWrites(int maxCount) {
        for (Buffer frame = writes.poll(); frame != null; frame = writes.poll()) {
            if (!unwrittenFrames.containsValue(frame)) {
                context.getMemory().free(frame);
            }
        }
        isWaiting = writes.getSize() > maxCount;
        return !isWaiting;
    }

    private void writeFrame(Batch batch, SpillRun run) {
        Buffer buffer = context.getMemory().allocate(BatchEncoder.getMaxEncodedSize(batch));
        int byteCount = getScratch().encoder().encode(batch, buffer);
        long position = channel.getSize();
        // A reader holds decoded values of up to two words, and a merge adds two words for each row.
        run.addFrame(
                new SpillRun.Frame(position, byteCount, BatchDecoder.getChecksum(buffer)),
                16L * (types.size() + 1) * batch.rowCount());
        CompletableFuture<?> write = channel.startWrite(List.of(buffer.slice(0, byteCount)), run.isOptional());
        if (run.isOptional()) {
            write = write.exceptionally(_ -> {
                unwrittenFrames.put(position, buffer);
                return null;
            });
        }
        writes.add(buffer, write);
    }
}
