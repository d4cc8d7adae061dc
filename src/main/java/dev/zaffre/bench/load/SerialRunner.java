package dev.zaffre.bench.load;

import dev.zaffre.bench.load.ReadPlan.Ending;
import dev.zaffre.bench.workload.RetailQuery;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Runs queries one at a time; a query that takes longer than {@code timeout} has failed. */
public record SerialRunner(ZaffreClient client, Duration timeout) {
    /** Reads a workload query without pauses: an export as Arrow, any other as JSON. */
    public QueryRecord runQuery(String className, WorkloadQuery query, boolean isChecked) throws InterruptedException {
        ReadPlan plan = switch (query.kind()) {
            case D1, D2, D3, D4 -> ReadPlan.DASHBOARD;
            case A1, A2, A3 -> ReadPlan.ofJson(10_000, Duration.ZERO, Ending.LAST_ROW);
            case E1, E2 -> ReadPlan.FAST_EXPORT.withEnding(Ending.LAST_ROW);
        };
        return runQuery(className, query, plan, isChecked);
    }

    public QueryRecord runQuery(String className, RetailQuery query, ReadPlan plan, boolean isChecked)
            throws InterruptedException {
        return run(Submission.of(className, query, isChecked), plan);
    }

    /** Reads and checks an export without pauses, once {@code precondition} is satisfied. */
    public QueryRecord runExport(WorkloadQuery query, FetchPrecondition precondition) throws InterruptedException {
        QueryRun run = createRun(
                Submission.of(query.kind().name(), query, /* isChecked= */ true),
                ReadPlan.FAST_EXPORT.withEnding(Ending.LAST_ROW));
        run.read(client, precondition);
        return run.close();
    }

    /** Reads {@code copyCount} concurrent copies of any statement as Arrow, without pauses. */
    public List<QueryRecord> runSql(String className, String sql, int copyCount) throws InterruptedException {
        Callable<QueryRecord> copy =
                () -> run(Submission.ofStatement(className, sql), ReadPlan.FAST_EXPORT.withEnding(Ending.LAST_ROW));
        try (ExecutorService executor = BlockingTasks.createExecutor("query")) {
            return executor.invokeAll(Collections.nCopies(copyCount, copy)).stream()
                    .map(Future::resultNow)
                    .toList();
        }
    }

    private QueryRecord run(Submission submission, ReadPlan plan) throws InterruptedException {
        QueryRun run = createRun(submission, plan);
        run.read(client);
        return run.close();
    }

    private QueryRun createRun(Submission submission, ReadPlan plan) {
        return new QueryRun(submission, plan, Deadline.now(), Deadline.after(timeout));
    }
}
