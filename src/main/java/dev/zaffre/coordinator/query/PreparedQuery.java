package dev.zaffre.coordinator.query;

import dev.zaffre.common.Units;
import dev.zaffre.common.Work;
import dev.zaffre.common.Workload;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The execution of one planned query. Thread-safe; no method blocks. */
public interface PreparedQuery {
    /** {@code releasedAfterMs} counts from {@link QueryEngine#prepare}, and is absent until every worker has released the query. */
    record Statistics(
            double planningMs,
            int retryCount,
            Work work,
            double admissionMs,
            @Nullable Double releasedAfterMs) {
        public Statistics(double planningMs, int retryCount, double workerCpuMs, @Nullable Double releasedAfterMs) {
            this(planningMs, retryCount, new Work(Math.round(workerCpuMs * 1e6), 0, 0, 0), 0, releasedAfterMs);
        }

        public double workerCpuMs() {
            return Units.toMillis(work.cpuNanos());
        }
    }

    QueryPlan getPlan();

    Workload getWorkload();

    /** Throws BUSY if the workers have no memory for this query. It is called once, before admission. */
    void checkCapacity();

    /**
     * Returns a future that completes when the workers have room for this query, which was submitted {@code age} ago, or with BUSY.
     * It may never complete after {@link #cancel}.
     */
    default CompletableFuture<?> requestAdmission(Duration age) {
        return CompletableFuture.completedFuture(null);
    }

    /** Throws if the query still waits for its start, and has long been unable to run. It is called periodically. */
    default void checkOutage() {}

    /**
     * Starts the execution, which ends with {@link ResultWriter#finish} or {@link ResultWriter#fail} and then releases
     * its own resources. An exception from this method fails the query. It does nothing after {@link #cancel}.
     */
    void start(String queryId, ResultWriter writer);

    /**
     * Stops the execution and releases everything. It is idempotent, and is called unless the workers have released
     * the query: on refusal, failure, timeout, expiry or deletion, also before {@link #start} and after the result ended.
     * It may be called from within {@link ResultWriter#fail} or {@link ResultWriter#append}.
     */
    void cancel();

    /** Stops a write before its query is failed from outside. Returns false if it may have been committed already. */
    default boolean tryPreventCommit() {
        return true;
    }

    Statistics getStatistics();

    /** Asks the workers how far the query is. After its end, it returns what they reported last. */
    CompletableFuture<QueryProgress> fetchProgress();
}
