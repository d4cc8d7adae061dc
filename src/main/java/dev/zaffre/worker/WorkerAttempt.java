package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.cache.UnreachableSourceException;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.LocalAttempt;
import dev.zaffre.dispatch.NodeBindings;
import dev.zaffre.dispatch.ScanStep;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.dispatch.TaskGroup.Destination;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.PeerMonitor;
import dev.zaffre.exchange.QueryExchanges;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part of one attempt. It watches the connections that it has sent on until it is released, not only until its
 * tasks end, because a connection that breaks may take the last frames with it.
 */
final class WorkerAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerAttempt.class);

    private final Start request;
    private final Connection coordinator;
    private final DataServices services;
    private final Map<NodeAddress, Connection> peers = new HashMap<>();
    private final List<Runnable> unwatchActions = new ArrayList<>();
    private final AtomicBoolean failed = new AtomicBoolean();
    private final LocalAttempt tasks;

    WorkerAttempt(Start request, Connection coordinator, DataServices services, TaskHost host) {
        this.request = request;
        this.coordinator = coordinator;
        this.services = services;
        tasks = host.createAttempt(request.attemptId(), request.groups(), new Bindings());
    }

    void start(Transport transport, PeerMonitor monitor) {
        for (TaskGroup group : request.groups()) {
            for (Destination destination : group.route().destinations()) {
                NodeAddress address = destination.address();
                if (address != null) {
                    peers.computeIfAbsent(address, transport::connect);
                }
            }
        }
        var _ = tasks.start().exceptionally(failure -> {
            ZaffreException cause = ZaffreException.from(failure);
            reportFailure(cause, cause instanceof UnreachableSourceException fetch ? fetch.getSource() : null);
            return null;
        });
        peers.forEach((address, peer) ->
                unwatchActions.add(monitor.watch(peer, () -> reportFailure(peer.createCloseException(), address))));
    }

    /** Returns a future that completes when the tasks have ended and their memory is free. */
    CompletableFuture<Void> getEnd() {
        return tasks.getEnd();
    }

    CompletableFuture<Usage> release() {
        failed.set(true);
        unwatchActions.forEach(Runnable::run);
        tasks.cancel();
        return tasks.getEnd().thenApply(_ -> new Usage(tasks.getCpuNanos()));
    }

    private void reportFailure(ZaffreException failure, @Nullable NodeAddress unreachablePeer) {
        if (failed.compareAndSet(false, true)) {
            if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOGGER.error("A task of {} failed", request.attemptId(), failure);
            }
            coordinator.send(
                    ControlMessages.FAILURE,
                    new Failure(request.attemptId(), failure.getCode(), failure.getMessage(), unreachablePeer));
        }
    }

    private final class Bindings implements NodeBindings {
        @Override
        public ScanStep createScan(TaskGroup group, FragmentContext fragment) {
            return new WorkerScan(group, this::getImage, services, fragment);
        }

        @Override
        public OperatorFactory createDataStep(PlanNode step, FragmentContext fragment) {
            return switch (step) {
                case PlanNode.BroadcastJoin join ->
                    services.images().createJoinFactory(join, getImage(join.imageId()), fragment);
                case PlanNode.UnmatchedRows rows ->
                    services.images().createUnmatchedRowsFactory(rows, getImage(rows.imageId()), fragment);
                case PlanNode.BuildImage build -> services.images().createBuildFactory(build);
                case PlanNode.LookupJoin join -> services.lookups().createJoinFactory(join, fragment);
                default -> throw new IllegalArgumentException(step.getClass().getSimpleName() + " reads no data");
            };
        }

        @Override
        public List<FrameSink> openSinks(
                TaskGroup group, int taskIndex, QueryExchanges exchanges, OperatorContext context) {
            int inputIndex = group.route().firstInputIndex() + taskIndex;
            boolean runsAhead = group.route().output() instanceof Output.Concatenate;
            List<FrameSink> sinks = new ArrayList<>();
            for (Destination destination : group.route().destinations()) {
                Connection connection = peers.getOrDefault(destination.address(), coordinator);
                for (int index = 0; index < destination.taskCount(); index++) {
                    int taskId = destination.firstTaskId() + index;
                    sinks.add(exchanges.openOutput(connection, taskId, inputIndex, runsAhead, context));
                }
            }
            return sinks;
        }

        private ImageDescriptor getImage(int imageId) {
            return Objects.requireNonNull(request.images().get(imageId), () -> "No descriptor for image " + imageId);
        }
    }
}
