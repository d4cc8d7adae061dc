package dev.zaffre.worker;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Failure;
import dev.zaffre.exchange.PeerMonitor;
import dev.zaffre.transport.Connection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections that one attempt sends on, and its failure report. They are watched until the release, not only until
 * the tasks end, because a connection that breaks may take the last frames with it. Thread-safe.
 */
final class AttemptPeers {
    private static final Logger LOGGER = LoggerFactory.getLogger(AttemptPeers.class);

    private record Watch(Connection connection, Runnable unwatchAction) {}

    private final String attemptId;
    private final Connection coordinator;
    private final PeerMonitor monitor;
    private final Map<NodeAddress, Watch> watches = new ConcurrentHashMap<>();
    private final Set<Integer> reportedWorkers = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    AttemptPeers(String attemptId, Connection coordinator, PeerMonitor monitor) {
        this.attemptId = attemptId;
        this.coordinator = coordinator;
        this.monitor = monitor;
    }

    Connection getCoordinator() {
        return coordinator;
    }

    /** Returns the same connection for each call, so that frames are never silently lost between two. */
    Connection getConnection(int workerIndex, NodeAddress address, Function<NodeAddress, Connection> connector) {
        Watch watch = watches.computeIfAbsent(address, _ -> {
            Connection peer = connector.apply(address);
            return new Watch(
                    peer,
                    monitor.watch(
                            peer,
                            () -> reportSuspicion(workerIndex, address),
                            () -> reportFailure(workerIndex, peer.createCloseException(), address)));
        });
        if (closed) {
            watch.unwatchAction().run();
        }
        return watch.connection();
    }

    /** Tells the coordinator about the first failure of {@code workerIndex} before the release. */
    void reportFailure(int workerIndex, ZaffreException failure, @Nullable NodeAddress unreachablePeer) {
        if (!closed
                && reportedWorkers.size() < ControlMessages.MAX_FAILURE_REPORT_COUNT
                && reportedWorkers.add(workerIndex)) {
            if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOGGER.error("A task of {} failed", attemptId, failure);
            }
            coordinator.send(
                    ControlMessages.FAILURE,
                    new Failure(
                            attemptId,
                            workerIndex,
                            failure.getCode(),
                            failure.getMessage(),
                            unreachablePeer,
                            false,
                            failure.getSqlState().getCode()));
        }
    }

    void close() {
        closed = true;
        watches.values().forEach(watch -> watch.unwatchAction().run());
    }

    private void reportSuspicion(int workerIndex, NodeAddress address) {
        String message = "The worker at " + address + " does not respond to another worker";
        coordinator.send(
                ControlMessages.FAILURE,
                new Failure(attemptId, workerIndex, ErrorCode.WORKER_LOST, message, address, true, null));
    }
}
