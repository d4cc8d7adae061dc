package dev.zaffre.worker;

import dev.zaffre.broadcast.cache.UnreachableSourceException;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.RetainedOutputs;
import dev.zaffre.exchange.SendMode;
import dev.zaffre.execution.AttemptThreads;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.memory.MemoryArbiter;
import dev.zaffre.storage.file.MetadataCache;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TransportException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A worker's part of one attempt: its own tasks, and its children in the dispatch tree. */
final class WorkerAttempt {
    /** Each future completes when the memory is free: on this worker, and also on all workers below. */
    record Release(CompletableFuture<Usage> ownUsage, CompletableFuture<Usage> subtreeUsage) {}

    private final Release release = new Release(new CompletableFuture<>(), new CompletableFuture<>());
    private final long arrivalNanos = System.nanoTime();
    private final Connection parent;
    private final Start start;
    private final TaskServices services;
    private final AttemptPeers peers;
    private final CompletableFuture<DispatchTree> tree;
    private final CompletableFuture<LocalAttempt> tasks;
    private final CompletableFuture<WorkerView> view;
    private final CompletableFuture<Void> ownAcknowledgement = new CompletableFuture<>();
    private final CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
    private final CompletableFuture<Void> releaseStart = new CompletableFuture<>();
    private final CompletableFuture<Void> retentionEnd = new CompletableFuture<>();

    /** Set by the creation of the tasks, or by an earlier release. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    /** Passes the start on, and then starts the tasks. Neither waits unless the view or its files have to be fetched. */
    WorkerAttempt(Connection parent, Start start, byte[] spec, CoordinatorSession coordinator, TaskServices services) {
        this.parent = parent;
        this.start = start;
        this.services = services;
        peers = new AttemptPeers(start.attemptId(), coordinator.getConnection(), services.monitor());
        view = coordinator.getView(start.viewId());
        tree = view.thenApply(members -> forwardStart(spec, members));
        Executor executor = AttemptThreads.wrapExecutor(selectExecutor(spec), start.attemptId());
        tasks = tree.thenComposeAsync(_ -> startTasks(decodeSpec(spec), view.join(), executor), executor);
        var _ = tasks.exceptionally(failure -> {
            acknowledgement.completeExceptionally(failure);
            return null;
        });
    }

    /** Returns the response to {@link ControlMessages#START}. */
    CompletableFuture<Void> whenAcknowledged() {
        return acknowledgement;
    }

    /** Returns the stragglers among this worker, those below it, and with {@code checksStreams} their producers. */
    CompletableFuture<Set<Integer>> findStragglers(Duration timeout, boolean checksStreams) {
        return DispatchTree.uniteWorkers(List.of(
                tree.thenCompose(children -> children.findStragglers(timeout, checksStreams)),
                checksStreams
                        ? tasks.thenCombine(view, WorkerAttempt::findUnreachableWorker)
                        : view.thenApply(
                                members -> ownAcknowledgement.isDone() ? Set.of() : Set.of(members.getOwnIndex()))));
    }

    /** Returns those of this worker and the workers below it that have waited for the lookup store for {@code minWait}. */
    CompletableFuture<Set<Integer>> findLookupWaits(Duration timeout, Duration minWait) {
        boolean isWaiting = tasks.state() == Future.State.SUCCESS
                && tasks.resultNow().getLookupWaits().isWaiting(minWait.toNanos());
        return DispatchTree.uniteWorkers(List.of(
                tree.thenCompose(children -> children.findLookupWaits(timeout, minWait)),
                view.thenApply(members -> isWaiting ? Set.of(members.getOwnIndex()) : Set.of())));
    }

    void discardRetainedOutputs() {
        retentionEnd.complete(null);
    }

    /** Frees the memory without a release, which cannot arrive. The coordinator reads the failure if it is reachable again. */
    void evictMemory() {
        if (tasks.state() == Future.State.SUCCESS) {
            tasks.resultNow()
                    .evictMemory(new ZaffreException(
                            ErrorCode.BUSY,
                            "Worker " + services.transport().getSelf().nodeId()
                                    + " has dropped the attempt while its coordinator was silent"));
        }
        discardRetainedOutputs();
    }

