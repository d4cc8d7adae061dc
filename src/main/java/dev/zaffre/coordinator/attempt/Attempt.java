package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.SpanEvent;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.DispatchTree.Child;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.DelegatingFrameSink;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.ReceivedStreams;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.PlanStatistics;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One try to run a plan on one layout. Its id is in every message, so nothing that a worker sends for it, however late,
 * can reach another attempt.
 */
final class Attempt {
    /** A release that a relay has not acknowledged in this time goes to the workers of its range directly. */
    private static final Duration RELAYED_RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private final AttemptPlacement placement;
    private final AttemptSpec spec;
    private final BitSet workerIndexes;
    private final Start start;
    private final DispatchTree tree;
    private final RootTask rootTask;
    private final CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
    private volatile @Nullable CompletableFuture<Usage> releasedUsage;
    private @Nullable CompletableFuture<Usage> finalUsage;
    /** Whether the root task has the end markers of all tasks. */
    private volatile boolean haveTasksEnded;
    /** Whether the workers' statistics have been requested, whose final values only a release returns. */
    private volatile boolean isObserved;

    /** Opens the sink of the root task. */
    @FunctionalInterface
    interface SinkFactory {
        FrameSink openSink(OperatorContext context, Attempt attempt);
    }

    Attempt(
            long coordinatorIncarnation,
            long number,
            FinishedAttempts finishedAttempts,
            AttemptPlacement placement,
            AttemptSpec spec,
            ReceivedStreams primaryInputs,
            RootTask.Factory rootTasks,
            SinkFactory sinks) {
        this.placement = placement;
        this.spec = spec;
        LayoutSpec dispatchSpec = placement.dispatchSpec();
        workerIndexes = placement.layout().findWorkers();
        String id = Long.toHexString(coordinatorIncarnation) + "-" + number;
        start = new Start(
                id,
                number,
                finishedAttempts,
                coordinatorIncarnation,
                placement.view().getId(),
                dispatchSpec.getGrid(),
                workerIndexes.toByteArray(),
                dispatchSpec.getColumn(),
                placement.batched(),
                TaskLayout.COORDINATOR,
                0);
        tree = new DispatchTree(
                start,
                TaskLayout.COORDINATOR,
                dispatchSpec::findHead,
                index -> getWorker(index).getConnection());
        rootTask = rootTasks.createTask(
                id,
                placement.layout(),
                spec,
                primaryInputs,
                context -> new EndTrackingSink(sinks.openSink(context, this)));
    }

    String getId() {
        return start.attemptId();
    }

    /** Records an instant whose detail is {@code queryId} and the ids of the workers, separated by spaces. */
    void recordLaunch(String queryId) {
        long nanos = System.nanoTime();
        SpanEvent.recordSpan(
                "launch",
                getId(),
                nanos,
                nanos,
                () -> workerIndexes.stream()
                        .mapToObj(index -> getWorker(index).getId())
                        .collect(Collectors.joining(" ", queryId + " ", "")));
    }

    BitSet getWorkerIndexes() {
        return workerIndexes;
    }

    CompletableFuture<Void> whenAcknowledged() {
        return acknowledgement;
    }

    CompletableFuture<Void> whenHalfAcknowledged() {
        return tree.whenHalfAcknowledged();
    }

    CompletableFuture<Set<Integer>> findStragglers(Duration timeout) {
        return tree.findStragglers(timeout, acknowledgement.isDone());
    }

    CompletableFuture<Set<Integer>> findLookupWaits(Duration timeout, Duration minWait) {
        return tree.findLookupWaits(timeout, minWait);
    }

    /** Sends the workers their tasks, and returns a future that completes when all have acknowledged them. */
    CompletableFuture<Void> startWorkers(DispatchTree.FailureListener listener) {
        var _ = tree.sendStart(workerIndexes.isEmpty() ? new byte[0] : spec.encode(), listener)
                .thenRun(() -> acknowledgement.complete(null));
        return acknowledgement;
    }

