package dev.zaffre.coordinator.query;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Timers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.query.Query.Submission;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpooledResult;
import dev.zaffre.sql.SqlStatement;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import java.util.function.Supplier;

/** Plans and admits queries, finds them by id, and ends them on request or by timeout. Thread-safe. */
public final class QueryRegistry implements AutoCloseable {
    private static final int MAX_UNPLANNED_QUERY_COUNT = 4096;
    private static final int MAX_CLOSED_QUERY_COUNT = 10_000;
    /** The SQL parser recurses once for each operator of a chain, which may have 10,000. */
    private static final long PLANNER_STACK_BYTES = 16 << 20;

    private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);
    /** A frame typically has half the bytes of its rows. */
    private static final double ENCODED_SIZE_RATIO = 0.5;

    private record DeletedQuery(User owner, QueryStatus status) {}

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

    /** Each holds the latest entries, so that frequent deletions do not displace the expired queries. */
    private final Map<String, DeletedQuery> deletedQueriesById = createBoundedMap();

    private final Map<String, User> expiredOwnersById = createBoundedMap();

    private final CompletableFuture<Void> shutdownCompletion = new CompletableFuture<>();
    private volatile boolean isShuttingDown;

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
                Thread.ofPlatform()
                        .name("planner-", 0)
                        .stackSize(PLANNER_STACK_BYTES)
                        .daemon()
                        .factory());
        timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("query-timer").daemon().factory());
        admittedCount = metrics.registerCounter("zaffre_queries_admitted_total", "Queries that were admitted.");
        refusedCount = metrics.registerCounter("zaffre_queries_refused_total", "Queries that were refused as BUSY.");
        metrics.registerGauge(
                "zaffre_open_queries", "Queries that are neither deleted nor expired.", openQueries::size);
        Timers.scheduleRepeatedly(timer, TIMEOUT_CHECK_INTERVAL, this::enforceTimeouts);
    }

    /** Plans, admits and starts a query on a planning thread. Cancelling the future abandons the query. */
    public CompletableFuture<Query> submitQuery(User user, SqlStatement statement, boolean retainsRows) {
        long submitNanos = System.nanoTime();
        CompletableFuture<Query> future = new CompletableFuture<>();
        schedulePlanning(
                () -> processSubmission(
                        new Submission(user, statement, retainsRows, submitNanos, System.nanoTime()), future),
                future);
        return future;
    }

    /** Runs {@code planning}, which starts no query, on a planning thread. */
    public <T> CompletableFuture<T> submitPlanning(Supplier<T> planning) {
        CompletableFuture<T> future = new CompletableFuture<>();
        return future.completeAsync(planning, task -> schedulePlanning(task, future));
    }

    /**
     * Returns an open query and restarts its idle timeout, or throws CANCELLED, QUERY_EXPIRED or QUERY_NOT_FOUND. In
     * all methods, a query that {@code user} cannot access is QUERY_NOT_FOUND.
     */
    public Query getQuery(User user, String queryId) {
        Query query = inspectQuery(user, queryId);
        query.recordActivity();
        return query;
    }

    /** Like {@link #getQuery}, but does not restart the idle timeout. */
    public Query inspectQuery(User user, String queryId) {
        Query query = openQueries.get(queryId);
        User expiredOwner = expiredOwnersById.get(queryId);
        if (expiredOwner != null && user.canAccess(expiredOwner)) {
            throw createExpiryError();
        }
        if (query == null || !user.canAccess(query.getOwner())) {
            throw findDeletedStatus(user, queryId).isPresent()
                    ? createCancellationError()
                    : new ZaffreException(
                            ErrorCode.QUERY_NOT_FOUND, "This coordinator has no query with id " + queryId);
        }
        return query;
    }

    /** Returns the open queries that {@code user} can access, in no order. */
    public List<Query> listQueries(User user) {
        return openQueries.values().stream()
                .filter(query -> user.canAccess(query.getOwner()))
                .toList();
    }

    /** Returns the status of an open or recently deleted query. */
    public CompletableFuture<QueryStatus> fetchStatus(User user, String queryId) {
        try {
            Query query = getQuery(user, queryId);
            return query.refreshProgress().thenApply(_ -> query.getStatus());
        } catch (ZaffreException e) {
            return CompletableFuture.completedFuture(
                    findDeletedStatus(user, queryId).orElseThrow(() -> e));
        }
    }

    /** Cancels a query and frees its spool space. It is idempotent, and throws QUERY_NOT_FOUND for an unknown id. */
    public void deleteQuery(User user, String queryId) {
        Query query;
        try {
            query = getQuery(user, queryId);
        } catch (ZaffreException e) {
            if (e.getCode() == ErrorCode.QUERY_NOT_FOUND) {
                throw e;
            }
            return;
        }
        query.abortQuery(createCancellationError());
        deletedQueriesById.put(queryId, new DeletedQuery(query.getOwner(), query.getStatus()));
        openQueries.remove(queryId);
    }

    /** Refuses new queries as BUSY, and returns a future that completes when no query is open. */
    public CompletableFuture<?> beginShutdown() {
        isShuttingDown = true;
        return shutdownCompletion;
    }

    public boolean isShuttingDown() {
        return isShuttingDown;
    }

    @Override
    public void close() {
        timer.close();
        planningExecutor.close();
        ZaffreException cause = new CoordinatorStoppedException();
        openQueries.values().forEach(query -> query.abortQuery(cause));
    }

    private Optional<QueryStatus> findDeletedStatus(User user, String queryId) {
        return Optional.ofNullable(deletedQueriesById.get(queryId))
                .filter(deleted -> user.canAccess(deleted.owner()))
                .map(DeletedQuery::status);
    }

    private void schedulePlanning(Runnable task, CompletableFuture<?> future) {
        try {
            planningExecutor.execute(task);
        } catch (RejectedExecutionException e) {
            refuseSubmission(
                    future,
                    new ZaffreException(ErrorCode.BUSY, MAX_UNPLANNED_QUERY_COUNT + " queries wait to be planned", e));
        }
    }

    private void processSubmission(Submission submission, CompletableFuture<Query> future) {
        if (future.isCancelled()) {
            return;
        }
        Query query;
        try {
            PreparedQuery execution = engine.prepare(
                    submission.statement(), new QueryOwner(submission.owner().name(), ResourceGroup.DEFAULT, 0, 0));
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
            deleteQuery(query.getOwner(), query.getId());
        }
    }

    private SpooledResult admitResult(PreparedQuery execution) {
        try {
            if (isShuttingDown) {
                throw new ZaffreException(ErrorCode.BUSY, "The coordinator is shutting down");
            }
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

    private void refuseSubmission(CompletableFuture<?> future, ZaffreException cause) {
        if (cause.getCode() == ErrorCode.BUSY) {
            refusedCount.increment();
        }
        future.completeExceptionally(cause);
    }

    private void enforceTimeouts() {
        for (Query query : openQueries.values()) {
            query.enforceTimeout(timeout);
            if (query.isIdleFor(idleTimeout)) {
                expireQuery(query);
            }
        }
        if (isShuttingDown && openQueries.isEmpty()) {
            shutdownCompletion.complete(null);
        }
    }

    private void expireQuery(Query query) {
        expiredOwnersById.put(query.getId(), query.getOwner());
        openQueries.remove(query.getId());
        query.abortQuery(createExpiryError());
    }

    private ZaffreException createExpiryError() {
        return new ZaffreException(
                ErrorCode.QUERY_EXPIRED, "The query expired after query.idle_timeout=" + idleTimeout.toMillis() + "ms");
    }

    private static ZaffreException createCancellationError() {
        return new ZaffreException(ErrorCode.CANCELLED, "The query was cancelled by its client");
    }

    private static <V> Map<String, V> createBoundedMap() {
        return Collections.synchronizedMap(new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, V> eldest) {
                return size() > MAX_CLOSED_QUERY_COUNT;
            }
        });
    }
}
