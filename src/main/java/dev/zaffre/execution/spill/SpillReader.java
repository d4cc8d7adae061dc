package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Emits the batches of a {@link SpillRun}, and reads ahead. Its strings are flat. */
public final class SpillReader implements SourceOperator {
    static final int READ_AHEAD_FRAME_COUNT = 2;

    private final SpillChannel channel;
    private final List<SpillRun.Frame> frames;
    private final List<Type> types;
    private final MemoryContext parentMemory;
    private final Map<Long, Buffer> unwrittenFrames;
    private int emittedFrameCount;
    /** Absent before the first {@link #getOutput} and after {@link #releaseBuffers}. */
    private @Nullable ReadBuffers buffers;

    private Buffer emittedFrame = Buffer.EMPTY;

    private record ReadBuffers(MemoryContext memory, BatchDecoder decoder, TransferQueue reads) {}

    SpillReader(
            SpillChannel channel,
            SpillRun run,
            List<Type> types,
            MemoryContext parentMemory,
            Map<Long, Buffer> unwrittenFrames) {
        this.unwrittenFrames = unwrittenFrames;
        this.channel = channel;
        this.types = types;
        this.parentMemory = parentMemory;
        frames = run.getFrames();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (buffers == null) {
            MemoryContext memory = parentMemory.createChild();
            buffers = new ReadBuffers(memory, new BatchDecoder(types, memory), new TransferQueue());
            startReads(buffers);
        }
        Buffer frame = buffers.reads().poll();
        if (frame == null) {
            return null;
        }
        buffers.memory().free(emittedFrame);
        emittedFrame = frame;
        emittedFrameCount++;
        startReads(buffers);
        return buffers.decoder().decode(frame);
    }

    @Override
    public boolean isFinished() {
        return emittedFrameCount == frames.size();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return buffers == null ? null : buffers.reads().getBlocker();
    }

    /** Frees the reader's memory, once its reads have ended. The frames that it has read ahead will be read again. */
    @Override
    public void releaseBuffers() {
        if (buffers != null) {
            MemoryContext memory = buffers.memory();
            var _ = buffers.reads().whenAllAreDone().whenComplete((_, _) -> memory.close());
            buffers = null;
            emittedFrame = Buffer.EMPTY;
        }
    }

    @Override
    public void close() {
        releaseBuffers();
    }

    private void startReads(ReadBuffers target) {
        TransferQueue reads = target.reads();
        while (reads.getSize() < Math.min(READ_AHEAD_FRAME_COUNT, frames.size() - emittedFrameCount)) {
            SpillRun.Frame frame = frames.get(emittedFrameCount + reads.getSize());
            Buffer buffer = target.memory().allocate(frame.byteCount());
            Buffer unwritten = unwrittenFrames.get(frame.position());
            if (unwritten == null) {
                reads.add(buffer, channel.startRead(frame.position(), buffer, frame.checksum()));
            } else {
                unwritten.copyTo(0, buffer, 0, buffer.size());
                reads.add(buffer, CompletableFuture.completedFuture(null));
            }
        }
    }
}
