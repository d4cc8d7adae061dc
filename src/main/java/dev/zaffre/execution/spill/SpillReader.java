package dev.zaffre.execution.spill;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Emits the batches of a {@link SpillRun}, and reads ahead. Its strings are flat. */
public final class SpillReader implements SourceOperator {
    static final int READ_AHEAD_FRAME_COUNT = 2;

    private final SpillFile file;
    private final Iterator<SpillRun.Frame> unreadFrames;
    private final MemoryContext memory;
    private final BatchDecoder decoder;
    private final TransferQueue reads = new TransferQueue();
    private Buffer emittedFrame = Buffer.EMPTY;

    SpillReader(SpillFile file, SpillRun run, List<Type> types, MemoryContext parentMemory) {
        this.file = file;
        unreadFrames = run.getFrames().iterator();
        memory = parentMemory.createChild();
        decoder = new BatchDecoder(types, memory);
        startReads();
    }

    @Override
    public @Nullable Batch getOutput() {
        Buffer frame = reads.poll();
        if (frame == null) {
            return null;
        }
        memory.free(emittedFrame);
        emittedFrame = frame;
        startReads();
        return decoder.decode(frame);
    }

    @Override
    public boolean isFinished() {
        return reads.getSize() == 0;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return reads.getBlocker();
    }

    /** Frees the reader's memory, once its reads have ended. */
    @Override
    public void close() {
        var _ = reads.whenAllAreDone().whenComplete((_, _) -> memory.close());
    }

    private void startReads() {
        while (reads.getSize() < READ_AHEAD_FRAME_COUNT && unreadFrames.hasNext()) {
            SpillRun.Frame frame = unreadFrames.next();
            Buffer buffer = memory.allocate(frame.byteCount());
            reads.add(buffer, file.startRead(frame.position(), buffer));
        }
    }
}
