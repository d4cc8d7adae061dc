package dev.zaffre.coordinator.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Limits and sorts of a table in ranges, with a second load that overlaps the first, and a tail. The budget for ranges is too small
 * for any that the client does not need. Backup attempts are off, because they would scan rows again.
 */
@Timeout(180)
@Tag("slow")
final class RoutedQueryTest {
    private static final int ROW_COUNT = 60_000;
    private static final int FILE_ROW_COUNT = 1_000;
    private static final String SCANNED_ROWS = "zaffre_scanned_rows_total";
    private static final List<String> KEYS = List.of("shop", "tick", "score", "label", "ratio", "id");

    @TempDir
    static Path root;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    /** Half of the rows are of shop 0. Ticks have ties, and only shop 3 has NULL ticks. Kinds from 5 on have no match. */
    @BeforeAll
    static void startCluster() throws IOException {
        DuckDb.writeParquet(root.resolve("data/source/0.parquet"), """
                SELECT id, shop, CASE WHEN shop <> 3 OR id %% 50 <> 3 THEN (hash(id, 1) %% 9000)::BIGINT END AS tick,
                    nullif((hash(id, 2) %% 4)::BIGINT, 0) AS score, (hash(id, 3) %% 8)::BIGINT AS kind,
                    'label' || hash(id, 4) %% 300 AS label, (hash(id, 5) %% 7)::DOUBLE - 3 AS ratio
                FROM (SELECT i AS id, CASE WHEN i %% 2 = 1 THEN i %% 7 ELSE 0 END AS shop FROM range(%d) r(i))
                """.formatted(ROW_COUNT));
        DuckDb.writeParquet(
                root.resolve("data/kinds/0.parquet"), "SELECT i AS kind, 10 * i AS weight FROM range(5) r(i)");
        DuckDb.writeParquet(
                root.resolve("data/aliases/0.parquet"), "SELECT i % 4 AS kind, i AS code FROM range(10) r(i)");
        DuckDb.writeParquet(
                root.resolve("data/notes/0.parquet"),
                "SELECT i % 6 AS kind, i AS code, repeat('note' || i, 20) AS note FROM range(7) r(i)");
        cluster = TestCluster.start(
                root.resolve("data"),
                root.resolve("state"),
                3,
                List.of(),
                Map.of("sort.strategy", "range", "spool.background_rate", "1", "query.hedging", "off"));
        client = cluster.createClient();
        String layout =
                " WITH (distribute_by = 'range(shop, tick)', cluster_by = 'kind', file_rows = " + FILE_ROW_COUNT + ")";
        QueryRows.fetchAll(client, "CREATE TABLE ranged" + layout + " AS SELECT * FROM source");
        QueryRows.fetchAll(client, "CREATE TABLE events" + layout + " AS SELECT * FROM source WHERE id < 50000");
        QueryRows.fetchAll(client, "INSERT INTO events SELECT * FROM source WHERE id BETWEEN 50000 AND 59899");
        QueryRows.fetchAll(client, "INSERT INTO events SELECT * FROM source WHERE id >= 59900");
        QueryRows.fetchAll(
                client,
                "CREATE TABLE labeled WITH (partition_by = 'score', distribute_by = 'range(kind, label, tick)', file_rows = "
                        + FILE_ROW_COUNT + ") AS SELECT * FROM source");
    }

    @Test
    void randomTopNQueriesAgreeWithDuckDb() throws IOException {
        Random random = new Random(1);
        for (int index = 0; index < 150; index++) {
            String order = random.nextBoolean() ? createOrder(random, "shop", "tick") : createOrder(random, "tick");
            String limit = " LIMIT " + (1 + random.nextInt(random.nextBoolean() ? 20 : 600))
                    + (random.nextInt(4) == 0 ? " OFFSET " + random.nextInt(300) : "");
            assertSameRows(createSelect(random) + order + limit);
        }
    }

