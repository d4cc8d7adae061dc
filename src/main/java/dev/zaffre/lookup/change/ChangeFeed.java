package dev.zaffre.lookup.change;

import com.google.common.util.concurrent.RateLimiter;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.Ages;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.Timers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.BarrierRounds.Round;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the changes of one table to a worker's caches, and passes them on to the workers that follow this one. A barrier
 * is a request to a parent for all changes so far, which the parent answers behind a barrier of its own.
 *
 * <p>For an attempt on most workers, the coordinators push that answer to their followers, which then request nothing.
 *
 * <p>The feed takes changes from one parent, the active one, and keeps a position at the others. It switches when the active
 * one fails, is late or reports a gap, so only a gap at all empties the caches. Times are values of the clock.
 * Public methods are thread-safe, and the others run on the executor.
 */
public final class ChangeFeed {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeFeed.class);

    /** The store is polled this often, because it retains few changes. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The active node is polled on one tick in this many. */
    private static final int PEER_POLL_TICK_COUNT = 4;

    /** It is asked for a barrier of this age, which its own polls provide. A newer one would split the changes into more sets. */
    private static final long PEER_POLL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** The other nodes are polled on one tick in this many, which bounds the changes that a switch invalidates again. */
    private static final int POSITION_POLL_TICK_COUNT = 8;

    /** A round is late after this many average round trips, but not before {@link #MIN_HEDGE_NANOS}. */
    private static final int LATENCY_FACTOR = 3;

    private static final long MIN_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The first round also opens connections. */
    private static final long FIRST_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A round waits this much longer if a switch to any other parent would empty the caches. */
    private static final long GAP_HEDGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_ATTEMPT_COUNT = 6;

    /** A resharding of the store causes a gap at nearly every barrier. The metric counts them all. */
    private static final double GAP_WARNINGS_PER_SECOND = 0.1;

    /** The requests of one round. */
    private static final class Attempts {
        final List<Upstream> askedUpstreams = new ArrayList<>();
        int inFlightCount;
        int failureCount;
    }

    private final EventClock clock;
    private final FeedId id;
    private final FeedServices services;
    private final ChangeListener listener;
    private final BarrierRounds rounds;
    private final RecentChanges recentChanges = new RecentChanges();
    private final SubmissionNotices notices = new SubmissionNotices();
    private final RateLimiter gapWarnings = RateLimiter.create(GAP_WARNINGS_PER_SECOND);
    private final RelayLog log = new RelayLog();
    private final Followers followers;
    private final PushedBarriers pushedBarriers;

    /** The confirmed submissions of the next push. */
    private final List<Submission> unsentSubmissions = new ArrayList<>();

    private final CompletableFuture<Boolean> start = new CompletableFuture<>();
    private final Map<Optional<NodeAddress>, Upstream> upstreamsByAddress = new LinkedHashMap<>();
    private final Map<Column, Long> requestNanosByColumn = new ConcurrentHashMap<>();
    private @Nullable Upstream active;

    /** When {@link #active} was last replaced. */
    private long switchNanos;

    private long tickCount;
    private boolean hasBarrier;
    private volatile long startNanos;
    private volatile boolean isAvailable = true;
    private volatile String serverSetId = "";

    public ChangeFeed(FeedId id, FeedServices services, ChangeListener listener) {
        clock = services.executor();
        followers = new Followers(clock);
        pushedBarriers = new PushedBarriers(clock, this::requestBarrier);
        startNanos = clock.getNanos();
        this.id = id;
        this.services = services;
        this.listener = listener;
        rounds = new BarrierRounds(clock, () -> chooseUpstream(listUpstreams()).isStore(), this::sendRound);
        switchNanos = rounds.getConfirmedNanos();
        Timers.scheduleRepeatedly(clock, Duration.ZERO, POLL_INTERVAL, new CompletableFuture<>(), this::pollParents);
    }

    public RecentChanges getRecentChanges() {
        return recentChanges;
    }

    /** Returns the {@link Changes#serverSetId} of the last barrier. */
    public String getServerSetId() {
        return serverSetId;
    }

    /** Returns false from the failure of a round until the next barrier. */
    public boolean isAvailable() {
        return isAvailable;
    }

    /** Returns the average duration of a barrier. */
    public long getLatencyNanos() {
        return rounds.getLatencyNanos();
    }

    /** Rows must not be read for a cache before this completes, since their changes could precede the stream. */
    public CompletableFuture<?> whenStarted() {
        return start;
    }

    /** Once {@link #whenStarted} has completed, the stream has every change after this time. A row must be current at it or later. */
    public long getStartNanos() {
        return startNanos;
    }

    /**
     * Returns whether every change before {@code nanos} has been applied, or else every change before {@code submission}, which
     * precedes that time. The future never fails.
     */
    public CompletableFuture<Boolean> requestBarrier(long nanos, @Nullable Submission submission) {
        if (!isAvailable) {
            return CompletableFuture.completedFuture(false);
        }
        return pushedBarriers.isConfirmed(submission)
                ? CompletableFuture.completedFuture(true)
                : rounds.joinRound(notices.findEarliestNanos(submission, nanos), submission);
    }

    /** Like {@link #requestBarrier}, for an attempt whose coordinator has called {@link #prefetchBarrier} with {@code isPushed}. */
    public CompletableFuture<Boolean> awaitPushedBarrier(long nanos, Submission submission) {
        return pushedBarriers.awaitPush(nanos, submission);
    }

    /** Starts the barrier that the workers of a query will need. With {@code isPushed}, the followers get it without asking. */
    public void prefetchBarrier(Submission submission, boolean isPushed) {
        long nowNanos = clock.getNanos();
        notices.addNotice(submission, nowNanos);
        CompletableFuture<Boolean> barrier = requestBarrier(notices.findEarliestNanos(submission, nowNanos), null);
        if (isPushed) {
            var _ = barrier.thenAcceptAsync(
                    isConfirmed -> {
                        if (isConfirmed) {
                            schedulePush(submission);
                        }
                    },
                    clock);
        }
    }

    public void acceptPush(RelayLog.Push push) {
        clock.execute(() -> applyPush(push));
    }

    /** Answers the worker at the other end of {@code connection}. */
    public CompletableFuture<RelayLog.Suffix> relayChanges(Connection connection, RelayLog.GetChanges request) {
        long arrivalNanos = clock.getNanos();
        request.columns().forEach(column -> requestNanosByColumn.put(column, arrivalNanos));
        return requestBarrier(Ages.toLocalNanos(request.ageNanos(), arrivalNanos), request.submission())
                .thenApplyAsync(
                        isConfirmed -> {
                            if (!isConfirmed) {
                                throw new ZaffreException(
                                        ErrorCode.UNSUPPORTED, "The worker has no change stream for " + id.tableName());
                            }
                            RelayLog.Suffix suffix = log.readSuffix(
                                    request.start(), request.maxByteCount(), serverSetId, getLatencyNanos());
                            followers.recordResponse(connection, request, suffix);
                            return suffix;
                        },
                        clock);
    }

    /** The submissions that one barrier has confirmed share a push. */
    private void schedulePush(Submission submission) {
        unsentSubmissions.add(submission);
        if (unsentSubmissions.size() == 1) {
            clock.execute(() -> {
                List<Submission> submissions = List.copyOf(unsentSubmissions);
                unsentSubmissions.clear();
                followers.pushChanges(id, log, serverSetId, submissions);
            });
        }
    }

    private void applyPush(RelayLog.Push push) {
        PeerCursor cursor = active == null ? null : active.findCursor(push);
        if (cursor == null) {
            return;
        }
        // A gap among the sets leaves no parent active.
        if (cursor.acceptPush(push) && active != null) {
            pushedBarriers.confirmSubmissions(push.submissions());
        } else {
            pushedBarriers.stopWaiting();
        }
    }

    private void pollParents() {
        followers.removeSilentFollowers();
        // A timer for each query would wake this thread twice more.
        if (pushedBarriers.hasLateWaiter(getHedgeNanos())) {
            pushedBarriers.stopWaiting();
        }
        List<Upstream> upstreams = listUpstreams();
        Upstream preferred = chooseUpstream(upstreams);
        tickCount++;
        boolean isSettled = isAvailable && !preferred.isSuspected() && preferred.equals(active);
        for (Upstream upstream : upstreams) {
            boolean lacksPosition = !upstream.isContinuous() && !upstream.isSuspected();
            isSettled &= !lacksPosition;
            boolean isDue = lacksPosition
                    || upstream.isStore()
                    || preferred.isSuspected()
                    || tickCount % POSITION_POLL_TICK_COUNT == 0;
            if (isDue && !upstream.equals(preferred)) {
                pollPosition(upstream);
            }
        }
        long nowNanos = clock.getNanos();
        if (!isSettled) {
            // Any newer barrier of a parent ends an outage, which saves the round trip of a slow store.
            var _ = rounds.joinRound(isAvailable ? nowNanos : rounds.getConfirmedNanos() + 1, null);
        } else if (preferred.isStore()) {
            var _ = rounds.joinRound(nowNanos - POLL_INTERVAL.toNanos() / 2, null);
        } else if (tickCount % PEER_POLL_TICK_COUNT == 0) {
            var _ = rounds.joinRound(nowNanos - PEER_POLL_AGE_NANOS, null);
        }
    }

    private void pollPosition(Upstream upstream) {
        services.counters().barriers().increment();
        var _ = upstream.fetchPosition()
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure == null) {
                                upstream.recordResponse();
                            } else {
                                upstream.recordSuspicion();
                            }
                        },
                        clock);
    }

    /** Returns the parents in order of preference. A former parent stays while it is active. */
    private List<Upstream> listUpstreams() {
        List<Optional<NodeAddress>> parents = services.parents().get();
        upstreamsByAddress
                .entrySet()
                .removeIf(entry ->
                        !parents.contains(entry.getKey()) && !entry.getValue().equals(active));
        List<Upstream> upstreams = new ArrayList<>();
        for (Optional<NodeAddress> parent : parents) {
            upstreams.add(upstreamsByAddress.computeIfAbsent(
                    parent, _ -> new Upstream(services, id, parent, this::acceptSet)));
        }
        if (active != null && !upstreams.contains(active)) {
            upstreams.add(active);
        }
        return upstreams;
    }

    private Upstream chooseUpstream(List<Upstream> upstreams) {
        return Collections.min(
                upstreams,
                Comparator.comparing(Upstream::isSuspected)
                        .thenComparing(upstream -> !upstream.equals(active) && !upstream.isContinuous()));
    }

    private long getHedgeNanos() {
        return start.isDone() ? Math.max(MIN_HEDGE_NANOS, LATENCY_FACTOR * getLatencyNanos()) : FIRST_HEDGE_NANOS;
    }

    private void sendRound(Round round) {
        runUnlessDone(round.result(), services.timeout().toNanos() / 2, () -> failRound(round.result()));
        Attempts attempts = new Attempts();
        sendAttempt(chooseUpstream(listUpstreams()), round, attempts);
        scheduleHedge(round, attempts);
    }

    /** While the round is late, it goes to each further parent in turn. */
    private void scheduleHedge(Round round, Attempts attempts) {
        if (!listOtherUpstreams(attempts).isEmpty()) {
            runUnlessDone(round.result(), getHedgeNanos(), () -> {
                boolean avoidsGap =
                        !start.isDone() || listOtherUpstreams(attempts).stream().anyMatch(Upstream::isContinuous);
                runUnlessDone(round.result(), avoidsGap ? 0 : GAP_HEDGE_NANOS, () -> hedgeRound(round, attempts));
            });
        }
    }

    private void hedgeRound(Round round, Attempts attempts) {
        List<Upstream> others = listOtherUpstreams(attempts);
        if (!others.isEmpty()) {
            attempts.askedUpstreams.getLast().recordSuspicion();
            sendAttempt(chooseUpstream(others), round, attempts);
            scheduleHedge(round, attempts);
        }
    }

    private List<Upstream> listOtherUpstreams(Attempts attempts) {
        return listUpstreams().stream()
                .filter(upstream -> !attempts.askedUpstreams.contains(upstream))
                .toList();
    }

    private void runUnlessDone(CompletableFuture<Boolean> result, long delayNanos, Runnable action) {
        Runnable cancellation = clock.schedule(Duration.ofNanos(delayNanos), action);
        var _ = result.thenRun(() -> cancellation.run());
    }

    private void sendAttempt(Upstream upstream, Round round, Attempts attempts) {
        long sendNanos = clock.getNanos();
        attempts.askedUpstreams.add(upstream);
        attempts.inFlightCount++;
        services.counters().barriers().increment();
        var _ = upstream.fetchChanges(listColumns(sendNanos), round.barrierNanos(), round.submission())
                .whenCompleteAsync(
                        (_, failure) -> {
                            attempts.inFlightCount--;
                            if (failure == null) {
                                upstream.recordResponse();
                                // The response of a parent that was paused would delay the next hedges.
                                if (upstream.isStore() || !round.result().isDone()) {
                                    rounds.recordLatency(
                                            Math.max(clock.getNanos() - sendNanos, upstream.getParentLatencyNanos()));
                                }
                                acceptBarrier(upstream, round, attempts);
                            } else {
                                upstream.recordSuspicion();
                                retryRound(ZaffreException.from(failure), round, attempts);
                            }
                        },
                        clock);
    }

    private void retryRound(ZaffreException failure, Round round, Attempts attempts) {
        CompletableFuture<Boolean> result = round.result();
        if (result.isDone()) {
            return;
        }
        Upstream next = chooseUpstream(listUpstreams());
        List<Upstream> others = listOtherUpstreams(attempts);
        boolean mayRetry = ++attempts.failureCount < MAX_ATTEMPT_COUNT;
        if (mayRetry && !next.isSuspected()) {
            sendAttempt(next, round, attempts);
        } else if (isAvailable && !others.isEmpty()) {
            // A parent may be suspected only because the store is slow.
            sendAttempt(chooseUpstream(others), round, attempts);
        } else if (mayRetry && isAvailable && failure.getCode().isRetryable()) {
            runUnlessDone(
                    result,
                    TimeUnit.MILLISECONDS.toNanos(1L << attempts.failureCount),
                    () -> sendAttempt(next, round, attempts));
        } else if (attempts.inFlightCount == 0) {
            LOGGER.debug("A barrier of lookup table {} failed: {}", id.tableName(), failure.getMessage());
            failRound(result);
        }
    }

    private void failRound(CompletableFuture<Boolean> result) {
        isAvailable = false;
        start.complete(false);
        pushedBarriers.stopWaiting();
        result.complete(false);
    }

    /** Returns the columns that this worker and its followers would like to receive. */
    private List<Column> listColumns(long nowNanos) {
        requestNanosByColumn
                .values()
                .removeIf(nanos -> nowNanos - nanos > 3 * PEER_POLL_TICK_COUNT * POLL_INTERVAL.toNanos());
        return Stream.concat(listener.listPushedColumns().stream(), requestNanosByColumn.keySet().stream())
                .distinct()
                .toList();
    }

    private void acceptSet(Upstream upstream, ChangeSet set) {
        if (upstream.equals(active)) {
            if (set.isGap()) {
                active = null;
            } else {
                // Until a barrier follows the switch, a row may be older than one that the former parent gave a running
                // query.
                applySet(rounds.getConfirmedNanos() - switchNanos < 0 ? set.withoutRows() : set);
            }
        }
    }

    private void acceptBarrier(Upstream upstream, Round round, Attempts attempts) {
        if (round.submission() != null) {
            // The response may not reach the time of the round, which a change of the parent needs.
            if (upstream.equals(active)) {
                round.result().complete(true);
            } else if (!round.result().isDone()) {
                sendAttempt(upstream, round.withoutSubmission(), attempts);
            }
            return;
        }
        long barrierNanos = round.barrierNanos();
        if (barrierNanos - rounds.getConfirmedNanos() <= 0) {
            return;
        }
        boolean isSwitch = start.isDone() && !upstream.equals(active);
        if (!upstream.equals(active)) {
            List<Upstream> upstreams = listUpstreams();
            Upstream alternative = chooseUpstream(upstreams);
            boolean avoidsGap = !upstream.isContinuous()
                    && !alternative.isSuspected()
                    && alternative.getServerSetId().equals(upstream.getServerSetId())
                    && (alternative.equals(active) || alternative.isContinuous());
            // The backlog of a former parent is no longer complete.
            if (avoidsGap || !upstreams.contains(upstream)) {
                sendAttempt(alternative, round, attempts);
                return;
            }
            // No row has been read before the start. Later, rows of the backlog could be older than the cached ones.
            if (start.isDone() && serverSetId.equals(upstream.getServerSetId())) {
                upstream.listBacklog().forEach(this::applySet);
            } else if (start.isDone()) {
                applySet(ChangeSet.GAP);
            }
            serverSetId = upstream.getServerSetId();
            active = upstream;
        }
        upstreamsByAddress.values().forEach(parent -> parent.trimBacklog(barrierNanos));
        listener.confirmBarrier(barrierNanos);
        startNanos = hasBarrier ? startNanos : clock.getNanos();
        hasBarrier = true;
        isAvailable = true;
        start.complete(true);
        rounds.completeRounds(barrierNanos);
        if (isSwitch) {
            switchNanos = clock.getNanos();
            var _ = rounds.joinRound(switchNanos, null);
            pushedBarriers.stopWaiting();
        }
    }

    private void applySet(ChangeSet set) {
        log.appendSet(set);
        if (set.isGap()) {
            applyGap("no parent has all changes since the last barrier");
            return;
        }
        try (MemoryContext memory = services.memory().createChild()) {
            Batch keys = Frames.decodeBatch(set.keyFrame(), List.of(id.keyType()), memory);
            Batch rows = set.columns().isEmpty() ? null : Frames.decodeRows(set.rowFrame(), set.columns(), memory);
            recentChanges.applyChange(
                    keys.getColumn(0), keys.rowCount(), () -> listener.applyChanges(keys, set.columns(), rows));
            services.counters().changedKeys().add(keys.rowCount());
        } catch (RuntimeException | OutOfMemoryError e) {
            applyGap(e.toString());
        }
    }

    /** A store that answers only after the first round has failed also causes a gap, but no cache has served a query by then. */
    private void applyGap(String reason) {
        if (hasBarrier) {
            if (gapWarnings.tryAcquire()) {
                LOGGER.warn("Emptying the caches of lookup table {}: {}", id.tableName(), reason);
            }
            services.counters().gaps().increment();
        }
        listener.applyGap();
    }
}
