package dev.zaffre.coordinator.write;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Timeouts;
import dev.zaffre.common.Units;
import dev.zaffre.common.Work;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.QueryOwners;
import dev.zaffre.coordinator.admission.WriteQueue;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.coordinator.stage.InternalExecution;
import dev.zaffre.coordinator.stage.PlanFallbacks;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.spool.ResultWriter;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.system.SessionParameter;
import dev.zaffre.sql.system.TimeoutSettings;
import dev.zaffre.sql.write.InternalQuery;
import dev.zaffre.sql.write.Upload;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.TableReservations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.table.write.StatementContext;
import dev.zaffre.table.write.StorageQuota;
import dev.zaffre.table.write.WriteExecutor;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteProgress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A write statement as a query, whose one row exists once the write is confirmed. It pins the table versions that it reads. */
final class WriteQuery implements PreparedQuery, WriteExecutor, StatementContext {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteQuery.class);

    private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(100);

    private static final Fragment NO_ROWS = new Fragment(
            0, new PlanNode.Values(List.of(), List.of()), Fragment.Placement.ROOT, new Output.Gather(null), 0, null);

    private final WriteEngine engine;
    private final User user;
    private final SqlStatement statement;
    private final WritePlan plan;

    /** That of the session, or else one for this statement alone. */
    private final WriteTransaction transaction;

    private final WriteTransaction.Ticket ticket;
    private final QueryPlan resultPlan;
    private final TableSnapshot tables;
    private final ClusterWriteExecutor executor;
    private final Consumer<CatalogChange> changeConfigurer;
    private final long submittedNanos;
    private final double planningMillis;

    /** Classifies the query. It never starts, because the plan that runs depends on the table at that time. */
    private final InternalExecution admission;

    private final WriteQueue.Key queueKey;

    /** The state at the planning, for {@link #checkCapacity}, which must not wait for the transaction. */
    private final boolean hadReservations;

    private final List<InternalExecution> executions = new CopyOnWriteArrayList<>();
    private final WriteJob job = new WriteJob(this);

    /** Whoever sets it, the start or an earlier cancellation, releases {@link #tables}. */
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    private volatile PlanFallbacks fallbacks = PlanFallbacks.NONE;

    private volatile @Nullable Double releasedAfterMillis;

    WriteQuery(
            WriteEngine engine,
            User user,
            SqlStatement statement,
            Attempt first,
            ClusterWriteExecutor executor,
            Consumer<CatalogChange> changeConfigurer,
            long submittedNanos) {
        this.engine = engine;
        this.user = user;
        this.statement = statement;
        plan = first.plan();
        tables = first.tables();
        transaction = statement.transaction() instanceof WriteTransaction open ? open : engine.createTransaction();
        ticket = transaction.createTicket();
        this.executor = executor;
        this.changeConfigurer = changeConfigurer;
        this.submittedNanos = submittedNanos;
        WritePlan.NewRows rows = plan.rows();
        resultPlan = new QueryPlan(
                WritePlan.RESULT_COLUMNS,
                rows == null ? List.of() : rows.query().images(),
                rows == null ? List.of(NO_ROWS) : rows.query().fragments(),
                false,
                1,
                Long.BYTES);
        try {
            admission = executor.engine().prepareInternalPlan(resultPlan, tables, executor.owner());
        } catch (RuntimeException | Error e) {
            tables.close();
            throw e;
        }
        queueKey = createQueueKey();
        hadReservations = transaction.hasReservations();
        planningMillis = Units.toMillis(System.nanoTime() - submittedNanos);
    }

    @Override
    public QueryPlan getPlan() {
        return resultPlan;
    }

    @Override
    public Workload getWorkload() {
        return admission.getWorkload();
    }

    @Override
    public void checkCapacity() {
        admission.checkCapacity();
        if (!hadReservations) {
            engine.queue().checkCapacity(executor.owner(), queueKey);
        }
    }

    /** A running write that waits for an outage starts the queued ones, whose timeouts would otherwise begin only at its failure. */
    @Override
    public void checkOutage() {
        if (executor.storage().isAwaitingQuorum()
                || (!executions.isEmpty() && executions.getLast().isAwaitingRecovery())) {
            engine.queue().recordOutage(queueKey);
        }
    }

    @Override
    public void start(String queryId, ResultWriter writer) {
        // The running writes may be waiting for this transaction.
        CompletableFuture<?> turn = transaction.hasReservations()
                ? CompletableFuture.allOf()
                : engine.queue().admitWrite(executor.owner(), queueKey, transaction::isAwaitingReservation, end);
        if (getLockTimeout().isPositive()) {
            scheduleLockTimeout(turn, getLockTimeout());
        }
        var _ = turn.whenComplete((_, failure) -> {
            if (!isClaimed.compareAndSet(false, true)) {
                return;
            }
            BlockingTasks.start(() -> {
                if (failure == null) {
                    runStatement(queryId, writer);
                } else {
                    releaseResources();
                    writer.fail(ZaffreException.from(failure));
                }
            });
        });
    }

    /** Fails {@code turn} once it is delayed by a reservation, and not merely by other writes, after {@code delay}. */
    private void scheduleLockTimeout(CompletableFuture<?> turn, Duration delay) {
        Timeouts.runOnTimeout(CompletableFuture.anyOf(turn, end), delay, () -> {
            if (engine.queue().isBehindReservation(queueKey)) {
                turn.completeExceptionally(TableReservations.createTimeoutError(getLockTimeout()));
            } else {
                scheduleLockTimeout(turn, LOCK_POLL_INTERVAL);
            }
        });
    }

    @Override
    public void cancel() {
        job.cancel();
        if (isClaimed.compareAndSet(false, true)) {
            releaseResources();
        }
    }

    @Override
    public boolean tryPreventCommit() {
        job.cancel();
        return !job.mayHaveCommitted();
    }

    @Override
    public PreparedQuery.Statistics getStatistics() {
        return new PreparedQuery.Statistics(
                planningMillis,
                executions.stream().mapToInt(InternalExecution::getRetryCount).sum(),
                executions.stream().map(InternalExecution::getWork).reduce(Work.NONE, Work::add),
                /* admissionMs= */ 0,
                releasedAfterMillis);
    }

    /** The first execution is that of the statement's query. */
    @Override
    public CompletableFuture<QueryProgress> fetchProgress() {
        if (plan instanceof WritePlan.LayoutChange) {
            WriteProgress rows = job.getProgress();
            return CompletableFuture.completedFuture(new QueryProgress(
                    Math.ceilDiv(rows.completedRowCount(), WriteSpec.MAX_SPLIT_ROW_COUNT),
                    Math.ceilDiv(rows.rowCount(), WriteSpec.MAX_SPLIT_ROW_COUNT),
                    Map.of()));
        }
        return executions.isEmpty()
                ? CompletableFuture.completedFuture(QueryProgress.NONE)
                : executions.getFirst().fetchProgress();
    }

    @Override
    public CompletableFuture<List<List<@Nullable Object>>> startPlan(QueryPlan unit) {
        return executor.startPlan(unit, executions::add);
    }

    @Override
    public CompletableFuture<List<List<@Nullable Object>>> startObservedPlan(
            QueryPlan unit, Consumer<PlanStatistics> listener) {
        return executor.startPlan(unit, execution -> {
            executions.add(execution);
            ClusterWriteExecutor.observeExecution(execution, listener);
        });
    }

    @Override
    public int getTaskLimit(String workerId) {
        return executor.getTaskLimit(workerId);
    }

    @Override
    public String getUserName() {
        return user.name();
    }

    @Override
    public void configureChange(CatalogChange change) {
        changeConfigurer.accept(change);
    }

    @Override
    public WriteJob getJob() {
        return job;
    }

    @Override
    public Attempt planAgain() {
        return engine.planStatement(user, statement, fallbacks);
    }

    @Override
    public WritePlan planStatement(TableSnapshot snapshot) {
        return engine.planStatement(user, statement, snapshot, fallbacks);
    }

    @Override
    public QueryPlan planInternalQuery(TableSnapshot snapshot, InternalQuery query) {
        return executor.engine()
                .planWith(user, snapshot, (planner, _) -> query.createPlan(fallbacks.restrictPlanner(planner)));
    }

    @Override
    public Duration getLockTimeout() {
        return TimeoutSettings.getTimeout(
                SessionParameter.LOCK_TIMEOUT, statement.session().settings());
    }

    @Override
    public StorageQuota getStorageQuota() {
        QueryOwners owners = engine.owners();
        return new StorageQuota(userName -> owners.getGroup(userName).storageLimit());
    }

    /** Replaces {@link #start} for a statement that is no query of a client. Blocks, and returns the row count. */
    long runWithoutResult() {
        try {
            return transaction.runStatement(this::writeRows);
        } finally {
            releaseResources();
        }
    }

    private void runStatement(String queryId, ResultWriter writer) {
        boolean isCommitted = false;
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            long rowCount = transaction.runStatement(this::writeRows);
            isCommitted = job.mayHaveCommitted();
            BatchBuilder row = new BatchBuilder(List.of(Type.BIGINT), memory);
            row.appendJavaRow(List.of(rowCount));
            writer.append(new BatchEncoder(memory).encode(row.build(Batch.NO_SOURCE)));
            writer.finish();
        } catch (RuntimeException | Error e) {
            ZaffreException failure = ZaffreException.from(e);
            if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOGGER.error("Write {} failed", queryId, failure);
            } else if (failure.getCode().isRetryable()) {
                engine.queue().recordOutage(queueKey);
            }
            writer.fail(
                    isCommitted
                            ? new ZaffreException(
                                    ErrorCode.COMMIT_UNKNOWN,
                                    "The write was committed, but its result is lost: " + failure.getMessage(),
                                    failure)
                            : failure);
        } finally {
            releaseResources();
        }
    }

    private long writeRows() {
        return runWithFallback(new Attempt(plan, tables));
    }

    /** Runs {@code attempt}, and then the plans of its {@link PlanFallbacks} while they fail before a commit. */
    private long runWithFallback(Attempt attempt) {
        try {
            return executor.storage().getStatementWriter().runStatement(attempt, this, transaction, ticket);
        } catch (ZaffreException e) {
            WritePlan.NewRows rows = attempt.plan().rows();
            if (rows == null || job.mayHaveCommitted()) {
                throw e;
            }
            return runFallback(e, rows);
        }
    }

    private long runFallback(ZaffreException failure, WritePlan.NewRows failedRows) {
        fallbacks = fallbacks.findNext(failure, failedRows.query()).orElseThrow(() -> failure);
        Attempt next = planAgain();
        try (var _ = next.tables()) {
            // A change by row ids has further queries, which are planned while it runs.
            if (next.plan() instanceof WritePlan.RowIdChange
                    || !failedRows.equals(next.plan().rows())) {
                return runWithFallback(next);
            }
        }
        return runFallback(failure, failedRows);
    }

    /** Long queries do not delay the small writes to their table. */
    private WriteQueue.Key createQueueKey() {
        Set<String> tableNames = new HashSet<>(transaction.listTableNames());
        tableNames.addAll(
                switch (plan) {
                    case WritePlan.Insertion insertion -> Set.of(insertion.tableName());
                    case Upload upload -> Set.of(upload.getTableName());
                    case WritePlan.TableCreation creation -> Set.of(creation.tableName());
                    case WritePlan.LayoutChange layout -> Set.of(layout.tableName());
                    case WritePlan.RowChange change -> Set.of(change.tableName());
                    default -> plan.listHeldTables();
                });
        boolean isInteractive = getWorkload().interactive();
        return new WriteQueue.Key(
                List.of(tableNames.isEmpty() ? plan.getClass() : tableNames, isInteractive),
                isInteractive
                        && (plan instanceof WritePlan.Insertion
                                || plan instanceof Upload
                                || plan instanceof WritePlan.NoChange));
    }

    private void releaseResources() {
        end.complete(true);
        tables.close();
        if (statement.transaction() == null) {
            transaction.close();
        }
        var _ = Futures.whenAllEnd(
                        executions.stream().map(InternalExecution::whenReleased).toList())
                .thenRun(() -> releasedAfterMillis = Units.toMillis(System.nanoTime() - submittedNanos));
    }
}
