package dev.zaffre.worker;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.table.WorkerStorage;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.IdleTimeout;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a worker joined to one coordinator: it sends heartbeats, and joins again after any failure. */
final class CoordinatorLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorLink.class);

    private final NodeAddress address;
    private final Transport transport;
    private final WorkerStorage storage;
    private final AttemptRegistry attempts;
    private final Supplier<Heartbeat> heartbeats;
    private final Supplier<Join> join;
    private final Duration interval;
    private final Duration contactTimeout;
    private final Duration leaseTimeout;
    private volatile @Nullable Connection joinedConnection;
    private volatile String lastFailureMessage = "";

    CoordinatorLink(
            NodeAddress address,
            Transport transport,
            WorkerStorage storage,
            AttemptRegistry attempts,
            Supplier<Heartbeat> heartbeats,
            Supplier<Join> join,
            Configuration configuration) {
        this.address = address;
        this.transport = transport;
        this.storage = storage;
        this.attempts = attempts;
        this.heartbeats = heartbeats;
        this.join = join;
        interval = configuration.get(DispatchSettings.HEARTBEAT_INTERVAL);
        contactTimeout = DispatchSettings.computeContactTimeout(configuration);
        leaseTimeout = configuration.get(TransportSettings.LEASE_TIMEOUT);
    }

    /** Joins, and joins again whenever the connection closes, until the transport does. */
    void start() {
        Connection connection = transport.connect(address);
        connection.addCloseListener(() -> scheduleRestart(connection));
        HeartbeatSender sender = new HeartbeatSender(
                connection,
                heartbeats,
                finished -> attempts.removeFinishedAttempts(connection.getPeer().incarnation(), finished),
                interval);
        IdleTimeout.start(connection, interval, leaseTimeout, silence -> {
            if (connection.equals(joinedConnection)) {
                sender.countInterval(silence);
                attempts.recordContact(connection, silence.compareTo(contactTimeout) < 0);
            }
        });
        // The coordinator learns which files the worker holds before it may send work.
        var _ = storage.connect(connection)
                .thenRun(() -> attempts.addCoordinator(connection))
                .thenCompose(_ -> connection.call(ControlMessages.JOIN, join.get(), leaseTimeout))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        connection.close(ZaffreException.from(failure).getMessage());
                        return;
                    }
                    joinedConnection = connection;
                    lastFailureMessage = "";
                    LOGGER.info("Joined the coordinator {}", connection);
                });
    }

    boolean isJoined() {
        return findJoinedConnection().isPresent();
    }

    Optional<Connection> findJoinedConnection() {
        return Optional.ofNullable(joinedConnection).filter(Connection::isOpen);
    }

    private void scheduleRestart(Connection closedConnection) {
        String message = closedConnection.createCloseException().getMessage();
        if (!message.equals(lastFailureMessage)) {
            lastFailureMessage = message;
            LOGGER.warn("Not joined to the coordinator at {}: {}", address, message);
        }
        if (!transport.isClosed()) {
            var _ = transport.getScheduler().schedule(this::start, interval.toNanos(), TimeUnit.NANOSECONDS);
        }
    }
}
