package dev.zaffre.exchange;

import dev.zaffre.memory.Buffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where one task writes its encoded output for one consumer. No method waits. */
public interface FrameSink {
    /** Returns the preferred size of the next frame, in decoded bytes. */
    int getFrameSize();

    /** Returns whether the frames stay on this node. */
    default boolean isLocal() {
        return false;
    }

    /** Takes a copy of {@code frame}. It accepts frames at any time; the writer pauses as {@link #flush} tells it. */
    void write(Buffer frame, FrameTag tag);

    /** Ends the output, and reports the splits that it accounts for. */
    void finish(SplitCoverage coverage);

    /**
     * Passes on what it can, and returns the future after which to call again if the writer must pause. After
     * {@link #finish}, an absent result means that everything has been passed on.
     */
    @Nullable
    CompletableFuture<?> flush();

    /**
     * Starts to move queued frames to disk while over {@code maxResidentBytes} are in memory. Returns whether to call again
     * after the future of {@link #flush}.
     */
    default boolean spillFrames(long maxResidentBytes) {
        return false;
    }

    default void close() {}

    /** Finishes all {@code sinks}. Each split is reported to one consumer only, so that the sets add up at the root. */
    static void finishAll(List<FrameSink> sinks, SplitCoverage coverage) {
        sinks.getFirst().finish(coverage);
        sinks.subList(1, sinks.size()).forEach(sink -> sink.finish(SplitCoverage.NONE));
    }

    /** Flushes all {@code sinks}, and returns a future that completes when any blocked one can continue. */
    static @Nullable CompletableFuture<?> flushAll(List<FrameSink> sinks) {
        CompletableFuture<?> blocker = null;
        for (FrameSink sink : sinks) {
            CompletableFuture<?> sinkBlocker = sink.flush();
            if (sinkBlocker != null) {
                blocker = blocker == null ? sinkBlocker : CompletableFuture.anyOf(blocker, sinkBlocker);
            }
        }
        return blocker;
    }
}
