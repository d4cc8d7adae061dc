package dev.zaffre.transport;

import dev.zaffre.common.NodeAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The open connections of a node. One periodic sweep closes the unused ones, so that none needs a timer. Only the end
 * that opened a connection closes it; the other end sends a keep-alive message in each sweep while it holds a silent
 * one. Thread-safe.
 */
final class ConnectionRegistry {
    static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);
    static final int MAX_IDLE_SWEEP_COUNT = 5;

    private final Set<Connection> inboundConnections = ConcurrentHashMap.newKeySet();
    private final Map<NodeAddress, Connection> outboundConnections = new ConcurrentHashMap<>();

    private final Set<Connection> retiredConnections = ConcurrentHashMap.newKeySet();

    /** Returns the open connection to {@code address}, which is then safe from the next sweeps, or a new one. */
    Connection getOrConnect(NodeAddress address, Function<NodeAddress, Connection> connector) {
        Connection cached = outboundConnections.get(address);
        if (cached != null && cached.tryMarkUsed()) {
            return cached;
        }
        return outboundConnections.compute(
                address, (_, current) -> current != null && current.tryMarkUsed() ? current : connector.apply(address));
    }

    void retireOutbound(Connection connection) {
        if (outboundConnections.values().remove(connection)) {
            retiredConnections.add(connection);
        }
    }

    void addInbound(Connection connection) {
        inboundConnections.add(connection);
    }

    void removeInbound(Connection connection) {
        inboundConnections.remove(connection);
    }

    long countOpen() {
        return inboundConnections.size()
                + outboundConnections.values().stream()
                        .filter(Connection::isOpen)
                        .count();
    }

    List<Connection> listEstablished() {
        return Stream.of(inboundConnections, outboundConnections.values(), retiredConnections)
                .flatMap(Collection::stream)
                .filter(connection -> connection.isOpen() && connection.wasEstablished())
                .toList();
    }

    void sweepConnections() {
        retiredConnections.forEach(connection -> connection.closeIfIdle(MAX_IDLE_SWEEP_COUNT));
        retiredConnections.removeIf(connection -> !connection.isOpen());
        inboundConnections.forEach(Connection::sendKeepAliveIfHeld);
        outboundConnections.forEach((address, connection) -> {
            connection.closeIfIdle(MAX_IDLE_SWEEP_COUNT);
            if (!connection.isOpen()) {
                outboundConnections.remove(address, connection);
            }
        });
    }

    void closeAll(String reason) {
        retiredConnections.forEach(connection -> connection.close(reason));
        inboundConnections.forEach(connection -> connection.close(reason));
        outboundConnections.values().forEach(connection -> connection.close(reason));
    }
}
