package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.SourceOperator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The only operator of a task that repeats the retained output of the task {@code taskId} of another attempt. */
public final class ReplayOperator implements SourceOperator {
    private final RetainedOutputs outputs;
    private final int taskId;
    private final List<FrameSink> sinks;
    private int replayedSinkCount;
    private @Nullable CompletableFuture<?> blocker;

    public ReplayOperator(RetainedOutputs outputs, int taskId, List<FrameSink> sinks) {
        this.outputs = outputs;
        this.taskId = taskId;
        this.sinks = sinks;
    }

    @Override
    public @Nullable Batch getOutput() {
        for (; replayedSinkCount < sinks.size(); replayedSinkCount++) {
            blocker = outputs.tryReplay(taskId, replayedSinkCount, sinks.get(replayedSinkCount));
            if (blocker != null) {
                return null;
            }
        }
        blocker = FrameSink.flushAll(sinks);
        return null;
    }

    @Override
    public boolean isFinished() {
        return replayedSinkCount == sinks.size() && blocker == null;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return blocker;
    }

    @Override
    public void close() {
        sinks.forEach(FrameSink::close);
    }
}