    void endEviction() {
        var _ = tasks.thenAccept(LocalAttempt::endEviction);
    }

    CompletableFuture<Usage> collectUsage() {
        return addUsageOfChildren(ControlMessages.GET_USAGE, tasks.thenApply(LocalAttempt::observeUsage));
    }

    CompletableFuture<LocalAttempt> whenTasksStart() {
        return tasks;
    }

    Release getRelease() {
        return release;
    }

    Start getStart() {
        return start;
    }

    /** Ends the attempt here and on all workers below. */
    void release() {
        CompletableFuture<Usage> own = releaseOwnPart();
        var _ = own.thenAccept(release.ownUsage()::complete);
        var _ = addUsageOfChildren(ControlMessages.RELEASE, own)
                .thenApply(release.subtreeUsage()::complete)
                .exceptionally(release.subtreeUsage()::completeExceptionally);
    }

    /** Ends the attempt on this worker, and returns its usage once its memory is free. */
    CompletableFuture<Usage> releaseOwnPart() {
        releaseStart.complete(null);
        peers.close();
        if (!acknowledgement.isDone()) {
            acknowledgement.completeExceptionally(createReleaseError());
        }
        discardRetainedOutputs();
        if (isClaimed.compareAndSet(false, true)) {
            // The queued preparation may take seconds on a cold worker, and will create no task.
            tasks.completeExceptionally(createReleaseError());
        }
        return tasks.thenCompose(started -> {
                    started.cancel();
                    return started.getEnd().thenApply(_ -> started.getUsage());
                })
                .exceptionally(_ -> {
                    services.host().discardFrames(start.attemptId());
                    return Usage.NONE;
                });
    }

    private ZaffreException createReleaseError() {
        return new ZaffreException(
                ErrorCode.WORKER_LOST,
                "Worker " + services.transport().getSelf().nodeId() + " has released the attempt");
    }

    private static boolean isLarge(byte[] spec) {
        return spec.length >= LargePlans.MIN_ENCODED_SIZE;
    }

    private Executor selectExecutor(byte[] spec) {
        if (isLarge(spec)) {
            return services.largePlans().getExecutor();
        }
        if (MetadataCache.FILE_INDEXES.mayLoad()) {
            // Pruning may block for the disk, which an execution thread must not.
            return BlockingTasks::start;
        }
        // A batch of starts leaves for the children before any of its tasks competes for this worker's CPU.
        Executor preparer = services.host()::executePreparation;
        return start.batched() ? task -> parent.getEventLoop().execute(() -> preparer.execute(task)) : preparer;
    }

    private AttemptSpec decodeSpec(byte[] spec) {
        if (isLarge(spec)) {
            services.largePlans().reserveHeap(spec.length, releaseStart);
        }
        return AttemptSpec.decode(spec, services.planRecords());
    }

    /** If the rows of several producers do not arrive, the cause is more likely this worker. */
    private static Set<Integer> findUnreachableWorker(LocalAttempt attempt, WorkerView view) {
        Set<Integer> producers = attempt.findMissingProducers();
        return producers.size() > 1 ? Set.of(view.getOwnIndex()) : producers;
    }

    private DispatchTree forwardStart(byte[] spec, WorkerView view) {
        DispatchTree children = new DispatchTree(
                start,
                view.getOwnIndex(),
                range -> range.start() + range.toOffset(start.column()),
                index -> connect(index, view));
        var _ = children.sendStart(
                        spec,
                        (index, failure) -> peers.reportFailure(
                                index, failure, failure instanceof TransportException ? view.getAddress(index) : null))
                .runAfterBoth(ownAcknowledgement, () -> acknowledgement.complete(null));
        if (!children.getChildren().isEmpty()) {
            services.transport().flushBatches();
        }
        return children;
    }

    /** Rows for the parent take the connection of its start, so that they can share a packet with the response. */
    private Connection connect(int workerIndex, WorkerView view) {
        if (workerIndex == TaskLayout.COORDINATOR) {
            return peers.getCoordinator();
        }
        return peers.getConnection(
                workerIndex,
                view.getAddress(workerIndex),
                workerIndex == start.senderIndex() ? _ -> parent : services.transport()::connect);
    }

