package dev.zaffre.worker;

import dev.zaffre.broadcast.cache.UnreachableSourceException;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.SendMode;
import dev.zaffre.plan.Fragment;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.RequestType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A worker's part of one attempt: its own tasks, and its children in the dispatch tree. */
final class WorkerAttempt {
    private final long arrivalNanos = System.nanoTime();
    private final Connection parent;
    private final Start start;
    private final TaskServices services;
    private final AttemptPeers peers;
    private final CompletableFuture<DispatchTree> tree;
    private final CompletableFuture<LocalAttempt> tasks;
    private final CompletableFuture<Void> acceptance;

    /** Passes the start on, and then starts the tasks. Neither waits unless the view or its files have to be fetched. */
    WorkerAttempt(Connection parent, Start start, byte[] spec, CoordinatorSession coordinator, TaskServices services) {
        this.parent = parent;
        this.start = start;
        this.services = services;
        peers = new AttemptPeers(start.attemptId(), coordinator.getConnection(), services.monitor());
        CompletableFuture<WorkerView> view = coordinator.getView(start.viewId());
        CompletableFuture<Void> childAcceptance = new CompletableFuture<>();
        tree = view.thenApply(members -> forwardStart(spec, members, childAcceptance));
        // A batch of starts leaves for the children before any of its tasks competes for this worker's CPU.
        Executor executor = start.batched() ? parent.getEventLoop() : Runnable::run;
        tasks = tree.thenComposeAsync(_ -> startTasks(AttemptSpec.decode(spec), view.join()), executor);
        acceptance = Futures.whenAllSucceed(List.of(tasks, childAcceptance));
    }

    /** Returns a future that completes when this worker and all below it have started their tasks. */
    CompletableFuture<Void> whenAccepted() {
        return acceptance;
    }

    CompletableFuture<Usage> collectUsage() {
        return addUsageOfChildren(ControlMessages.GET_USAGE, tasks.thenApply(LocalAttempt::observeUsage));
    }

    /** Returns a future that completes when the memory is free here and on all workers below. */
    CompletableFuture<Usage> release() {
        peers.close();
        CompletableFuture<Usage> own = tasks.thenCompose(started -> {
                    started.cancel();
                    return started.getEnd().thenApply(_ -> started.getUsage());
                })
                .exceptionally(_ -> {
                    services.host().discardFrames(start.attemptId());
                    return Usage.NONE;
                });
        return addUsageOfChildren(ControlMessages.RELEASE, own);
    }

    private DispatchTree forwardStart(byte[] spec, WorkerView view, CompletableFuture<Void> childAcceptance) {
        DispatchTree children = new DispatchTree(
                start,
                view.getOwnIndex(),
                range -> range.start() + range.toOffset(start.column()),
                index -> connect(index, view));
        var _ = children.sendStart(spec).whenComplete((_, failure) -> {
            var _ = failure == null ? childAcceptance.complete(null) : childAcceptance.completeExceptionally(failure);
        });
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
                view.getAddress(workerIndex),
                workerIndex == start.senderIndex() ? _ -> parent : services.transport()::connect);
    }

    private CompletableFuture<Usage> addUsageOfChildren(
            RequestType<AttemptId, Usage> type, CompletableFuture<Usage> own) {
        return DispatchTree.sumUsage(List.of(own, tree.thenCompose(children -> children.collectUsage(type))));
    }

    private CompletableFuture<LocalAttempt> startTasks(AttemptSpec spec, WorkerView view) {
        Map<Integer, CompletableFuture<AssignedSplits>> splitsByFragment = new HashMap<>();
        for (int fragmentId : spec.layout().scansByFragment().keySet()) {
            Fragment fragment = spec.layout().fragments().get(fragmentId);
            splitsByFragment.put(
                    fragmentId,
                    view.findSplits(fragment, spec.layout(), services.data().storage()));
        }
        return Futures.whenAllSucceed(splitsByFragment.values()).thenApply(_ -> {
            List<TaskGroup> groups = new TaskLayout(spec.layout())
                    .listGroups(
                            view.getOwnIndex(),
                            fragment -> Objects.requireNonNull(splitsByFragment.get(fragment.id()))
                                    .join(),
                            spec.boundsByFragment());
            return startGroups(groups, spec, view);
        });
    }

    private LocalAttempt startGroups(List<TaskGroup> groups, AttemptSpec spec, WorkerView view) {
        int taskCount = groups.stream().mapToInt(TaskGroup::taskCount).sum();
        services.host().getMemoryArbiter().checkAdmission(spec.workload(), taskCount);
        WorkerBindings bindings = new WorkerBindings(
                spec.images(),
                spec.lookupVersions(),
                services.data(),
                index -> connect(index, view),
                start.batched() ? SendMode.BATCHED : SendMode.IMMEDIATE);
        LocalAttempt attempt = services.host()
                .createAttempt(start.attemptId(), groups, bindings, spec.workload(), spec.getWorkClass(), spec.timed());
        if (start.batched() && groups.stream().allMatch(group -> group.input().streamCount() == 0)) {
            var _ = attempt.getEnd()
                    .thenRun(() -> services.scanTimer()
                            .recordScan(arrivalNanos, attempt.getUsage().cpuNanos()));
        }
        var _ = attempt.start().exceptionally(failure -> {
            ZaffreException cause = ZaffreException.from(failure);
            peers.reportFailure(cause, cause instanceof UnreachableSourceException fetch ? fetch.getSource() : null);
            return null;
        });
        return attempt;
    }
}
