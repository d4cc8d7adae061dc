package dev.zaffre.coordinator.cluster;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.HeartbeatResponse;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.IdleTimeout;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers that have joined this coordinator, and the failure detector.
 *
 * <p>A silent worker is first suspected, which moves the queries that can move without risk, and much later dropped.
 */
public final class Membership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

    /** Heartbeats are one interval further apart for each this many workers, up to the suspicion timeout. */
    private static final int WORKERS_PER_INTERVAL = 128;

    /** How long a dropped worker counts as absent, because it may be restarting. */
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(16);

    private final ConcurrentNavigableMap<String, WorkerSession> sessionsById = new ConcurrentSkipListMap<>();
    private final List<Consumer<WorkerSession>> lossListeners = new CopyOnWriteArrayList<>();
    private final AtomicLong version = new AtomicLong();

    /** The System.nanoTime until which a worker was or counts as absent. */
    private final AtomicLong absenceEndNanos = new AtomicLong(Long.MIN_VALUE);

    @GuardedBy("this")
    private final Set<WorkerSession> responsiveSessions = new HashSet<>();

    @GuardedBy("this")
    private DowntimeHistory downtimeHistory = new DowntimeHistory(System.nanoTime(), System.nanoTime());

    private final Predicate<String> isDrained;
    private final Predicate<String> hasDiskFailed;
    private final Duration interval;
    private final Duration suspicionTimeout;
    private final Duration leaseTimeout;
    private volatile Supplier<FinishedAttempts> finishedAttempts = () -> FinishedAttempts.NONE;

    /** {@code isDrained} and {@code hasDiskFailed} tell by its id whether a worker is to get no new work. */
    public Membership(
            Transport transport,
            Configuration configuration,
            Metrics metrics,
            Predicate<String> isDrained,
            Predicate<String> hasDiskFailed) {
        this.hasDiskFailed = hasDiskFailed;
        this.isDrained = isDrained;
        interval = configuration.get(DispatchSettings.HEARTBEAT_INTERVAL);
        suspicionTimeout = configuration.get(DispatchSettings.SUSPICION_TIMEOUT);
        leaseTimeout = configuration.get(TransportSettings.LEASE_TIMEOUT);
        transport.registerSyncHandler(ControlMessages.JOIN, this::addWorker);
        transport.registerSyncHandler(ControlMessages.HEARTBEAT, this::recordHeartbeat);
        metrics.registerGauge("zaffre_workers", "Workers that have joined this coordinator.", sessionsById::size);
    }

    /** Returns the joined workers, suspected ones included, in the order of their ids. */
    public List<WorkerSession> listWorkers() {
        return List.copyOf(sessionsById.values());
    }

    public Set<String> listUnresponsiveWorkerIds() {
        return listWorkers().stream()
                .filter(worker -> !worker.isResponsive())
                .map(WorkerSession::getId)
                .collect(Collectors.toSet());
    }

    /** Returns whether any worker is connected and not suspected. */
    public boolean hasWorkers() {
        return !sessionsById.values().stream().allMatch(WorkerSession::isLost);
    }

    /** Returns whether a worker is cut off from its peers, or was suspected or possibly restarting during the last {@code period}. */
    public boolean hasAbsenceWithin(Duration period) {
        return absenceEndNanos.get() > System.nanoTime() - period.toNanos()
                || !listUnresponsiveWorkerIds().isEmpty();
    }

    public synchronized DowntimeHistory getDowntimeHistory() {
        // A link may have broken since the last check for silence.
        sessionsById.values().forEach(this::updateAbsenceTimes);
        return downtimeHistory;
    }

    private synchronized void updateAbsenceTimes(WorkerSession session) {
        if (session.isResponsive()) {
            if (responsiveSessions.add(session)) {
                downtimeHistory = new DowntimeHistory(downtimeHistory.lastStartNanos(), System.nanoTime());
            }
        } else if (responsiveSessions.remove(session)) {
            downtimeHistory = new DowntimeHistory(System.nanoTime(), downtimeHistory.lastEndNanos());
        }
    }

    /** Returns the healthy workers, or all if none is. */
    public List<WorkerSession> listPreferredWorkers() {
        return preferHealthy(listWorkers());
    }

    public static List<WorkerSession> preferHealthy(List<WorkerSession> workers) {
        List<WorkerSession> healthyWorkers =
                workers.stream().filter(WorkerSession::isHealthy).toList();
        return healthyWorkers.isEmpty() ? workers : healthyWorkers;
    }

    /** Returns a number that grows whenever a worker joins or is dropped. */
    public long getVersion() {
        return version.get();
    }

    /** Runs {@code listener} when a worker is dropped, and repeatedly while one is suspected. */
    public void addLossListener(Consumer<WorkerSession> listener) {
        lossListeners.add(listener);
    }

    /** Sets what each response to a heartbeat reports. */
    public void setFinishedAttempts(Supplier<FinishedAttempts> source) {
        finishedAttempts = source;
    }

    private void reportIfLost(WorkerSession session) {
        updateAbsenceTimes(session);
        if (session.isLost()) {
            Duration absenceTime = session.getConnection().isOpen() ? interval : RESTART_TIMEOUT;
            absenceEndNanos.accumulateAndGet(System.nanoTime() + absenceTime.toNanos(), Math::max);
            lossListeners.forEach(listener -> listener.accept(session));
        }
    }

    private Empty addWorker(Connection connection, Join join) {
        WorkerSession session = new WorkerSession(connection, join, isDrained, hasDiskFailed);
        WorkerSession previous = sessionsById.get(session.getId());
        if (previous != null && !previous.isLost() && !previous.getAddress().equals(join.address())) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The worker at " + previous.getAddress() + " already has the id " + session.getId());
        }
        if (previous != null) {
            previous.getConnection().close("the worker joined again");
        }
        sessionsById.put(session.getId(), session);
        version.incrementAndGet();
        LOGGER.info("Worker {} joined", connection);
        IdleTimeout.start(connection, interval.dividedBy(2), leaseTimeout, silence -> {
            session.checkSilence(silence, suspicionTimeout);
            reportIfLost(session);
        });
        connection.addCloseListener(() -> {
            sessionsById.remove(session.getId(), session);
            version.incrementAndGet();
            reportIfLost(session);
            LOGGER.warn(connection.createCloseException().getMessage());
        });
        return Empty.INSTANCE;
    }

    private HeartbeatResponse recordHeartbeat(Connection connection, Heartbeat heartbeat) {
        WorkerSession session = sessionsById.get(connection.getPeer().nodeId());
        if (session == null || !session.getConnection().equals(connection)) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "This connection has not joined the coordinator");
        }
        long maxIntervalCount = Math.min(suspicionTimeout.dividedBy(interval), leaseTimeout.dividedBy(interval) / 4);
        int intervalCount = Math.clamp(maxIntervalCount, 1, 1 + sessionsById.size() / WORKERS_PER_INTERVAL);
        session.recordHeartbeat(heartbeat, interval.multipliedBy(intervalCount - 1L));
        return new HeartbeatResponse(intervalCount, finishedAttempts.get());
    }
}
