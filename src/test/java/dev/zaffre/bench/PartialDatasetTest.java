package dev.zaffre.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.Benchmark.SerialOptions;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Preset;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.data.Slice;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last days and the slices of a dataset. */
@Tag("slow")
class PartialDatasetTest {
    private static final long FULL_SALE_COUNT = Preset.FULL.createSpec(1).saleCount();

    @TempDir
    private Path directory;

    /** With 1,000 keys, a key's rank is 841 times its row index, modulo 1,000. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            store:0,12,999 ; true                    ; store_id * 841 % 1000 IN (0, 12, 999)
            product:3/7    ; true                    ; product_id // 1000 * 841 % 1000 % 7 = 3
            customer:1,2/9 ; customer_id IS NOT NULL ; customer_id // 1000 * 841 % 1000 % 9 IN (1, 2)
            category:39    ; category IS NOT NULL    ; category = 'category_39'
            """)
    void aSliceInTwoDateRangesHasExactlyItsRowsOfTheWholeDataset(String slice, String hasKey, String isInSlice)
            throws Exception {
        new DatasetGenerator(new DatasetSpec(2, 146_000, 1000, 1000), Shard.WHOLE).generate(directory, 2);
        DatasetSpec spec = new DatasetSpec(2, 146_000, 1000, 1000, Sales.DAY_COUNT - 20, Slice.parse(slice));
        DatasetGenerator generator = new DatasetGenerator(spec, Shard.WHOLE);
        generator.withDays(DayRange.parse("2026-12-12..2026-12-30")).generate(directory.resolve("part-1"), 2);
        generator.withDays(DayRange.parse("2026-12-31")).generate(directory.resolve("part-2"), 2);

        String checksum = "SELECT sum(hash(s)) %% 1000000007 FROM %s s LEFT JOIN product USING (product_id) WHERE %s";
        try (DuckDbEngine duckDb = new DuckDbEngine(directory)) {
            assertThat(duckDb.queryNumber(checksum.formatted("'" + directory + "/part-*/sales/*.parquet'", hasKey)))
                    .isPositive()
                    .isEqualTo(duckDb.queryNumber(
                            checksum.formatted("sales", "sale_date >= '2026-12-12' AND " + isInSlice)));
        }
        assertThat(DatasetSpec.read(directory.resolve("part-2"))).isEqualTo(spec);
    }

    @Test
    void oracleAgreesWithDuckDbOnASliceOfTheFullSize() throws Exception {
        DatasetSpec spec =
                new DatasetSpec(4, FULL_SALE_COUNT, 20_000, 30_000, Sales.DAY_COUNT - 1, Slice.parse("customer:29999"));
        new DatasetGenerator(spec, Shard.WHOLE).generate(directory, 3);
        try (DuckDbEngine duckDb = new DuckDbEngine(directory);
                FakeCoordinator coordinator = new FakeCoordinator(duckDb::runQuery);
                ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()))) {
            Report report = new Benchmark(client, spec, Map.of())
                    .runSingleQueries(
                            List.of(QueryKind.E2), 3000, new SerialOptions(1, 1, 5, Duration.ofMinutes(1), true));

            assertThat(report.isSuccessful()).isTrue();
            assertThat(report.checkedAnswerCount()).isOne();
            assertThat(report.classes().getFirst().rowCount()).isBetween(2500L, 3500L);
        }
    }

    @Test
    void thinDaysHaveEveryGroupAndTheOracleAgreesWithDuckDb() throws Exception {
        DatasetSpec spec = new DatasetSpec(2, 730 * 20_000, 1000, 2000, Sales.DAY_COUNT - 40, null, 32);
        for (int index = 0; index < 3; index++) {
            new DatasetGenerator(spec, new Shard(index, 3)).generate(directory, 2);
        }
        try (DuckDbEngine duckDb = new DuckDbEngine(directory);
                FakeCoordinator coordinator = new FakeCoordinator(duckDb::runQuery);
                ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()))) {
            assertThat(duckDb.queryNumber("""
                    SELECT count(*) FROM (SELECT 1 FROM sales LEFT JOIN product p USING (product_id) LEFT JOIN customer_profile c USING (customer_id)
                    WHERE sale_date < '2026-12-24' GROUP BY sale_date HAVING count(*) = 4600
                    AND count(DISTINCT (sales.product_id, channel)) = 4600 AND count(DISTINCT p.product_id) = 1000
                    AND count(DISTINCT sales.customer_id) = 2600 AND count(DISTINCT c.customer_id) = 2000)""")).isEqualTo(32);
            assertThat(duckDb.queryNumber("SELECT count(DISTINCT sale_id) FROM sales"))
                    .isEqualTo(32 * 4600 + 8 * 20_000);

            Report report = new Benchmark(client, spec, Map.of())
                    .runSingleQueries(
                            List.of(QueryKind.values()), 3000, new SerialOptions(2, 1, 5, Duration.ofMinutes(1), true));
            assertThat(report.isSuccessful()).isTrue();
            assertThat(report.checkedAnswerCount()).isEqualTo(18);
        }
        assertThat(DatasetSpec.read(directory)).isEqualTo(spec);
    }

    @Test
    void onlyTheQueriesOfTheViewsReadThinDays() {
        QueryGenerator generator = new QueryGenerator(new DatasetSpec(1, FULL_SALE_COUNT, 1000, 1000, 640, null, 82));
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 100; run++) {
            assertThat(QueryKind.values())
                    .filteredOn(kind -> generator.drawQuery(kind, random).firstDay() < 722)
                    .containsExactly(QueryKind.A1, QueryKind.A2);
        }
        assertThatThrownBy(() -> new DatasetSpec(1, 730 * 4000, 1000, 1000, 640, null, 82))
                .hasMessageContaining("needs 4600 sales");
    }

    @Test
    void queriesStayWithinTheDaysAndTheSlice() {
        QueryGenerator stores =
                new QueryGenerator(new DatasetSpec(1, FULL_SALE_COUNT, 1000, 1000, 709, Slice.parse("store:1")));
        QueryGenerator categories =
                new QueryGenerator(new DatasetSpec(1, FULL_SALE_COUNT, 1000, 1000, 709, Slice.parse("category:3")));
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 100; run++) {
            assertThat(QueryKind.values())
                    .extracting(kind -> stores.drawQuery(kind, random))
                    .allMatch(
                            query -> query.firstDay() >= 709 && query.firstDay() + query.dayCount() <= Sales.DAY_COUNT);
            assertThat(stores.drawQuery(QueryKind.D3, random).parameter()).isEqualTo(761);
            assertThat(stores.drawQuery(QueryKind.A3, random).dayCount()).isEqualTo(8);
            assertThat(categories.drawQuery(QueryKind.D2, random).parameter()).isEqualTo(3);
            assertThat(categories.drawQuery(QueryKind.A3, random).parameter()).isBetween(30, 39);
        }
    }

    @Test
    void aSpecWithoutDaysAndSliceIsTheWholeDataset() throws IOException {
        Files.writeString(
                directory.resolve(".dataset.json"),
                "{\"seed\":1,\"sale_count\":2000000,\"product_count\":50000,\"customer_count\":200000}");

        assertThat(DatasetSpec.read(directory)).isEqualTo(Preset.SMALL.createSpec(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "store:", "region:1", "product:3/3", "product:1/0", "store:1000", "category:40"})
    void refusesAnInvalidSlice(String slice) {
        assertThatThrownBy(() -> new DatasetSpec(1, 1, 1, 1, 0, Slice.parse(slice)))
                .hasMessageContaining(slice);
    }

    @Test
    void refusesDatesOutsideTheDatasetAndSalesBeyondTheDisk() {
        DatasetGenerator generator =
                new DatasetGenerator(new DatasetSpec(1, 1000 * FULL_SALE_COUNT, 1, 1), Shard.WHOLE);

        assertThatThrownBy(() -> generator.withDays(DayRange.parse("2027-01-01")))
                .hasMessageContaining("2025-01-01..2026-12-31");
        assertThatThrownBy(() -> generator.generate(directory, 1)).hasMessageContaining("--last-days");
    }
}
