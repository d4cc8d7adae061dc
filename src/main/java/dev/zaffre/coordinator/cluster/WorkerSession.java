package dev.zaffre.coordinator.cluster;

import dev.zaffre.common.EventClock;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.AttemptId;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.ControlMessages.Join;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.LinkProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One worker process, for as long as its connection to this coordinator lasts. */
public final class WorkerSession {
    private static final int DELAY_FACTOR = 3;
    /** Applied at each tick with a message. */
    private static final double DELAY_DECAY = 0.98;

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    /** Two of the ticks in which a worker counts its coordinator's silence. */
    private static final Duration EVICTION_DELAY = Duration.ofMillis(400);

    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MIN_AGE_DIFFERENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Connection connection;
    private final Join join;
    private final Predicate<String> isDrained;
    private final Predicate<String> hasDiskFailed;
    private final long joinedNanos;
    private final EventClock clock;
    private final Duration contactTimeout;
    /** The workers that this one cannot exchange rows with, each with the time of the first report. */
    private final Map<WorkerSession, Long> brokenLinks = new ConcurrentHashMap<>();

    private long skippedNanos;
    private long silentNanos;
    private long recentDelayNanos;
    private volatile boolean suspect;
    private volatile boolean warmingUp;
    /** The join or the end of the warm-up, which can outlast the slow start. */
    private volatile long readyNanos;

    private volatile Heartbeat heartbeat = Heartbeat.IDLE;

    /** The last probe of this worker by a third one, after a link broke. */
    private volatile CompletableFuture<?> indirectProbe = CompletableFuture.completedFuture(null);

    public WorkerSession(
            Connection connection,
            Join join,
            EventClock clock,
            Duration contactTimeout,
            Predicate<String> isDrained,
            Predicate<String> hasDiskFailed) {
        this.hasDiskFailed = hasDiskFailed;
        this.isDrained = isDrained;
        this.connection = connection;
        this.join = join;
        this.clock = clock;
        this.contactTimeout = contactTimeout;
        joinedNanos = clock.getNanos();
        readyNanos = joinedNanos;
        warmingUp = join.warmingUp();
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
        return heartbeat.memoryPressure() ? 1 : join.threadCount();
    }

    /** Returns whether the worker should get work that another could do. */
    public boolean isHealthy() {
        return getState() == WorkerSummary.State.ACTIVE;
    }

    public boolean isWarmingUp() {
        return warmingUp;
    }

    public WorkerSummary createSummary() {
        return new WorkerSummary(
                getId(),
                getAddress().toString(),
                getState(),
                join.threadCount(),
                heartbeat.taskCount(),
                heartbeat.memoryBytes(),
                getMemoryLimit());
    }

    /** Returns whether the worker is neither lost nor cut off from other workers. */
    public boolean isResponsive() {
        return !isLost()
                && (brokenLinks.isEmpty() || brokenLinks.keySet().stream().noneMatch(this::isCauseOfBrokenLinkTo));
    }

    /** Returns whether the link to one of {@code peers} has been broken since {@code sinceNanos}. */
    public boolean hasBrokenLink(List<WorkerSession> peers, long sinceNanos) {
        return brokenLinks.entrySet().stream()
                .anyMatch(link -> sinceNanos - link.getValue() > 0 && peers.contains(link.getKey()));
    }

    /** Records that two workers that both answer this coordinator cannot reach each other. One of them is avoided until a probe succeeds. */
    public void recordBrokenLink(WorkerSession peer) {
        if (!peer.isLost() && !peer.equals(this)) {
            peer.brokenLinks.putIfAbsent(this, clock.getNanos());
            if (brokenLinks.putIfAbsent(peer, clock.getNanos()) == null) {
                var _ = clock.schedule(PROBE_INTERVAL, () -> probeLink(peer));
            }
        }
    }

    /**
     * Records a broken link. If neither end has another, one of {@code members} probes both, so that a retry does not need a
     * second timeout to find the end that is cut off. The future completes with the first of those probes.
     */
    public CompletableFuture<?> diagnoseBrokenLink(WorkerSession peer, List<WorkerSession> members) {
        if (brokenLinks.isEmpty() && peer.brokenLinks.isEmpty() && !peer.isLost()) {
            members.stream()
                    .filter(member -> member.isResponsive() && !member.equals(this) && !member.equals(peer))
                    .findFirst()
                    .ifPresent(prober -> {
                        startIndirectProbe(prober);
                        peer.startIndirectProbe(prober);
                    });
        }
        recordBrokenLink(peer);
        return CompletableFuture.anyOf(indirectProbe, peer.indirectProbe);
    }

    private void startIndirectProbe(WorkerSession prober) {
        indirectProbe = LinkProbe.probeLink(prober.connection, getAddress()).thenAccept(isReachable -> {
            if (!isReachable) {
                prober.recordBrokenLink(this);
            }
        });
    }

