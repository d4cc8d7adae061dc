package dev.zaffre.exchange;

import dev.zaffre.common.Timers;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Suspects the connections that running queries send on when the peer stops answering, and closes them after the lease
 * timeout, so that a shorter pause loses no frame. The coordinator's heartbeats cannot see
 * a partition between two workers, and TCP would take minutes to report it. Only a connection that stays silent while
 * it is in use is pinged, so short queries and flowing streams cause no messages.
 */
public final class PeerMonitor {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final int SILENT_TICKS_BEFORE_PING = 2;
    private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int LONG_TIMEOUT_FACTOR = 3;

    /** After this time without use, the route to a peer may have to be set up again. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** A connection from its first use until it is idle. The timer alone changes the silence. */
    private static final class Activity {
        final long firstUseNanos = System.nanoTime();
        volatile long lastUseNanos = firstUseNanos;
        long messageCount = -1;
        Duration silence = Duration.ZERO;
        boolean isSuspected;
    }

    private record Watch(Connection connection, CompletableFuture<Void> suspicion) {}

    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
    private final Map<Connection, Activity> activities = new ConcurrentHashMap<>();
    private final Transport transport;
    private final Duration minTimeout;
    private final Duration longTimeout;
    private final Duration closeTimeout;
    private volatile long lastTimeoutNanos = System.nanoTime() - BACKOFF_NANOS;

    public PeerMonitor(Transport transport, Duration minTimeout, Duration leaseTimeout) {
        this.transport = transport;
        this.minTimeout = Collections.max(List.of(minTimeout, TICK.multipliedBy(2L * SILENT_TICKS_BEFORE_PING)));
        longTimeout = this.minTimeout.multipliedBy(LONG_TIMEOUT_FACTOR);
        closeTimeout = Collections.max(List.of(longTimeout, leaseTimeout));
        Timers.scheduleRepeatedly(transport.getScheduler(), TICK, this::countTick);
    }

    /** Runs {@code onSuspicion} and {@code onLoss} at most once each, until the returned action runs, which it may repeatedly. */
    public Runnable watch(Connection connection, Runnable onSuspicion, Runnable onLoss) {
        var _ = recordUse(connection);
        Watch watch = new Watch(connection, new CompletableFuture<>());
        var _ = watch.suspicion().thenRun(onSuspicion);
        watches.add(watch);
        connection.addCloseListener(onLoss);
        return () -> {
            connection.removeCloseListener(onLoss);
            watches.remove(watch);
        };
    }

    private Activity recordUse(Connection connection) {
        Activity activity = activities.computeIfAbsent(connection, _ -> new Activity());
        activity.lastUseNanos = System.nanoTime();
        return activity;
    }

    private void countTick() {
        Set<Connection> watched = new HashSet<>();
        watches.forEach(watch -> watched.add(watch.connection()));
        // A suspected connection is closed also if its attempts have ended.
        activities.forEach((connection, activity) -> {
            if (activity.isSuspected && connection.isOpen()) {
                watched.add(connection);
            }
        });
        watched.forEach(connection -> checkSilence(connection, recordUse(connection)));
        activities.forEach((connection, activity) -> {
            if (System.nanoTime() - activity.lastUseNanos > IDLE_NANOS) {
                activities.remove(connection);
            } else if (!watched.contains(connection)) {
                activity.messageCount = -1;
            }
        });
    }

    private void checkSilence(Connection connection, Activity activity) {
        long messageCount = connection.getReceivedMessageCount();
        activity.silence = messageCount == activity.messageCount ? activity.silence.plus(TICK) : Duration.ZERO;
        activity.messageCount = messageCount;
        activity.isSuspected &= !activity.silence.isZero();
        if (activity.silence.equals(TICK.multipliedBy(SILENT_TICKS_BEFORE_PING))) {
            var _ = connection.call(StreamMessages.PING, Empty.INSTANCE, closeTimeout);
        } else if (activity.silence
                        .minus(TICK.multipliedBy(SILENT_TICKS_BEFORE_PING))
                        .compareTo(closeTimeout)
                > 0) {
            connection.close("no response to a ping within " + closeTimeout.toMillis() + " ms");
        } else if (activity.isSuspected || activity.silence.compareTo(getTimeout(activity)) >= 0) {
            activity.isSuspected = true;
            // After a partition ends, TCP may wait seconds for its next retransmission.
            transport.retireConnection(connection);
            lastTimeoutNanos = System.nanoTime();
            watches.stream()
                    .filter(watch -> watch.connection().equals(connection))
                    .forEach(watch -> watch.suspicion().complete(null));
        }
    }

    /**
     * The first packets on a new or idle connection can take seconds. And a recent timeout may have been overload, which
     * the restarted queries make worse.
     */
    private Duration getTimeout(Activity activity) {
        long nowNanos = System.nanoTime();
        return nowNanos - activity.firstUseNanos < longTimeout.toNanos() || nowNanos - lastTimeoutNanos < BACKOFF_NANOS
                ? longTimeout
                : minTimeout;
    }
}
