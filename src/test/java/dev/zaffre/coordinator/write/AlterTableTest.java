package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.metadata.KeyRange;
import dev.zaffre.table.metadata.LeadingKey;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
final class AlterTableTest {
    private static final String CHECKSUM =
            "SELECT count(*), sum(id), sum(id * store), count(day), sum(id * item), max(day) FROM ";
    private static final String LAYOUT = """
            partition_by = 'day', distribute_by = 'range(store, id)', file_rows = 1000,
            cluster_join = 'item USING (item)', cluster_by = 'item.category, item'""";
    private static final int ROW_COUNT = 200_000;
    private static final int FILE_COUNT = 40;

    @TempDir
    static Path root;

    @AutoClose
    private static WriteCluster cluster;

    /** Every source file has all 20 days. The dimension has duplicate and NULL keys, and lacks some of the sales' items. */
    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new WriteCluster(root, Map.of());
        for (int file = 0; file < FILE_COUNT; file++) {
            DuckDb.writeParquet(root.resolve("sales/" + file + ".parquet"), """
                    SELECT range AS id, (hash(range) %% 40)::INT AS store, nullif(hash(range + 1) %% 110, 7)::INT AS item,
                        if(range %% 997 = 0, NULL, DATE '2026-01-01' + (hash(range + 2) %% 20)::INT) AS day
                    FROM range(%d, %d, %d)""".formatted(file, ROW_COUNT, FILE_COUNT));
        }
        DuckDb.writeParquet(
                root.resolve("item/a.parquet"),
                "SELECT nullif(range % 100, 9) AS item, 'c' || (9 - range % 100 // 10) AS category FROM range(150)");
        cluster.addTable("plain", root.resolve("sales"), Map.of());
        cluster.addTable("item", root.resolve("item"), Map.of());
    }

    @Test
    void filesThatMixAllDaysGetDisjointRangesInTheDimensionsOrder() throws IOException {
        cluster.addTable("mixed", root.resolve("sales"), Map.of());

        cluster.fetchRows("ALTER TABLE mixed SET (" + LAYOUT + ")");

        assertHasRows("mixed", "plain");
        assertHasDisjointRanges("mixed");
        assertIsSortedByCategory("mixed WHERE day = '2026-01-05' AND store = 3");
    }

    @Test
    void aLoadOfFilesThatMixAllDaysGetsTheSameLayout() throws IOException {
        cluster.addTable(
                "loaded",
                root.resolve("sales"),
                Map.of(
                        "partition_by",
                        "day",
                        "distribute_by",
                        "range(store, id)",
                        "file_rows",
                        "1000",
                        "cluster_join",
                        "item using (ITEM)",
                        "cluster_by",
                        "\"item\".\"category\", loaded.item"));

        assertHasRows("loaded", "plain");
        assertHasDisjointRanges("loaded");
        assertIsSortedByCategory("loaded WHERE day = '2026-01-05' AND store = 3");
    }

    @Test
    void smallPartitionsShareTheFilesOfEachBucket() throws IOException {
        cluster.fetchRows(
                "CREATE TABLE packed WITH (partition_by = 'day', distribute_by = 'hash(item)') AS SELECT * FROM plain");

        assertHasRows("packed", "plain");
        assertThat(cluster.listFiles("packed")).hasSize(9);

        cluster.fetchRows("ALTER TABLE packed SET (distribute_by = '')");

        assertHasRows("packed", "plain");
        assertThat(cluster.listFiles("packed"))
                .singleElement()
                .satisfies(file -> assertThat(file.splitRowCounts()).hasSize(21));
    }

    @Test
    void anOrderWithoutAShuffleUsesTheDimensionUntilItIsDropped() throws IOException {
        cluster.fetchRows("CREATE TABLE kinds AS SELECT * FROM item");
        cluster.fetchRows(
                "CREATE TABLE sorted WITH (cluster_join = 'kinds USING (item)', cluster_by = 'category') AS SELECT * FROM plain WHERE id < 900");
        assertIsSortedByCategory("sorted WHERE true");

        cluster.fetchRows("DROP TABLE kinds");
        cluster.fetchRows("INSERT INTO sorted SELECT * FROM plain WHERE id >= 900");
        cluster.fetchRows("CREATE TABLE kinds AS SELECT 'x' AS item, 1 AS category");
        cluster.fetchRows("ALTER TABLE sorted SET (file_rows = 20000)");

        assertHasRows("sorted", "plain");
        assertThat(cluster.listFiles("sorted")).allMatch(file -> file.countRows() <= 40_000);
    }

    @Test
    void insertsAndDeletesCommitDuringTheRewrite() throws IOException {
        cluster.addTable("busy", root.resolve("sales"), Map.of());
        int changeCount = 0;

        try (Query alteration = cluster.client.submit(QueryRequest.of("ALTER TABLE busy SET (" + LAYOUT + ")"))) {
            for (; changeCount < 6; changeCount++) {
                cluster.fetchRows("INSERT INTO busy SELECT id + 1000000, store, item, day FROM plain WHERE id % 100 = "
                        + changeCount);
                cluster.startCommand(
                                TableAdministration.DELETE_ROWS,
                                new TableAdministration.Deletion("busy", "id = " + changeCount))
                        .join();
                assertThat(cluster.fetchRows("SELECT count(*) FROM busy"))
                        .containsExactly("[" + (ROW_COUNT + 1_999 * (changeCount + 1)) + "]");
            }
            QueryRows.appendRemainingPages(alteration, new ArrayList<>());
        }

        assertHasRows("busy", """
                (SELECT * FROM plain WHERE id >= 6
                UNION ALL SELECT id + 1000000, store, item, day FROM plain WHERE id % 100 < 6) t""");
    }

    @Test
    void aColumnThatIsAddedDuringTheFirstBatchKeepsItsLength() throws IOException {
        cluster.addTable("extended", root.resolve("sales"), Map.of());
        int copyCount = cluster.listCopies("extended", WriteCluster.WORKER_IDS).size();

        try (Query alteration = cluster.client.submit(QueryRequest.of("ALTER TABLE extended SET (" + LAYOUT + ")"))) {
            Polling.waitUntil(
                    "the rewrite has stored a file",
                    () -> cluster.listCopies("extended", WriteCluster.WORKER_IDS)
                                    .size()
                            > copyCount);
            cluster.fetchRows("ALTER TABLE extended ADD code varchar(2)");
            QueryRows.appendRemainingPages(alteration, new ArrayList<>());
        }

        QueryRows.assertFailure(
                ErrorCode.INVALID_VALUE, () -> cluster.fetchRows("INSERT INTO extended (code) VALUES ('abc')"));
    }

    @Test
    void appendsToAPartitionAreMergedWithItsFiles() throws IOException {
        cluster.fetchRows("CREATE TABLE merged WITH (" + LAYOUT + ") AS SELECT * FROM plain WHERE id < 30000");
        for (int start = 30_000; start < 42_000; start += 6_000) {
            cluster.fetchRows("INSERT INTO merged SELECT * FROM plain WHERE id >= %d AND id < %d"
                    .formatted(start, start + 6_000));
        }

        Polling.waitUntil("the ranges are disjoint", () -> countOverlaps(cluster.listFiles("merged")) == 0);
        assertHasRows("merged", "plain WHERE id < 42000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            absent SET (cluster_by = 'id')                                       | INVALID_SQL
            plain SET (cluster_by = 'id', cluster_by = 'day')                    | INVALID_SQL
            plain SET (cluster_by = 'item.category')                             | INVALID_REQUEST
            plain SET (cluster_join = 'item USING (store)')                      | INVALID_REQUEST
            plain SET (cluster_join = 'plain USING (item)')                      | INVALID_REQUEST
            plain SET (cluster_join = 'item USING (item)', cluster_by = 'item.x') | INVALID_REQUEST
            plain SET (partition_by = 'id')                                      | INVALID_REQUEST
            """)
    void anInvalidStatementChangesNothing(String statement, ErrorCode expectedCode) throws IOException {
        QueryRows.assertFailure(expectedCode, () -> cluster.fetchRows("ALTER TABLE " + statement));

        assertThat(cluster.fetchRows("ALTER TABLE IF EXISTS absent SET (cluster_by = 'id')"))
                .containsExactly("[0]");
        assertThat(cluster.fetchRows("ALTER TABLE plain SET (cluster_by = '')")).containsExactly("[0]");
        assertThat(cluster.listFiles("plain")).hasSize(FILE_COUNT);
    }

    private static void assertHasRows(String tableName, String expectedRows) throws IOException {
        assertThat(cluster.fetchRows(CHECKSUM + tableName)).isEqualTo(cluster.fetchRows(CHECKSUM + expectedRows));
    }

    private static void assertHasDisjointRanges(String tableName) {
        List<Manifest.Entry> files = cluster.listFiles(tableName);
        assertThat(files).hasSizeBetween(180, 240);
        assertThat(countOverlaps(files)).isZero();
    }

    /** The rows are in one or two files, and the category descends with each ten items. */
    private static void assertIsSortedByCategory(String rows) throws IOException {
        List<String> decades = cluster.fetchRows("SELECT item / 10 FROM " + rows + " AND item < 100 AND item <> 9");
        assertThat(decades).hasSizeGreaterThan(100);
        assertThat(IntStream.range(1, decades.size())
                        .filter(row -> decades.get(row).compareTo(decades.get(row - 1)) > 0))
                .hasSizeLessThanOrEqualTo(1);
    }

    /** Counts the pairs of files that share a day, and more than one store. */
    private static long countOverlaps(List<Manifest.Entry> files) {
        LeadingKey day = new LeadingKey(new Column("day", Type.DATE), null);
        LeadingKey store = new LeadingKey(new Column("store", Type.INTEGER), null);
        return files.stream()
                .flatMap(left -> files.stream()
                        .filter(right -> left.fileId() < right.fileId())
                        .filter(right -> day.getRange(left.statistics()).overlaps(day.getRange(right.statistics())))
                        .filter(right -> startsBelowEnd(store, left, right) && startsBelowEnd(store, right, left)))
                .count();
    }

    private static boolean startsBelowEnd(LeadingKey key, Manifest.Entry file, Manifest.Entry other) {
        return KeyRange.compareValues(
                        key.getRange(file.statistics()).minimum(),
                        key.getRange(other.statistics()).maximum())
                < 0;
    }
}
