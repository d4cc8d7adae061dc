package dev.zaffre.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.DuckDbEngine;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetGeneratorTest {
    private static final DatasetSpec SPEC = new DatasetSpec(7, 73_001, 5000, 8000);

    @TempDir
    private static Path dataDirectory;

    @AutoClose
    private static DuckDbEngine duckDb;

    @BeforeAll
    static void generateDataset() throws IOException, SQLException {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 4);
        duckDb = new DuckDbEngine(dataDirectory);
    }

    @Test
    void shardsCoverEveryDateAndTogetherHoldTheWholeDataset(@TempDir Path shardDirectory) throws IOException {
        new DatasetGenerator(SPEC, new Shard(1, 2)).generate(shardDirectory, 2);
        assertThat(duckDb.queryNumber("SELECT count(DISTINCT sale_date) FROM '" + shardDirectory + "/sales/*.parquet'"))
                .isEqualTo(730);

        new DatasetGenerator(SPEC, new Shard(0, 2)).generate(shardDirectory, 2);
        for (String table : List.of("sales", "product", "store", "customer_profile")) {
            String checksum = "SELECT count(*), sum(hash(t)) FROM %s t";
            assertThat(duckDb.runQuery(checksum.formatted("'" + shardDirectory.resolve(table) + "/*.parquet'")))
                    .isEqualTo(duckDb.runQuery(checksum.formatted(table)));
        }
    }

    @Test
    void keysAreUniqueSkewedAndPartlyUnmatched() {
        assertThat(duckDb.queryNumber("SELECT count(DISTINCT sale_id) FROM sales"))
                .isEqualTo(73_001);
        assertThat(duckDb.queryNumber("SELECT count(DISTINCT product_id) FROM product"))
                .isEqualTo(5000);
        assertThat(duckDb.queryNumber("SELECT count(DISTINCT customer_id) FROM customer_profile"))
                .isEqualTo(8000);
        assertThat(computeSalesFraction("customer_id IS NULL")).isBetween(0.09, 0.11);
        assertThat(computeSalesFraction("product_id NOT IN (SELECT product_id FROM product)"))
                .isBetween(0.008, 0.012);
        assertThat(computeSalesFraction("customer_id NOT IN (SELECT customer_id FROM customer_profile)"))
                .isBetween(0.008, 0.012);
        assertThat(computeSalesFraction("store_id = 0")).isGreaterThan(10.0 / Stores.COUNT);
        assertThat(computeSalesFraction("amount = quantity * unit_price AND sale_time::DATE = sale_date"))
                .isOne();
    }

    @Test
    void eachDayIsInSeveralFilesButInOneRowGroupOfEach() {
        String files = "'" + dataDirectory + "/sales/*.parquet'";
        assertThat(duckDb.queryNumber(
                        "SELECT count(*) FROM parquet_metadata(" + files + ") WHERE path_in_schema = 'sale_date'"
                                + " AND '2026-12-20' BETWEEN stats_min_value AND stats_max_value"))
                .isEqualTo(3);
        assertThat(duckDb.queryNumber(
                        "SELECT count(DISTINCT filename) FROM " + files + " WHERE sale_date = '2026-12-20'"))
                .isEqualTo(3);
    }

    @Test
    void writesFewerSalesThanDays(@TempDir Path tinyDirectory) throws IOException {
        new DatasetGenerator(new DatasetSpec(1, 5, 1, 1), Shard.WHOLE).generate(tinyDirectory, 2);

        assertThat(duckDb.queryNumber("SELECT count(*) FROM '" + tinyDirectory + "/sales/*.parquet'"))
                .isEqualTo(5);
    }

    @Test
    void refusesADirectoryThatHoldsAnotherDataset() {
        assertThatThrownBy(
                        () -> new DatasetGenerator(Preset.SMALL.createSpec(1), Shard.WHOLE).generate(dataDirectory, 1))
                .isInstanceOf(ZaffreException.class)
                .hasMessageContaining("holds a different dataset");
    }

    @ParameterizedTest
    @ValueSource(strings = {"product/part-00000-00000.parquet", "sales/2026.parquet", "store.parquet"})
    void refusesADirectoryThatHoldsAUsersTable(String fileName, @TempDir Path directory) throws IOException {
        Path file = directory.resolve(fileName);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "user data");

        assertThatThrownBy(() -> new DatasetGenerator(SPEC, Shard.WHOLE).generate(directory, 1))
                .hasMessageContaining(fileName);
        assertThat(file).hasContent("user data");
        assertThat(directory.toFile().list()).hasSize(1);
    }

    @Test
    void aRepeatedRunNeedsTheSameStripesAndShardCount(@TempDir Path directory) throws IOException {
        DatasetSpec spec = new DatasetSpec(1, 5, 1, 1);
        long byteCount = new DatasetGenerator(spec, Shard.WHOLE).generate(directory, 2);

        assertThatThrownBy(() -> new DatasetGenerator(spec, Shard.WHOLE, 2).generate(directory, 2))
                .hasMessageContaining("--stripes");
        assertThatThrownBy(() -> new DatasetGenerator(spec, new Shard(1, 2)).generate(directory, 2))
                .hasMessageContaining("--shard");
        assertThat(new DatasetGenerator(spec, Shard.WHOLE).generate(directory, 2))
                .isEqualTo(byteCount);
    }

    private static double computeSalesFraction(String condition) {
        return duckDb.queryNumber("SELECT count(*) FROM sales WHERE " + condition) / SPEC.saleCount();
    }
}
