package dev.zaffre.coordinator.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.SystemClock;
import dev.zaffre.common.Timeouts;
import dev.zaffre.common.Timers;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.ConcurrencyLimits;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import dev.zaffre.coordinator.admission.PlanningBacklog;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.admission.RecentRefusals;
import dev.zaffre.coordinator.query.Query.Submission;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpooledResult;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.table.transaction.TransactionHeap;
import dev.zaffre.transport.http.HttpResponses.ErrorDetail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Plans and admits queries, finds them by id, and ends them on request or by timeout. Thread-safe. */
public final class QueryRegistry implements AutoCloseable {
    private static final int MAX_CLOSED_QUERY_COUNT = 10_000;
    /** The heap of a submission that waits for the planner, apart from its statement. */
    private static final long SUBMISSION_HEAP_BYTES = 4 << 10;

    private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);
    /** A frame typically has half the bytes of its rows. */
    private static final double ENCODED_SIZE_RATIO = 0.5;

    /** Bounds the time for which a client that keeps waiting can hold a planning thread. */
    private static final Duration PLANNING_TIMEOUT = Duration.ofMinutes(1);

    private static final int MAX_DELETED_MESSAGE_LENGTH = 500;

    private record DeletedQuery(User owner, User canceller, QueryStatus status) {
        DeletedQuery(Query query, User canceller) {
            this(query.getOwner(), canceller, query.getStatus().truncateError(MAX_DELETED_MESSAGE_LENGTH));
        }

        /** Returns {@code cause}, unless the query is a write that may have been committed, which any other code would deny. */
        ZaffreException chooseError(ZaffreException cause) {
            ErrorDetail error = status.error();
            return error != null && error.code() == ErrorCode.COMMIT_UNKNOWN
                    ? new ZaffreException(error.code(), error.message())
                    : cause;
        }
    }

    /** Nearly every query ends with one, so it has no stack trace. */
    private static final class QueryDeletedException extends ZaffreException {
        QueryDeletedException(String message) {
            super(ErrorCode.CANCELLED, message);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private final QueryEngine engine;
    private final Spool spool;
    private final Duration idleTimeout;
    private final Duration timeout;
    private final QueryOwners owners;
    private final QueryQuotas quotas;
    private final ConcurrencyLimits concurrencyLimits;
    private final PlanningScheduler planningScheduler;
    private final PlanningBacklog planningBacklog;
    private final ScheduledExecutorService timer;
    private final LongAdder admittedCount;
    private final LongAdder refusedCount;
    private final Map<String, Query> openQueries = new ConcurrentHashMap<>();

    /** Each holds the latest entries, so that frequent deletions do not displace the expired queries. */
    private final Map<String, DeletedQuery> deletedQueriesById = createBoundedMap();

    private final Map<String, DeletedQuery> expiredQueriesById = createBoundedMap();

    /** The deleted queries whose recorded status lacks the statistics of their release. */
    private final Queue<Query> unreleasedQueries = new ConcurrentLinkedQueue<>();

    private final RecentRefusals recentRefusals = new RecentRefusals(System::nanoTime);
    private final DurableResults durableResults = new DurableResults();
    private final CompletableFuture<Void> shutdownCompletion = new CompletableFuture<>();
    private volatile boolean isShuttingDown;
    private volatile QueryListener listener = QueryListener.NONE;

    public QueryRegistry(QueryEngine engine, Spool spool, Configuration configuration, Metrics metrics) {
        this.engine = engine;
        this.spool = spool;
        idleTimeout = configuration.get(QuerySettings.IDLE_TIMEOUT);
        timeout = configuration.get(QuerySettings.TIMEOUT);
        owners = new QueryOwners(configuration);
        quotas = new QueryQuotas(configuration, metrics);
        concurrencyLimits = new ConcurrencyLimits(configuration.get(SchedulingSettings.MAX_QUEUE_WAIT));
        planningBacklog = new PlanningBacklog(configuration, SystemClock.INSTANCE);
        planningScheduler = new PlanningScheduler(configuration.get(NodeSettings.CPU_COUNT));
        timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("query-timer").daemon().factory());
        admittedCount = metrics.registerCounter("zaffre_queries_admitted_total", "Queries that were admitted.");
        refusedCount = metrics.registerCounter("zaffre_queries_refused_total", "Queries that were refused as BUSY.");
        metrics.registerGauge(
                "zaffre_open_queries", "Queries that are neither deleted nor expired.", openQueries::size);
        DurableResults.restoreQueries(spool, owners, quotas).forEach(query -> openQueries.put(query.getId(), query));
        Timers.scheduleRepeatedly(timer, TIMEOUT_CHECK_INTERVAL, this::enforceTimeouts);
    }

    /**
     * Plans, admits and starts a query on a planning thread. Cancelling the future abandons the query.
     *
     * @param connection a hash of the client's connection
     */
    public CompletableFuture<Query> submitQuery(
            User user, int connection, SqlStatement statement, boolean retainsRows) {
        long submitNanos = System.nanoTime();
        QueryOwner owner = createOwner(user, connection, statement.text());
        CompletableFuture<Query> future = createSubmissionFuture(user, statement.commentedText());
        try {
            recentRefusals.repeatCheck(owner);
        } catch (ZaffreException e) {
            refuseSubmission(future, e);
            return future;
        }
        schedulePlanning(
                owner,
                statement,
                () -> processSubmission(
                        new Submission(user, owner, statement, retainsRows, submitNanos, System.nanoTime()), future),
                future);
        return future;
    }

    public void setListener(QueryListener newListener) {
        listener = newListener;
    }

    /** Lets the result of a new query outlive this process. */
    public void setDurability(Query query, Durability durability) {
        query.setDurability(durability);
        if (durability == Durability.REQUESTED) {
            var _ = query.whenEnded().thenRun(() -> durableResults.updateQuery(query, isShuttingDown));
        }
    }

    /** Runs {@code planning} of {@code sql}, which starts no query, on a planning thread. */
    public <T> CompletableFuture<T> submitPlanning(User user, String sql, Supplier<T> planning) {
        CompletableFuture<T> future = createSubmissionFuture(user, sql);
        QueryOwner owner = createOwner(user, 0, sql);
        return future.completeAsync(
                () -> planUntilDone(future, () -> quotas.runPlanning(owner, planning)),
                task -> schedulePlanning(owner, new SqlStatement(sql), task, future));
    }

    /** Returns an empty account for the objects that {@code category} names. Each category is one application of {@code user}. */
    public ClientHeap openClientHeap(User user, String category, boolean isInteractive) {
        return quotas.openClientHeap(
                createOwner(user, 0, category), isInteractive, category + " of user " + user.name());
    }

    /** Like {@link #openClientHeap}, for the transactions of one session. */
    public TransactionHeap openTransactionHeap(User user) {
        String category = "uncommitted changes";
        return quotas.openTransactionHeap(createOwner(user, 0, category), category + " of user " + user.name());
    }

    public QueryOwner createOwner(User user, int connection, String sql) {
        return owners.createOwner(user.name(), connection, sql);
    }

    /**
     * Returns an open query and restarts its idle timeout, or throws CANCELLED, QUERY_EXPIRED, COMMIT_UNKNOWN or
     * QUERY_NOT_FOUND. In all methods, a query that {@code user} cannot access is QUERY_NOT_FOUND.
     */
    public Query getQuery(User user, String queryId) {
        Query query = inspectQuery(user, queryId);
        query.recordActivity();
        return query;
    }

    /** Like {@link #getQuery}, but does not restart the idle timeout. */
    public Query inspectQuery(User user, String queryId) {
        Query query = openQueries.get(queryId);
        DeletedQuery expired = expiredQueriesById.get(queryId);
        if (expired != null && user.canAccess(expired.owner())) {
            throw expired.chooseError(createExpiryError());
        }
        if (query == null || !user.canAccess(query.getOwner())) {
            throw findDeletedQuery(user, queryId)
                    .map(deleted -> deleted.chooseError(createCancellationError(deleted.owner(), deleted.canceller())))
                    .orElseGet(() -> new ZaffreException(
                            ErrorCode.QUERY_NOT_FOUND, "This coordinator has no query with id " + queryId));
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
                    findDeletedQuery(user, queryId).orElseThrow(() -> e).status());
        }
    }

    /**
     * Cancels a query and frees its spool space. It is idempotent, and throws QUERY_NOT_FOUND for an unknown id. Returns false for a
     * write that may have been committed.
     */
    @CanIgnoreReturnValue
    public boolean deleteQuery(User user, String queryId) {
        Query query;
        try {
            query = getQuery(user, queryId);
        } catch (ZaffreException e) {
            if (e.getCode() == ErrorCode.QUERY_NOT_FOUND) {
                throw e;
            }
            return e.getCode() != ErrorCode.COMMIT_UNKNOWN;
        }
        deleteQuery(query, user);
        return !query.mayHaveCommitted();
    }

    /** Like {@link #deleteQuery(User, String)}, and does nothing if {@code query} is no longer open. */
    public void deleteQuery(Query query) {
        deleteQuery(query, query.getOwner());
    }

    private void deleteQuery(Query query, User canceller) {
        if (openQueries.containsKey(query.getId())) {
            if (!canceller.name().equals(query.getOwner().name())) {
                query.recordInterruption();
            }
            query.closeQuery(createCancellationError(query.getOwner(), canceller));
            DeletedQuery deleted = new DeletedQuery(query, canceller);
            deletedQueriesById.put(query.getId(), deleted);
            if (deleted.status().stats().releasedAfterMs() == null) {
                unreleasedQueries.add(query);
            }
            openQueries.remove(query.getId());
        }
    }

    /** Refuses new queries as BUSY, starts to persist results, and returns a future that completes when no query is open. */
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
        planningScheduler.close();
        if (isShuttingDown) {
            durableResults.persistAll(openQueries.values());
        }
        ZaffreException cause = new CoordinatorStoppedException();
        openQueries.values().forEach(query -> query.stopQuery(cause));
    }

    private <T> CompletableFuture<T> createSubmissionFuture(User user, String sql) {
        long submitNanos = System.nanoTime();
        CompletableFuture<T> future = new CompletableFuture<>();
        var _ = future.whenComplete((_, failure) -> {
            if (failure != null && !future.isCancelled()) {
                listener.handleRefusal(user, sql, submitNanos, ZaffreException.from(failure));
            }
        });
        return future;
    }

    private Optional<DeletedQuery> findDeletedQuery(User user, String queryId) {
        return Optional.ofNullable(deletedQueriesById.get(queryId)).filter(deleted -> user.canAccess(deleted.owner()));
    }

    private void schedulePlanning(
            QueryOwner owner, SqlStatement statement, Runnable task, CompletableFuture<?> future) {
        long length = statement.computeLength();
        Reservation heap;
        try {
            heap = quotas.reserveHeap(
                    owner,
                    length <= PlanningScheduler.MAX_SHORT_LENGTH,
                    SUBMISSION_HEAP_BYTES + statement.estimateHeapBytes());
        } catch (ZaffreException e) {
            refuseSubmission(future, e);
            return;
        }
        CompletableFuture<Boolean> planningStart = new CompletableFuture<>();
        var _ = planningStart.whenComplete((_, failure) -> {
            if (failure != null) {
                refuseSubmission(future, ZaffreException.from(failure));
            }
        });
        Runnable planning = () -> {
            heap.close();
            if (planningStart.complete(true)) {
                task.run();
            }
        };
        int shape = QueryOwner.hashStatement(statement.text());
        var _ = planningBacklog
                .addStatement(owner, planningStart)
                .thenRun(() -> planningScheduler.schedulePlanning(owner, shape, length, planning))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        heap.close();
                        planningStart.completeExceptionally(
                                failure.getCause() instanceof RejectedExecutionException
                                        ? createShutdownError()
                                        : failure);
                    }
                });
    }

    private void processSubmission(Submission submission, CompletableFuture<Query> future) {
        if (future.isDone()) {
            return;
        }
        List<Runnable> rollbackActions = new ArrayList<>();
        CompletableFuture<Query> admission;
        try {
            admission = admitQuery(submission, future, rollbackActions);
        } catch (RuntimeException | Error e) {
            admission = CompletableFuture.failedFuture(e);
        }
        var _ = admission.whenComplete((query, failure) -> {
            if (failure == null) {
                startQuery(query, submission, future);
            } else {
                rollbackActions.forEach(Runnable::run);
                refuseSubmission(future, ZaffreException.from(failure));
            }
        });
    }

    private void startQuery(Query query, Submission submission, CompletableFuture<Query> future) {
        openQueries.put(query.getId(), query);
        admittedCount.increment();
        listener.handleAdmission(query);
        if (future.complete(query)) {
            concurrencyLimits.scheduleQuery(submission.resourceOwner(), query::startExecution, query.whenEnded());
        } else {
            deleteQuery(query.getOwner(), query.getId());
        }
    }

    /** Runs {@code planning}, which stops if {@code future} is cancelled or times out. */
    private static <T> T planUntilDone(CompletableFuture<?> future, Supplier<T> planning) {
        Timeouts.runOnTimeout(
                future,
                PLANNING_TIMEOUT,
                () -> future.completeExceptionally(new ZaffreException(
                        ErrorCode.QUERY_TIMEOUT,
                        "The statement was not planned within " + PLANNING_TIMEOUT.toSeconds() + " s")));
        return Cancellation.runCancellable(future::isDone, planning);
    }

    /** An admitted query must not become BUSY, so this reserves no heap. One such planning runs at a time instead. */
    private CompletableFuture<QueryPlan> submitReplanning(
            QueryOwner owner, SqlStatement statement, Supplier<QueryPlan> planning) {
        CompletableFuture<QueryPlan> future = new CompletableFuture<>();
        return future.completeAsync(
                () -> planUntilDone(future, () -> {
                    QueryPlan plan = quotas.createBudget(_ -> {}).runPlanning(planning);
                    quotas.checkHeapLimit(ExecutionHandle.estimateHeapBytes(statement, plan));
                    return plan;
                }),
                planningScheduler.getSerialExecutor(owner, statement.computeLength()));
    }

    /** Plans the query and acquires its resources. If that fails, the caller runs {@code rollbackActions}. */
    private CompletableFuture<Query> admitQuery(
            Submission submission, CompletableFuture<?> future, List<Runnable> rollbackActions) {
        QueryOwner owner = submission.resourceOwner();
        SqlStatement statement = submission.statement();
        PreparedQuery execution = planUntilDone(
                future,
                () -> quotas.runPlanning(
                        owner,
                        () -> engine.prepare(
                                submission.owner(),
                                statement,
                                owner,
                                planning -> submitReplanning(owner, statement, planning))));
        rollbackActions.add(execution::cancel);
        checkShutdown(statement);
        QueryPlan plan = execution.getPlan();
        Workload workload = execution.getWorkload();
        Reservation openQuery = quotas.reserveOpenQuery(owner, workload.interactive());
        rollbackActions.add(openQuery::close);
        Reservation export = quotas.reserveExport(owner, plan.estimatedRowCount());
        rollbackActions.add(export::close);
        concurrencyLimits.checkCapacity(owner);
        recentRefusals.runCheck(owner, execution::checkCapacity);
        Reservation heap =
                quotas.reserveHeap(owner, workload.interactive(), ExecutionHandle.estimateHeapBytes(statement, plan));
        rollbackActions.add(heap::close);
        CompletableFuture<?> room =
                execution.requestAdmission(SystemClock.INSTANCE.getTimeSince(submission.submitNanos()));
        if (!room.isDone()) {
            var _ = future.whenComplete(
                    (_, _) -> room.completeExceptionally(new QueryDeletedException("The client has left")));
        }
        return room.thenApply(_ -> {
            checkShutdown(statement);
            long expectedBytes = (long) (ENCODED_SIZE_RATIO * plan.estimatedRowCount() * plan.estimatedRowSize());
            SpooledResult result = spool.admitResult(
                    plan.columns().stream().map(Column::type).toList(),
                    Math.max(0, expectedBytes),
                    workload,
                    owner.group().spoolLimit());
            Query query = new Query(
                            UUID.randomUUID().toString(),
                            submission,
                            new ExecutionHandle(execution, heap),
                            openQuery,
                            plan.columns(),
                            result)
                    .observeResult();
            var _ = query.whenEnded().thenRun(export::close);
            return query;
        });
    }

    /** The shutdown waits for an open transaction, which must be able to commit. */
    private void checkShutdown(SqlStatement statement) {
        if (isShuttingDown && !statement.followsWrites()) {
            throw createShutdownError();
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
            query.enforceTimeouts(timeout);
            query.discardFinishedPlan();
            durableResults.updateQuery(query, isShuttingDown);
            if (query.isIdleFor(idleTimeout)) {
                expireQuery(query);
            }
        }
        recentRefusals.removeExpiredChecks();
        unreleasedQueries.removeIf(this::tryRecordRelease);
        if (isShuttingDown && openQueries.isEmpty()) {
            shutdownCompletion.complete(null);
        }
    }

    private boolean tryRecordRelease(Query query) {
        if (!query.isReleased()) {
            return false;
        }
        deletedQueriesById.computeIfPresent(
                query.getId(), (_, deleted) -> new DeletedQuery(query, deleted.canceller()));
        return true;
    }

    private void expireQuery(Query query) {
        query.closeQuery(createExpiryError());
        expiredQueriesById.put(query.getId(), new DeletedQuery(query, query.getOwner()));
        openQueries.remove(query.getId());
    }

    private ZaffreException createExpiryError() {
        return new ZaffreException(
                ErrorCode.QUERY_EXPIRED, "The query expired after query.idle_timeout=" + idleTimeout.toMillis() + "ms");
    }

    private static ZaffreException createShutdownError() {
        return new ZaffreException(ErrorCode.BUSY, "The coordinator is shutting down");
    }

    private static ZaffreException createCancellationError(User owner, User canceller) {
        String actor = canceller.name().equals(owner.name()) ? "its client" : "the administrator " + canceller.name();
        return new QueryDeletedException("The query was cancelled by " + actor);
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
