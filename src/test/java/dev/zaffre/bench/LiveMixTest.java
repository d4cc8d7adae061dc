package dev.zaffre.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.load.ExportClient;
import dev.zaffre.bench.load.LiveOptions;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.bench.load.ReadPlan;
import dev.zaffre.bench.load.SerialRunner;
import dev.zaffre.bench.report.ClassReport;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.report.ReportFormatter;
import dev.zaffre.bench.workload.AdHocGenerator;
import dev.zaffre.bench.workload.AdHocQuery;
import dev.zaffre.bench.workload.ChangeKind;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the live mix on a real cluster, which also compares the oracle of the ad hoc queries with the engine. */
@Tag("slow")
class LiveMixTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 730 * 8000, 4000, 300, Sales.DAY_COUNT - 9, null);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final ZaffreClient client = cluster.createClient();

    private final Benchmark benchmark = new Benchmark(client, SPEC, Map.of());

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 2);
        cluster =
                TestCluster.start(dataDirectory, stateDirectory, 2, List.of("customer_profile:customer_id"), Map.of());
    }

    static Set<String> listTemplates() {
        return Sets.union(AdHocQuery.ORDINARY_TEMPLATES.keySet(), AdHocQuery.HEAVY_TEMPLATES.keySet());
    }

    @ParameterizedTest
    @MethodSource("listTemplates")
    void theOracleAgreesWithTheEngine(String template) throws InterruptedException {
        AdHocGenerator generator = new AdHocGenerator(SPEC, new SplittableRandom(1));
        ReadPlan plan = ExportClient.FAST.createPlan(PageFormat.JSON, 10_000, 1);
        long rowCount = 0;
        for (int run = 0; run < 4; run++) {
            QueryRecord record =
                    new SerialRunner(client, TIMEOUT).runQuery(template, generator.drawQuery(template), plan, true);

            assertThat(record.errorMessage()).isEmpty();
            assertThat(new Oracle(Dataset.create(SPEC)).isCorrect(record.answer()))
                    .as(record.sql())
                    .isTrue();
            rowCount += record.rowCount();
        }
        assertThat(rowCount == 0).isEqualTo(template.equals("duplicate_ids"));
    }

    @Test
    void aShortRunMakesEachChangeTwiceAndRestoresTheTables() throws InterruptedException {
        Report report = runLiveMix(EnumSet.allOf(ChangeKind.class), Duration.ofSeconds(4));

        assertThat(report.errors()).isEmpty();
        assertThat(report.wrongAnswers()).isEmpty();
        assertThat(report.checkedAnswerCount()).isGreaterThan(40);
        assertThat(report.live().bounds()).hasSize(8);
        assertThat(report.live().changes())
                .hasSize(3)
                .allMatch(changes -> changes.durationsMs().size() == 2);
        assertThat(report.classes())
                .filteredOn(row -> row.name().equals("ingestion"))
                .extracting(ClassReport::rowCount)
                .containsExactly(3L * 4 * 50);
        assertThat(report.live().timeline())
                .isNotEmpty()
                .allMatch(backlog -> backlog.fileCounts().get("sales") > 0);
        assertThat(ReportFormatter.formatReport(report)).contains("2 of erasure, every 2 s instead of 3600 s");

        Report afterwards = benchmark.runSingleQueries(
                List.of(QueryKind.A1, QueryKind.E1),
                SPEC.saleCount(),
                new Benchmark.SerialOptions(1, 1, 1, TIMEOUT, true));
        assertThat(afterwards.isSuccessful()).isTrue();
    }

    @Test
    void aChangeThatIsNotInTheLogFailsTheRun() throws IOException, InterruptedException {
        QueryRows.fetchAll(client, "UPDATE product SET unit_cost = unit_cost + 0.01");
        try {
            assertThat(runLiveMix(Set.of(ChangeKind.INGESTION), Duration.ofSeconds(1))
                            .wrongAnswers())
                    .extracting(Report.WrongAnswer::sql)
                    .anyMatch(sql -> sql.contains("AS margin"))
                    .anyMatch(sql -> sql.endsWith("FROM product"));
        } finally {
            QueryRows.fetchAll(client, "UPDATE product SET unit_cost = unit_cost - 0.01");
        }
    }

    @Test
    void theRowsOfAnEarlierRunAreRefused() throws IOException {
        QueryRows.fetchAll(client, "INSERT INTO product (product_id) VALUES (999999999)");
        try {
            assertThatThrownBy(() -> runLiveMix(Set.of(ChangeKind.ERASURE), TIMEOUT))
                    .hasMessageContaining("only their generated rows");
        } finally {
            QueryRows.fetchAll(client, "DELETE FROM product WHERE product_id = 999999999");
        }
    }

    private Report runLiveMix(Set<ChangeKind> kinds, Duration duration) throws InterruptedException {
        Duration period = Duration.ofSeconds(1);
        return benchmark.runLiveMix(
                new MixOptions(
                        Mix.LIVE,
                        Duration.ZERO,
                        duration,
                        1,
                        10,
                        0.002,
                        period,
                        period,
                        Map.of(),
                        Map.of(),
                        TIMEOUT,
                        1),
                new LiveOptions(4, 1, kinds, 3, 50, 120, /* restoresTables= */ true),
                new Benchmark.LiveUsers(client, client),
                /* hasRemoteChanges= */ false);
    }
}
