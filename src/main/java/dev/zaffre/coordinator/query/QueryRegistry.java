package dev.zaffre.coordinator.query;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.Query.Submission;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpooledResult;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Plans and admits queries, finds them by id, and ends them on request or by timeout. Thread-safe. */
public final class QueryRegistry implements AutoCloseable {
    private static final int MAX_UNPLANNED_QUERY_COUNT = 4096;
    private static final int MAX_CLOSED_QUERY_COUNT = 10_000;
    private static final long TIMEOUT_CHECK_MILLIS = 100;
    /** A frame typically has half the bytes of its rows. */
    private static final double ENCODED_SIZE_RATIO = 0.5;

    /** What remains of a query after deletion or expiry. */
    private record ClosedQuery(QueryStatus status, ErrorCode code, String message) {}

    private final QueryEngine engine;
    private final Spool spool;
    private final Duration idleTimeout;
    private final Duration timeout;
    private final int maxOpenCount;
    private final ExecutorService planningExecutor;
    private final ScheduledExecutorService timer;
    private final LongAdder admittedCount;
    private final LongAdder refusedCount;
    private final Map<String, Query> openQueries = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final SequencedMap<String, ClosedQuery> closedQueries = new LinkedHashMap<>();

    @SuppressWarnings("FutureReturnValueIgnored") // The check runs until the timer shuts down.
    public QueryRegistry(QueryEngine engine, Spool spool, Configuration configuration, Metrics metrics) {
        this.engine = engine;
        this.spool = spool;
        idleTimeout = configuration.get(QuerySettings.IDLE_TIMEOUT);
        timeout = configuration.get(QuerySettings.TIMEOUT);
        maxOpenCount = configuration.get(QuerySettings.MAX_OPEN_COUNT);
        // With a single thread, one slow plan would hold up all the others.
        int threadCount = Math.clamp(configuration.get(NodeSettings.CPU_COUNT), 2, 16);
        planningExecutor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_UNPLANNED_QUERY_COUNT),
                Thread.ofPlatform().name("planner-", 0).daemon().factory());
        timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("query-timer").daemon().factory());
        admittedCount = metrics.registerCounter("zaffre_queries_admitted_total", "Queries that were admitted.");
        refusedCount = metrics.registerCounter("zaffre_queries_refused_total", "Queries that were refused as BUSY.");
        metrics.registerGauge(
                "zaffre_open_queries", "Queries that are neither deleted nor expired.", openQueries::size);
        timer.scheduleWithFixedDelay(
                this::enforceTimeouts, TIMEOUT_CHECK_MILLIS, TIMEOUT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Plans, admits and starts a query on a planning thread. Cancelling the future abandons the query. */
    public CompletableFuture<Query> submitQuery(String sql, boolean retainsRows) {
        long submitNanos = System.nanoTime();
        CompletableFuture<Query> future = new CompletableFuture<>();
        try {
            planningExecutor.execute(
                    () -> processSubmission(new Submission(sql, retainsRows, submitNanos, System.nanoTime()), future));
        } catch (RejectedExecutionException e) {
            refuseSubmission(
                    future,
                    new ZaffreException(ErrorCode.BUSY, MAX_UNPLANNED_QUERY_COUNT + " queries wait to be planned", e));
        }
        return future;
    }

    /** Returns an open query and restarts its idle timeout, or throws CANCELLED, QUERY_EXPIRED or QUERY_NOT_FOUND. */
    public Query getQuery(String queryId) {
        Query query = findOpenQuery(queryId);
        if (query == null) {
            ClosedQuery closed = getClosedQuery(queryId);
            throw new ZaffreException(closed.code(), closed.message());
        }
        return query;
    }

    /** Returns the status of an open or recently deleted query. */
    public QueryStatus getStatus(String queryId) {
        Query query = findOpenQuery(queryId);
        if (query != null) {
            return query.getStatus();
        }
        ClosedQuery closed = getClosedQuery(queryId);
        if (closed.code() == ErrorCode.QUERY_EXPIRED) {
            throw new ZaffreException(closed.code(), closed.message());
        }
        return closed.status();
    }

    /** Cancels a query and frees its spool space. It is idempotent, and throws QUERY_NOT_FOUND for an unknown id. */
    public void deleteQuery(String queryId) {
        Query query = openQueries.get(queryId);
        if (query == null) {
            getClosedQuery(queryId);
        } else {
            closeQuery(query, ErrorCode.CANCELLED, "The query was cancelled by its client");
        }
    }

    @Override
    public void close() {
        timer.close();
        planningExecutor.close();
        openQueries.values().forEach(query -> closeQuery(query, ErrorCode.CANCELLED, "The coordinator is stopping"));
    }

    private void processSubmission(Submission submission, CompletableFuture<Query> future) {
        if (future.isCancelled()) {
            return;
        }
        Query query;
        try {
            PreparedQuery execution = engine.prepare(submission.sql());
            query = new Query(UUID.randomUUID().toString(), submission, execution, admitResult(execution));
        } catch (RuntimeException | Error e) {
            refuseSubmission(future, ZaffreException.from(e));
            return;
        }
        openQueries.put(query.getId(), query);
        admittedCount.increment();
        if (future.complete(query)) {
            query.startExecution();
        } else {
            deleteQuery(query.getId());
        }
    }

    private SpooledResult admitResult(PreparedQuery execution) {
        try {
            if (openQueries.size() >= maxOpenCount) {
                throw new ZaffreException(
                        ErrorCode.BUSY,
                        "query.max_open_count=" + maxOpenCount + " queries are open; delete finished ones");
            }
            execution.checkCapacity();
            QueryPlan plan = execution.getPlan();
            long expectedBytes = (long) (ENCODED_SIZE_RATIO * plan.estimatedRowCount() * plan.estimatedRowSize());
            return spool.admitResult(plan.columns().stream().map(Column::type).toList(), Math.max(0, expectedBytes));
        } catch (RuntimeException e) {
            execution.cancel();
            throw e;
        }
    }

    private void refuseSubmission(CompletableFuture<Query> future, ZaffreException cause) {
        if (cause.getCode() == ErrorCode.BUSY) {
            refusedCount.increment();
        }
        future.completeExceptionally(cause);
    }

    private @Nullable Query findOpenQuery(String queryId) {
        Query query = openQueries.get(queryId);
        if (query != null) {
            query.recordActivity();
        }
        return query;
    }

    private synchronized ClosedQuery getClosedQuery(String queryId) {
        ClosedQuery closed = closedQueries.get(queryId);
        if (closed == null) {
            throw new ZaffreException(ErrorCode.QUERY_NOT_FOUND, "This coordinator has no query with id " + queryId);
        }
        return closed;
    }

    private void closeQuery(Query query, ErrorCode code, String message) {
        query.abortQuery(new ZaffreException(code, message));
        ClosedQuery closed = new ClosedQuery(query.getStatus(), code, message);
        synchronized (this) {
            closedQueries.putIfAbsent(query.getId(), closed);
            if (closedQueries.size() > MAX_CLOSED_QUERY_COUNT) {
                closedQueries.pollFirstEntry();
            }
        }
        openQueries.remove(query.getId());
    }

    private void enforceTimeouts() {
        for (Query query : openQueries.values()) {
            query.enforceTimeout(timeout);
            if (query.isIdleFor(idleTimeout)) {
                String message = "The query expired after query.idle_timeout=" + idleTimeout.toMillis() + "ms";
                closeQuery(query, ErrorCode.QUERY_EXPIRED, message);
            }
        }
    }
}
