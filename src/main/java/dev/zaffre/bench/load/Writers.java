package dev.zaffre.bench.load;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.bench.check.ChangeLog;
import dev.zaffre.bench.check.ChangeLog.Change;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.data.LiveState;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.workload.ChangeKind;
import dev.zaffre.bench.workload.ChangeStatements;
import dev.zaffre.bench.workload.ChangeStatements.Statement;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the changes of the live mix in SQL, and logs them for the oracle. A change is timed from its scheduled arrival to its
 * confirmation, after which the oracle requires every answer to include it.
 */
public final class Writers {
    /** A change fails after this many times its bound, or after the timeout of a query if that is longer. */
    private static final int TIMEOUT_FACTOR = 10;

    private static final Duration UNMEASURED_TIMEOUT = Duration.ofHours(1);

    private final ZaffreClient client;
    private final DatasetSpec spec;
    private final MixOptions options;
    private final LiveOptions liveOptions;
    private final Consumer<QueryRecord> records;
    private final LivePlan plan;
    private final ChangeStatements statements;
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final AtomicInteger refusalCount = new AtomicInteger();

    public Writers(
            ZaffreClient client,
            DatasetSpec spec,
            MixOptions options,
            LiveOptions liveOptions,
            Consumer<QueryRecord> records) {
        this.client = client;
        this.spec = spec;
        this.options = options;
        this.liveOptions = liveOptions;
        this.records = records;
        plan = liveOptions.createPlan(options);
        statements = new ChangeStatements(spec, plan);
    }

    /** Throws if an earlier run has left its rows in the tables that this one is to change. */
    public void requireGeneratedRows() throws InterruptedException {
        if (liveOptions.kinds().isEmpty()) {
            return;
        }
        StatementRun run =
                StatementRun.runStatement(client, statements.createAddedRowCheck(), Deadline.after(UNMEASURED_TIMEOUT));
        if (run.outcome() != Outcome.COMPLETED) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The tables sales and product must have only their generated rows; load them again after a run that kept its changes. The count of added rows: "
                            + run.errorMessage());
        }
    }

    public void startClients(MixRunner<QueryRecord> runner) {
        for (ChangeKind kind : liveOptions.kinds()) {
            if (kind == ChangeKind.INGESTION) {
                IntStream.range(0, liveOptions.writerCount())
                        .forEach(writer -> runner.startThread(() -> ingestBatches(writer, runner.getStart())));
            } else {
                runner.startThread(
                        () -> makeSerialChanges(kind, runner.getStart().plus(options.warmUp())));
            }
        }
    }

    /**
     * Checks the changed rows unless the outcome of a change is unknown, and restores the tables. It passes only the failures of those
     * statements to {@code failures}. All clients must have ended.
     */
    public ChangeLog finishChanges(Consumer<QueryRecord> failures) throws InterruptedException {
        List<Statement> finalStatements = new ArrayList<>();
        boolean restoresTables = liveOptions.restoresTables() && !changes.isEmpty();
        ChangeLog log = new ChangeLog(
                plan, List.copyOf(changes), restoresTables ? HistoryClock.getMillis() + 1 : Long.MAX_VALUE);
        LiveState state = log.createState(spec, _ -> true);
        if (!changes.isEmpty() && changes.stream().noneMatch(change -> change.confirmedMs() == Change.UNCONFIRMED)) {
            finalStatements.addAll(statements.listStateChecks(state));
        }
        if (restoresTables) {
            finalStatements.addAll(statements.listReversals(state));
        }
        for (Statement statement : finalStatements) {
            Deadline submission = Deadline.now();
            StatementRun run = StatementRun.runStatement(client, statement, submission.plus(UNMEASURED_TIMEOUT));
            if (run.outcome() != Outcome.COMPLETED) {
                failures.accept(run.createRecord("final statement", submission, submission, 0));
            }
        }
        return log;
    }

    /** Returns how often a change was repeated after BUSY or WRITE_CONFLICT. */
    public int getRefusalCount() {
        return refusalCount.get();
    }

    /** The rows of a batch arrive during one interval, and it counts with the time of its first one. Writers have even phases, and a late one commits all of its complete batches at once. */
    private void ingestBatches(int writer, Deadline start) throws InterruptedException {
        Duration interval = ChangeKind.INGESTION.getInterval();
        Deadline firstArrival = start.plus(interval.multipliedBy(writer).dividedBy(liveOptions.writerCount()));
        Deadline end = start.plus(options.warmUp()).plus(options.duration());
        List<Deadline> arrivals = Stream.iterate(
                        firstArrival, arrival -> arrival.isBefore(end), arrival -> arrival.plus(interval))
                .toList();
        int maxBatchCount = Math.max(1, ChangeStatements.MAX_SALE_COUNT / plan.batchRowCount());
        for (int index = 0; index < arrivals.size(); ) {
            arrivals.get(index).plus(interval).sleepUntilPassed();
            List<Deadline> dueArrivals = arrivals.subList(index, arrivals.size()).stream()
                    .limit(maxBatchCount)
                    .takeWhile(arrival -> arrival.plus(interval).hasPassed())
                    .toList();
            if (!dueArrivals.isEmpty()) {
                makeChange(ChangeKind.INGESTION, writer * plan.batchCount() + index, dueArrivals);
            }
            index += dueArrivals.size();
        }
    }

    /** It stops after a failure, because the oracle's states have the first changes of a kind. */
    private void makeSerialChanges(ChangeKind kind, Deadline measurementStart) throws InterruptedException {
        List<Duration> arrivals = liveOptions.listArrivals(kind, options);
        for (int index = 0; index < arrivals.size(); index++) {
            if (!makeChange(kind, index, List.of(measurementStart.plus(arrivals.get(index))))) {
                return;
            }
        }
    }

    /** Sends one statement for the changes that have {@code arrivals}, and returns whether it was confirmed. */
    @CanIgnoreReturnValue
    private boolean makeChange(ChangeKind kind, int index, List<Deadline> arrivals) throws InterruptedException {
        Statement statement = statements.createChange(kind, index, arrivals.size());
        arrivals.getFirst().sleepUntilPassed();
        Deadline submission = Deadline.now();
        Duration timeout = Comparators.max(options.timeout(), kind.getBound().multipliedBy(TIMEOUT_FACTOR));
        StatementRun run = StatementRun.runStatement(client, statement, submission.plus(timeout));
        boolean isConfirmed = run.outcome() != Outcome.FAILED;
        changes.add(new Change(
                kind,
                index,
                arrivals.size(),
                HistoryClock.toMillis(submission.nanos()),
                isConfirmed ? HistoryClock.toMillis(run.end().nanos()) : Change.UNCONFIRMED));
        refusalCount.addAndGet(run.refusalCount());
        long rowCount = requireNonNullElse(statement.expectedValue(), 0L) / arrivals.size();
        arrivals.forEach(
                arrival -> records.accept(run.createRecord(kind.getClassName(), arrival, submission, rowCount)));
        SpanEvent.recordSpan(
                kind.getClassName(), "", submission.nanos(), run.end().nanos(), run.outcome()::name);
        return isConfirmed;
    }
}
