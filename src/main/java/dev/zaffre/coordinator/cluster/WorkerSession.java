package dev.zaffre.coordinator.cluster;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One worker process, for as long as its connection to this coordinator lasts. */
public final class WorkerSession {
    private static final int DELAY_FACTOR = 3;
    /** Applied at each heartbeat. */
    private static final double DELAY_DECAY = 0.98;

    private final Connection connection;
    private final Join join;
    private final Set<Runnable> suspicionListeners = ConcurrentHashMap.newKeySet();
    private long silentNanos;
    private long recentDelayNanos;
    private volatile long avoidedUntilNanos = System.nanoTime();
    private volatile boolean suspect;
    private volatile boolean crowded;

    WorkerSession(Connection connection, Join join) {
        this.connection = connection;
        this.join = join;
    }

    public String getId() {
        return connection.getPeer().nodeId();
    }

    public Connection getConnection() {
        return connection;
    }

    public NodeAddress getAddress() {
        return join.address();
    }

    public long getMemoryLimit() {
        return join.memoryLimit();
    }

    /** Returns how many tasks of one fragment are useful on this worker now. */
    public int getParallelism() {
        return crowded ? 1 : join.threadCount();
    }

    /** Returns whether the worker should get work that another could do. */
    public boolean isHealthy() {
        return !suspect && System.nanoTime() - avoidedUntilNanos >= 0 && connection.isOpen();
    }

    /** Keeps work away from a worker that answers this coordinator, but that another worker cannot reach. */
    public void avoidFor(Duration duration) {
        avoidedUntilNanos = System.nanoTime() + duration.toNanos();
    }

    /** Runs {@code listener} repeatedly while the worker is silent for longer than the suspicion timeout. */
    public void addSuspicionListener(Runnable listener) {
        suspicionListeners.add(listener);
    }

    public void removeSuspicionListener(Runnable listener) {
        suspicionListeners.remove(listener);
    }

    /** Returns the silence at which this worker is suspected, which grows while its heartbeats come late. */
    long getSuspicionNanos(long minimumNanos) {
        return Math.max(minimumNanos, DELAY_FACTOR * recentDelayNanos);
    }

    void recordHeartbeat(boolean isCrowded) {
        // An overloaded worker has many delays just below the timeout. A paused one has one far above it.
        recentDelayNanos = Math.max(suspect ? 0 : silentNanos, (long) (recentDelayNanos * DELAY_DECAY));
        crowded = isCrowded;
        silentNanos = 0;
        suspect = false;
    }

    /** Adds to the silence and returns it. It is called on the connection's thread, as is {@link #recordHeartbeat}. */
    long addSilence(long nanos) {
        silentNanos += nanos;
        return silentNanos;
    }

    void markSuspect() {
        suspect = true;
        suspicionListeners.forEach(Runnable::run);
    }
}
