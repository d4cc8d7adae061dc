package dev.zaffre.coordinator.query;

import static dev.zaffre.common.Units.toMillis;
import static dev.zaffre.common.UserText.truncateText;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.Timeouts;
import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.spool.PageRequest;
import dev.zaffre.spool.ResultStatus;
import dev.zaffre.spool.SpooledResult;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.system.PostgresCatalog;
import dev.zaffre.transport.http.HttpResponses.ErrorDetail;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An admitted query as its client sees it, independent of the protocol. Its state is its result's. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks only record and release.
public final class Query {
    static final int MAX_SQL_LENGTH = 10_000;
    private static final int MAX_SUMMARY_SQL_LENGTH = 200;
    private static final long NOT_ENDED = -1;
    /** Most queries are deleted sooner than this after their end, and then need no summary of their plan. */
    private static final long PLAN_RETENTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Who submitted what and when, and when a planning thread took it. */
    record Submission(
            User owner,
            QueryOwner resourceOwner,
            SqlStatement statement,
            boolean retainsRows,
            long submitNanos,
            long planningNanos) {}

    private final String id;
    private final User owner;
    private final QueryOwner resourceOwner;
    private final List<Column> columns;
    private final String sql;
    private final boolean retainsRows;
    private final boolean isInteractive;
    private final long submitNanos;
    private final long queuedNanos;
    private final long admissionNanos = System.nanoTime();
    private final @Nullable String sessionId;
    private final ExecutionHandle execution;
    private final Reservation openQuery;
    private final SpooledResult result;
    private final ProgressSampler progress;
    private final AtomicInteger waitingFetchCount = new AtomicInteger();
    private final Set<Runnable> failureListeners = ConcurrentHashMap.newKeySet();
    /** The time from submission until the query was spooled or failed. */
    private final AtomicLong executionNanos = new AtomicLong(NOT_ENDED);

    private volatile long lastActivityNanos = System.nanoTime();
    private volatile long startNanos;
    private volatile boolean isStarted;

    /** The time from submission until the query was closed. */
    private volatile long lifetimeNanos = NOT_ENDED;

    /** Confined to the thread that calls {@link #discardFinishedPlan}. */
    private boolean isPlanDiscarded;

    private volatile boolean wasSpooled;
    private volatile boolean isInterrupted;
    private volatile Durability durability = Durability.NONE;

    Query(
            String id,
            Submission submission,
            ExecutionHandle execution,
            Reservation openQuery,
            List<Column> columns,
            SpooledResult result) {
        this.id = id;
        this.owner = submission.owner();
        this.sql = truncateText(submission.statement().commentedText(), MAX_SQL_LENGTH);
        this.sessionId = submission.statement().session().settings().get(PostgresCatalog.PROCESS_ID_KEY);
        this.retainsRows = submission.retainsRows();
        this.submitNanos = submission.submitNanos();
        this.queuedNanos = submission.planningNanos() - submitNanos;
        this.execution = execution;
        this.resourceOwner = submission.resourceOwner();
        this.openQuery = openQuery;
        this.isInteractive = execution.isInteractive();
        this.columns = columns;
        this.result = result;
        this.progress = execution.getProgress();
        SpanEvent.recordSpan("planning", id, submission.planningNanos());
    }

    /** Makes the query follow the end of its result. */
    Query observeResult() {
        result.whenSpooled().thenRun(() -> recordEnd(null));
        result.whenFailed().thenAccept(this::releaseResources);
        return this;
    }

