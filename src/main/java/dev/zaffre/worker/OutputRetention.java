package dev.zaffre.worker;

import dev.zaffre.common.Futures;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.DelegatingFrameSink;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.RetainedOutputs;
import dev.zaffre.exchange.SplitCoverage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Retains the output of the tasks of one attempt for its backups, and tracks the tasks that its acknowledgement awaits. */
final class OutputRetention {
    private final RetainedOutputs outputs;
    private final RetainedOutputs primaryOutputs;
    private final Map<Integer, CompletableFuture<Void>> endsByTaskId = new HashMap<>();
    private final List<CompletableFuture<?>> awaitedEnds = new ArrayList<>();

    /** {@code primaryOutputs} are {@code outputs}, unless the attempt is a backup. */
    OutputRetention(List<TaskGroup> groups, RetainedOutputs outputs, RetainedOutputs primaryOutputs) {
        this.outputs = outputs;
        this.primaryOutputs = primaryOutputs;
        for (TaskGroup group : groups) {
            for (int index = 0; index < group.taskCount() && group.input().streamCount() == 0; index++) {
                CompletableFuture<Void> end = new CompletableFuture<>();
                endsByTaskId.put(group.firstTaskId() + index, end);
                // Without retention a scan waits for credit, which the root grants only after the acknowledgement.
                awaitedEnds.add(group.isReplay() ? end : CompletableFuture.anyOf(end, outputs.whenDiscarded()));
            }
        }
    }

    RetainedOutputs getPrimaryOutputs() {
        return primaryOutputs;
    }

    /** Returns a future that completes when the tasks without input streams have written all their output. */
    CompletableFuture<Void> whenSourcesEnd() {
        return Futures.whenAllEnd(awaitedEnds);
    }

    /** Replaces the {@code sinks} of task {@code taskIndex} of {@code group} with sinks that retain and track its output. */
    void wrapSinks(TaskGroup group, int taskIndex, List<FrameSink> sinks) {
        int taskId = group.firstTaskId() + taskIndex;
        for (int index = 0; index < sinks.size() && !group.isReplay(); index++) {
            sinks.set(index, outputs.retainFrames(sinks.get(index), taskId, index));
        }
        CompletableFuture<Void> end = endsByTaskId.get(taskId);
        if (end != null) {
            sinks.add(new EndTrackingSink(sinks.removeLast(), end));
        }
    }

    /** Completes {@code end} after the last frames have been offered to their connections. */
    private static final class EndTrackingSink extends DelegatingFrameSink {
        private final CompletableFuture<Void> end;
        private boolean isFinished;

        EndTrackingSink(FrameSink sink, CompletableFuture<Void> end) {
            super(sink);
            this.end = end;
        }

        @Override
        public void finish(SplitCoverage coverage) {
            super.finish(coverage);
            isFinished = true;
        }

        @Override
        public @Nullable CompletableFuture<?> flush() {
            CompletableFuture<?> blocker = super.flush();
            if (isFinished) {
                end.complete(null);
            }
            return blocker;
        }
    }
}
