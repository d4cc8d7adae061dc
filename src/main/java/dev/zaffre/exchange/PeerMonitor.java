package dev.zaffre.exchange;

import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Closes connections that running queries send on when the peer stops answering. The coordinator's heartbeats cannot see
 * a partition between two workers, and TCP would take minutes to report it.
 */
public final class PeerMonitor {
    private static final long PING_INTERVAL_MILLIS = 250;

    private final Map<Connection, Integer> userCounts = new ConcurrentHashMap<>();
    private final Duration timeout;

    public PeerMonitor(Transport transport, Duration timeout) {
        this.timeout = timeout;
        var _ = transport
                .getScheduler()
                .scheduleWithFixedDelay(
                        () -> userCounts.keySet().forEach(this::ping),
                        PING_INTERVAL_MILLIS,
                        PING_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    /** Runs {@code onLoss} if {@code connection} is lost before the returned action runs. */
    public Runnable watch(Connection connection, Runnable onLoss) {
        userCounts.merge(connection, 1, Integer::sum);
        connection.addCloseListener(onLoss);
        return () -> {
            connection.removeCloseListener(onLoss);
            userCounts.computeIfPresent(connection, (_, count) -> count == 1 ? null : count - 1);
        };
    }

    private void ping(Connection connection) {
        long messageCount = connection.getReceivedMessageCount();
        var _ = connection.call(StreamMessages.PING, Empty.INSTANCE, timeout).exceptionally(_ -> {
            // An overloaded peer answers late, but keeps sending credits and the responses to earlier pings.
            if (connection.getReceivedMessageCount() == messageCount) {
                connection.close("no response to a ping within " + timeout.toMillis() + " ms");
            }
            return Empty.INSTANCE;
        });
    }
}
