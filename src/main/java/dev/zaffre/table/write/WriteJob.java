package dev.zaffre.table.write;

import com.google.common.primitives.Ints;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.StepStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The concurrency, the progress and the cancellation of the units of one write. Thread-safe. */
public final class WriteJob {
    /** Bounds the threads of the coordinator. */
    private static final int MAX_RUNNING_UNIT_COUNT = 1_024;

    /** The share of a unit's time that either receiving its rows, or sorting and encoding them, takes. */
    private static final double PHASE_FRACTION = 0.45;

    private final WriteExecutor executor;
    private final CompletableFuture<Void> cancellation;
    private final ProgressMeter meter = new ProgressMeter();

    private volatile boolean mayCommit;
    private volatile LoadReport loadReport = LoadReport.EMPTY;

    public WriteJob(WriteExecutor executor) {
        this(executor, new CompletableFuture<>());
    }

    private WriteJob(WriteExecutor executor, CompletableFuture<Void> cancellation) {
        this.executor = executor;
        this.cancellation = cancellation;
    }

    /** Returns a job that is cancelled with this one, and whose rows do not count as progress. It does not commit. */
    WriteJob createSubtask() {
        return new WriteJob(executor, cancellation);
    }

    ProgressMeter getMeter() {
        return meter;
    }

    /** Stops the running plans, and fails every later step. */
    public void cancel() {
        cancellation.complete(null);
    }

    public void checkCancellation() {
        if (cancellation.isDone()) {
            throw new ZaffreException(ErrorCode.CANCELLED, "The write was cancelled; no table was changed");
        }
    }

    /** Returns false if the write has had no effect. After {@link #cancel}, it then never will. */
    public boolean mayHaveCommitted() {
        return mayCommit;
    }

    /** Precedes each attempt to commit, and throws if the write is cancelled. */
    public void beginCommit() {
        checkCancellation();
        mayCommit = true;
        // A concurrent cancellation either has seen the flag, or is seen here.
        checkCancellation();
    }

    public WriteProgress getProgress() {
        return meter.getProgress();
    }

    /** Returns that of the last attempt to load files. */
    public LoadReport getLoadReport() {
        return loadReport;
    }

    public void setLoadReport(LoadReport report) {
        loadReport = report;
    }

    public void addPendingRows(long count) {
        meter.addPendingRows(count);
    }

    void addCompletedRows(long count) {
        meter.addCompletedRows(count);
    }

    int getTaskLimit(String workerId) {
        return executor.getTaskLimit(workerId);
    }

    /** Blocks until one attempt of {@code plan} has ended, and returns its rows. */
    public List<List<@Nullable Object>> runPlan(QueryPlan plan) {
        checkCancellation();
        CompletableFuture<List<List<@Nullable Object>>> rows = executor.startObservedPlan(
                plan, statistics -> meter.updatePlan(plan, estimateWrittenRows(plan, statistics)));
        try {
            meter.beginPlan(plan);
            var _ = Futures.getResult(CompletableFuture.anyOf(rows, cancellation));
            checkCancellation();
            return rows.resultNow();
        } finally {
            meter.endPlan(plan);
            rows.cancel(false);
        }
    }

    /** Weighs the rows that the writers of {@code plan} have received, and those that they have sorted. The rest is replication. */
    private static long estimateWrittenRows(QueryPlan plan, PlanStatistics statistics) {
        long rowCount = 0;
        for (Fragment fragment : plan.fragments()) {
            if (fragment.root() instanceof PlanNode.TableWrite) {
                Map<Integer, StepStatistics> steps = statistics.getSteps(fragment.id());
                for (int stepIndex : List.of(0, fragment.listSteps().size() - 2)) {
                    StepStatistics step = steps.get(stepIndex);
                    rowCount += step == null ? 0 : step.rowCount();
                }
            }
        }
        return (long) (PHASE_FRACTION * (double) rowCount);
    }

    /**
     * Returns the results of {@code runUnit} in the order of {@code units}. The units of each worker start in order, within its
     * task limit. After a failure no further unit starts, and it is thrown when the running ones have ended.
     */
    <T, R> List<R> runUnits(List<T> units, Function<T, String> getWorkerId, Function<T, R> runUnit) {
        return runQueues(units, getWorkerId, this::getTaskLimit, runUnit);
    }

    /** Like {@link #runUnits}, for units that each use the whole cluster. */
    <T, R> List<R> runConcurrently(List<T> units, int maxRunningCount, Function<T, R> runUnit) {
        return runQueues(units, _ -> "", _ -> maxRunningCount, runUnit);
    }

    private static <T, R> List<R> runQueues(
            List<T> units, Function<T, String> getQueueName, ToIntFunction<String> getLimit, Function<T, R> runUnit) {
        Map<String, Queue<Integer>> indexesByQueue = new HashMap<>();
        for (int index = 0; index < units.size(); index++) {
            indexesByQueue
                    .computeIfAbsent(getQueueName.apply(units.get(index)), _ -> new ConcurrentLinkedQueue<>())
                    .add(index);
        }
        Map<Integer, R> resultsByIndex = new ConcurrentSkipListMap<>();
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        List<CompletableFuture<?>> threads = new ArrayList<>();
        indexesByQueue.forEach((queueName, indexes) -> {
            Runnable runQueuedUnits = () -> {
                for (Integer index = indexes.poll(); index != null && failures.isEmpty(); index = indexes.poll()) {
                    resultsByIndex.put(index, runUnit.apply(units.get(index)));
                }
            };
            int threadCount = Ints.min(
                    indexes.size(),
                    getLimit.applyAsInt(queueName),
                    Math.ceilDiv(MAX_RUNNING_UNIT_COUNT, indexesByQueue.size()));
            for (int thread = 0; thread < threadCount; thread++) {
                threads.add(CompletableFuture.runAsync(runQueuedUnits, BlockingTasks::start)
                        .handle((_, failure) -> failure != null && failures.add(failure)));
            }
        });
        Futures.whenAllEnd(threads).join();
        if (!failures.isEmpty()) {
            throw ZaffreException.from(failures.element());
        }
        return List.copyOf(resultsByIndex.values());
    }
}
