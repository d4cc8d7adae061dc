package dev.zaffre.coordinator.execution;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.DispatchTree.Child;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.NodeBindings;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One try to run a plan on one layout. Its id is in every message, so nothing that a worker sends for it, however late,
 * can reach another attempt.
 */
final class Attempt {
    /** A release that a relay has not acknowledged in this time goes to the workers of its range directly. */
    private static final Duration RELAYED_RELEASE_TIMEOUT = Duration.ofSeconds(1);

    /** A check computes a layout, and each silent worker is reported many times a second. */
    private static final long MOVE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** What an attempt runs; {@code placement} has the layout of {@code spec}. */
    record Request(AttemptPlacement placement, AttemptSpec spec, Owner owner) {}

    /**
     * The execution that an attempt reports to.
     *
     * @param acceptance is completed when all workers have accepted the attempt
     * @param canMove whether to abandon a silent worker now, instead of waiting until it is dropped
     */
    record Owner(
            PlanMonitor monitor,
            CompletableFuture<Void> acceptance,
            Function<OperatorContext, FrameSink> resultSink,
            BooleanSupplier canMove) {}

    private final String id;
    private final Request request;
    private final BitSet workerIndexes;
    private final Start start;
    private final DispatchTree tree;
    private final LocalAttempt rootTask;
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private final AtomicLong nextMoveCheckNanos = new AtomicLong(System.nanoTime());

    Attempt(String id, long coordinatorIncarnation, Request request, TaskHost host) {
        this.id = id;
        this.request = request;
        AttemptPlacement placement = request.placement();
        LayoutSpec spec = placement.dispatchSpec();
        workerIndexes = placement.layout().findWorkers();
        start = new Start(
                id,
                coordinatorIncarnation,
                placement.view().getId(),
                spec.getGrid(),
                workerIndexes.toByteArray(),
                spec.getColumn(),
                placement.batched(),
                TaskLayout.COORDINATOR,
                0);
        tree = new DispatchTree(
                start,
                TaskLayout.COORDINATOR,
                spec::findHead,
                index -> getWorker(index).getConnection());
        List<TaskGroup> root =
                placement.layout().listGroups(TaskLayout.COORDINATOR, _ -> AssignedSplits.NONE, Map.of());
        rootTask = host.createAttempt(
                id,
                root,
                new RootBindings(request.owner().resultSink()),
                request.spec().workload(),
                request.spec().getWorkClass(),
                request.spec().timed());
    }

    /**
     * Sends the workers their tasks. The root task starts when all have accepted, so an attempt that a worker rejects
     * has spooled nothing.
     *
     * @return a future that completes when the root task has finished, or with the first failure anywhere
     */
    CompletableFuture<Void> start() {
        // A worker that was dropped before this attempt was registered is reported to no listener.
        request.placement().workers().stream().filter(WorkerSession::isLost).forEach(this::handleLoss);
        request.owner().monitor().setSource(this::collectUsage);
        var _ = tree.sendStart(
                        workerIndexes.isEmpty() ? new byte[0] : request.spec().encode())
                .thenRun(() -> request.owner().acceptance().complete(null))
                .thenCompose(_ -> rootTask.start())
                .thenRun(() -> outcome.complete(null))
                .exceptionally(this::fail);
        return outcome;
    }

    /** Returns the members of the attempt's view, whether or not they have a task. */
    List<WorkerSession> getMembers() {
        return request.placement().view().getMembers();
    }

    /** Ends the attempt if it has a task on {@code worker}, which is dropped, or which is silent and can be avoided. */
    void handleLoss(WorkerSession worker) {
        int index = request.placement().view().findIndex(worker);
        if (index == WorkerStates.NO_WORKER || !workerIndexes.get(index) || outcome.isDone()) {
            return;
        }
        if (!worker.getConnection().isOpen()) {
            fail(worker.getConnection().createCloseException());
            return;
        }
        if (claimMoveCheck()) {
            BlockingTasks.start(() -> {
                if (request.owner().canMove().getAsBoolean()) {
                    fail(new SilentWorkerException(worker.getId()));
                }
            });
        }
    }

    @Nullable
    Void fail(Throwable failure) {
        outcome.completeExceptionally(ZaffreException.from(failure));
        return null;
    }

    /**
     * Ends the attempt everywhere, and waits for the root task alone.
     *
     * @return the usage of the workers, once each has released the attempt or is lost
     */
    CompletableFuture<Usage> release() {
        CompletableFuture<Usage> usage = DispatchTree.sumUsage(
                tree.getChildren().stream().map(this::releaseRange).toList());
        rootTask.cancel();
        rootTask.getEnd().join();
        CompletableFuture<Usage> finalUsage = addRootStatistics(usage, rootTask.getUsage());
        request.owner().monitor().setSource(() -> finalUsage);
        return finalUsage;
    }

    private boolean claimMoveCheck() {
        long nowNanos = System.nanoTime();
        long dueNanos = nextMoveCheckNanos.get();
        return nowNanos - dueNanos >= 0
                && nextMoveCheckNanos.compareAndSet(dueNanos, nowNanos + MOVE_CHECK_INTERVAL_NANOS);
    }

    /** Requests the usage so far from the workers. */
    private CompletableFuture<Usage> collectUsage() {
        return addRootStatistics(tree.collectUsage(ControlMessages.GET_USAGE), rootTask.observeUsage());
    }

    private static CompletableFuture<Usage> addRootStatistics(CompletableFuture<Usage> workerUsage, Usage rootUsage) {
        return workerUsage.thenApply(usage -> usage.addStatistics(rootUsage.statistics()));
    }

    private CompletableFuture<Usage> releaseRange(Child relay) {
        return relay.connection()
                .call(ControlMessages.RELEASE, new AttemptId(id), start.getPriority(), RELAYED_RELEASE_TIMEOUT)
                .exceptionallyCompose(_ -> DispatchTree.sumUsage(
                        IntStream.range(relay.range().start(), relay.range().end())
                                .filter(workerIndexes::get)
                                .mapToObj(this::releaseWorker)
                                .toList()));
    }

    private CompletableFuture<Usage> releaseWorker(int workerIndex) {
        return getWorker(workerIndex)
                .getConnection()
                .call(ControlMessages.RELEASE, new AttemptId(id), ControlMessages.CALL_TIMEOUT)
                .exceptionally(_ -> Usage.NONE);
    }

    private WorkerSession getWorker(int workerIndex) {
        return getMembers().get(workerIndex);
    }

    private record RootBindings(Function<OperatorContext, FrameSink> resultSink) implements NodeBindings {
        @Override
        public ScanStep createScan(TaskGroup group, FragmentContext fragment) {
            throw new IllegalArgumentException("A root fragment cannot scan");
        }

        @Override
        public OperatorFactory createDataStep(PlanNode step, FragmentContext fragment) {
            throw new IllegalArgumentException(
                    "A root fragment cannot run " + step.getClass().getSimpleName());
        }

        @Override
        public List<FrameSink> openSinks(
                TaskGroup group, int taskIndex, AttemptExchanges exchanges, OperatorContext context) {
            return List.of(resultSink.apply(context));
        }
    }
}
