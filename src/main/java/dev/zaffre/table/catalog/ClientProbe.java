package dev.zaffre.table.catalog;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/**
 * Verifies that the client of a change still runs. A commit probes after it has read the table version that it replaces, so
 * it never replaces one that was confirmed after the client ended. An open connection does not show that: a close can be lost.
 */
public final class ClientProbe {
    /** To a client. It needs no handler, because the error for an unknown request is a response too. */
    public static final RequestType<Empty, Empty> PROBE_CLIENT =
            new RequestType<>("storage.probe_client", Empty.class, Empty.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private ClientProbe() {}

    /** Blocks until {@code client} has responded, and throws BUSY if it does not. */
    static void requireResponse(Connection client) {
        try {
            client.call(PROBE_CLIENT, Empty.INSTANCE, TIMEOUT).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TransportException cause) {
                throw new ZaffreException(
                        ErrorCode.BUSY,
                        "The change was aborted because its client did not respond; repeat it. " + cause.getMessage(),
                        e);
            }
        }
    }
}