    /** Returns a future that completes when the root task has ended, or with its failure. */
    CompletableFuture<Void> startRoot() {
        return rootTask.start();
    }

    /** Returns a future that completes when the root task has ended in any way, and its memory is free. */
    CompletableFuture<Void> whenRootEnded() {
        return rootTask.getEnd();
    }

    /** Requests the usage so far from the workers. */
    CompletableFuture<Usage> collectUsage() {
        isObserved = true;
        CompletableFuture<Usage> usage = releasedUsage;
        return addRootStatistics(
                usage != null ? usage : tree.collectUsage(ControlMessages.GET_USAGE), rootTask.observeUsage());
    }

    /**
     * Ends the attempt everywhere. It is idempotent.
     *
     * @param finishRecorder tries to add an attempt number to the coordinator's {@link FinishedAttempts}
     * @return the usage of the workers, once each has released the attempt or is lost
     */
    CompletableFuture<Usage> release(LongPredicate finishRecorder) {
        if (finalUsage == null) {
            boolean isFinished = haveTasksEnded
                    && releasedUsage == null
                    && spec.workload().interactive()
                    && !spec.timed()
                    && !isObserved;
            CompletableFuture<Usage> usage = isFinished && finishRecorder.test(start.attemptNumber())
                    ? CompletableFuture.completedFuture(
                            new Usage(rootTask.getProducerWork(), 0, 0, PlanStatistics.EMPTY, 0))
                    : releaseWorkers();
            releasedUsage = usage;
            rootTask.cancel();
            finalUsage = rootTask.getEnd().thenCompose(_ -> addRootStatistics(usage, rootTask.getUsage()));
        }
        return finalUsage;
    }

    /** Ends the attempt on the workers, but not its root task. It is idempotent. */
    CompletableFuture<Usage> releaseWorkers() {
        CompletableFuture<Usage> usage = releasedUsage;
        if (usage == null) {
            usage = DispatchTree.sumUsage(
                    tree.getChildren().stream().map(this::releaseRange).toList());
            releasedUsage = usage;
        }
        return usage;
    }

    /** Returns the control of an early delivery. It runs {@code workerReleaser} once the root task has spilled the last row. */
    EarlyDelivery createEarlyDelivery(Runnable workerReleaser) {
        return new EarlyDelivery(this, spec.layout().fragments(), rootTask, workerReleaser);
    }

    List<WorkerSession> listWorkers() {
        return workerIndexes.stream().mapToObj(this::getWorker).toList();
    }

    private static CompletableFuture<Usage> addRootStatistics(CompletableFuture<Usage> workerUsage, Usage rootUsage) {
        return workerUsage.thenApply(usage -> usage.addStatistics(rootUsage.statistics()));
    }

    private CompletableFuture<Usage> releaseRange(Child relay) {
        if (getWorker(relay.workerIndex()).isLost()) {
            return releaseDirectly(relay);
        }
        return relay.connection()
                .call(ControlMessages.RELEASE, new AttemptId(getId()), start.getPriority(), RELAYED_RELEASE_TIMEOUT)
                .exceptionallyCompose(_ -> releaseDirectly(relay));
    }

    private CompletableFuture<Usage> releaseDirectly(Child relay) {
        return DispatchTree.sumUsage(
                IntStream.range(relay.range().start(), relay.range().end())
                        .filter(workerIndexes::get)
                        .mapToObj(index -> getWorker(index).releaseAttempt(getId()))
                        .toList());
    }

    private WorkerSession getWorker(int workerIndex) {
        return placement.view().getMembers().get(workerIndex);
    }

    private final class EndTrackingSink extends DelegatingFrameSink {
        EndTrackingSink(FrameSink sink) {
            super(sink);
        }

        @Override
        public void finish(SplitCoverage coverage) {
            super.finish(coverage);
            haveTasksEnded = coverage.limitedFragmentIds().isEmpty();
        }
    }
}
