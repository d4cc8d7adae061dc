package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class SqlWriteTest {
    private static final String ADMIN_TOKEN = "admin-token-0123456789";
    private static final String USER_TOKEN = "user-token-0123456789";

    @AutoClose
    private static WriteCluster cluster;

    @AutoClose
    private static ZaffreClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        Path users = Files.writeString(
                root.resolve("users"), "owner admin " + ADMIN_TOKEN + "\nreader user " + USER_TOKEN + "\n");
        DuckDb.writeParquet(
                root.resolve("data/sales/0.parquet"),
                "SELECT range AS id, (range % 50)::INT AS store, 'c' || range % 7 AS channel FROM range(400000)",
                "ROW_GROUP_SIZE 40000");
        cluster = new WriteCluster(root, Map.of("access.users_file", users.toString()));
        admin = createClient(ADMIN_TOKEN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM sales",
                "SELECT * FROM sales WHERE id < 0",
                "SELECT * FROM sales ORDER BY store, id DESC",
                "SELECT * FROM sales ORDER BY id LIMIT 300000 OFFSET 5",
                "SELECT min(id) AS id, store, channel FROM sales GROUP BY 2, 3",
                "SELECT a.id, b.store, a.channel FROM sales a LEFT JOIN sales b ON b.id = 2 * a.id",
                "SELECT * FROM sales UNION ALL SELECT * FROM sales WHERE store = 1 UNION ALL SELECT 1, 2, NULL",
                "SELECT row_number() OVER (PARTITION BY store ORDER BY id) AS id, store, channel FROM sales"
            })
    void aNewTableHasTheRowsOfItsQuery(String query) throws IOException {
        String checksum = "SELECT channel, count(*), sum(id * store) FROM (%s) q GROUP BY 1 ORDER BY 1";
        long rowCount = QueryRows.fetchCount(admin, "SELECT count(*) FROM (" + query + ") q");
        for (String properties : List.of(
                "",
                "WITH (partition_by = 'channel', distribute_by = 'hash(store)', bucket_count = 2, cluster_by = 'id')")) {
            assertThat(runWrite("CREATE TABLE copied " + properties + " AS " + query))
                    .isEqualTo(rowCount);

            assertThat(fetchRows(checksum.formatted("SELECT * FROM copied")))
                    .isEqualTo(fetchRows(checksum.formatted(query)));
            assertThat(runWrite("DROP TABLE public.copied")).isZero();
        }
    }

    @Test
    void insertedValuesTakeTheTypesOfTheirColumns() throws IOException {
        runWrite(
                "CREATE TABLE typed (i int NOT NULL, d decimal(5, 2), n numeric, day date, at timestamptz, span interval, u uuid, s varchar(3))");

        assertThat(runWrite("""
                INSERT INTO typed VALUES (1.6, 1.005, 0.1, '2026-01-02', '2026-01-02 03:00+02', '1 day', '550e8400-e29b-41d4-a716-446655440000', 12),
                    ('3', DEFAULT, 1e20, NULL, NULL, NULL, NULL, 'äöü')""")).isEqualTo(2);
        assertThat(runWrite("INSERT INTO typed (S, i, n) SELECT channel, id, id FROM sales WHERE id = 4"))
                .isEqualTo(1);
        assertThat(runWrite("INSERT INTO typed VALUES (5)")).isEqualTo(1);

        assertThat(fetchRows("SELECT concat_ws(' ', i, d, n, day, at, span, u, s) FROM typed ORDER BY i"))
                .containsExactly(
                        "[\"2 1.01 0.1 2026-01-02 2026-01-02 01:00:00+00 1 day 550e8400-e29b-41d4-a716-446655440000 12\"]",
                        "[\"3 100000000000000000000 äöü\"]",
                        "[\"4 4 c4\"]",
                        "[\"5\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO guarded SELECT nullif(id, 399999), channel FROM sales    | INVALID_VALUE
            INSERT INTO guarded SELECT 1 / (399999 - id) FROM sales              | ARITHMETIC_ERROR
            INSERT INTO guarded (code) VALUES ('a')                              | INVALID_VALUE
            INSERT INTO guarded VALUES (1, 'abc')                                | INVALID_VALUE
            INSERT INTO guarded VALUES (1, 'a', 2)                               | INVALID_SQL
            INSERT INTO guarded VALUES (true)                                    | INVALID_SQL
            INSERT INTO guarded SELECT id::text FROM sales                       | INVALID_SQL
            INSERT INTO guarded SELECT 'x', NULL FROM sales                      | INVALID_VALUE
            INSERT INTO guarded (id, code) SELECT 1                              | INVALID_SQL
            INSERT INTO guarded (id, id) VALUES (1, 2)                           | INVALID_SQL
            CREATE TABLE "GUARDED" (id int)                                      | INVALID_SQL
            CREATE TABLE other AS SELECT 1 AS a, 2 AS a                          | INVALID_SQL
            CREATE TABLE archive.other (id int)                                  | INVALID_SQL
            CREATE TEMP TABLE other (id int)                                     | UNSUPPORTED
            CREATE TABLE other (at timestamp(0))                                 | UNSUPPORTED
            CREATE TABLE other (at time(0))                                      | UNSUPPORTED
            CREATE TABLE other (at timestamp(0)[])                               | UNSUPPORTED
            CREATE TABLE other AS SELECT 1234567890123456789012345678901234567   | ARITHMETIC_ERROR
            CREATE TABLE other AS SELECT ARRAY[12345678901234567890123456789012345] | ARITHMETIC_ERROR
            CREATE TABLE other ("\037file_id" bigint)                            | INVALID_REQUEST
            ALTER TABLE guarded ADD "\037row_index" bigint                       | INVALID_REQUEST
            DROP TABLE guarded, absent                                           | INVALID_SQL
            """)
    void aFailedStatementChangesNothingAndLeavesNoFiles(String sql, ErrorCode expectedCode) throws IOException {
        runWrite("CREATE TABLE IF NOT EXISTS guarded (id bigint NOT NULL, code varchar(2)) WITH (file_rows = 20000)");

        QueryRows.assertFailure(expectedCode, () -> runWrite(sql));

        assertThat(fetchRows("SELECT * FROM guarded")).isEmpty();
        assertThat(cluster.listFiles("guarded")).isEmpty();
    }

    @Test
    void concurrentInsertsAreAllStoredAndCompacted() throws Exception {
        runWrite("CREATE TABLE events (id int)");

        QueryRows.runConcurrently(IntStream.range(0, 30)
                .<Callable<Long>>mapToObj(id -> () -> runWrite("INSERT INTO events VALUES (" + id + ")"))
                .toList());

        Polling.waitUntil("the files are merged", () -> cluster.countFiles("events") <= 15);
        assertThat(fetchRows("SELECT count(*), count(DISTINCT id) FROM events")).containsExactly("[30,30]");
    }

    @Test
    void aCancelledStatementLeavesNoTableAndNoFiles() throws IOException {
        try (Query _ = admin.submit(QueryRequest.of("CREATE TABLE endless AS SELECT a.store FROM sales a, sales b"))) {
            Polling.waitUntil(
                    "a file is stored",
                    () -> !cluster.listCopies("endless", WriteCluster.WORKER_IDS)
                            .isEmpty());
        }

        assertThat(cluster.listFiles("endless")).isEmpty();
        QueryRows.assertFailure(ErrorCode.INVALID_SQL, () -> runWrite("DROP TABLE endless"));
        assertThat(runWrite("DROP TABLE IF EXISTS endless")).isZero();
    }

    @Test
    void onlyAdminsWriteAndSeeTheTablesThatSqlCreates() throws IOException {
        runWrite("CREATE TABLE salaries AS SELECT 1 AS amount");

        try (ZaffreClient reader = createClient(USER_TOKEN)) {
            for (String sql :
                    List.of("INSERT INTO sales VALUES (1)", "/* */ DROP TABLE sales", "CREATE TABLE own (id int)")) {
                QueryRows.assertFailure(ErrorCode.PERMISSION_DENIED, () -> QueryRows.fetchAll(reader, sql));
            }
            QueryRows.assertFailure(
                    ErrorCode.PERMISSION_DENIED, () -> QueryRows.fetchAll(reader, "SELECT * FROM salaries"));
            for (String sql : List.of("SHOW TABLES", "SELECT relname FROM pg_class")) {
                assertThat(QueryRows.fetchAll(reader, sql).toString())
                        .contains("sales")
                        .doesNotContain("salaries");
                assertThat(fetchRows(sql).toString()).contains("salaries");
            }
        }
    }

    @Test
    void aPreparedInsertDescribesItsParametersAndReportsItsRowCount() throws IOException, SQLException {
        String url = "jdbc:postgresql://" + URI.create(cluster.nodes.getUrl()).getAuthority() + "/zaffre";
        try (Connection connection = DriverManager.getConnection(url, "owner", ADMIN_TOKEN);
                Statement statement = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO visits VALUES (?, ?)")) {
            statement.execute("CREATE TABLE visits (id bigint, day date)");
            assertThat(insert.getParameterMetaData().getParameterTypeName(2)).isEqualTo("date");
            for (int id = 1; id <= 2; id++) {
                insert.setInt(1, id);
                insert.setObject(2, LocalDate.of(2026, 1, id));
                assertThat(insert.executeUpdate()).isEqualTo(1);
            }
        }
        assertThat(fetchRows("SELECT * FROM visits ORDER BY id"))
                .containsExactly("[1,\"2026-01-01\"]", "[2,\"2026-01-02\"]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMaterializedViewOfAnAdminServesEveryReaderOfItsTable(boolean usesFlight) throws IOException, SQLException {
        String url = usesFlight
                ? cluster.nodes.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false"
                : "jdbc:postgresql://" + URI.create(cluster.nodes.getUrl()).getAuthority() + "/zaffre";
        String query = "SELECT store, count(*) FROM sales GROUP BY 1";
        try (Connection connection = DriverManager.getConnection(url, "owner", ADMIN_TOKEN);
                Statement statement = connection.createStatement();
                ZaffreClient reader = createClient(USER_TOKEN)) {
            assertThat(statement.executeUpdate("CREATE MATERIALIZED VIEW by_store (id, total) AS " + query))
                    .isEqualTo(50);
            statement.executeUpdate("REFRESH MATERIALIZED VIEW by_store");

            assertThat(fetchRows("SELECT total FROM by_store WHERE id = 3")).containsExactly("[8000]");
            assertThat(QueryRows.fetchAll(reader, "EXPLAIN " + query).toString())
                    .contains("Scan by_store[");
            assertThat(QueryRows.fetchAll(reader, query)).hasSize(50);
            QueryRows.assertFailure(
                    ErrorCode.PERMISSION_DENIED, () -> QueryRows.fetchAll(reader, "SELECT * FROM by_store"));
            QueryRows.assertFailure(
                    ErrorCode.PERMISSION_DENIED, () -> QueryRows.fetchAll(reader, "DROP MATERIALIZED VIEW by_store"));

            statement.executeUpdate("DROP MATERIALIZED VIEW by_store");
            assertThat(fetchRows("SHOW TABLES").toString()).doesNotContain("by_store");
        }
    }

    @Test
    void aMaterializedViewWithAPrivateDimensionServesOnlyAdmins() throws IOException {
        runWrite("CREATE TABLE closures AS SELECT DISTINCT store, store % 2 AS phase FROM sales");
        runWrite("CREATE MATERIALIZED VIEW by_phase AS SELECT s.store, phase, count(*)"
                + " FROM sales s LEFT JOIN closures c ON s.store = c.store GROUP BY 1, 2");
        // Verifies that the key is unique, which lets a query omit the left join.
        fetchRows("SELECT sum(phase) FROM sales s JOIN closures c ON s.store = c.store");
        String explain = "EXPLAIN SELECT store, count(*) FROM sales GROUP BY 1";

        assertThat(fetchRows(explain).toString()).contains("Scan by_phase[");
        try (ZaffreClient reader = createClient(USER_TOKEN)) {
            assertThat(QueryRows.fetchAll(reader, explain).toString())
                    .contains("Scan sales[")
                    .doesNotContain("by_phase");
        }
        runWrite("DROP TABLE closures CASCADE");
    }

    @Test
    void flightSqlReportsRowCounts() throws IOException, SQLException {
        String url = cluster.nodes.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false";
        try (Connection connection = DriverManager.getConnection(url, "owner", ADMIN_TOKEN);
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("CREATE TABLE flights AS SELECT id FROM sales WHERE id < 3"))
                    .isEqualTo(3);
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO flights VALUES (?), (20)")) {
                insert.setLong(1, 10);

                assertThat(insert.executeUpdate()).isEqualTo(2);
            }
        }
        assertThat(fetchRows("SELECT * FROM flights ORDER BY id")).containsExactly("[0]", "[1]", "[2]", "[10]", "[20]");
    }

    @Test
    void flightJdbcNeverRoundsANumericParameter() throws IOException, SQLException {
        String url = cluster.nodes.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false";
        String digits = "0.10000000000000000001";
        runWrite("CREATE TABLE ratios (ratio numeric)");
        try (Connection connection = DriverManager.getConnection(url, "owner", ADMIN_TOKEN);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO ratios VALUES (?)")) {
            insert.setBigDecimal(1, new BigDecimal(digits));
            assertThatThrownBy(insert::executeUpdate).hasMessageContaining("expected Arrow type Utf8");
            insert.setString(1, digits);
            assertThat(insert.executeUpdate()).isEqualTo(1);
            try (PreparedStatement select = connection.prepareStatement("SELECT 1 FROM ratios WHERE ratio = ?")) {
                select.setString(1, digits);
                assertThat(select.executeQuery().next()).isTrue();
            }
        }
        assertThat(fetchRows("SELECT ratio::text FROM ratios")).containsExactly("[\"" + digits + "\"]");
    }

    @Test
    void aNumericColumnAcceptsTheIntegersAndDecimalsOfAppendedFiles(@TempDir Path directory) throws IOException {
        runWrite("CREATE TABLE shares AS SELECT 1 / 8::numeric AS share");
        for (String value : List.of("7::INT", "(-2.50)::DECIMAL(5,2)", "12345678901234567890.25::DECIMAL(30,2)")) {
            Path file = directory.resolve(value.length() + ".parquet");
            DuckDb.writeParquet(file, "SELECT " + value + " AS share");
            Futures.getResult(cluster.startCommand(
                    TableAdministration.APPEND_ROWS,
                    new TableAdministration.Append("shares", WriteCluster.createSource(file, Map.of()), null, null)));
        }

        assertThat(fetchRows("SELECT share::text FROM shares s WHERE share <> 7 ORDER BY s.share"))
                .containsExactly("[\"-2.5\"]", "[\"0.125\"]", "[\"12345678901234567890.25\"]");
        assertThat(fetchRows("SELECT count(*) FROM shares WHERE share IN (7, -2.5)"))
                .containsExactly("[2]");
    }

    private static ZaffreClient createClient(String token) {
        return new ZaffreClient(List.of(URI.create(cluster.nodes.getUrl())), new ClientSecurity(token, null));
    }

    private static long runWrite(String sql) throws IOException {
        return QueryRows.fetchCount(admin, sql);
    }

    private static List<String> fetchRows(String sql) throws IOException {
        return QueryRows.fetchAll(admin, sql);
    }
}
