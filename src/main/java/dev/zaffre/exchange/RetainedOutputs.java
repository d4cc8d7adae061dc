package dev.zaffre.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies of what the tasks of an attempt have written on this node, which a backup attempt replays instead of computing
 * it again. All of them are discarded when they outgrow their limit. Thread-safe.
 */
public final class RetainedOutputs {
    private static final long MAX_BYTE_COUNT = 32 << 20;
    private static final int MAX_POOL_SHARE_DIVISOR = 64;

    /** So much is retained even while memory is scarce. */
    private static final long GUARANTEED_BYTE_COUNT = 256 << 10;

    /** What a task has written to one of its sinks. */
    private record RetainedStream(List<Frame> frames, CompletableFuture<SplitCoverage> end) {}

    private record StreamKey(int taskId, int sinkIndex) {}

    private final CompletableFuture<Void> discarded = new CompletableFuture<>();

    @GuardedBy("this")
    private final Map<StreamKey, RetainedStream> streams = new HashMap<>();

    /** Present from {@link #open} until {@link #discard}. */
    @GuardedBy("this")
    private @Nullable MemoryContext memory;

    @GuardedBy("this")
    private long byteCount;

    /** Starts to retain frames, in memory of {@code pool}. */
    public synchronized void open(MemoryPool pool) {
        if (!discarded.isDone()) {
            memory = pool.createContext();
        }
    }

    public synchronized boolean isOpen() {
        return memory != null;
    }

    public CompletableFuture<Void> whenDiscarded() {
        return discarded;
    }

    /** Frees the frames, and fails the replays that wait for them. */
    public void discard() {
        discarded.complete(null);
        synchronized (this) {
            streams.values().forEach(stream -> stream.frames().clear());
            streams.clear();
            if (memory != null) {
                memory.close();
                memory = null;
            }
        }
    }

    /**
     * Returns a sink that copies what it passes on to {@code sink}. While it does, its task does not wait for credit
     * before its end, so that a stalled consumer cannot keep the copy incomplete.
     */
    public FrameSink retainFrames(FrameSink sink, int taskId, int sinkIndex) {
        RetainedStream stream = getStream(taskId, sinkIndex);
        return new DelegatingFrameSink(sink) {
            @Override
            public void write(Buffer frame, FrameTag tag) {
                if (!tryAppend(stream, frame, tag) && !discarded.isDone()) {
                    discard();
                }
                super.write(frame, tag);
            }

            @Override
            public void finish(SplitCoverage coverage) {
                stream.end().complete(coverage);
                super.finish(coverage);
            }

            @Override
            public @Nullable CompletableFuture<?> flush() {
                CompletableFuture<?> blocker = super.flush();
                return stream.end().isDone() || discarded.isDone() ? blocker : null;
            }
        };
    }

    /** Writes a stream to {@code sink} if it is complete, or else returns the future after which to call again. */
    synchronized @Nullable CompletableFuture<?> tryReplay(int taskId, int sinkIndex, FrameSink sink) {
        RetainedStream stream = getStream(taskId, sinkIndex);
        // Read first, because a stream that lacks a frame is discarded before it ends.
        boolean hasEnded = stream.end().isDone();
        if (discarded.isDone()) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "The output of task " + taskId + " is no longer retained");
        }
        if (!hasEnded) {
            return CompletableFuture.anyOf(stream.end(), discarded);
        }
        stream.frames().forEach(frame -> sink.write(frame.bytes(), frame.tag()));
        sink.finish(stream.end().join());
        return null;
    }

    private synchronized RetainedStream getStream(int taskId, int sinkIndex) {
        return streams.computeIfAbsent(
                new StreamKey(taskId, sinkIndex),
                _ -> new RetainedStream(new ArrayList<>(), new CompletableFuture<>()));
    }

    private synchronized boolean tryAppend(RetainedStream stream, Buffer frame, FrameTag tag) {
        byteCount += frame.size();
        if (memory == null
                || byteCount > Math.min(MAX_BYTE_COUNT, memory.getPool().getLimit() / MAX_POOL_SHARE_DIVISOR)
                || (byteCount > GUARANTEED_BYTE_COUNT && !memory.canGrow(frame.size()))) {
            return false;
        }
        stream.frames().add(Frame.copyOf(frame, tag, memory));
        return true;
    }
}
