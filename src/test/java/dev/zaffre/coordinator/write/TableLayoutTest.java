package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TableLayoutTest {
    private static final String CHECKSUM =
            "SELECT count(*), sum(id), sum(id * store), count(day), sum(id * length(name)), max(day) FROM ";

    @TempDir
    static Path root;

    @AutoClose
    private static WriteCluster cluster;

    /** Half of the rows are of store 0, and a few have no day. */
    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new WriteCluster(root, Map.of());
        for (int file = 0; file < 4; file++) {
            writeSales(root.resolve("sales/" + file + ".parquet"), file * 30_000, 30_000);
        }
        cluster.addTable("plain", root.resolve("sales"), Map.of());
    }

    @Test
    void rangesAreCutBySizeWithinEachPartition() throws IOException {
        cluster.addTable(
                "ranged",
                root.resolve("sales"),
                Map.of(
                        "partition_by",
                        "day",
                        "distribute_by",
                        "range(store, id)",
                        "cluster_by",
                        "name",
                        "file_rows",
                        "5000"));

        assertThat(cluster.fetchRows(CHECKSUM + "ranged")).isEqualTo(cluster.fetchRows(CHECKSUM + "plain"));
        List<Manifest.Entry> files = cluster.listFiles("ranged");
        assertThat(files).allMatch(file -> hasOneValue(file, "day"));
        assertThat(files)
                .filteredOn(file -> file.statistics().get("day").mayHaveValues())
                .hasSizeBetween(18, 30)
                .allMatch(file -> file.countRows() > 2_000 && file.countRows() <= 10_000);
        assertThat(files).filteredOn(file -> mayHaveStore(file, 21)).hasSizeBetween(3, 7);
    }

    @Test
    void fileRowsHoldsWithoutAnotherProperty() throws IOException {
        cluster.addTable("sized", root.resolve("sales"), Map.of("file_rows", "7000"));

        assertThat(cluster.fetchRows(CHECKSUM + "sized")).isEqualTo(cluster.fetchRows(CHECKSUM + "plain"));
        assertThat(cluster.listFiles("sized")).hasSize(16).allMatch(file -> file.countRows() == 7_500);
    }

    @Test
    void equalKeysOfAllLoadsAreInOneBucket() throws IOException {
        Map<String, String> properties =
                Map.of("distribute_by", "HASH(\"day\")", "bucket_count", "64", "file_rows", "20000");
        cluster.addTable("hashed", root.resolve("sales/0.parquet"), properties);
        for (int file = 1; file < 4; file++) {
            appendFiles("hashed", root.resolve("sales/" + file + ".parquet"), properties);
        }

        assertThat(cluster.fetchRows(CHECKSUM + "hashed")).isEqualTo(cluster.fetchRows(CHECKSUM + "plain"));
        assertThat(cluster.listFiles("hashed")).hasSizeBetween(13, 16).allMatch(file -> hasOneValue(file, "day"));
        Column day = new Column("day", Type.DATE);
        for (String workerId : WriteCluster.WORKER_IDS) {
            Multiset<ChunkStatistics> days = HashMultiset.create(Lists.transform(
                    cluster.listCopies("hashed", List.of(workerId)), copy -> copy.getStatistics(0, day)));
            // The small files of the NULL day are merged.
            assertThat(days.entrySet())
                    .filteredOn(entry -> entry.getElement().mayHaveValues())
                    .allMatch(entry -> entry.getCount() == 4);
        }
    }

    @Test
    void aFullTailIsDistributedAndADeleteKeepsTheLayout() throws IOException {
        writeSales(root.resolve("tail/first.parquet"), 10_000, 900);
        cluster.addTable(
                "tailed",
                root.resolve("tail"),
                Map.of("partition_by", "date_trunc('month', day)", "file_rows", "1000"));
        for (int batch = 0; batch < 5; batch++) {
            Path file = root.resolve("tail/" + batch + ".parquet");
            writeSales(file, 100 + batch * 900, 900);
            appendFiles("tailed", file, Map.of());
        }

        Polling.waitUntil(
                "each file has one partition",
                () -> cluster.listFiles("tailed").stream().allMatch(file -> hasOneValue(file, "day")));
        cluster.startCommand(TableAdministration.DELETE_ROWS, new TableAdministration.Deletion("tailed", "id % 7 = 0"))
                .join();

        assertThat(cluster.fetchRows(CHECKSUM + "tailed WHERE id < 10000"))
                .isEqualTo(cluster.fetchRows(CHECKSUM + "plain WHERE id BETWEEN 100 AND 4599 AND id % 7 <> 0"));
        assertThat(cluster.listFiles("tailed")).allMatch(file -> hasOneValue(file, "day"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            partition_by  | id                       | INVALID_REQUEST
            partition_by  | day, store               | INVALID_REQUEST
            partition_by  | date_trunc('day', store) | INVALID_REQUEST
            distribute_by | store                    | INVALID_REQUEST
            distribute_by | hash(absent)             | INVALID_REQUEST
            bucket_count  | 8                        | INVALID_REQUEST
            file_rows     | 0                        | INVALID_REQUEST
            sort_by       | day                      | INVALID_REQUEST
            cluster_join  | product USING (id)       | INVALID_REQUEST
            cluster_join  | plain                    | INVALID_REQUEST
            cluster_by    | plain.name               | INVALID_REQUEST
            """)
    void anUnusablePropertyIsRefused(String key, String value, ErrorCode expectedCode) {
        QueryRows.assertFailure(
                expectedCode, () -> cluster.addTable("refused", root.resolve("sales"), Map.of(key, value)));

        assertThat(cluster.listFiles("refused")).isEmpty();
    }

    @Test
    void theShardsOfWorkersMeetInAShuffleWithTwoHops(@TempDir Path directory) throws IOException {
        try (WriteCluster grid =
                new WriteCluster(directory, Map.of("exchange.max_partitions", "2", "exchange.fan_in", "2"))) {
            for (int shard = 0; shard < 3; shard++) {
                writeSales(
                        grid.nodes.getDirectory("worker-" + shard).resolve("shard/a.parquet"), shard * 40_000, 40_000);
            }
            TableAdministration.Source shards = new TableAdministration.Source(
                    "shard", true, 0, null, Map.of("partition_by", "store", "file_rows", "8000"));

            grid.startCommand(
                            TableAdministration.CHANGE_TABLE,
                            new TableChange(TableAdministration.Action.ADD, "t", shards))
                    .join();

            assertThat(grid.fetchRows(CHECKSUM + "t")).isEqualTo(cluster.fetchRows(CHECKSUM + "plain"));
            assertThat(grid.listFiles("t")).hasSizeBetween(40, 48).allMatch(file -> hasOneValue(file, "store"));
        }
    }

    @Test
    void anAppendCannotChangeTheLayout() {
        writeSales(root.resolve("late.parquet"), -10, 10);

        assertThatThrownBy(() -> appendFiles("plain", root.resolve("late.parquet"), Map.of("partition_by", "day")))
                .hasMessageContaining("only `table replace` or ALTER TABLE changes");
    }

    private static void writeSales(Path file, int firstId, int rowCount) {
        DuckDb.writeParquet(file, """
                SELECT range AS id, if(range %% 2 = 0, 0, hash(range) %% 40)::INT AS store, 'n' || hash(range + 1) %% 999 AS name,
                    if(range %% 100 = 0, NULL, DATE '2026-01-01' + (40 * (range %% 3))::INT) AS day
                FROM range(%d, %d)""".formatted(firstId, firstId + rowCount));
    }

    private static void appendFiles(String tableName, Path path, Map<String, String> properties) {
        Futures.getResult(cluster.startCommand(
                TableAdministration.APPEND_ROWS,
                new TableAdministration.Append(tableName, WriteCluster.createSource(path, properties), null, null)));
    }

    private static boolean hasOneValue(Manifest.Entry file, String columnName) {
        ChunkStatistics bounds = file.statistics().get(columnName);
        return bounds.mayHaveNulls() != bounds.mayHaveValues() && Objects.equals(bounds.minimum(), bounds.maximum());
    }

    private static boolean mayHaveStore(Manifest.Entry file, int store) {
        ChunkStatistics bounds = file.statistics().get("store");
        return Integer.parseInt(bounds.minimum()) <= store && store <= Integer.parseInt(bounds.maximum());
    }
}
