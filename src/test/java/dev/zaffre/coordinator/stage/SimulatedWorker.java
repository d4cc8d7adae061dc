package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptIds;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.ControlMessages.StragglerSearch;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.ControlMessages.WorkerIndexes;
import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.LinkProbe;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.SimulatedNetwork.Node;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A worker process that relays the real control messages through the real tree. Its tasks only take time. */
final class SimulatedWorker {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    private static final Duration LINK_TIMEOUT = Duration.ofSeconds(2);

    private record Part(DispatchTree tree, CompletableFuture<Void> scanEnd) {}

    final String id;
    final Node node;
    private final ControlSimulation simulation;
    private final Map<String, Part> partsByAttemptId = new HashMap<>();
    private final Map<SimulatedWorker, Connection> connectionsByPeer = new HashMap<>();
    private Connection coordinator;

    /** The error with which the tasks of every attempt end. */
    @Nullable
    ErrorCode fault;

    /** An attempt with tasks on both workers fails after {@link #LINK_TIMEOUT}. */
    @Nullable
    SimulatedWorker unreachablePeer;

    SimulatedWorker(ControlSimulation simulation, String id, Node node) {
        this.simulation = simulation;
        this.id = id;
        this.node = node;
        node.registerHandler(
                ControlMessages.START,
                (_, start, spec) ->
                        startAttempt(start, ByteBufUtil.getBytes(spec)).thenApply(_ -> Response.of(Empty.INSTANCE)));
        node.registerHandler(ControlMessages.RELEASE, (_, request, _) -> {
            Part part = partsByAttemptId.remove(request.attemptId());
            return (part == null
                            ? CompletableFuture.completedFuture(Usage.MISSING)
                            : part.tree().collectUsage(ControlMessages.RELEASE))
                    .thenApply(Response::of);
        });
        node.registerSyncHandler(DispatchTree.DIRECT_RELEASE, (_, request) -> {
            partsByAttemptId.remove(request.attemptId());
            return Usage.NONE;
        });
        node.registerHandler(
                ControlMessages.FIND_STRAGGLERS,
                (_, search, _) -> findStragglers(search).thenApply(indexes -> Response.of(new WorkerIndexes(indexes))));
        node.registerSyncHandler(
                LinkProbe.PROBE_LINK,
                (_, address) ->
                        new LinkProbe.Result(unreachablePeer == null || !unreachablePeer.id.equals(address.host())));
        joinCoordinator();
    }

    /** Sends what a new process finds in the crash log of its predecessor. */
    void reportCrash(String attemptId) {
        var _ = coordinator.call(CrashReport.REQUEST, new CrashReport(attemptId), ControlMessages.CALL_TIMEOUT);
    }

    boolean isIdle() {
        return partsByAttemptId.isEmpty();
    }

    private void joinCoordinator() {
        Connection connection = node.connect(simulation.coordinator);
        coordinator = connection;
        connection.addCloseListener(() -> {
            partsByAttemptId.clear();
            node.runAfter(HEARTBEAT_INTERVAL, this::joinCoordinator);
        });
        var _ = connection
                .call(
                        ControlMessages.JOIN,
                        new Join(new NodeAddress(id, 1), 4, 1L << 32, false),
                        ControlMessages.CALL_TIMEOUT)
                .thenRun(() -> sendHeartbeat(connection));
    }

    private void sendHeartbeat(Connection connection) {
        var _ = connection
                .call(ControlMessages.HEARTBEAT, Heartbeat.IDLE, ControlMessages.CALL_TIMEOUT)
                .thenAccept(response -> {
                    node.runAfter(
                            HEARTBEAT_INTERVAL.multipliedBy(response.intervalCount()), () -> sendHeartbeat(connection));
                    if (!isIdle()) {
                        var _ = connection
                                .call(
                                        ControlMessages.FIND_ENDED,
                                        new AttemptIds(List.copyOf(partsByAttemptId.keySet())),
                                        ControlMessages.CALL_TIMEOUT)
                                .thenAccept(ended -> ended.attemptIds().forEach(partsByAttemptId::remove));
                    }
                });
    }

    private CompletableFuture<?> startAttempt(Start start, byte[] spec) {
        SimulatedRoot root = simulation.getRoot(start.attemptId());
        int ownIndex = root.findIndex(id);
        DispatchTree tree = new DispatchTree(
                start,
                ownIndex,
                range -> range.start() + range.toOffset(start.column()),
                index -> connect(simulation.getWorker(root.getWorkerId(index))));
        Part part = new Part(tree, new CompletableFuture<>());
        partsByAttemptId.put(start.attemptId(), part);
        Duration scanTime = root.startWorker(ownIndex);
        node.runAfter(scanTime, () -> {
            if (!partsByAttemptId.containsKey(start.attemptId())) {
                return;
            }
            SimulatedWorker peer = unreachablePeer;
            if (scanTime.toMillis() == ControlSimulation.CRASHING_SCAN_MILLIS
                    && simulation.tryCrash(this, start.attemptId())) {
                node.kill();
            } else if (peer != null && root.hasTask(peer.id)) {
                Failure failure = new Failure(
                        start.attemptId(),
                        ownIndex,
                        ErrorCode.WORKER_LOST,
                        "No response",
                        new NodeAddress(peer.id, 1),
                        false,
                        null);
                node.runAfter(LINK_TIMEOUT, () -> coordinator.send(ControlMessages.FAILURE, failure));
            } else if (fault != null) {
                reportFailure(start, ownIndex, new ZaffreException(fault, "Simulated on " + id));
            } else {
                part.scanEnd().complete(null);
                root.receiveOutput(ownIndex);
            }
        });
        CompletableFuture<Void> children =
                tree.sendStart(spec, (index, failure) -> reportFailure(start, index, failure));
        return root.retainsOutputs() ? CompletableFuture.allOf(children, part.scanEnd()) : children;
    }

    private CompletableFuture<Set<Integer>> findStragglers(StragglerSearch search) {
        Part part = partsByAttemptId.get(search.attemptId());
        if (part == null) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "The attempt has not started");
        }
        Set<Integer> own = part.scanEnd().isDone()
                ? Set.of()
                : Set.of(simulation.getRoot(search.attemptId()).findIndex(id));
        return DispatchTree.uniteWorkers(List.of(
                CompletableFuture.completedFuture(own),
                part.tree().findStragglers(Duration.ofNanos(search.timeoutNanos() / 2), search.checksStreams())));
    }

    private void reportFailure(Start start, int workerIndex, ZaffreException failure) {
        if (partsByAttemptId.containsKey(start.attemptId())) {
            coordinator.send(
                    ControlMessages.FAILURE,
                    new Failure(
                            start.attemptId(),
                            workerIndex,
                            failure.getCode(),
                            failure.getMessage(),
                            null,
                            false,
                            null));
        }
    }

    private Connection connect(SimulatedWorker peer) {
        return connectionsByPeer.compute(
                peer, (_, last) -> last != null && last.isOpen() ? last : node.connect(peer.node));
    }
}
