package dev.zaffre.transport;

import dev.zaffre.common.NodeAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks a worker whether it can reach another one. */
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

    /** Returns whether {@code worker} reaches {@code peer}. The future fails if {@code worker} does not respond. */
    public static CompletableFuture<Boolean> probeLink(Connection worker, NodeAddress peer) {
        return worker.call(PROBE_LINK, peer, PING_TIMEOUT.plusSeconds(1)).thenApply(Result::reachable);
    }
}
