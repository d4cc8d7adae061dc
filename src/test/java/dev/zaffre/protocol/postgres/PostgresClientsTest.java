package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Uses the stock JDBC driver and psql, as reporting tools and analysts do. */
@Timeout(120)
@Tag("slow")
class PostgresClientsTest {
    private static final int SALE_COUNT = 20_000;
    private static final String SLOW_QUERY = "SELECT max(md5(n::text)) FROM generate_series(1, 1000000000) s(n)";

    private static TestCluster cluster;
    private static String url;
    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        DuckDb.writeParquet(dataDirectory.resolve("notes/0.parquet"), "SELECT 'abcdefghi' || chr(0) || 'j' AS body");
        DuckDb.writeParquet(dataDirectory.resolve("Orders/0.parquet"), "SELECT 1 AS id");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
        url = cluster.getNode(TestCluster.COORDINATOR).getHttpUrl().replace("http:", "postgresql:")
                + "/zaffre?user=ann";
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = DriverManager.getConnection("jdbc:" + url);
    }

    @AfterEach
    void closeConnectionAndCheckQueries() throws SQLException {
        connection.close();
        waitForOpenQueries(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The driver changes to a named statement and binary results at the fifth execution. */
    @Test
    void everyTypeIsBoundAndReturnedAsTextAndBinary() throws SQLException {
        List<Object> values = List.of(
                true,
                -70_000,
                1L << 40,
                1.5f,
                1e-7,
                new BigDecimal("-12.50"),
                new BigDecimal("0.00001"),
                new BigDecimal("123456789012345678901234.5"),
                "naïve",
                new byte[] {0, -1},
                LocalDate.of(1999, 3, 1),
                LocalDateTime.of(2026, 3, 1, 8, 30, 0, 120_000));
        try (var statement = connection.prepareStatement("SELECT ?" + ", ?".repeat(values.size() - 1))) {
            for (int index = 0; index < values.size(); index++) {
                statement.setObject(index + 1, values.get(index));
            }
            for (int execution = 0; execution < 7; execution++) {
                try (ResultSet rows = statement.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    for (int index = 0; index < values.size(); index++) {
                        Object expected = values.get(index);
                        assertThat(
                                        expected instanceof byte[]
                                                ? rows.getObject(index + 1)
                                                : rows.getObject(index + 1, expected.getClass()))
                                .isEqualTo(expected);
                    }
                }
            }
            statement.setNull(2, Types.INTEGER);
            assertThat(readColumn(statement.executeQuery(), 2)).containsExactly("null");
        }
    }

    @Test
    void aResultIsNotRoundedToTheScaleOfAnEarlierExecution() throws SQLException {
        try (var statement = connection.prepareStatement("SELECT 3 * ?")) {
            for (int scale = 0; scale < 7; scale++) {
                statement.setBigDecimal(1, BigDecimal.valueOf(1, scale));
                assertThat(readColumn(statement.executeQuery(), 1))
                        .containsExactly(BigDecimal.valueOf(3, scale).toString());
            }
        }
    }

    @Test
    void anEmptyArrayKeepsItsCast() throws SQLException {
        try (var statement =
                connection.prepareStatement("SELECT count(*) FROM store WHERE DATE '2020-01-01' = ANY(?::date[])")) {
            statement.setObject(1, new String[0]);
            assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("0");
        }
    }

    @Test
    void theOffsetOfATimestampCountsOnlyForTimestamptz() throws SQLException {
        try (var statement = connection.prepareStatement(
                "SELECT ?::timestamp::text || '/' || ?::timestamptz::timestamp::text || '/' || ?::date::text")) {
            for (int number = 1; number <= 3; number++) {
                statement.setObject(number, "2026-03-01 08:30:00+09", Types.OTHER);
            }
            assertThat(readColumn(statement.executeQuery(), 1))
                    .containsExactly("2026-03-01 08:30:00/2026-02-28 23:30:00/2026-03-01");
        }
    }

    @Test
    void textValuesHavePostgresSpelling() throws Exception {
        assertThat(runPsql("""
                SELECT true, 1e15::float8, 1e14::float8, 0.0001::float8, -1.5e-5::float8, 1e6::real, 'infinity'::real, x'00ff', NULL,
                    TIMESTAMP '2026-03-01 08:30:10', TIMESTAMP '2026-03-01 08:30:00.120', DATE '0001-01-01' - 1, 'infinity'::date"""))
                .isEqualTo("t|1e+15|100000000000000|0.0001|-1.5e-05|1e+06|Infinity|\\x00ff||2026-03-01 08:30:10|"
                        + "2026-03-01 08:30:00.12|0001-12-31 BC|infinity\n");
    }

    @Test
    void aFetchSizeReadsEveryRowOnceAndCommitFreesTheQuery() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(777);
            assertThat(readColumn(statement.executeQuery("SELECT sale_id FROM sales"), 1))
                    .hasSize(SALE_COUNT)
                    .doesNotHaveDuplicates();
            assertThat(statement.executeQuery("SELECT sale_id FROM sales").next())
                    .isTrue();
            waitForOpenQueries(1);
            connection.commit();
            waitForOpenQueries(0);
        }
    }

    @Test
    void cursorsReturnExactRowCounts() throws Exception {
        assertThat(runPsql(
                        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, 7) s(n) ORDER BY n",
                        "FETCH 2 FROM c; MOVE 2 IN c; COMMIT",
                        "FETCH c",
                        "FETCH ALL c",
                        "FETCH c; CLOSE c",
                        "FETCH c"))
                .isEqualTo(
                        "BEGIN\nDECLARE CURSOR\n1\n2\nMOVE 2\nCOMMIT\n5\n6\n7\nCLOSE CURSOR\nERROR:  The cursor 'c' does not exist\n");
    }

    @Test
    void copyEscapesAndQuotesValues() throws Exception {
        String copy = "COPY (SELECT 1 AS \"a,b\", NULL AS c, '' AS d, E'x\\t\"\\\\' AS e) TO STDOUT";
        assertThat(runPsql(copy)).isEqualTo("1\t\\N\t\tx\\t\"\\\\\n");
        assertThat(runPsql(copy + " (FORMAT csv, HEADER)")).isEqualTo("\"a,b\",c,d,e\n1,,\"\",\"x\t\"\"\\\"\n");
        assertThat(connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY public.sales (sale_id) TO STDOUT CSV", OutputStream.nullOutputStream()))
                .isEqualTo(SALE_COUNT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT FROM WHERE                    | 42601
            SELECT version(), a :: ::            | 42601
            SELECT 1 FROM pg_class WHERE oid = 'missing'::regclass | 42P01
            SELECT * FROM missing                | 42P01
            SELECT 1 / (quantity * 0) FROM sales | 22012
            VACUUM sales                    | 0A000
            COPY sales FROM PROGRAM                | 0A000
            BEGIN ISOLATION LEVEL SERIALIZABLE   | 0A000
            FETCH BACKWARD 1 FROM c              | 0A000
            DECLARE c CURSOR FOR SELECT 1        | 25P01
            SET TIME ZONE 'Europe/Pariz'         | 22023
            SHOW missing                         | 42704
            """)
    void anErrorHasItsSqlStateAndKeepsTheSession(String sql, String expectedState) throws SQLException {
        assertFailure(sql, expectedState);
        assertThat(runSql("SELECT 1")).containsExactly("1");
    }

    @Test
    void aFailedTransactionRefusesStatementsUntilRollback() throws SQLException {
        connection.setAutoCommit(false);
        runSql("SET statement_timeout = '5min'");
        Savepoint savepoint = connection.setSavepoint();
        assertFailure("SELECT 1 / 0", "22012");
        assertFailure("SELECT 1", "25P02");
        connection.rollback(savepoint);
        assertThat(runSql("SHOW statement_timeout")).containsExactly("5min");
        connection.rollback();
        assertThat(runSql("SHOW statement_timeout")).containsExactly("0");
    }

    @Test
    void aCancelRequestAndATimeoutEndOnlyTheStatement() throws SQLException {
        CompletableFuture<?> execution = CompletableFuture.runAsync(() -> assertFailure(SLOW_QUERY, "57014"));
        waitForOpenQueries(1);
        connection.unwrap(PGConnection.class).cancelQuery();
        execution.join();
        connection.unwrap(PGConnection.class).cancelQuery();
        assertThat(runSql("SELECT 1")).containsExactly("1");
        runSql("SET statement_timeout = 50");
        assertFailure(SLOW_QUERY, "57014");
        waitForOpenQueries(0);
    }

    @Test
    void aDisconnectionCancelsTheRunningQueryAndTheCursors() throws SQLException {
        runSql("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM sales");
        CompletableFuture<?> execution = CompletableFuture.runAsync(() -> assertFailure(SLOW_QUERY, "08006"));
        waitForOpenQueries(2);
        connection.abort(Runnable::run);
        execution.join();
        waitForOpenQueries(0);
    }

    @Test
    void aDisconnectionIsNoticedBehindQueuedMessages() throws IOException {
        URI uri = URI.create(url);
        try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            writeMessage(output, "", "\0\3\0\0user\0ann\0");
            writeMessage(output, "Q", "SELECT max(md5(repeat(n::text, 50))) FROM generate_series(1, 1000000000) s(n)");
            waitForOpenQueries(1);
            writeMessage(output, "Q", "-".repeat(300_000));
            // Unread input would turn the close into a reset, which can discard the last message.
            socket.getInputStream().skipNBytes(socket.getInputStream().available());
        }
        waitForOpenQueries(0);
    }

    @Test
    void aTextWithNulIsWholeOrRefused() throws Exception {
        try (var statement = connection.prepareStatement("SELECT body FROM notes")) {
            assertThatThrownBy(statement::executeQuery).hasMessageContaining("0x00");
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY notes TO STDOUT", output);
        assertThat(output.toString(UTF_8)).isEqualTo("abcdefghi\0j\n");
        assertThat(runPsql("SELECT body FROM notes")).contains("ERROR", "0x00");
    }

    @Test
    void anArrayElementKeepsUnicodeWhitespace() throws SQLException {
        try (var statement = connection.prepareStatement("SELECT 'a' || chr(12288) = ANY(?)")) {
            statement.setObject(1, "{ a" + (char) 12_288 + " }", Types.OTHER);
            assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("t");
        }
    }

    @Test
    void aStartupOptionIsAppliedOrRefused() throws SQLException {
        connection.close();
        connection = DriverManager.getConnection(
                "jdbc:" + url + "&options=-e%20--statement-timeout=9min%20-d%200%20-c%20app.tenant=1");
        assertThat(runSql("SHOW statement_timeout")).containsExactly("9min");
        assertThatThrownBy(() -> DriverManager.getConnection("jdbc:" + url + "&options=statement_timeout=9s")
                        .close())
                .hasMessageContaining("expected -c name=value");
    }

    @Test
    void anyAggregateOfAnEmptyCatalogRelationHasARow() throws SQLException {
        assertThat(runSql("SELECT every(indisunique) FROM pg_index")).containsExactly("null");
    }

    @Test
    void cursorsOfASessionHaveASizeLimit() {
        String query = "SELECT /*" + "x".repeat(1_000_000) + "*/ 1";
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 20; index++) {
                        runSql("DECLARE c%d CURSOR WITH HOLD FOR %s; MOVE ALL c%d".formatted(index, query, index));
                    }
                })
                .hasMessageContaining("reach the limit of 16");
    }

    @Test
    void anArrayIsBoundAsTheOperandOfAnyOrAll() throws SQLException {
        try (var statement = connection.prepareStatement("""
                SELECT n FROM (VALUES (1, 'a,"b'), (2, 'NULL'), (3, 'c')) t(n, s)
                WHERE s = ANY(?) AND n <> ALL(?::bigint[]) ORDER BY n LIMIT ?::integer""")) {
            statement.setInt(3, 2);
            statement.setObject(1, new String[] {"a,\"b", null, "NULL"});
            statement.setObject(2, new int[] {2, 3});
            assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("1");
            statement.setObject(2, new int[0]);
            assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("1", "2");
        }
    }

    @Test
    void rowCountsMayBeCastParametersInParentheses() throws SQLException {
        try (var statement = connection.prepareStatement("""
                SELECT n FROM generate_series(1, 9) g(n) ORDER BY n
                OFFSET (?::INTEGER) ROWS FETCH FIRST (?::INTEGER) ROWS ONLY""")) {
            statement.setInt(1, 3);
            statement.setInt(2, 2);
            assertThat(readColumn(statement.executeQuery(), 1)).containsExactly("4", "5");
        }
    }

    @Test
    void jdbcMetadataListsTheTables() throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        assertThat(readColumn(metadata.getCatalogs(), 1)).containsExactly("zaffre");
        assertThat(readColumn(metadata.getSchemas(), 1)).contains(connection.getSchema(), "public");
        assertThat(readColumn(metadata.getTables(null, "public", "s%", new String[] {"TABLE"}), 3))
                .containsExactly("sales", "store");
        try (ResultSet column = metadata.getColumns(null, "public", "sales", "amount")) {
            assertThat(column.next()).isTrue();
            assertThat(column.getString("TYPE_NAME")).isEqualTo("numeric");
            assertThat(column.getInt("DECIMAL_DIGITS")).isEqualTo(2);
        }
        assertThat(readColumn(metadata.getTypeInfo(), 1)).contains("int8", "text");
        assertThat(readColumn(metadata.getPrimaryKeys(null, "public", "sales"), 1))
                .isEmpty();
        assertThat(readColumn(metadata.getImportedKeys(null, "public", "sales"), 1))
                .isEmpty();
        assertThat(readColumn(metadata.getIndexInfo(null, "public", "sales", false, false), 1))
                .isEmpty();
        assertThat(readColumn(metadata.getProcedures(null, "public", "%"), 1)).isEmpty();
        assertThat(readColumn(metadata.getFunctions(null, "public", "%"), 1)).isEmpty();
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        assertThat(connection.isValid(0)).isTrue();
    }

    @Test
    void psqlDescribesTheTables() throws Exception {
        assertThat(runPsql("\\dt s*"))
                .isEqualTo("public|sales|table|pg_database_owner\npublic|store|table|pg_database_owner\n");
        assertThat(runPsql("\\d sales"))
                .startsWith("sale_id|bigint|||\n")
                .contains("amount|numeric(")
                .doesNotContain("ERROR");
    }

    @Test
    @EnabledIfEnvironmentVariable(
            named = "SQLALCHEMY_PYTHON",
            matches = ".+",
            disabledReason = "SQLALCHEMY_PYTHON must name a Python that has sqlalchemy and psycopg")
    void theSqlAlchemyExampleReflectsAndQueries() throws IOException {
        assertThat(runProgram(List.of(System.getenv("SQLALCHEMY_PYTHON"), "examples/postgres_query.py", url)))
                .isEqualTo("1 store_1\n2 store_2\n3 store_3\n");
    }

    @Test
    void catalogNamesOutsideTheCatalogStayUnchanged() throws SQLException {
        assertThat(runSql("SELECT pg_class || version FROM (SELECT 'pg_type' AS pg_class, ';version()' AS version) t"))
                .containsExactly("pg_type;version()");
    }

    @Test
    void handwrittenCatalogQueriesWork() throws SQLException {
        assertThat(runSql("SELECT oid::regclass FROM pg_class WHERE oid = CAST('public.store' AS regclass)"))
                .containsExactly("store");
        assertThat(runSql("SELECT count(*) FROM pg_index")).containsExactly("0");
        assertThat(runSql("SELECT 1 FROM pg_index HAVING count(*) = 0")).containsExactly("1");
        assertThat(
                        runSql(
                                "SELECT column_name FROM information_schema.columns WHERE table_name = 'store' ORDER BY ordinal_position"))
                .isEqualTo(runSql("DESCRIBE store"));
    }

    @Test
    void regclassFindsATableWithCapitalLetters() throws SQLException {
        assertThat(runSql("SELECT relname FROM pg_class WHERE oid = '\"Orders\"'::regclass"))
                .containsExactly("Orders");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH pg_type AS (SELECT 23 AS oid) SELECT pg_type.oid FROM pg_type",
                "WITH a AS (SELECT 23), pg_index (x) AS (SELECT * FROM a) SELECT x FROM (SELECT x FROM pg_index) t",
                "WITH pg_type AS (SELECT oid FROM pg_type WHERE typname = 'int4') SELECT oid FROM pg_type",
                "WITH pg_type AS (SELECT 1) SELECT oid FROM pg_catalog.pg_type WHERE typname = 'int4'",
                "SELECT oid FROM (WITH pg_type AS (SELECT 23 AS x) SELECT x FROM pg_type) t JOIN pg_type ON oid = x"
            })
    void aWithQueryHidesACatalogRelationInItsScope(String sql) throws SQLException {
        assertThat(runSql(sql)).containsExactly("23");
    }

    private static void writeMessage(DataOutputStream output, String type, String text) throws IOException {
        output.writeBytes(type);
        output.writeInt(Integer.BYTES + text.length() + 1);
        output.write((text + "\0").getBytes(UTF_8));
    }

    private void assertFailure(String sql, String expectedState) {
        assertThatThrownBy(() -> runSql(sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(expectedState));
    }

    @CanIgnoreReturnValue
    private List<String> runSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? readColumn(statement.getResultSet(), 1) : List.of();
        }
    }

    private static List<String> readColumn(ResultSet rows, int columnNumber) throws SQLException {
        try (rows) {
            List<String> values = new ArrayList<>();
            while (rows.next()) {
                values.add(String.valueOf(rows.getString(columnNumber)));
            }
            return values;
        }
    }

    private static String runPsql(String... commands) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("psql", "--no-psqlrc", "--no-align", "--tuples-only", url));
        Stream.of(commands).forEach(command -> arguments.add("--command=" + command));
        return runProgram(arguments);
    }

    private static String runProgram(List<String> arguments) throws IOException {
        try (InputStream output =
                new ProcessBuilder(arguments).redirectErrorStream(true).start().getInputStream()) {
            return new String(output.readAllBytes(), UTF_8);
        }
    }

    private static void waitForOpenQueries(int expectedCount) {
        Polling.waitUntil(
                expectedCount + " open queries",
                () -> cluster.readMetric(TestCluster.COORDINATOR, "zaffre_open_queries") == expectedCount);
    }
}
