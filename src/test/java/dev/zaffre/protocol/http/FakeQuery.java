package dev.zaffre.protocol.http;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.NumberedRows;
import dev.zaffre.spool.ResultWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A query whose rows the test writes, by itself or with a producer thread. */
final class FakeQuery implements PreparedQuery {
    final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    /** Completes when the thread of {@link #produceRows} has ended. */
    final CompletableFuture<Void> production = new CompletableFuture<>();

    /** Each request finds one more of 2 splits completed. */
    final AtomicInteger progressRequestCount = new AtomicInteger();

    volatile boolean areWorkersFull;
    volatile boolean hasBegunCommit;
    volatile Statistics statistics = new Statistics(1, 0, 2, 7.0);
    /** The planning thread waits for it. */
    volatile CompletableFuture<Void> planningEnd = CompletableFuture.completedFuture(null);

    volatile CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
    final CompletableFuture<Void> admissionRequest = new CompletableFuture<>();

    private final CompletableFuture<ResultWriter> writer = new CompletableFuture<>();
    private final QueryPlan plan;

    FakeQuery(List<Type> types, long estimatedRowCount, long estimatedRowSize) {
        List<Column> columns = IntStream.range(0, types.size())
                .mapToObj(index -> new Column("c" + index, types.get(index)))
                .toList();
        plan = new QueryPlan(columns, List.of(), List.of(), true, estimatedRowCount, estimatedRowSize);
    }

    /** Returns a query of {@link NumberedRows} that has written none yet. */
    static FakeQuery createIdle(long estimatedRowCount) {
        return new FakeQuery(NumberedRows.TYPES, estimatedRowCount, 2 * NumberedRows.ROW_SIZE);
    }

    static FakeQuery createProducing(long rowCount) {
        return createIdle(rowCount).produceRows(rowCount, 1000);
    }

    /** Writes the whole result once the query starts, as fast as the spool takes it. */
    FakeQuery produceRows(long rowCount, int frameRowCount) {
        writer.thenAccept(target -> Thread.startVirtualThread(() -> {
            NumberedRows.writeResult(target, rowCount, frameRowCount, cancellation::isDone);
            production.complete(null);
        }));
        return this;
    }

    ResultWriter getWriter() {
        return writer.orTimeout(30, TimeUnit.SECONDS).join();
    }

    @Override
    public QueryPlan getPlan() {
        planningEnd.join();
        return plan;
    }

    @Override
    public void checkCapacity() {
        if (areWorkersFull) {
            throw new ZaffreException(ErrorCode.BUSY, "The workers have no memory");
        }
    }

    @Override
    public CompletableFuture<?> requestAdmission(Duration age) {
        admissionRequest.complete(null);
        return room;
    }

    @Override
    public void start(String queryId, ResultWriter resultWriter) {
        writer.complete(resultWriter);
    }

    @Override
    public void cancel() {
        cancellation.complete(null);
    }

    @Override
    public boolean tryPreventCommit() {
        return !hasBegunCommit;
    }

    @Override
    public CompletableFuture<QueryProgress> fetchProgress() {
        return CompletableFuture.completedFuture(
                new QueryProgress(progressRequestCount.incrementAndGet(), 2, Map.of()));
    }

    @Override
    public Workload getWorkload() {
        return Workload.SYSTEM;
    }

    @Override
    public Statistics getStatistics() {
        return statistics;
    }
}
