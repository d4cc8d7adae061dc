package dev.zaffre.exchange;

import dev.zaffre.exchange.OutputBuffers.Mode;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.FrameQueue;
import dev.zaffre.memory.Buffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One sink of {@link OutputBuffers}. Unless they are disabled, it queues the frames for which its delegate is blocked. */
final class BufferingSink extends DelegatingFrameSink {
    private final OutputBuffers buffers;
    private final long maxResidentBytes;
    private final OperatorContext context;
    private final ArrayDeque<FrameTag> tags = new ArrayDeque<>(0);

    /** Present once the delegate has been blocked while the buffers were enabled. All later frames pass through it. */
    private @Nullable FrameQueue frames;

    private @Nullable CompletableFuture<?> observedBlocker;
    /** Present from {@link #finish} until the queue is empty. */
    private @Nullable SplitCoverage pendingCoverage;

    private boolean isFinishRecorded;

    BufferingSink(FrameSink delegate, OutputBuffers buffers, long maxResidentBytes, OperatorContext context) {
        super(delegate);
        this.buffers = buffers;
        this.maxResidentBytes = maxResidentBytes;
        this.context = context;
    }

    @Override
    public void write(Buffer frame, FrameTag tag) {
        if (frames == null) {
            super.write(frame, tag);
        } else {
            frames.add(frame);
            tags.add(tag);
        }
    }

    @Override
    public void finish(SplitCoverage coverage) {
        if (tags.isEmpty()) {
            super.finish(coverage);
            recordFinish();
        } else {
            pendingCoverage = coverage;
        }
    }

    @Override
    public @Nullable CompletableFuture<?> flush() {
        CompletableFuture<?> blocker = super.flush();
        while (blocker == null && frames != null && !tags.isEmpty()) {
            CompletableFuture<?> transfer = frames.loadFirst();
            if (transfer != null) {
                return transfer;
            }
            var _ = frames.removeFirst(frame -> {
                super.write(frame, tags.remove());
                return true;
            });
            if (tags.isEmpty() && pendingCoverage != null) {
                finish(pendingCoverage);
            }
            blocker = super.flush();
        }
        return blocker == null || isFinishRecorded || buffers.getMode() == Mode.DISABLED
                ? blocker
                : bufferFrames(blocker);
    }

    @Override
    public boolean spillFrames(long maxBytes) {
        boolean isSpilling = super.spillFrames(maxBytes);
        return (frames != null && frames.spillFrames(maxBytes)) || isSpilling;
    }

    @Override
    public void close() {
        if (frames != null) {
            frames.close();
        }
        super.close();
    }

    /** Returns the future to wait for, or null if the task may write further frames while the delegate awaits {@code blocker}. */
    private @Nullable CompletableFuture<?> bufferFrames(CompletableFuture<?> blocker) {
        if (frames == null) {
            frames = new FrameQueue(context);
        }
        boolean isOptional = buffers.getMode() == Mode.OPTIONAL;
        boolean isFinished = pendingCoverage != null;
        if ((isFinished || frames.getResidentBytes() > maxResidentBytes) && frames.spillFrames(0, isOptional)) {
            CompletableFuture<?> transfer = frames.getBlocker();
            return transfer != null ? transfer : CompletableFuture.completedFuture(null);
        }
        if (isFinished) {
            recordFinish();
            return blocker;
        }
        if (isOptional) {
            FragmentContext fragment = context.getFragment();
            if (frames.getResidentBytes() > maxResidentBytes
                    || fragment.queryMemory().isScarce()) {
                return blocker;
            }
            CompletableFuture<?> permit = fragment.spillAccount().getReadAheadBlocker();
            if (permit != null) {
                return CompletableFuture.anyOf(blocker, permit);
            }
        }
        if (observedBlocker == null || observedBlocker.isDone()) {
            // The task may be waiting for its input when the delegate has room again.
            observedBlocker = blocker;
            var _ = blocker.thenRun(buffers::wakeTasks);
        }
        return null;
    }

    private void recordFinish() {
        if (!isFinishRecorded) {
            isFinishRecorded = true;
            buffers.recordFinishedSink();
        }
    }
}
