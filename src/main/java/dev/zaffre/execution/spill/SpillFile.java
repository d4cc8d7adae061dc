package dev.zaffre.execution.spill;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The temporary file of one operator, which holds any number of {@link SpillRun}s. It is created by the first write, and
 * deleted when it is closed or the process ends. No method waits: I/O runs on other threads, and a later call throws its
 * failure.
 */
public final class SpillFile implements AutoCloseable {
    /** Bounds the memory of a reader, of which a merge has many. */
    private static final int MAX_FRAME_ROW_COUNT = 2048;

    private static final int MAX_PENDING_WRITE_COUNT = 4;

    private final List<Type> types;
    private final OperatorContext context;
    private final List<ScratchVector> columns;
    private final BatchEncoder encoder;
    private final TransferQueue writes = new TransferQueue();
    private long size;
    private boolean isWaiting;

    @GuardedBy("this")
    private @Nullable FileChannel channel;

    /** Creates a file for batches of {@code types}. */
    public SpillFile(List<Type> types, OperatorContext context) {
        this.types = types;
        this.context = context;
        columns = ScratchVector.createAll(types, context.getMemory());
        encoder = new BatchEncoder(context.getMemory());
    }

    /** Returns whether few enough writes are pending to start another. */
    public boolean isWritable() {
        return checkPendingWrites(MAX_PENDING_WRITE_COUNT - 1);
    }

    /** Appends a copy of {@code batch} to {@code run}. Call it only if the file {@link #isWritable}. */
    public void write(Batch batch, SpillRun run) {
        for (int firstRow = 0; firstRow < batch.rowCount(); firstRow += MAX_FRAME_ROW_COUNT) {
            writeFrame(batch.slice(firstRow, Math.min(MAX_FRAME_ROW_COUNT, batch.rowCount() - firstRow)), run);
        }
    }

    /** Appends the next rows of {@code cursor} to {@code run}, unless the file is not writable now. */
    public void writeNextFrame(RowCursor cursor, SpillRun run) {
        if (isWritable()) {
            writeFrame(cursor.read(columns, Math.min(MAX_FRAME_ROW_COUNT, context.getBatchSize())), run);
        }
    }

    /** Returns whether every write has completed, so that runs can be read. */
    public boolean flush() {
        return checkPendingWrites(0);
    }

    /** Returns the write to wait for, if the last {@link #isWritable} or {@link #flush} returned false. */
    public @Nullable CompletableFuture<?> getBlocker() {
        return isWaiting ? writes.getBlocker() : null;
    }

    /** Returns a source of the batches of {@code run}. Call it only after {@link #flush} has returned true. */
    public SpillReader createReader(SpillRun run) {
        return new SpillReader(this, run, types, context.getMemory());
    }

    /** Deletes the file on another thread, since the kernel takes long to drop its pages. No I/O may be running. */
    @Override
    public synchronized void close() {
        FileChannel openChannel = channel;
        if (openChannel != null) {
            var _ = context.runIo(() -> {
                openChannel.close();
                return true;
            });
        }
    }

    /** Fills {@code frame} from {@code position} on, and verifies its checksum. */
    CompletableFuture<?> startRead(long position, Buffer frame) {
        return context.runIo(() -> {
            try {
                ByteBuffer bytes = frame.asByteBuffer();
                while (bytes.hasRemaining()) {
                    if (openChannel().read(bytes, position + bytes.position()) < 0) {
                        throw new EOFException("the file ends before the frame");
                    }
                }
                BatchDecoder.verifyChecksum(frame);
                return true;
            } catch (IOException | ZaffreException e) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Cannot read position %d of a spill file in %s: %s"
                                .formatted(position, getDirectory(), e.getMessage()),
                        e);
            }
        });
    }

    synchronized FileChannel openChannel() throws IOException {
        if (channel == null) {
            Path path = getDirectory().resolve(UUID.randomUUID() + ".spill");
            channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return channel;
    }

    private Path getDirectory() {
        return context.getFragment().spillDirectory();
    }

    /** Frees the written frames, and returns whether at most {@code maxCount} remain. */
    private boolean checkPendingWrites(int maxCount) {
        for (Buffer frame = writes.poll(); frame != null; frame = writes.poll()) {
            context.getMemory().free(frame);
        }
        isWaiting = writes.getSize() > maxCount;
        return !isWaiting;
    }

    private void writeFrame(Batch batch, SpillRun run) {
        Buffer buffer = context.getMemory().allocate(BatchEncoder.getMaxEncodedSize(batch));
        int byteCount = encoder.encode(batch, buffer);
        // A reader holds decoded values of up to two words, and a merge adds two words for each row.
        run.addFrame(new SpillRun.Frame(size, byteCount), 16L * (types.size() + 1) * batch.rowCount());
        writes.add(buffer, startWrite(size, buffer.slice(0, byteCount)));
        size += byteCount;
    }

    private CompletableFuture<?> startWrite(long position, Buffer frame) {
        return context.runIo(() -> {
            try {
                ByteBuffer bytes = frame.asByteBuffer();
                while (bytes.hasRemaining()) {
                    openChannel().write(bytes, position + bytes.position());
                }
                return true;
            } catch (IOException e) {
                throw new ZaffreException(
                        ErrorCode.MEMORY_LIMIT_EXCEEDED,
                        "The query does not fit in memory, and cannot spill to %s: %s".formatted(getDirectory(), e),
                        e);
            }
        });
    }
}
