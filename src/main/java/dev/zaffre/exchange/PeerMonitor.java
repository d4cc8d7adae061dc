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
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int BACKOFF_FACTOR = 3;

    private final Map<Connection, Integer> userCounts = new ConcurrentHashMap<>();
    private final Duration minTimeout;
    private volatile long lastTimeoutNanos = System.nanoTime() - BACKOFF_NANOS;

    public PeerMonitor(Transport transport, Duration minTimeout) {
        this.minTimeout = minTimeout;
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
        Duration timeout = getTimeout();
        var _ = connection.call(StreamMessages.PING, Empty.INSTANCE, timeout).exceptionally(_ -> {
            // An overloaded peer answers late, but keeps sending credits and the responses to earlier pings.
            if (connection.getReceivedMessageCount() == messageCount && connection.isOpen()) {
                lastTimeoutNanos = System.nanoTime();
                connection.close("no response to a ping within " + timeout.toMillis() + " ms");
            }
            return Empty.INSTANCE;
        });
    }

    /** A recent timeout may have been overload, which the restarted queries make worse, so the next one is longer. */
    private Duration getTimeout() {
        return System.nanoTime() - lastTimeoutNanos < BACKOFF_NANOS
                ? minTimeout.multipliedBy(BACKOFF_FACTOR)
                : minTimeout;
    }
}
