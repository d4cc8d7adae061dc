package dev.zaffre.coordinator.result;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.ResultSources;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.Page;
import dev.zaffre.spool.PageCursor;
import dev.zaffre.spool.PageRequest;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpooledResult;
import dev.zaffre.testing.OperatorHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

/** Plays the attempts and the client of a result of two BIGINT columns, on a real spool. */
class SpoolTargetTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);
    private static final String SCAN = "SELECT sale_id, product_id FROM sales";
    private static final String UNION = SCAN + " UNION ALL " + SCAN;
    private static final String SORT = SCAN + " ORDER BY 1";
    private static final String AGGREGATION = "SELECT sale_id, count(*) FROM sales GROUP BY 1";
    private static final String LOOKUP =
            "SELECT sale_id, CAST(birth_year AS BIGINT) FROM sales LEFT JOIN customer_profile USING (customer_id)";
    private static final String LOOKUP_SORT = LOOKUP + " ORDER BY 1";
    private static final int SPLIT_COUNT = 6;
    private static final int ROWS_PER_SPLIT = 50;
    private static final int FIRST_SPLIT = ResultSources.createSourceId(0, 0);

    private final AtomicLong clock = new AtomicLong();
    private final List<List<Object>> deliveredRows = new ArrayList<>();
    private OperatorHarness harness;
    private Path directory;
    private Spool spool;
    private SpooledResult result;
    private MemoryPressure pressure;
    private SpoolTarget target;
    private RowHasher hasher;
    private CompletableFuture<Void> marking;
    private int bufferingCount;
    private final ResultTarget.DeliveryMarker marker = new ResultTarget.DeliveryMarker() {
        @Override
        public CompletableFuture<?> bufferOutputs() {
            bufferingCount++;
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<?> markDelivering() {
            return marking;
        }
    };

    @BeforeTry
    void createSpool() throws IOException {
        harness = new OperatorHarness(64);
        directory = Files.createTempDirectory("spool-");
        spool = new Spool(
                directory,
                new Configuration(Map.of("spool.memory_limit", "1MB", "spool.disk_limit", "0")),
                new Metrics());
        pressure = new MemoryPressure(clock::get);
        marking = CompletableFuture.completedFuture(null);
    }

    @AfterTry
    void closeSpool() throws IOException {
        abortResult();
        spool.close();
        harness.close();
        Files.delete(directory);
    }

    @Property(tries = 200, seed = "5")
    void interruptedAttemptsSpoolEachRowOnce(@ForAll long seed) {
        createTarget(UNION);

        runSplitAttempts(new Random(seed), Long.MAX_VALUE);

        assertThat(readAllRows()).containsExactlyInAnyOrderElementsOf(listRows(0, SPLIT_COUNT * ROWS_PER_SPLIT));
    }

    @Property(tries = 300, seed = "6")
    void interruptedAttemptsSatisfyAnUnorderedLimitWithDistinctRows(@ForAll long seed) {
        Random random = new Random(seed);
        int offset = random.nextInt(2) * random.nextInt(350);
        int limit = 1 + random.nextInt(350);
        createTarget(UNION + " LIMIT " + limit + " OFFSET " + offset);

        runSplitAttempts(random, offset + limit);

        assertThat(readAllRows())
                .doesNotHaveDuplicates()
                .hasSize(Math.clamp(SPLIT_COUNT * ROWS_PER_SPLIT - offset, 0, limit));
    }

    @Example
    void aCompleteSplitIsSkippedAlthoughNoRowWasDelivered() {
        createTarget(SCAN);
        writeFrame(openSink(), FIRST_SPLIT, listRows(0, 3), /* endsSource= */ true);

        target.prepareRetry();

        assertThat(target.getCompleteSplits().get(0).stream()).containsExactly(0);
    }

    @Example
    void aScanResumesAlthoughItsLookupValuesHaveChanged() {
        createTarget(LOOKUP);
        writeRows(openSink(), List.of(List.of(1L, 10L), List.of(2L, 20L)));
        assertThat(tryFetchPage(1)).isTrue();

        finishRetry(List.of(List.of(1L, 11L), List.of(2L, 21L), List.of(3L, 31L)));

        assertThat(readAllRows()).containsExactly(List.of(1L, 10L), List.of(2L, 20L), List.of(3L, 31L));
    }

    /** The lookup value tells the source row and the attempt. Each attempt orders the rows of a key differently. */
    @Property(tries = 150, seed = "7")
    void aSortDeliversEachRowOfATieOnceAlthoughItsLookupValuesChange(@ForAll long seed) {
        Random random = new Random(seed);
        long tieSize = 1 + random.nextInt(40);
        createTarget(LOOKUP_SORT);
        for (long attempt = 0; !target.isComplete(); attempt++) {
            List<List<Object>> rows = new ArrayList<>();
            for (long id = 0; id < 200; id++) {
                rows.add(List.of(id / tieSize, 1000 * attempt + id));
            }
            Lists.partition(rows, (int) tieSize).forEach(tie -> Collections.shuffle(tie, random));
            FrameSink sink = openSink();
            int rowCount = Math.min(rows.size(), random.nextInt(250));
            for (List<List<Object>> frame : Lists.partition(rows.subList(0, rowCount), 1 + random.nextInt(30))) {
                writeRows(sink, frame);
                var _ = tryFetchPage(1 + random.nextInt(30));
            }
            if (rowCount == rows.size()) {
                sink.finish(SplitCoverage.NONE);
            } else {
                target.prepareRetry();
            }
        }

        assertThat(readAllRows().stream().map(row -> (Long) row.getLast() % 1000))
                .hasSize(200)
                .doesNotHaveDuplicates();
        assertThat(deliveredRows.stream().map(row -> (Long) row.getFirst())).isSorted();
    }

    @Example
    void aTieThatHasFilledTheSpoolCannotResume() {
        createTarget(LOOKUP_SORT);
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 0);
        fetchAfterOverflow(sink);

        assertFailure(ErrorCode.WORKER_LOST, target::prepareRetry);
    }

    @Example
    void aSortIsResumableAgainAfterATieThatHasFilledTheSpool() {
        createTarget(LOOKUP_SORT);
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 0);
        fetchAfterOverflow(sink);
        assertThat(target.tryAbandonAttempt()).isFalse();

        writeRows(sink, listRows(1, 1));

        assertThat(target.tryAbandonAttempt()).isTrue();
        target.prepareRetry();
    }

    @Example
    void aDeferredResultIsReplacedByTheNextAttempt() {
        createTarget(AGGREGATION);
        writeRows(openSink(), listRows(0, 100));
        assertThat(tryFetchPage(1)).isFalse();

        finishRetry(listRows(500, 30));

        assertThat(readAllRows()).isEqualTo(listRows(500, 30));
    }

    @Example
    void aDeferredResultOverflowsOnlyAfterItsNodesAreMarked() {
        createTarget(AGGREGATION);
        marking = new CompletableFuture<>();
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        CompletableFuture<?> blocker = sink.flush();

        CompletableFuture<Page> page = result.awaitPage(new PageRequest(0, 1, 0));
        assertThat(blocker).isDone();
        assertThat(sink.flush()).isNotDone();
        assertThat(page).isNotDone();

        marking.complete(null);
        var _ = sink.flush();
        assertThat(page).isCompleted();
    }

    @Example
    void aResultWhoseBufferedOutputExceedsTheSpillSpaceIsDeliveredWithoutIt() {
        ZaffreException failure = new ZaffreException(ErrorCode.MEMORY_LIMIT_EXCEEDED, "The spill space is full");
        createTarget(AGGREGATION);
        marking = new CompletableFuture<>();
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        assertThat(target.tryAvoidFailure(failure)).isFalse();
        CompletableFuture<Page> page = result.awaitPage(new PageRequest(0, 1, 0));
        var _ = sink.flush();
        assertThat(target.tryAvoidFailure(failure)).isTrue();

        target.prepareRetry();
        marking.complete(null);
        FrameSink nextSink = openSink();
        fillSpool(nextSink, /* keyStep= */ 1);
        var _ = nextSink.flush();

        assertThat(page).isCompleted();
        assertThat(bufferingCount).isEqualTo(1);
        assertThat(target.tryAvoidFailure(failure)).isFalse();
    }

    @Example
    void anAttemptThatStaysRefusedIsRejected() {
        createTarget(AGGREGATION);
        marking = CompletableFuture.failedFuture(new ZaffreException(ErrorCode.BUSY, "Refused"));
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        CompletableFuture<Page> page = result.awaitPage(new PageRequest(0, 1, 0));
        assertThat(sink.flush()).isNotDone();

        clock.addAndGet(Duration.ofSeconds(4).toNanos());

        assertThatThrownBy(() -> assertThat(sink.flush()).isNull()).hasMessage("Refused");
        assertThat(page).isNotDone();
    }

    @Property(tries = 2)
    void anAttemptThatIsAboutToBeReplacedDoesNotOverflow(@ForAll boolean isAbandoned) {
        createTarget(AGGREGATION);
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        if (isAbandoned) {
            assertThat(target.tryAbandonAttempt()).isTrue();
        } else {
            marking = CompletableFuture.failedFuture(new ZaffreException(ErrorCode.BUSY, "Preempted"));
        }
        CompletableFuture<Page> page = result.awaitPage(new PageRequest(0, 1, 0));

        assertThat(sink.flush()).isNotDone();
        assertThat(page).isNotDone();
        finishRetry(listRows(5, 3));
        assertThat(readAllRows()).isEqualTo(listRows(5, 3));
    }

    @Property(tries = 3)
    void anOverflowedResultContinuesOnlyIfItsRowsRecur(@ForAll @IntRange(max = 2) int variant) {
        createTarget(AGGREGATION);
        FrameSink sink = openSink();
        List<List<Object>> rows = fillSpool(sink, /* keyStep= */ 1);
        fetchAfterOverflow(sink);
        rows.add(List.of(-1L, -1L));

        switch (variant) {
            case 0 -> assertFailure(ErrorCode.WORKER_LOST, () -> finishRetry(rows.reversed()));
            case 1 -> assertFailure(ErrorCode.WORKER_LOST, () -> finishRetry(rows.subList(0, 100)));
            default -> {
                finishRetry(rows);
                assertThat(readAllRows()).isEqualTo(rows);
            }
        }
    }

    @Example
    void aLimitOverAnUnrepeatableSubqueryTakesNoRowsFromOtherSplits() {
        createTarget(SCAN + " WHERE store_id IN (SELECT store_id FROM sales LIMIT 5) LIMIT 150000");
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        fetchAfterOverflow(sink);
        target.prepareRetry();
        FrameSink nextSink = openSink();

        for (int row = 0; row < 150_000; row += 10_000) {
            writeFrame(nextSink, ResultSources.createSourceId(0, 1), listRows(row, 10_000), /* endsSource= */ false);
        }

        assertFailure(ErrorCode.WORKER_LOST, () -> nextSink.finish(SplitCoverage.NONE));
    }

    @Property(tries = 2)
    void aResumedResultIsExactWhicheverAllocationFails(@ForAll boolean hasLookup) {
        List<List<Object>> rows = listRows(0, 20_000);
        int failureCount = 0;
        for (long memoryLimit = 16 << 10; memoryLimit < 2 << 20; memoryLimit += 16 << 10) {
            createTarget(hasLookup ? LOOKUP_SORT : SORT);
            writeRows(openSink(), rows.subList(0, 10));
            assertThat(tryFetchPage(5)).isTrue();
            target.prepareRetry();
            try (OperatorHarness small = new OperatorHarness(64, memoryLimit, directory)) {
                writeRows(target.openSink(new OperatorContext(small.getFragment()), marker), rows);
            } catch (ZaffreException _) {
                failureCount++;
            }

            finishRetry(rows);

            assertThat(readAllRows().equals(rows))
                    .as("memoryLimit %d", memoryLimit)
                    .isTrue();
            abortResult();
        }
        assertThat(failureCount).isPositive();
    }

    @Example
    void aSpoolWithFewerRowsThanTheLedgerFailsTheQuery() {
        createTarget(SORT);
        FrameSink sink = openSink();
        writeRows(sink, listRows(0, 2));
        assertThat(result.tryTruncate(1)).isTrue();

        sink.finish(SplitCoverage.NONE);

        assertThat(result.getStatus().failure()).hasMessageContaining("1 rows instead of 2");
    }

    @Property(tries = 3)
    void aCompleteRangeIsDeliveredAndKeptInEveryMode(@ForAll @IntRange(max = 2) int sqlIndex) {
        createTarget(List.of(SORT, LOOKUP_SORT, LOOKUP + " WHERE birth_year > 0 ORDER BY 1")
                .get(sqlIndex));
        target.beginRange(/* isLast= */ false);
        finishRetry(listRows(0, 5));
        assertThat(result.getStatus().spooled()).isFalse();
        target.beginRange(/* isLast= */ true);
        writeRows(openSink(), listRows(5, 2));
        assertThat(tryFetchPage(4)).isTrue();

        finishRetry(listRows(5, 5));

        assertThat(readAllRows()).isEqualTo(listRows(0, 10));
    }

    @Property(tries = 2)
    void anIdleSortIsSuspendedAndResumes(@ForAll boolean hasLookup) {
        createTarget(hasLookup ? LOOKUP_SORT : SORT);
        FrameSink sink = openSink();
        List<List<Object>> rows = fillSpool(sink, /* keyStep= */ 1);
        assertThat(tryFetchPage(1)).isTrue();
        clock.addAndGet(Duration.ofSeconds(3).toNanos());
        assertThat(sink.flush()).isNotDone();

        pressure.recordRejection(Workload.SYSTEM, Duration.ofSeconds(5));

        assertThatThrownBy(sink::flush).isInstanceOf(SuspensionException.class);
        finishRetry(rows);
        assertThat(readAllRows()).isEqualTo(rows);
    }

    @Example
    void anIdleOverflowedResultIsNeverSuspended() {
        createTarget(AGGREGATION);
        target.setDrainCondition(() -> true);
        FrameSink sink = openSink();
        fillSpool(sink, /* keyStep= */ 1);
        fetchAfterOverflow(sink);
        clock.addAndGet(Duration.ofSeconds(3).toNanos());

        pressure.recordRejection(Workload.SYSTEM, Duration.ofSeconds(11));

        assertThat(sink.flush()).isNotDone();
    }

    private void createTarget(String sql) {
        QueryPlan plan = ResultSequencesTest.createPlan(sql, "merge");
        result = spool.admitResult(TYPES, 1 << 20, Workload.SYSTEM, Long.MAX_VALUE);
        target = new SpoolTarget(plan, result, pressure, clock::get);
        hasher = new RowHasher(((Output.Gather) target.adaptPlan(plan).getRoot().output()).unhashedColumns());
        deliveredRows.clear();
    }

    private void abortResult() {
        result.abortResult(new ZaffreException(ErrorCode.CANCELLED, "The test ended"));
    }

    private FrameSink openSink() {
        return target.openSink(new OperatorContext(harness.getFragment()), marker);
    }

    private void finishRetry(List<List<Object>> rows) {
        target.prepareRetry();
        FrameSink sink = openSink();
        Lists.partition(rows, 7_000).forEach(frame -> writeRows(sink, frame));
        sink.finish(SplitCoverage.NONE);
    }

    /** Writes incompressible rows, whose keys are {@code keyStep} apart, until the sink is blocked, and returns them. */
    @CanIgnoreReturnValue
    private List<List<Object>> fillSpool(FrameSink sink, long keyStep) {
        Random random = new Random(1);
        List<List<Object>> rows = new ArrayList<>();
        while (sink.flush() == null) {
            for (int index = 0; index < 1000; index++) {
                rows.add(List.of(keyStep * rows.size(), random.nextLong()));
            }
            writeRows(sink, rows.subList(rows.size() - 1000, rows.size()));
        }
        return rows;
    }

    private void fetchAfterOverflow(FrameSink sink) {
        CompletableFuture<Page> page = result.awaitPage(new PageRequest(0, 1, 0));
        assertThat(page).isNotDone();
        var _ = sink.flush();
        assertThat(page).isCompleted();
    }

    /** Returns false if the next page is not available at once. */
    private boolean tryFetchPage(int limit) {
        CompletableFuture<Page> page =
                result.awaitPage(new PageRequest(deliveredRows.size(), limit, deliveredRows.size()));
        if (page.cancel(false) || page.join().rowCount() == 0) {
            return false;
        }
        try (PageCursor cursor = result.openCursor(page.join())) {
            while (cursor.hasNextBatch()) {
                Batch batch = cursor.readBatch();
                IntStream.range(0, batch.rowCount()).forEach(row -> deliveredRows.add(JavaValues.getRow(batch, row)));
            }
        }
        return true;
    }

    private List<List<Object>> readAllRows() {
        boolean hasRows = true;
        while (hasRows) {
            hasRows = tryFetchPage(5_000);
        }
        assertThat(result.getStatus().spooled()).isTrue();
        return deliveredRows;
    }

    private void runSplitAttempts(Random random, long maxRowCount) {
        while (!target.isComplete()) {
            target.prepareRetry();
            runSplitAttempt(random, maxRowCount);
            var _ = tryFetchPage(1 + random.nextInt(100));
        }
    }

    /** Writes frames of random sizes from the unfinished splits of two scans in random order, and may stop at any point. */
    private void runSplitAttempt(Random random, long maxRowCount) {
        long remainingCount = maxRowCount;
        FrameSink sink = openSink();
        List<int[]> cursors = new ArrayList<>();
        for (int splitId = 0; splitId < SPLIT_COUNT; splitId++) {
            if (!target.getCompleteSplits()
                    .getOrDefault(splitId % 2, new BitSet())
                    .get(splitId / 2)) {
                cursors.add(new int[] {splitId, 0});
            }
        }
        while (!cursors.isEmpty() && remainingCount > 0) {
            if (random.nextInt(12) == 0) {
                return;
            }
            int[] cursor = cursors.get(random.nextInt(cursors.size()));
            int count = (int) Math.min(remainingCount, 1 + random.nextInt(ROWS_PER_SPLIT - cursor[1]));
            remainingCount -= count;
            List<List<Object>> rows = listRows(cursor[0] * ROWS_PER_SPLIT + cursor[1], count);
            cursor[1] += count;
            writeFrame(
                    sink,
                    ResultSources.createSourceId(cursor[0] % 2, cursor[0] / 2),
                    rows,
                    (cursor[1] == ROWS_PER_SPLIT || maxRowCount < Long.MAX_VALUE) && random.nextBoolean());
            cursors.removeIf(candidate -> candidate[1] == ROWS_PER_SPLIT);
        }
        sink.finish(SplitCoverage.NONE);
    }

    private void writeRows(FrameSink sink, List<List<Object>> rows) {
        writeFrame(sink, FIRST_SPLIT, rows, /* endsSource= */ false);
    }

    private void writeFrame(FrameSink sink, int sourceId, List<List<Object>> rows, boolean endsSource) {
        try (MemoryContext memory = harness.getFragment().memory().createChild()) {
            BatchBuilder builder = new BatchBuilder(TYPES, memory);
            rows.forEach(builder::appendJavaRow);
            Batch batch = builder.build(Batch.NO_SOURCE);
            sink.write(
                    new BatchEncoder(memory).encode(batch),
                    new FrameTag(sourceId, rows.size(), hasher.sumHashes(batch), endsSource));
        }
    }

    private static List<List<Object>> listRows(long firstKey, int count) {
        return LongStream.range(firstKey, firstKey + count)
                .mapToObj(key -> List.<Object>of(key, -key))
                .toList();
    }
}
