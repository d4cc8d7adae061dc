package dev.zaffre.transport;

import dev.zaffre.common.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tests whether a peer responds, to this node or to a worker. */
public final class LinkProbe {
    public static final RequestType<NodeAddress, Result> PROBE_LINK =
            new RequestType<>("link.probe", NodeAddress.class, Result.class);

    private static final RequestType<Empty, Empty> PING = new RequestType<>("link.ping", Empty.class, Empty.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

    public record Result(boolean reachable) {}

    private LinkProbe() {}

    public static void registerHandlers(Transport transport) {
        transport.registerSyncHandler(PING, (_, empty) -> empty);
        transport.registerHandler(PROBE_LINK, (_, address, _) -> {
            Connection connection = transport.connect(address);
            return connection.call(PING, Empty.INSTANCE, PING_TIMEOUT).handle((_, failure) -> {
                if (failure != null) {
                    // After a partition ends, TCP may wait seconds for its next retransmission.
                    transport.retireConnection(connection);
                }
                return Response.of(new Result(failure == null));
            });
        });
    }

    /** Closes those of {@code connections} on which nothing arrives within {@code timeout} of a request. Blocks. */
    public static void closeSilentConnections(List<Connection> connections, Duration timeout) {
        connections.stream()
                .map(connection -> {
                    long messageCount = connection.getReceivedMessageCount();
                    // A peer without the handler responds with an error.
                    return connection.call(PING, Empty.INSTANCE, timeout).handle((_, _) -> {
                        if (connection.getReceivedMessageCount() == messageCount) {
                            connection.close("its peer has been silent for " + timeout.toMillis() + " ms");
                        }
                        return connection;
                    });
                })
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Returns whether {@code worker} reaches {@code peer}. The future fails if {@code worker} does not respond. */
    public static CompletableFuture<Boolean> probeLink(Connection worker, NodeAddress peer) {
        return worker.call(PROBE_LINK, peer, PING_TIMEOUT.plusSeconds(1)).thenApply(Result::reachable);
    }
}
