package dev.zaffre.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.Benchmark.SerialOptions;
import dev.zaffre.bench.check.AnswerSample;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.load.ExportClient;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.bench.load.SerialRunner;
import dev.zaffre.bench.report.ClassReport;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.report.ReportFormatter;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.FakeCoordinator.FetchFault;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the benchmarks against DuckDB behind the HTTP API, which also checks the oracle against DuckDB. */
@Tag("slow")
class BenchmarkTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 400_000, 20_000, 30_000);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final SerialOptions ONE_CHECKED_RUN = new SerialOptions(1, 1, 1, TIMEOUT, true);

    @AutoClose
    private static DuckDbEngine duckDb;

    private volatile Consumer<List<List<Object>>> resultFault = _ -> {};

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(sql -> {
        // Exports of the mixes have at least a million rows, which no test reads to the end.
        Result result = duckDb.runQuery("FROM (" + sql + ") LIMIT 20000");
        resultFault.accept(result.rows());
        return result;
    });

    @AutoClose
    private final ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()));

    private final Benchmark benchmark = new Benchmark(client, SPEC, Map.of());

    BenchmarkTest() throws IOException {}

    @BeforeAll
    static void generateDataset(@TempDir Path dataDirectory) throws IOException, SQLException {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 2);
        duckDb = new DuckDbEngine(dataDirectory);
    }

    @ParameterizedTest
    @EnumSource
    void oracleAgreesWithDuckDb(QueryKind kind) throws InterruptedException {
        Report report = benchmark.runSingleQueries(List.of(kind), 3000, new SerialOptions(6, 1, 5, TIMEOUT, true));

        assertThat(report.wrongAnswers()).isEmpty();
        assertThat(report.errors()).isEmpty();
        assertThat(report.checkedAnswerCount()).isEqualTo(6);
        assertThat(coordinator.openQueries).isEmpty();
    }

    @Test
    void oracleAgreesWithDuckDbOnNameFilters() throws InterruptedException {
        QueryGenerator generator = new QueryGenerator(SPEC);
        Oracle oracle = new Oracle(Dataset.create(SPEC));
        SplittableRandom random = new SplittableRandom(1);
        long rowCount = 0;
        for (int run = 0; run < 6; run++) {
            QueryRecord record = new SerialRunner(client, TIMEOUT)
                    .runQuery("filtered", generator.drawWithUniqueFilter(random), true);
            assertThat(oracle.isCorrect(record.answer())).as(record.sql()).isTrue();
            rowCount += record.rowCount();
        }
        assertThat(rowCount).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"ARROW, 1, 5000", "ARROW, 4, 5000", "JSON, 3, 5000", "JSON, 1, 200"})
    void readsAnExportOfAboutTheRequestedSize(PageFormat format, int parallelism, long rowCount)
            throws InterruptedException {
        Report report = benchmark.runExport(
                QueryKind.E2, rowCount, ExportClient.FAST.createPlan(format, 1000, parallelism), ONE_CHECKED_RUN);

        assertThat(report.isSuccessful()).isTrue();
        assertThat(report.checkedAnswerCount()).isOne();
        assertThat(report.classes().getFirst().rowCount()).isBetween(rowCount * 8 / 10, rowCount * 12 / 10);
        assertThat(coordinator.fetchParameters.stream().anyMatch(text -> text.contains("acknowledge")))
                .isEqualTo(parallelism > 1);
    }

    @Test
    void idleClientReadsOnePageAndReportsTheServersTimes() throws InterruptedException {
        Report report = benchmark.runExport(
                QueryKind.E2, 3000, ExportClient.IDLE.createPlan(PageFormat.JSON, 100, 1), ONE_CHECKED_RUN);

        assertThat(report.isSuccessful()).isTrue();
        assertThat(report.checkedAnswerCount()).isOne();
        assertThat(report.classes().getFirst().rowCount()).isEqualTo(100);
        assertThat(report.classes().getFirst().releaseMs().max()).isEqualTo(2);
    }

    @Test
    void detectsMissingDuplicatedAndChangedRows() throws InterruptedException {
        List<Consumer<List<List<Object>>>> faults = List.of(
                List::removeLast,
                rows -> rows.set(1, rows.getFirst()),
                rows -> rows.get(1500).set(3, "SKU-0"));
        for (Consumer<List<List<Object>>> fault : faults) {
            resultFault = fault;
            assertThat(runExport(QueryKind.E1).wrongAnswers()).hasSize(1);
        }
    }

    @Test
    void deferredAnswersAreCheckedFromTheirJson() throws IOException, InterruptedException {
        Benchmark deferring = new Benchmark(client, SPEC, Map.of(), /* defersChecks= */ true);
        AtomicInteger queryCount = new AtomicInteger();
        resultFault = rows -> {
            if (queryCount.incrementAndGet() == 2) {
                rows.removeLast();
            }
        };
        Report report = deferring.runSingleQueries(List.of(QueryKind.D1, QueryKind.D2), 1, ONE_CHECKED_RUN);
        AnswerSample sample =
                Json.TEXT.readValue(Json.TEXT.writeValueAsString(report.uncheckedAnswers()), AnswerSample.class);

        assertThat(report.checkedAnswerCount()).isZero();
        assertThat(sample.checkAnswers(Duration.ZERO).getCheckedCount()).isZero();
        AnswerSample.Result result = sample.checkAnswers(TIMEOUT);
        assertThat(result.getCheckedCount()).isEqualTo(2);
        assertThat(result.wrongAnswers())
                .extracting(answer -> answer.query().getName())
                .containsExactly("D2");
    }

    @Test
    void orderMattersOnlyUnderOrderBy() throws InterruptedException {
        resultFault = rows -> Collections.swap(rows, 999, 1000);

        assertThat(runExport(QueryKind.E1).isSuccessful()).isTrue();
        assertThat(runExport(QueryKind.E2).isSuccessful()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHORT_PAGE", "EARLY_END_FLAG"})
    void detectsAPageThatBreaksTheContractWithoutTheOracle(FetchFault fault) throws InterruptedException {
        coordinator.fetchFaults.add(fault);
        SerialOptions unchecked = new SerialOptions(0, 1, 1, TIMEOUT, false);

        Report report = benchmark.runExport(
                QueryKind.E1, 3000, ExportClient.FAST.createPlan(PageFormat.ARROW, 1000, 1), unchecked);

        assertThat(report.wrongAnswers()).hasSize(1);
        assertThat(ReportFormatter.formatReport(report)).contains("WRONG ANSWER");
    }

    @Test
    void aRefusalCountsAsInfiniteLatency() throws InterruptedException {
        resultFault = _ -> {
            throw new ZaffreException(ErrorCode.BUSY, "The spool is full");
        };

        Report report = runExport(QueryKind.E1);

        assertThat(report.classes().getFirst().refusals()).isOne();
        assertThat(report.classes().getFirst().lastRowMs().p50()).isInfinite();
        assertThat(report.errors()).containsOnlyKeys("BUSY");
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "SATURATION"})
    void mixRunsEveryClassAndClosesEveryQuery(Mix mix) throws InterruptedException {
        Duration duration = Duration.ofSeconds(5);
        Report report = benchmark.runMix(new MixOptions(
                mix,
                Duration.ZERO,
                duration,
                1,
                4,
                0.01,
                Duration.ofSeconds(1),
                Duration.ofSeconds(1),
                Map.of(),
                Map.of(),
                TIMEOUT,
                0));

        assertThat(report.isSuccessful()).isTrue();
        assertThat(report.classes())
                .extracting(ClassReport::name)
                .isEqualTo(List.of("analyst", "dashboard", "fast export", "slow export"));
        assertThat(coordinator.openQueries).isEmpty();
        if (mix == Mix.STEADY) {
            assertThat(report.classes().get(1).completions()).isEqualTo(4 * duration.toSeconds());
        }
    }

    @Test
    void anAnalystThatWaitsSinceTheWarmUpCountsWithItsWaitingTime() throws InterruptedException {
        coordinator.fetchFaults.addAll(Collections.nCopies(1_000_000, FetchFault.NOT_READY));
        Duration period = Duration.ofMillis(500);

        Report report = benchmark.runMix(new MixOptions(
                Mix.SATURATION, period, period, 1, 4, 0.001, period, period, Map.of(), Map.of(), period, 0));

        ClassReport analysts = report.classes().getFirst();
        assertThat(analysts.name()).isEqualTo("analyst");
        assertThat(analysts.closedEarly()).isOne();
        assertThat(analysts.firstPageMs().max()).isPositive();
    }

    private Report runExport(QueryKind kind) throws InterruptedException {
        return benchmark.runExport(
                kind, 3000, ExportClient.FAST.createPlan(PageFormat.ARROW, 1000, 1), ONE_CHECKED_RUN);
    }
}
