package dev.zaffre.execution.spill;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of encoded frames, which moves them to disk when asked to. No method waits. Not thread-safe. */
public final class FrameQueue implements AutoCloseable {
    /** Bounds the time for which one write holds an I/O thread. */
    private static final long MAX_WRITE_BYTE_COUNT = 4 << 20;

    /** After a failed write, no other starts for this long. */
    private static final Duration WRITE_RETRY_INTERVAL = Duration.ofSeconds(3);

    private static final long NOT_WRITTEN = -1;

    private static final class Entry {
        final long size;
        final int checksum;
        /** Absent while the frame is on disk only. */
        @Nullable
        Buffer bytes;

        long position = NOT_WRITTEN;

        Entry(Buffer bytes) {
            this.bytes = bytes;
            size = bytes.size();
            checksum = BatchDecoder.getChecksum(bytes);
        }
    }

    /** The I/O that is running, and the action that the queue's thread takes after its success. */
    private record Transfer(CompletableFuture<?> completion, Runnable onSuccess) {}

    private final MemoryContext memory;
    private final SpillChannel channel;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long residentBytes;
    private long nextWriteNanos = System.nanoTime();
    private @Nullable Transfer transfer;

    public FrameQueue(OperatorContext context) {
        memory = context.getMemory();
        channel = context.getSpillChannel();
    }

    /** Appends a copy of {@code frame}. */
    public void add(Buffer frame) {
        Buffer bytes = allocateFrame(frame.size());
        frame.copyTo(0, bytes, 0, frame.size());
        entries.add(new Entry(bytes));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public long getResidentBytes() {
        return residentBytes;
    }

    /** Returns whether a write has failed within {@link #WRITE_RETRY_INTERVAL}. */
    public boolean hasWriteFailed() {
        return System.nanoTime() - nextWriteNanos < 0;
    }

    /** Returns the I/O that is running, or throws the failure of the last one. */
    public @Nullable CompletableFuture<?> getBlocker() {
        if (transfer == null) {
            return null;
        }
        CompletableFuture<?> completion = transfer.completion();
        if (!completion.isDone()) {
            return completion;
        }
        if (completion.isCompletedExceptionally()) {
            throw ZaffreException.from(completion.exceptionNow());
        }
        transfer.onSuccess().run();
        transfer = null;
        return null;
    }

    /** Brings the first frame into memory, and returns the future after which to call again until it is there. */
    public @Nullable CompletableFuture<?> loadFirst() {
        CompletableFuture<?> blocker = getBlocker();
        Entry first = entries.element();
        if (blocker != null || first.bytes != null) {
            return blocker;
        }
        first.bytes = allocateFrame(first.size);
        transfer = new Transfer(channel.startRead(first.position, first.bytes, first.checksum), () -> {});
        return transfer.completion();
    }

    /** Removes the first frame, which must be loaded, and returns what {@code reader} makes of it. */
    public <T> T removeFirst(Function<Buffer, T> reader) {
        Entry first = entries.remove();
        T result = reader.apply(requireNonNull(first.bytes));
        freeFrame(first);
        return result;
    }

    /** Starts to move the last frames to disk while over {@code maxResidentBytes} are in memory. Returns whether to call again. */
    public boolean spillFrames(long maxResidentBytes) {
        return spillFrames(maxResidentBytes, /* isOptional= */ true);
    }

    /** As the other overload. Unless {@code isOptional}, it takes the space of other queries, and a failed write is an error. */
    public boolean spillFrames(long maxResidentBytes, boolean isOptional) {
        if (getBlocker() != null) {
            return true;
        }
        List<Entry> written = new ArrayList<>();
        long byteCount = 0;
        for (Entry entry : entries.reversed()) {
            if (residentBytes - byteCount <= maxResidentBytes || byteCount >= MAX_WRITE_BYTE_COUNT) {
                break;
            }
            if (entry.position == NOT_WRITTEN) {
                written.add(entry);
                byteCount += entry.size;
            } else {
                freeFrame(entry);
            }
        }
        if (written.isEmpty() || (isOptional && (hasWriteFailed() || !channel.hasRoomFor(byteCount)))) {
            return false;
        }
        startWrite(written.reversed(), isOptional);
        return true;
    }

    /** Frees the frames. No I/O may be running. */
    @Override
    public void close() {
        entries.forEach(this::freeFrame);
        entries.clear();
    }

    private void startWrite(List<Entry> written, boolean isOptional) {
        long position = channel.getSize();
        for (Entry entry : written) {
            entry.position = position;
            position += entry.size;
        }
        List<Buffer> frames =
                written.stream().map(entry -> requireNonNull(entry.bytes)).toList();
        CompletableFuture<?> write = channel.startWrite(frames, isOptional);
        CompletableFuture<Boolean> outcome =
                isOptional ? write.handle((_, failure) -> failure == null) : write.thenApply(_ -> true);
        transfer = new Transfer(outcome, () -> completeWrite(written, outcome.join()));
    }

    /** After a failed write, the frames stay in memory, as they do on a disk without free space. */
    private void completeWrite(List<Entry> written, boolean hasSucceeded) {
        if (hasSucceeded) {
            written.forEach(this::freeFrame);
        } else {
            nextWriteNanos = System.nanoTime() + WRITE_RETRY_INTERVAL.toNanos();
            written.forEach(entry -> entry.position = NOT_WRITTEN);
        }
    }

    private Buffer allocateFrame(long size) {
        residentBytes += size;
        return memory.allocate(size);
    }

    private void freeFrame(Entry entry) {
        if (entry.bytes != null) {
            memory.free(entry.bytes);
            entry.bytes = null;
            residentBytes -= entry.size;
        }
    }
}
