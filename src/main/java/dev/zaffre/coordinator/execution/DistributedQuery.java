package dev.zaffre.coordinator.execution;

import static dev.zaffre.common.Units.toMillis;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import dev.zaffre.storage.TableSnapshot;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's query, from its plan until the workers have released it. It pins the table versions that it reads. */
final class DistributedQuery implements PreparedQuery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DistributedQuery.class);

    /** Part of a query's {@code stats}; {@code releasedAfterMs} is absent until every worker has released it. */
    record Statistics(
            double planningMs,
            int retryCount,
            double workerCpuMs,
            @Nullable Double releasedAfterMs) {}

    private final QueryPlan plan;
    private final TableSnapshot tables;
    private final MemoryShortage memoryShortage;
    private final QueryScope scope = new QueryScope();
    private final PlanExecution execution;
    private final long submittedNanos;
    private final double planningMillis;
    /** Whoever sets it, the start or an earlier cancellation, releases {@link #tables}. */
    private final AtomicBoolean claimed = new AtomicBoolean();

    private volatile @Nullable Double releasedAfterMillis;

    DistributedQuery(QueryPlan plan, TableSnapshot tables, ExecutionServices services, long submittedNanos) {
        this.plan = plan;
        this.tables = tables;
        this.submittedNanos = submittedNanos;
        memoryShortage = services.memoryShortage();
        execution = new PlanExecution(plan, tables, services, scope);
        planningMillis = toMillis(System.nanoTime() - submittedNanos);
    }

    @Override
    public QueryPlan getPlan() {
        return plan;
    }

    @Override
    public void checkCapacity() {
        memoryShortage.checkCapacity(execution.isSmall());
    }

    @Override
    public void start(String queryId, ResultWriter writer) {
        if (claimed.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> run(queryId, writer));
        }
    }

    @Override
    public void cancel() {
        scope.cancel();
        if (claimed.compareAndSet(false, true)) {
            tables.close();
        }
    }

    @Override
    public Statistics getStatistics() {
        return new Statistics(
                planningMillis, scope.getRetryCount(), toMillis(scope.getWorkerCpuNanos()), releasedAfterMillis);
    }

    private void run(String queryId, ResultWriter writer) {
        try (tables) {
            execution.run(new SpoolTarget(plan, writer, memoryShortage));
        } catch (RuntimeException | Error e) {
            ZaffreException failure = ZaffreException.from(e);
            if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                LOGGER.error("Query {} failed", queryId, failure);
            }
            writer.fail(failure);
        }
        var _ = scope.getReleases().thenRun(() -> releasedAfterMillis = toMillis(System.nanoTime() - submittedNanos));
    }
}