    private CompletableFuture<Usage> addUsageOfChildren(
            RequestType<AttemptId, Usage> type, CompletableFuture<Usage> own) {
        return DispatchTree.sumUsage(List.of(own, tree.thenCompose(children -> children.collectUsage(type))));
    }

    private CompletableFuture<LocalAttempt> startTasks(AttemptSpec spec, WorkerView view, Executor executor) {
        BackupSpec backup = spec.backup();
        RetainedOutputs primaryOutputs = services.host()
                .acquireRetainedOutputs(backup == null ? start.attemptId() : backup.primaryAttemptId(), releaseStart);
        CompletableFuture<AttemptInputs> fetch =
                AttemptInputs.fetchInputs(spec, view, services.data().storage(), primaryOutputs.isOpen());
        return fetch.thenApplyAsync(
                inputs -> {
                    if (!isClaimed.compareAndSet(false, true)) {
                        throw createReleaseError();
                    }
                    List<TaskGroup> groups =
                            spec.createLayout().listGroups(view.getOwnIndex(), inputs, spec.boundsByFragment());
                    OutputRetention retention = spec.retainsOutputs() ? retainOutputs(groups, primaryOutputs) : null;
                    LocalAttempt attempt = startGroups(groups, spec, view, retention);
                    acknowledgeOwnTasks(attempt, retention);
                    return attempt;
                },
                fetch.isDone() ? Runnable::run : executor);
    }

    private void acknowledgeOwnTasks(LocalAttempt attempt, @Nullable OutputRetention retention) {
        if (retention == null) {
            ownAcknowledgement.complete(null);
            return;
        }
        long preparationNanos = System.nanoTime() - arrivalNanos;
        var _ = retention.whenSourcesEnd().thenRun(() -> {
            ownAcknowledgement.complete(null);
            services.slowScans()
                    .recordScans(
                            start.attemptId(), System.nanoTime() - arrivalNanos, preparationNanos, attempt::getWork);
        });
    }

    private OutputRetention retainOutputs(List<TaskGroup> groups, RetainedOutputs primaryOutputs) {
        RetainedOutputs outputs = services.host().retainOutputs(start.attemptId(), releaseStart);
        var _ = retentionEnd.thenRun(outputs::discard);
        return new OutputRetention(groups, outputs, primaryOutputs);
    }

    private LocalAttempt startGroups(
            List<TaskGroup> groups, AttemptSpec spec, WorkerView view, @Nullable OutputRetention retention) {
        view.announceMembers(services.data().lookups(), start);
        int taskCount = groups.stream().mapToInt(TaskGroup::taskCount).sum();
        MemoryArbiter memory = services.host().admitTasks(spec.workload(), taskCount, spec.isSmallWrite());
        WorkerBindings bindings = new WorkerBindings(
                spec.images(),
                services.data(),
                index -> connect(index, view),
                start.batched() ? SendMode.BATCHED : SendMode.IMMEDIATE,
                BarrierPrefetcher.isBarrierPushed(
                        BitSet.valueOf(start.workers()), start.grid().workerCount()),
                retention);
        LocalAttempt attempt = services.host()
                .createAttempt(
                        start.attemptId(),
                        groups,
                        bindings,
                        spec.workload(),
                        spec.getWorkClass(),
                        spec.timed(),
                        memory);
        SpanEvent.recordSpan(
                "preparation",
                start.attemptId(),
                arrivalNanos,
                System.nanoTime(),
                () -> parent.getPeer().nodeId());
        if (start.batched() && groups.stream().allMatch(group -> group.input().streamCount() == 0)) {
            var _ = attempt.getEnd().thenRun(() -> services.scanTimer().recordScan(arrivalNanos));
        }
        var _ = attempt.start().exceptionally(failure -> {
            ZaffreException cause = ZaffreException.from(failure);
            if (cause.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED
                    && !memory.equals(services.host().getMemoryArbiter())) {
                // The write may still fit the pool.
                cause = new ZaffreException(ErrorCode.BUSY, cause.getMessage(), cause);
            }
            peers.reportFailure(
                    view.getOwnIndex(),
                    cause,
                    cause instanceof UnreachableSourceException fetch ? fetch.getSource() : null);
            return null;
        });
        return attempt;
    }
}
