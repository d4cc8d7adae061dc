package dev.zaffre.lookup.redis;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import dev.zaffre.lookup.source.ChangeLog;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.memory.MemoryContext;
import io.lettuce.core.RedisCommandExecutionException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The change stream of a Redis store. It has connections of its own, so a barrier never waits behind reads. It never fails: while a
 * server is unreachable or refuses a command, the stream is unavailable and queries read the store. Thread-safe.
 */
final class ChangeTracker implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeTracker.class);

    /** A caller waits this long for a barrier. */
    private static final Duration SERVER_WAIT = Duration.ofSeconds(3);
    /** In a cluster, the silent primary may have none of the caller's keys. */
    private static final Duration CLUSTER_WAIT = Duration.ofSeconds(1);
    /** A barrier that takes this long ends its session. */
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration FAILURE_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(30);

    private final RedisConfiguration configuration;
    private final RedisConnector connector;
    private final long maxWaitNanos;

    /** Gives the session of the last barrier, unless that has failed. */
    @GuardedBy("this")
    private CompletableFuture<Optional<TrackingSession>> lastBarrier =
            CompletableFuture.completedFuture(Optional.empty());

    /** Whether {@link #lastBarrier} has not started yet, so that further callers can share it. */
    @GuardedBy("this")
    private boolean isBarrierQueued;

    /** The session of the last queued barrier that has ended, unless that has failed. */
    private volatile @Nullable TrackingSession workingSession;

    /** From a failed or late barrier until one succeeds, no caller waits. */
    private volatile boolean isUnavailable;

    private volatile long retryNanos = System.nanoTime();
    private volatile String lastError = "";
    private volatile boolean isClosed;

    ChangeTracker(RedisConfiguration configuration, RedisConnector readConnector) {
        this.configuration = configuration;
        maxWaitNanos = (configuration.cluster() ? CLUSTER_WAIT : SERVER_WAIT).toNanos();
        connector = new RedisConnector(readConnector);
    }

    CompletableFuture<Changes> fetchChanges(ChangeRequest request, MemoryContext memory, Duration timeout) {
        boolean waits = !isUnavailable;
        CompletableFuture<Optional<TrackingSession>> barrier = requestBarrier();
        if (!waits) {
            return CompletableFuture.completedFuture(Changes.UNAVAILABLE);
        }
        return barrier.copy()
                .completeOnTimeout(Optional.empty(), Math.min(timeout.toNanos(), maxWaitNanos), TimeUnit.NANOSECONDS)
                .thenApply(session -> {
                    if (!barrier.isDone()) {
                        isUnavailable = true;
                    }
                    return session.map(open -> encodeChanges(open, request, memory))
                            .orElse(Changes.UNAVAILABLE);
                });
    }

    @Override
    public void close() {
        isClosed = true;
        connector.close();
    }

    /** Barriers overlap while the session works, so that none waits for the round trips of another. */
    private CompletableFuture<Optional<TrackingSession>> requestBarrier() {
        TrackingSession session = workingSession;
        return session == null || isUnavailable
                ? queueBarrier()
                : runSessionBarrier(session).thenApply(Optional::of).exceptionallyCompose(_ -> queueBarrier());
    }

    private static CompletableFuture<TrackingSession> runSessionBarrier(TrackingSession session) {
        // A cluster's client blocks while it connects to a node.
        return closeOnFailure(
                session,
                CompletableFuture.completedFuture(session)
                        .thenComposeAsync(TrackingSession::runBarrier, BlockingTasks::start));
    }

    private synchronized CompletableFuture<Optional<TrackingSession>> queueBarrier() {
        if (!isBarrierQueued) {
            isBarrierQueued = true;
            lastBarrier = lastBarrier.thenComposeAsync(this::runBarrier, BlockingTasks::start);
        }
        return lastBarrier;
    }

    /** If {@code previous} fails, it tries one new session at once, because a server may have closed an idle connection. */
    private CompletableFuture<Optional<TrackingSession>> runBarrier(Optional<TrackingSession> previous) {
        synchronized (this) {
            isBarrierQueued = false;
        }
        long startNanos = System.nanoTime();
        if (isClosed || startNanos - retryNanos < 0) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return previous.map(session -> runSessionBarrier(session).exceptionallyCompose(_ -> openSession()))
                .orElseGet(this::openSession)
                .handle((session, failure) -> {
                    if (failure != null) {
                        recordFailure(Throwables.getRootCause(failure));
                    } else {
                        lastError = "";
                    }
                    workingSession = session;
                    isUnavailable = failure != null || System.nanoTime() - startNanos > maxWaitNanos;
                    return Optional.ofNullable(session);
                });
    }

    private CompletableFuture<TrackingSession> openSession() {
        if (!configuration.cluster()) {
            return CompletableFuture.completedFuture(true).thenCompose(_ -> startSession(null));
        }
        CompletableFuture<Session> topology = connector.getConnection();
        return topology.thenCompose(this::startSession).whenComplete((_, failure) -> {
            if (failure != null) {
                connector.discardConnection(topology);
            }
        });
    }

    private CompletableFuture<TrackingSession> startSession(@Nullable Session clusterSession) {
        TrackingSession session = new TrackingSession(configuration, connector, clusterSession);
        return closeOnFailure(session, session.startTracking().thenCompose(_ -> session.runBarrier()));
    }

    private static CompletableFuture<TrackingSession> closeOnFailure(
            TrackingSession session, CompletableFuture<?> barrier) {
        return barrier.thenApply(_ -> session)
                .orTimeout(BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        session.close();
                    }
                });
    }

    private void recordFailure(Throwable cause) {
        String error = RedisSource.describeCause(cause);
        boolean isRefusal = cause instanceof RedisCommandExecutionException && !RedisSource.isTransient(error);
        retryNanos = System.nanoTime() + (isRefusal ? REFUSAL_RETRY_DELAY : FAILURE_RETRY_DELAY).toNanos();
        if (!error.equals(lastError) && !isClosed) {
            LOGGER.warn("Cannot track the changes of the Redis store, so queries share no cached rows: {}", error);
        }
        lastError = error;
    }

    private static Changes encodeChanges(TrackingSession session, ChangeRequest request, MemoryContext memory) {
        ChangeLog.Suffix<Object> changes = session.readChanges(request.tableName(), request.start());
        List<Object> changedKeys = changes.keys();
        if (changedKeys == null) {
            return new Changes(changes.end(), null, null, session.getServerSetId(request.tableName()));
        }
        VectorBuilder keys = new VectorBuilder(request.keyType(), memory);
        for (Object key : changedKeys) {
            if (key instanceof Long number) {
                keys.appendLong(number);
            } else {
                JavaValues.append(keys, key);
            }
        }
        return new Changes(
                changes.end(),
                new Batch(changedKeys.size(), List.of(keys.build())),
                null,
                session.getServerSetId(request.tableName()));
    }
}
