package dev.zaffre.coordinator.attempt;

import dev.zaffre.exchange.Frame;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the output of a root task until its attempt commits, so that an attempt that loses or fails has written nothing.
 * The attempt tries to commit at the end of its output, or when the buffer is full and every worker has acknowledged it.
 */
final class CommitSink implements FrameSink {
    private static final int FRAME_SIZE = 64 << 10;

    private final MemoryContext memory;
    private final long bufferSize;
    private final CompletableFuture<?> acknowledgement;

    private final Supplier<Optional<FrameSink>> committer;
    private final List<Frame> frames = new ArrayList<>();
    private long bufferedByteCount;
    private boolean hasLost;
    private @Nullable FrameSink target;

    /** Present from {@link #finish} until the commit. */
    private @Nullable SplitCoverage finalCoverage;

    /** {@code committer} opens the result's sink, unless another attempt has committed. */
    CommitSink(
            MemoryContext memory,
            long bufferSize,
            CompletableFuture<?> acknowledgement,
            Supplier<Optional<FrameSink>> committer) {
        this.memory = memory;
        this.bufferSize = bufferSize;
        this.acknowledgement = acknowledgement;

        this.committer = committer;
    }

    @Override
    public int getFrameSize() {
        return target == null ? FRAME_SIZE : target.getFrameSize();
    }

    @Override
    public void write(Buffer frame, FrameTag tag) {
        if (target != null) {
            target.write(frame, tag);
            return;
        }
        frames.add(Frame.copyOf(frame, tag, memory));
        bufferedByteCount += frame.size();
    }

    @Override
    public void finish(SplitCoverage coverage) {
        if (target != null) {
            target.finish(coverage);
        } else {
            finalCoverage = coverage;
        }
    }

    @Override
    public @Nullable CompletableFuture<?> flush() {
        if (target == null && (finalCoverage != null || bufferedByteCount > bufferSize)) {
            if (finalCoverage == null && !acknowledgement.isDone()) {
                return acknowledgement;
            }

            tryCommit();
        }
        // The task of an attempt that has lost waits for its cancellation.
        return target != null ? target.flush() : hasLost ? new CompletableFuture<>() : null;
    }

    @Override
    public void close() {
        if (target != null) {
            target.close();
        }
    }

    private void tryCommit() {
        if (target != null || hasLost) {
            return;
        }
        target = committer.get().orElse(null);
        if (target == null) {
            hasLost = true;
            return;
        }
        for (Frame frame : frames) {
            target.write(frame.bytes(), frame.tag());
            memory.free(frame.bytes());
        }
        frames.clear();
        if (finalCoverage != null) {
            target.finish(finalCoverage);
        }
    }
}