    private void probeLink(WorkerSession peer) {
        var _ = LinkProbe.probeLink(connection, peer.getAddress())
                .exceptionally(_ -> false)
                .thenAccept(isReachable -> {
                    if (isReachable || !connection.isOpen() || !brokenLinks.containsKey(peer)) {
                        brokenLinks.remove(peer);
                        peer.brokenLinks.remove(this);
                    } else {
                        var _ = clock.schedule(PROBE_INTERVAL, () -> probeLink(peer));
                    }
                });
    }

    /** Returns whether the worker has announced its shutdown. */
    public boolean isStopping() {
        return heartbeat.stopping();
    }

    public long getScanLatencyNanos() {
        return heartbeat.scanLatencyNanos();
    }

    /** Returns null unless the worker has looked up rows of {@code tableName}. */
    public @Nullable Integer findLookupMissPercentage(String tableName) {
        return heartbeat.lookupMissPercentages().get(tableName);
    }

    /** Returns the median of {@code measure} over {@code workers}, or 0 if there is none. */
    public static long computeMedian(List<WorkerSession> workers, ToLongFunction<WorkerSession> measure) {
        long[] values = workers.stream().mapToLong(measure).sorted().toArray();
        return values.length == 0 ? 0 : values[(values.length - 1) / 2];
    }

    public long getJoinNanos() {
        return joinedNanos;
    }

    /**
     * Returns the share of its work, from 0 to 1, that this worker should take while another could do it. A worker that
     * joins well after {@code typicalJoinNanos} has cold code and caches, and a full share would queue every query.
     */
    public double getShare(long typicalJoinNanos, long nowNanos) {
        if (joinedNanos - typicalJoinNanos < MIN_AGE_DIFFERENCE_NANOS) {
            return 1;
        }
        double progress = Math.min(1, (double) (nowNanos - readyNanos) / SLOW_START_NANOS);
        return progress * progress;
    }

    /** Returns whether the worker is dropped or suspected. */
    public boolean isLost() {
        return suspect || !connection.isOpen();
    }

    /**
     * Ends an attempt on this worker alone, and returns its usage. A worker that does not receive the request receives no later
     * message either, so it has freed the memory by itself after the contact timeout. Its usage is then missing.
     */
    public CompletableFuture<Usage> releaseAttempt(String attemptId) {
        CompletableFuture<Usage> usage = connection
                .call(DispatchTree.DIRECT_RELEASE, new AttemptId(attemptId), ControlMessages.CALL_TIMEOUT)
                .exceptionally(_ -> Usage.MISSING);
        completeIfLost(usage, contactTimeout.plus(EVICTION_DELAY));
        return usage;
    }

    private void completeIfLost(CompletableFuture<Usage> usage, Duration delay) {
        clock.runOnTimeout(usage, delay, () -> {
            if (isLost()) {
                usage.complete(Usage.MISSING);
            } else {
                completeIfLost(usage, EVICTION_DELAY);
            }
        });
    }

    /** {@code skippedTime} is how long the worker may now omit heartbeats. It does not count as silence. */
    void recordHeartbeat(Heartbeat latest, Duration skippedTime) {
        heartbeat = latest;
        if (warmingUp) {
            readyNanos = clock.getNanos();
        }
        warmingUp = latest.warmingUp();
        skippedNanos = skippedTime.toNanos();
    }

    /** Suspects the worker after {@code timeout}, or later if it has recently been late without being suspected, or earlier as a part of {@code outages}. */
    void checkSilence(Duration silence, Duration timeout, SharedOutages outages) {
        brokenLinks.keySet().removeIf(WorkerSession::isLost);
        if (silence.isZero()) {
            // An overloaded worker has many delays just below the timeout. A paused one has one far above it.
            recentDelayNanos = Math.max(suspect ? 0 : silentNanos, (long) (recentDelayNanos * DELAY_DECAY));
        }
        silentNanos = silence.toNanos() - skippedNanos;
        long nowNanos = clock.getNanos();
        if (silentNanos > Math.max(timeout.toNanos(), DELAY_FACTOR * recentDelayNanos)) {
            outages.recordSuspicion(nowNanos, silentNanos);
            suspect = true;
        } else {
            suspect = outages.includesWorker(nowNanos - silence.toNanos(), silentNanos);
        }
    }

    private WorkerSummary.State getState() {
        if (!isResponsive() || hasDiskFailed.test(getId())) {
            return WorkerSummary.State.SUSPECT;
        }
        if (heartbeat.stopping()) {
            return WorkerSummary.State.STOPPING;
        }
        if (isDrained.test(getId())) {
            return WorkerSummary.State.DRAINED;
        }
        return warmingUp ? WorkerSummary.State.WARMING_UP : WorkerSummary.State.ACTIVE;
    }

    private int countUnansweredLinks() {
        return brokenLinks.size() + (indirectProbe.isDone() ? 0 : 1);
    }

    /** A worker that is cut off from the others has a broken link to each of them, and they have one each. */
    private boolean isCauseOfBrokenLinkTo(WorkerSession peer) {
        int difference = countUnansweredLinks() - peer.countUnansweredLinks();
        return !peer.isLost() && (difference > 0 || (difference == 0 && getId().compareTo(peer.getId()) > 0));
    }
}