    @Test
    void topNQueriesOfThreeRangeColumnsAgreeWithDuckDb() throws IOException {
        Random random = new Random(3);
        for (int index = 0; index < 60; index++) {
            List<String> filters = new ArrayList<>(List.of(
                    "score = " + (1 + random.nextInt(3)),
                    "kind = " + random.nextInt(8),
                    "label = 'label" + random.nextInt(300) + "'"));
            List<String> keys = new ArrayList<>(List.of("score", "kind", "label", "tick"));
            int filterCount = random.nextInt(4);
            keys.subList(0, random.nextInt(filterCount + 1)).clear();
            filters.addFirst("TRUE");
            assertSameRows(
                    "SELECT id, tick FROM labeled WHERE " + String.join(" AND ", filters.subList(0, filterCount + 1))
                            + createOrder(random, keys.toArray(String[]::new)) + " LIMIT " + (1 + random.nextInt(30)));
        }
    }

    /** Any of the rows that tie with the last one may be returned. */
    @Test
    void aTopNWithTiesHasTheRightKeys() throws IOException {
        for (String order : List.of("shop", "shop DESC", "shop DESC, tick DESC NULLS LAST", "shop, tick NULLS FIRST")) {
            for (int limit : List.of(1, 100, 5_000)) {
                assertSameRows("SELECT shop" + (order.contains("tick") ? ", tick" : "") + " FROM events ORDER BY "
                        + order + " LIMIT " + limit);
            }
        }
    }

    /** The files at both ends of a shop also have the first or the last ticks of another one. */
    @Test
    void aFileAtTheBoundaryOfTwoShopsIsNotReadForTheTicksOfTheOther() throws IOException {
        for (String direction : List.of("", " DESC")) {
            long scannedRowCount = cluster.sumMetric(SCANNED_ROWS);
            for (int shop : List.of(1, 2, 4, 5)) {
                assertSameRows("SELECT id FROM ranged WHERE shop = " + shop + " ORDER BY tick" + direction
                        + " NULLS LAST, id LIMIT 1");
            }
            assertThat(cluster.sumMetric(SCANNED_ROWS) - scannedRowCount).isLessThan(7L * FILE_ROW_COUNT);
        }
    }

    @Test
    void randomSortsInRangesAgreeWithDuckDb() throws IOException {
        Random random = new Random(2);
        for (int index = 0; index < 20; index++) {
            assertSameRows(createSelect(random)
                    + createOrder(
                            random, KEYS.get(random.nextInt(KEYS.size())), KEYS.get(random.nextInt(KEYS.size()))));
        }
    }

    /** Kind 0 has two notes, which may come in either order. */
    @Test
    void joinsAfterTheSortOfRangesAgreeWithDuckDb() throws IOException {
        for (String join : List.of(
                "JOIN notes n ON n.kind = e.kind",
                "JOIN notes n ON n.kind = e.kind AND n.code > e.shop AND n.code <> 3",
                "LEFT JOIN notes n ON n.kind = e.kind AND n.code > 1")) {
            String sql = "SELECT id, note FROM events e %s ORDER BY tick NULLS LAST, id".formatted(join);
            List<String> rows = QueryRows.fetchAll(client, sql).stream()
                    .map(row -> row.replace("\"", ""))
                    .toList();
            List<String> expectedRows = computeExpectedRows(sql);

            assertThat(String.join("", QueryRows.fetchAll(client, "EXPLAIN " + sql)))
                    .containsPattern("Sort.*BroadcastJoin.*Concatenate");
            assertThat(rows.stream().map(row -> row.split(",", -1)[0]).toList())
                    .isEqualTo(expectedRows.stream()
                            .map(row -> row.split(",", -1)[0])
                            .toList());
            assertThat(rows.stream().sorted().toList())
                    .isEqualTo(expectedRows.stream().sorted().toList());
        }
    }

    @Test
    void aTopNAlongTheRangeOrderReadsFewFiles() throws IOException {
        for (String clauses : List.of(
                "WHERE shop = 0 ORDER BY tick DESC, id",
                "WHERE shop = 0 ORDER BY tick, id",
                "ORDER BY shop, tick, id")) {
            long scannedRowCount = cluster.sumMetric(SCANNED_ROWS);
            assertSameRows("SELECT id, tick FROM ranged " + clauses + " LIMIT 10");
            assertThat(cluster.sumMetric(SCANNED_ROWS) - scannedRowCount)
                    .as(clauses)
                    .isLessThan(4L * FILE_ROW_COUNT);
        }
    }

