package dev.zaffre.coordinator.cluster;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** One worker process, for as long as its connection to this coordinator lasts. */
public final class WorkerSession {
    private static final int DELAY_FACTOR = 3;
    /** Applied at each tick with a message. */
    private static final double DELAY_DECAY = 0.98;

    private final Connection connection;
    private final Join join;
    private final Predicate<String> isDrained;
    private final Set<Runnable> suspicionListeners = ConcurrentHashMap.newKeySet();
    private long silentNanos;
    private long recentDelayNanos;
    private volatile long avoidedUntilNanos = System.nanoTime();
    private volatile boolean suspect;
    private volatile boolean memoryPressure;

    WorkerSession(Connection connection, Join join, Predicate<String> isDrained) {
        this.isDrained = isDrained;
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
        return memoryPressure ? 1 : join.threadCount();
    }

    /** Returns whether the worker should get work that another could do. */
    public boolean isHealthy() {
        return isResponsive() && !isDrained.test(getId());
    }

    boolean isResponsive() {
        return !isLost() && System.nanoTime() - avoidedUntilNanos >= 0;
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

    /** Returns whether the worker is dropped or suspected. */
    public boolean isLost() {
        return suspect || !connection.isOpen();
    }

    void setMemoryPressure(boolean hasPressure) {
        memoryPressure = hasPressure;
    }

    /** Suspects the worker after {@code timeout}, or later if it has recently been late without being suspected. */
    void checkSilence(Duration silence, Duration timeout) {
        if (silence.isZero()) {
            // An overloaded worker has many delays just below the timeout. A paused one has one far above it.
            recentDelayNanos = Math.max(suspect ? 0 : silentNanos, (long) (recentDelayNanos * DELAY_DECAY));
        }
        silentNanos = silence.toNanos();
        suspect = silentNanos > Math.max(timeout.toNanos(), DELAY_FACTOR * recentDelayNanos);
        if (suspect) {
            suspicionListeners.forEach(Runnable::run);
        }
    }
}
