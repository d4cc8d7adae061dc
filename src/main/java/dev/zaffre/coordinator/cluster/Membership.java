package dev.zaffre.coordinator.cluster;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.SystemClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.HeartbeatResponse;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.HandlerRegistry;
import dev.zaffre.transport.IdleTimeout;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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

    private final ConcurrentNavigableMap<String, WorkerSession> sessionsById = new ConcurrentSkipListMap<>();
    private final List<Consumer<WorkerSession>> stateListeners = new CopyOnWriteArrayList<>();
    private final AtomicLong version = new AtomicLong();

    private final List<Consumer<WorkerSession>> joinListeners = new CopyOnWriteArrayList<>();
    private final Predicate<String> isDrained;
    private final Predicate<String> hasDiskFailed;
    private final EventClock clock;
    private final SharedOutages outages;
    private final Duration interval;
    private final Duration suspicionTimeout;
    private final Duration maxHeartbeatPeriod;
    private final Duration contactTimeout;
    private final Duration leaseTimeout;
    private volatile BiConsumer<String, String> crashListener = (_, _) -> {};
    private volatile Supplier<FinishedAttempts> finishedAttempts = () -> FinishedAttempts.NONE;

    /** {@code isDrained} and {@code hasDiskFailed} tell by its id whether a worker is to get no new work. */
    public Membership(
            Transport transport,
            Configuration configuration,
            Metrics metrics,
            Predicate<String> isDrained,
            Predicate<String> hasDiskFailed) {
        this(transport, SystemClock.INSTANCE, configuration, metrics, isDrained, hasDiskFailed);
    }

    public Membership(
            HandlerRegistry transport,
            EventClock clock,
            Configuration configuration,
            Metrics metrics,
            Predicate<String> isDrained,
            Predicate<String> hasDiskFailed) {
        this.clock = clock;
        this.hasDiskFailed = hasDiskFailed;
        this.isDrained = isDrained;
        interval = configuration.get(DispatchSettings.HEARTBEAT_INTERVAL);
        outages = new SharedOutages(interval, clock.getNanos());
        suspicionTimeout = configuration.get(DispatchSettings.SUSPICION_TIMEOUT);
        maxHeartbeatPeriod = DispatchSettings.computeMaxHeartbeatPeriod(configuration);
        contactTimeout = DispatchSettings.computeContactTimeout(configuration);
        leaseTimeout = configuration.get(TransportSettings.LEASE_TIMEOUT);
        transport.registerSyncHandler(ControlMessages.JOIN, this::addWorker);
        transport.registerSyncHandler(ControlMessages.HEARTBEAT, this::recordHeartbeat);
        transport.registerSyncHandler(CrashReport.REQUEST, (worker, report) -> {
            LOGGER.warn("Worker {} has crashed in attempt {}", worker, report.attemptId());
            crashListener.accept(worker.getPeer().nodeId(), report.attemptId());
            return Empty.INSTANCE;
        });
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

    /** Records that {@code workerId} cannot reach the worker at {@code peerAddress}, if both have joined. */
    public void recordBrokenLink(String workerId, NodeAddress peerAddress) {
        WorkerSession worker = sessionsById.get(workerId);
        if (worker != null) {
            sessionsById.values().stream()
                    .filter(peer -> peer.getAddress().equals(peerAddress))
                    .forEach(worker::recordBrokenLink);
        }
    }

    /** Returns whether any worker is connected and not suspected. */
    public boolean hasWorkers() {
        return !sessionsById.values().stream().allMatch(WorkerSession::isLost);
    }

    /** Returns whether at most a tenth of the joined workers run their synthetic warm-up. */
    public boolean areWorkersWarm() {
        List<WorkerSession> workers = listWorkers();
        return 10 * workers.stream().filter(WorkerSession::isWarmingUp).count() <= workers.size();
    }

    /** Reports each join, absence, return and crash to {@code health}. {@code getRack} takes the id of a worker that has just joined. */
    public void trackHealth(WorkerHealth health, UnaryOperator<String> getRack) {
        crashListener = health::recordCrash;
        joinListeners.add(worker -> health.recordJoin(worker.getId(), getRack.apply(worker.getId())));
        stateListeners.addFirst(worker -> health.recordState(worker.getId(), worker.isResponsive()));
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

    public void addJoinListener(Consumer<WorkerSession> listener) {
        joinListeners.add(listener);
    }

    /** Runs {@code listener} when a worker is dropped, and repeatedly while one is suspected or stopping. */
    public void addLossListener(Consumer<WorkerSession> listener) {
        stateListeners.add(worker -> {
            if (worker.isLost() || worker.isStopping()) {
                listener.accept(worker);
            }
        });
    }

    /** Sets what each response to a heartbeat reports. */
    public void setFinishedAttempts(Supplier<FinishedAttempts> source) {
        finishedAttempts = source;
    }

    private void reportState(WorkerSession session) {
        stateListeners.forEach(listener -> listener.accept(session));
    }

    private Empty addWorker(Connection connection, Join join) {
        WorkerSession session = new WorkerSession(connection, join, clock, contactTimeout, isDrained, hasDiskFailed);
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
        joinListeners.forEach(listener -> listener.accept(session));
        LOGGER.info("Worker {} joined", connection);
        IdleTimeout.start(connection, interval.dividedBy(2), leaseTimeout, silence -> {
            session.checkSilence(silence, suspicionTimeout, outages);
            reportState(session);
        });
        connection.addCloseListener(() -> {
            sessionsById.remove(session.getId(), session);
            version.incrementAndGet();
            reportState(session);
            LOGGER.warn(connection.createCloseException().getMessage());
        });
        return Empty.INSTANCE;
    }

    private HeartbeatResponse recordHeartbeat(Connection connection, Heartbeat heartbeat) {
        WorkerSession session = sessionsById.get(connection.getPeer().nodeId());
        if (session == null || !session.getConnection().equals(connection)) {
            throw new ZaffreException(ErrorCode.WORKER_LOST, "This connection has not joined the coordinator");
        }
        long maxIntervalCount = maxHeartbeatPeriod.dividedBy(interval);
        int intervalCount = Math.clamp(maxIntervalCount, 1, 1 + sessionsById.size() / WORKERS_PER_INTERVAL);
        session.recordHeartbeat(heartbeat, interval.multipliedBy(intervalCount - 1L));
        return new HeartbeatResponse(intervalCount, finishedAttempts.get());
    }
}
