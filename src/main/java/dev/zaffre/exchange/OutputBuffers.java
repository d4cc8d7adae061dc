package dev.zaffre.exchange;

import dev.zaffre.execution.OperatorContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Lets the tasks of one group run to their end while their consumer is blocked, by spilling their output. Thread-safe. */
public final class OutputBuffers {
    public enum Mode {
        /** The tasks wait for their consumer. */
        DISABLED,
        /** The tasks continue while the node has spare memory and spill space. */
        OPTIONAL,
        /** The tasks always continue, and their output takes spill space like the state of an operator. */
        REQUIRED
    }

    /** The most output that one task keeps in memory until its end. */
    private static final long MAX_RESIDENT_BYTES = 1 << 20;

    private final Runnable taskWaker;
    /** Counts a task that has not opened its sinks as one sink. */
    private final AtomicInteger unfinishedSinkCount;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile Mode mode = Mode.DISABLED;

    /** {@code taskWaker} wakes the {@code taskCount} tasks. */
    public OutputBuffers(int taskCount, Runnable taskWaker) {
        this.taskWaker = taskWaker;
        unfinishedSinkCount = new AtomicInteger(taskCount);
    }

    /** Returns the sinks that one task uses in place of {@code sinks}. */
    public List<FrameSink> wrapSinks(List<FrameSink> sinks, OperatorContext context) {
        unfinishedSinkCount.addAndGet(sinks.size() - 1);
        return sinks.stream()
                .<FrameSink>map(sink -> new BufferingSink(sink, this, MAX_RESIDENT_BYTES / sinks.size(), context))
                .toList();
    }

    /** Returns a future that completes when every task has passed on or spilled its last row, and never if one fails. */
    public CompletableFuture<Void> whenComplete() {
        return completion;
    }

    public Mode getMode() {
        return mode;
    }

    public void setMode(Mode newMode) {
        mode = newMode;
        wakeTasks();
    }

    void wakeTasks() {
        taskWaker.run();
    }

    void recordFinishedSink() {
        if (unfinishedSinkCount.decrementAndGet() == 0) {
            completion.complete(null);
        }
    }
}