    @Test
    void anUnorderedLimitReadsFewFilesUnlessItNeedsMore() throws IOException {
        long scannedRowCount = cluster.sumMetric(SCANNED_ROWS);
        assertThat(QueryRows.fetchAll(client, "SELECT id FROM events LIMIT 10 OFFSET 5"))
                .hasSize(10)
                .doesNotHaveDuplicates();
        assertThat(cluster.sumMetric(SCANNED_ROWS) - scannedRowCount).isLessThan(2L * FILE_ROW_COUNT);
        for (int limit : List.of(5, 30, 100)) {
            assertThat(QueryRows.fetchAll(client, "SELECT id FROM events WHERE id % 1000 < 1 LIMIT " + limit))
                    .hasSize(Math.min(limit, ROW_COUNT / 1000))
                    .doesNotHaveDuplicates()
                    .allMatch(row -> row.equals("[0]") || row.endsWith("000]"));
        }
    }

    /** The budget admits at most one range, so at least one of two results waits for its client after its first range. */
    @Test
    void aResultHoldsNoWorkerBetweenRangesAndSurvivesTheLossOfOne() throws IOException {
        String sql = "SELECT id, tick FROM events ORDER BY tick NULLS LAST, id";
        try (Query first = client.submit(QueryRequest.of(sql));
                Query second = client.submit(QueryRequest.of(sql))) {
            for (Query query : List.of(first, second)) {
                Polling.waitUntil(
                        "the first range is spooled",
                        () -> QueryRows.fetchStatus(query).rowCount() > 0);
            }
            Polling.waitUntil(
                    "the workers hold nothing",
                    () -> cluster.sumMetric("zaffre_active_tasks") + cluster.sumMetric("zaffre_query_memory_bytes")
                            == 0);
            Query waiting =
                    first.fetchStatus().rowCount() < second.fetchStatus().rowCount() ? first : second;
            assertThat(waiting.fetchStatus().state()).isEqualTo(QueryStatus.State.RUNNING);
            assertThat(waiting.fetchStatus().rowCount()).isLessThan(ROW_COUNT / 2);
            Polling.waitUntil("the progress is that of the complete ranges", () -> {
                double progress = QueryRows.fetchStatus(waiting)
                        .statistics()
                        .path("progress")
                        .asDouble();
                return progress > 0 && progress < 0.5;
            });
            cluster.stopNode("worker-0");
            try {
                List<String> rows = new ArrayList<>();
                QueryRows.appendRemainingPages(waiting, rows);
                assertThat(rows).isEqualTo(computeExpectedRows(sql));
            } finally {
                cluster.startWorker("worker-0");
            }
        }
    }

    private static String createSelect(Random random) {
        String join = List.of(
                        "",
                        "",
                        " JOIN kinds USING (kind)",
                        " LEFT JOIN kinds USING (kind)",
                        " JOIN aliases USING (kind)")
                .get(random.nextInt(5));
        String filter = List.of("TRUE", "id % 97 = 0", "tick < 4000", "score IS NULL", "kind > 3", "TRUE")
                .get(random.nextInt(6));
        return "SELECT id, shop, tick, score" + (join.contains("kinds") ? ", weight" : "")
                + (random.nextBoolean() ? " FROM events" : " FROM ranged") + join + " WHERE " + filter
                + (random.nextInt(3) > 0 ? " AND shop = " + random.nextInt(2) * random.nextInt(7) : "");
    }

    private static String createOrder(Random random, String... keys) {
        StringBuilder order = new StringBuilder(" ORDER BY ");
        for (String key : keys) {
            order.append(key)
                    .append(random.nextBoolean() ? " DESC" : "")
                    .append(random.nextBoolean() ? " NULLS FIRST, " : " NULLS LAST, ");
        }
        return order + "id";
    }

    private static void assertSameRows(String sql) throws IOException {
        assertThat(QueryRows.fetchAll(client, sql)).as(sql).isEqualTo(computeExpectedRows(sql));
    }

    private static List<String> computeExpectedRows(String sql) {
        String tables = """
                WITH events AS (FROM '%1$s/source/0.parquet'), ranged AS (FROM events), labeled AS (FROM events), kinds AS (FROM '%1$s/kinds/0.parquet'),
                    aliases AS (FROM '%1$s/aliases/0.parquet'), notes AS (FROM '%1$s/notes/0.parquet')
                """.formatted(root.resolve("data"));
        return DuckDb.readRows(tables + sql).stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(",", "[", "]")))
                .toList();
    }
}