    /** Returns the query of a result that an earlier process has persisted. */
    static Query restoreQuery(
            String id, StoredQuery stored, QueryOwner owner, QueryQuotas quotas, SpooledResult result) {
        long ageNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - stored.submissionMicros() / 1000);
        long submitNanos = System.nanoTime() - Math.max(ageNanos, stored.executionNanos());
        Submission submission = new Submission(
                new User(stored.userName(), /* isAdministrator= */ false),
                owner,
                new SqlStatement(stored.sql()),
                stored.retainsRows(),
                submitNanos,
                submitNanos + stored.queuedNanos());
        PreparedQuery.Statistics statistics = new PreparedQuery.Statistics(
                stored.planningMs(),
                stored.retryCount(),
                stored.workerCpuMs(),
                toMillis(stored.executionNanos() - stored.queuedNanos()));
        Query query = new Query(
                id,
                submission,
                new ExecutionHandle(
                        statistics, stored.mayBeWrite(), quotas.reserveHeap(owner, /* isInteractive= */ false, 0)),
                quotas.restoreOpenQuery(owner),
                stored.columns(),
                result);
        query.executionNanos.set(stored.executionNanos());
        query.durability = Durability.PERSISTED;
        return query.observeResult();
    }

    public String getId() {
        return id;
    }

    public User getOwner() {
        return owner;
    }

    public QueryOwner getResourceOwner() {
        return resourceOwner;
    }

    /** Returns the text of the statement, which is truncated if it is very long. */
    public String getSql() {
        return sql;
    }

    public long getSubmitNanos() {
        return submitNanos;
    }

    public List<Column> getColumns() {
        return columns;
    }

    public QueryState getState() {
        return computeState(result.getStatus());
    }

    public @Nullable ErrorDetail getError() {
        return describeFailure(result.getStatus());
    }

    /**
     * Returns a future for a page, which fails with a TimeoutException if the page is not complete after {@code wait}.
     * Cancelling the future withdraws the request. {@code acknowledge} matters only if the query retains its rows.
     */
    public CompletableFuture<Page> awaitPage(long offset, long limit, long acknowledge, Duration wait) {
        return awaitPage(new PageRequest(offset, limit, acknowledge), wait);
    }

    /** As {@link #awaitPage(long, long, long, Duration)}. */
    public CompletableFuture<Page> awaitPage(PageRequest request, Duration wait) {
        long acknowledge = retainsRows ? request.acknowledge() : request.offset();
        CompletableFuture<Page> page = result.awaitPage(
                new PageRequest(request.offset(), request.limit(), acknowledge, request.diskStallTimeout()));
        waitingFetchCount.incrementAndGet();
        Timeouts.runOnTimeout(page, wait, () -> page.completeExceptionally(new TimeoutException()));
        page.whenComplete((_, _) -> {
            recordActivity();
            waitingFetchCount.decrementAndGet();
        });
        return page;
    }

    /** Returns the number of rows that have been spooled so far. */
    public long getRowCount() {
        return result.getStatus().rowCount();
    }

    /** Throws the cause if the query has failed, was cancelled or has expired. */
    public void checkNotFailed() {
        if (result.whenFailed().isDone()) {
            throw result.whenFailed().resultNow();
        }
    }

    /** Returns a context in the spool's pool for output buffers, which may outlive the query. The caller closes it. */
    public MemoryContext createOutputMemory() {
        return result.createOutputMemory();
    }

    public PageCursor openCursor(Page page) {
        return result.openCursor(page);
    }

    /** Returns the {@code row_count} in the only {@code page} of a write. */
    public long readUpdateCount(Page page) {
        try (PageCursor cursor = openCursor(page)) {
            return cursor.readBatch().columns().getFirst().getLong(0);
        }
    }

    Durability getDurability() {
        return durability;
    }

    void setDurability(Durability newDurability) {
        durability = newDurability;
    }

    /** See {@link SpooledResult#persistResult}. */
    CompletableFuture<?> persistResult() {
        recordEnd(null);
        PreparedQuery.Statistics statistics = execution.getStatistics();
        StoredQuery stored = new StoredQuery(
                owner.name(),
                sql,
                columns,
                retainsRows,
                System.currentTimeMillis() * 1000 - (System.nanoTime() - submitNanos) / 1000,
                queuedNanos,
                executionNanos.get(),
                statistics.planningMs(),
                statistics.retryCount(),
                statistics.workerCpuMs());
        return result.persistResult(id, Json.formatText(stored)).thenRun(() -> durability = Durability.PERSISTED);
    }

    /** Returns whether a query that has failed or was closed is a write that was committed, or may have been. */
    public boolean mayHaveCommitted() {
        ErrorDetail error = getError();
        return error != null && error.code() == ErrorCode.COMMIT_UNKNOWN;
    }

    /** Records that the query is about to be closed before its client is done with it, so that it does not count as finished. */
    public void recordInterruption() {
        isInterrupted |= !isClosed();
    }

    /** Restarts the idle timeout. */
    public void recordActivity() {
        lastActivityNanos = System.nanoTime();
    }

    /** Runs {@code listener}, maybe twice, when the query fails, is cancelled or expires; at once if it has. */
    public void addFailureListener(Runnable listener) {
        failureListeners.add(listener);
        if (result.whenFailed().isDone()) {
            listener.run();
        }
    }

    public void removeFailureListener(Runnable listener) {
        failureListeners.remove(listener);
    }

    /** Returns a future that completes, soon and normally, when the status and the summary have recent progress. */
    public CompletableFuture<?> refreshProgress() {
        return executionNanos.get() == NOT_ENDED
                ? progress.refreshProgress(/* hasEnded= */ false)
                : CompletableFuture.completedFuture(null);
    }

    /** Returns the plan that runs, with recent statistics. */
    public CompletableFuture<PlanOutline> fetchOutline() {
        return execution.fetchOutline(/* hasEnded= */ executionNanos.get() != NOT_ENDED);
    }

    public QuerySummary createSummary() {
        ResultStatus status = result.getStatus();
        QueryState state = computeState(status);
        return new QuerySummary(
                id,
                owner.name(),
                state,
                computeFraction(state, progress.getLatest()),
                status.rowCount(),
                status.usedBytes(),
                getElapsedMillis(),
                truncateText(sql, MAX_SUMMARY_SQL_LENGTH));
    }

    public QueryRecord createRecord(String coordinatorId) {
        ResultStatus status = result.getStatus();
        QueryState state = computeState(status);
        boolean isFinished = wasSpooled && ((state == QueryState.CANCELLED && !isInterrupted) || mayHaveCommitted());
        ErrorDetail error = isFinished ? null : describeFailure(status);
        // Subqueries and attempts are released separately, so the sum is incomplete until the last release.
        Work work = isReleased() ? execution.getStatistics().work() : Work.NONE;
        PreparedQuery.Statistics statistics = execution.getStatistics();
        double elapsedMillis = getElapsedMillis();
        long startedAfterNanos = isStarted ? startNanos - submitNanos : Math.round(elapsedMillis * 1e6);
        return new QueryRecord(
                id,
                owner.name(),
                sql,
                isFinished ? QueryRecord.State.FINISHED : QueryRecord.State.valueOf(state.name()),
                error == null ? null : error.code(),
                resourceOwner.submissionMicros(),
                elapsedMillis,
                toMillis(queuedNanos
                        + Math.max(0, startedAfterNanos - (admissionNanos - submitNanos))
                        + Math.round(statistics.admissionMs() * 1e6)),
                toMillis(work.cpuNanos()),
                work.scannedBytes(),
                status.rowCount(),
                error == null ? null : error.message(),
                coordinatorId,
                statistics.planningMs(),
                toMillis(work.diskNanos()),
                toMillis(work.lookupNanos()),
                wasSpooled
                        ? toMillis(
                                (isClosed() ? lifetimeNanos : System.nanoTime() - submitNanos) - executionNanos.get())
                        : 0,
                statistics.retryCount(),
                sessionId == null ? null : Integer.valueOf(sessionId));
    }

    QueryStatus getStatus() {
        ResultStatus status = result.getStatus();
        if (status.spooled()) {
            recordEnd(null);
        }
        QueryState state = computeState(status);
        QueryProgress latest = progress.getLatest();
        boolean hasSplitCounts = state == QueryState.RUNNING && latest.totalSplitCount() > 0;
        double elapsedMillis = getElapsedMillis();
        PreparedQuery.Statistics statistics = execution.getStatistics();
        Double releasedMillis = statistics.releasedAfterMs();
        QueryStatus.Stats stats = new QueryStatus.Stats(
                statistics.planningMs(),
                statistics.retryCount(),
                statistics.workerCpuMs(),
                releasedMillis == null ? null : toMillis(Math.round(releasedMillis * 1e6) + queuedNanos),
                toMillis(queuedNanos),
                elapsedMillis,
                wasSpooled ? elapsedMillis : null,
                status.byteCount(),
                status.usedBytes(),
                computeFraction(state, latest),
                hasSplitCounts ? latest.completedSplitCount() : null,
                hasSplitCounts ? latest.totalSplitCount() : null);
        return new QueryStatus(
                id,
                state,
                status.rowCount(),
                state == QueryState.SPOOLED && durability == Durability.PERSISTED,
                describeFailure(status),
                stats);
    }

    /** Returns a future that completes when the query is spooled or has failed. */
    CompletableFuture<?> whenEnded() {
        return CompletableFuture.anyOf(result.whenSpooled(), result.whenFailed());
    }

    void startExecution() {
        startNanos = System.nanoTime();
        isStarted = true;
        try {
            execution.start(id, result);
        } catch (RuntimeException e) {
            result.fail(ZaffreException.from(e));
        }
    }

    /** Frees everything that the query holds. */
    void closeQuery(ZaffreException cause) {
        if (result.getStatus().spooled()) {
            recordEnd(null);
        }
        result.abortResult(execution.prepareAbort(cause));
        execution.releaseHeap();
        openQuery.close();
        lifetimeNanos = System.nanoTime() - submitNanos;
    }

    /** Like {@link #closeQuery}, but leaves a persisted result to the next process. */
    void stopQuery(ZaffreException cause) {
        if (durability == Durability.PERSISTED) {
            result.detachResult(cause);
        }
        closeQuery(cause);
    }

    void enforceTimeouts(Duration timeout) {
        if (executionNanos.get() != NOT_ENDED) {
            return;
        }
        ResourceGroup group = resourceOwner.group();
        if (System.nanoTime() - submitNanos > timeout.toNanos()) {
            failWithTimeout("query.timeout=" + timeout.toMillis() + "ms");
        } else if (isStarted
                && System.nanoTime() - startNanos > group.maxRunTime().toNanos()) {
            failWithTimeout("max_run_time=" + group.maxRunTime().toMillis() + "ms of resource group " + group.name());
        } else {
            try {
                execution.checkOutage();
            } catch (RuntimeException e) {
                result.abortUnlessSpooled(ZaffreException.from(e));
            }
        }
    }

    /** Frees the plan, if the query ended a while ago and its workers have released it. */
    void discardFinishedPlan() {
        long elapsedNanos = executionNanos.get();
        if (!isPlanDiscarded
                && elapsedNanos != NOT_ENDED
                && System.nanoTime() - submitNanos - elapsedNanos > PLAN_RETENTION_NANOS
                && isReleased()) {
            isPlanDiscarded = true;
            execution.discardPlan(sql.length()
                    + columns.toString().length()
                    + String.valueOf(getError()).length());
        }
    }

    public boolean hasEnded() {
        return executionNanos.get() != NOT_ENDED;
    }

    public boolean isClosed() {
        return lifetimeNanos != NOT_ENDED;
    }

    public boolean isInteractive() {
        return isInteractive;
    }

    public boolean isReleased() {
        return execution.getStatistics().releasedAfterMs() != null;
    }

    boolean isIdleFor(Duration duration) {
        return waitingFetchCount.get() == 0 && System.nanoTime() - lastActivityNanos > duration.toNanos();
    }

    private void failWithTimeout(String limit) {
        result.abortUnlessSpooled(execution.prepareAbort(
                new ZaffreException(ErrorCode.QUERY_TIMEOUT, "The query was not spooled within " + limit)));
    }

    private double getElapsedMillis() {
        long endNanos = executionNanos.get();
        return toMillis(endNanos == NOT_ENDED ? System.nanoTime() - submitNanos : endNanos);
    }

    /** Sorts and aggregations go on after the last split, so only a spooled query is at 1. */
    private static @Nullable Double computeFraction(QueryState state, QueryProgress progress) {
        if (state == QueryState.SPOOLED) {
            return 1.0;
        }
        if (state != QueryState.RUNNING || progress.totalSplitCount() == 0) {
            return null;
        }
        return Math.min(0.99, (double) progress.completedSplitCount() / progress.totalSplitCount());
    }

    private QueryState computeState(ResultStatus status) {
        ZaffreException failure = status.failure();
        if (failure != null) {
            boolean isClosed = failure.getCode() == ErrorCode.CANCELLED || failure.getCode() == ErrorCode.QUERY_EXPIRED;
            return isClosed ? QueryState.CANCELLED : QueryState.FAILED;
        }
        if (status.spooled()) {
            return QueryState.SPOOLED;
        }
        return isStarted ? QueryState.RUNNING : QueryState.QUEUED;
    }

    private static @Nullable ErrorDetail describeFailure(ResultStatus status) {
        ZaffreException failure = status.failure();
        return failure == null
                ? null
                : new ErrorDetail(
                        failure.getCode(),
                        failure.getMessage(),
                        failure.getCode().isRetryable());
    }

    private void releaseResources(ZaffreException failure) {
        execution.cancel();
        recordEnd(failure);
        failureListeners.forEach(Runnable::run);
    }

    /** Logs the end of the execution once, and also a later corruption of the spooled rows. */
    private void recordEnd(@Nullable ZaffreException failure) {
        wasSpooled |= failure == null;
        boolean isFirstEnd = executionNanos.compareAndSet(NOT_ENDED, System.nanoTime() - submitNanos);
        if (isFirstEnd || (failure != null && failure.getCode() == ErrorCode.DATA_CORRUPT)) {
            SpanEvent.recordSpan("query", id, submitNanos);
            QueryState state = failure == null ? QueryState.SPOOLED : getState();
            QueryLog.logQuery(state, getStatus(), owner, sql, failure);
        }
    }
}
