package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs generated queries over a store that changes on every read. The rows of each customer must equal those that the query gives for a
 * stored table in which all flags are 0, or for one in which all are 1.
 */
@Tag("slow")
class LookupVersionTest {
    private static final int SEED_COUNT = Integer.getInteger("zaffre.lookup.seedCount", 120);
    private static final int WRITE_INTERVAL = 8;
    /** The workers agree on a single customer by chance in some executions. */
    private static final int EXECUTION_COUNT = 4;

    private static final int FILE_COUNT = 6;
    /** Smaller files would be stored together, and read by one worker. */
    private static final int FILE_ROW_COUNT = 50_000;

    private static final int CUSTOMER_COUNT = 60;
    private static final int VISITOR_COUNT = 150_000;

    @AutoClose
    private static ChangingStore store;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static ZaffreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        Path data = directory.resolve("data");
        for (int index = 0; index < FILE_COUNT; index++) {
            DuckDb.writeParquet(
                    data.resolve("all_sales/" + index + ".parquet"),
                    "SELECT range * %d + %d AS sale_id, range // 4 AS id, range %% 4 AS day, 1 + range %% 3 AS amount,"
                                    .formatted(FILE_COUNT, index)
                            + " range AS order_id, range // 2 AS card_id FROM range(%d)".formatted(FILE_ROW_COUNT));
            DuckDb.writeParquet(
                    data.resolve("visit/" + index + ".parquet"),
                    "SELECT range AS id FROM range(%d)".formatted(VISITOR_COUNT));
        }
        DuckDb.writeParquet(
                data.resolve("customer/0.parquet"),
                "SELECT range AS id, 'name ' || range AS name, range %% 10 AS first_name, range // 10 AS last_name FROM range(%d)"
                        .formatted(CUSTOMER_COUNT));
        for (int flag = 0; flag < 2; flag++) {
            DuckDb.writeParquet(
                    data.resolve("profile_" + flag + "/0.parquet"),
                    "SELECT range AS id, %d::BIGINT AS flag, range || '@example.com' AS email FROM range(%d)"
                            .formatted(flag, 2 * CUSTOMER_COUNT));
        }
        store = new ChangingStore();
        cluster = TestCluster.start(
                data,
                directory.resolve("state"),
                3,
                List.of(),
                Map.of("lookup.endpoints", store.getEndpoint(), "lookup.owner_count", "0"));
        client = cluster.createClient();
        QueryRows.fetchAll(
                client,
                "CREATE VIEW sale AS SELECT * FROM all_sales WHERE sale_id < " + 4 * CUSTOMER_COUNT * FILE_COUNT);
        QueryRows.fetchAll(client, "CREATE TABLE result (label VARCHAR, total BIGINT)");
    }

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachCustomerHasTheRowsOfOneVersion(long seed) throws IOException {
        LookupShapes shapes = new LookupShapes(Hashing.mix(seed));
        String query = shapes.drawQuery();
        String sql = query.replace("PROFILE", "profile");
        if (seed % WRITE_INTERVAL == 0) {
            QueryRows.fetchAll(client, "DELETE FROM result");
            QueryRows.fetchAll(client, shapes.drawWrite(sql));
        }

        assertRowsOfOneVersion(query, seed % WRITE_INTERVAL == 0 ? "SELECT * FROM result" : sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1, sum(flag) FROM sale JOIN PROFILE USING (id) JOIN customer USING (id) WHERE name = 'name 17'",
                "SELECT 1, sum(flag) FROM sale JOIN PROFILE USING (id) JOIN customer USING (id) WHERE first_name = 7 AND last_name = 1",
                "SELECT 1, sum(flag) FROM sale JOIN PROFILE USING (id) WHERE id = (SELECT id FROM customer WHERE name = 'name 17')",
                "SELECT 1, sum(flag) FROM sale JOIN PROFILE USING (id) WHERE id IN (SELECT 17)",
                "SELECT 1, sum(flag) FROM sale JOIN PROFILE USING (id) JOIN (VALUES (17), (-1)) v (id) USING (id)",
                "SELECT first_name || '/' || last_name, sum(flag) FROM sale JOIN PROFILE USING (id) JOIN customer USING (id)"
                        + " GROUP BY first_name, last_name",
                "SELECT id, count(*) FROM sale WHERE sale_id IN (SELECT sale_id FROM sale JOIN PROFILE USING (id) WHERE flag = 1) GROUP BY id",
                "SELECT s.id, sum(p.flag + q.flag) FROM sale s JOIN PROFILE p ON p.id = s.id JOIN PROFILE q ON q.id = s.id GROUP BY 1",
                "SELECT id, sum(t.flag) FROM (SELECT id, flag FROM sale JOIN PROFILE USING (id) UNION ALL SELECT id, NULL FROM sale) t"
                        + " JOIN PROFILE q USING (id) WHERE q.flag = 1 GROUP BY id",
                "SELECT s.id, sum(flag) FROM sale s JOIN PROFILE p ON p.id = s.id"
                        + " WHERE p.id IN (SELECT id FROM PROFILE WHERE flag = 1) GROUP BY 1"
            })
    void indirectUsesOfTheKeySeeOneVersion(String query) throws IOException {
        for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
            assertRowsOfOneVersion(query, query.replace("PROFILE", "profile"));
        }
    }

    @Test
    @ExpectedToFail(
            value = "A total by a unique looked-up column is partial, because its rows see different profile versions",
            withExceptions = AssertionError.class)
    void totalsByEmailAreComplete() throws IOException {
        assertTotalsOfOneVersion("email", "email");
    }

    @Test
    @ExpectedToFail(
            value = "A total by a customer's order is partial, because its rows see different profile versions",
            withExceptions = AssertionError.class)
    void totalsByOrderAreComplete() throws IOException {
        assertTotalsOfOneVersion("order_id", "order_id");
    }

    @Test
    @ExpectedToFail(
            value = "A total by a customer's card is partial, because its rows see different profile versions",
            withExceptions = AssertionError.class)
    void totalsByCardAreComplete() throws IOException {
        assertTotalsOfOneVersion("card_id", "card_id");
    }

    /** Each value of {@code column} belongs to one customer, and has rows in every file of {@code all_sales}. */
    @ParameterizedTest
    @ValueSource(strings = {"email", "order_id", "card_id"})
    void totalsByACustomerSpecificColumnAndTheKeyAreComplete(String column) throws IOException {
        assertTotalsOfOneVersion(column, column + ", id");
    }

    private static void assertTotalsOfOneVersion(String labelColumn, String groupColumns) throws IOException {
        String query = "SELECT %s, sum(amount) FROM sale JOIN PROFILE USING (id) WHERE flag = 1 GROUP BY %s"
                .formatted(labelColumn, groupColumns);
        assertRowsOfOneVersion(query, query.replace("PROFILE", "profile"));
    }

    /** Compares the result of {@code sql} with those of {@code query} over the two stored tables. */
    private static void assertRowsOfOneVersion(String query, String sql) throws IOException {
        Map<String, List<String>> actual = fetchRowsByLabel(sql);
        Map<String, List<String>> first = fetchRowsByLabel(query.replace("PROFILE", "profile_0"));
        Map<String, List<String>> second = fetchRowsByLabel(query.replace("PROFILE", "profile_1"));
        assertThat(Sets.union(actual.keySet(), Sets.union(first.keySet(), second.keySet())))
                .as(query)
                .isNotEmpty()
                .allMatch(label -> Objects.equals(actual.get(label), first.get(label))
                        || Objects.equals(actual.get(label), second.get(label)));
    }

    /** Shows that the store's changes reach a query, so that the other tests can fail. */
    @Test
    void rowsThatNothingCombinesAreReadCommittedOneByOne() throws IOException {
        assertThat(fetchRowsByLabel("SELECT id, flag FROM sale JOIN profile USING (id)")
                        .values())
                .anyMatch(rows -> !rows.getFirst().equals(rows.getLast()));
    }

    @Test
    void aGroupOfASelectiveLookupHasAllItsRowsOrNone() throws IOException {
        String sql = "SELECT count(*) FROM visit JOIN profile USING (id) WHERE flag = 0 GROUP BY id";

        assertThat(QueryRows.fetchAll(client, "EXPLAIN " + sql)).anyMatch(line -> line.contains("SEMI"));
        assertThat(QueryRows.fetchAll(client, sql)).containsOnly("[" + FILE_COUNT + "]");
    }

    private static Map<String, List<String>> fetchRowsByLabel(String sql) throws IOException {
        return QueryRows.fetchAll(client, sql).stream()
                .sorted()
                .collect(Collectors.groupingBy(row -> row.substring(0, row.indexOf(','))));
    }
}
