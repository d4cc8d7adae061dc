package dev.zaffre.protocol.postgres;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the statements of BI tools in one session of a user who is no admin. */
class ToolStatementsTest {
    private static final String TOKEN = "the-secret-token-of-ann";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection connection;

    private static String url;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        new DatasetGenerator(new DatasetSpec(5, 20_000, 1_000, 1_000), Shard.WHOLE)
                .generate(directory.resolve("data"), 2);
        Path users = Files.write(directory.resolve("users"), List.of("ann user " + TOKEN, "root admin root-" + TOKEN));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                1,
                List.of(),
                Map.of("access.users_file", users.toString()));
        url = cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre";
        try (Connection admin = DriverManager.getConnection(url, "root", "root-" + TOKEN);
                Statement statement = admin.createStatement()) {
            statement.execute(
                    "CREATE SCHEMA payroll; CREATE TABLE payroll.salaries (amount int); GRANT CREATE ON SCHEMA public TO ann");
        }
        connection = DriverManager.getConnection(url, "ann", TOKEN);
        try (Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE VIEW net_sales AS SELECT sum(amount) AS revenue FROM sales; GRANT SELECT ON net_sales TO root");
        }
    }

    @ParameterizedTest
    @MethodSource("readStatements")
    void statementReturnsItsRows(String expectedCount, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            int rowCount = statement.execute(sql) ? countRows(statement.getResultSet()) : -1;
            switch (expectedCount) {
                case "+" -> assertThat(rowCount).isPositive();
                case "-" -> assertThat(rowCount).isNegative();
                default -> assertThat(String.valueOf(rowCount)).isEqualTo(expectedCount);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"pg_cancel_backend, true", "pg_terminate_backend, false"})
    void signalEndsTheStatementOfAnotherSession(String function, boolean keepsSession) throws Exception {
        try (Connection target = DriverManager.getConnection(url, "ann", TOKEN)) {
            String session =
                    " FROM pg_stat_activity WHERE pid = '" + fetchValue(target, "SELECT pg_backend_pid()") + "'";
            FutureTask<String> endlessQuery = new FutureTask<>(() -> fetchValue(
                    target, "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r"));
            Thread.startVirtualThread(endlessQuery);
            waitUntil(
                    "the query runs",
                    () -> fetchValue(connection, "SELECT state" + session).equals("active"));

            assertThat(fetchValue(connection, "SELECT " + function + "(pid)" + session))
                    .isEqualTo("t");

            assertThatThrownBy(endlessQuery::get).cause().hasCauseInstanceOf(SQLException.class);
            assertThat(target.isValid(0)).isEqualTo(keepsSession);
        }
    }

    @Test
    void onlyAnAdministratorSignalsAnotherUser() throws SQLException {
        try (Connection admin = DriverManager.getConnection(url, "root", "root-" + TOKEN)) {
            String adminPid = fetchValue(admin, "SELECT pg_backend_pid()");
            String userPid = fetchValue(connection, "SELECT pg_backend_pid()");

            assertThatThrownBy(() -> fetchValue(connection, "SELECT pg_terminate_backend(" + adminPid + ")"))
                    .hasMessageContaining("PERMISSION_DENIED");
            assertThat(fetchValue(admin, "SELECT pg_cancel_backend(" + userPid + ")"))
                    .isEqualTo("t");
            assertThat(fetchValue(admin, "SELECT pg_cancel_backend(-1)")).isEqualTo("f");
        }
    }

    private static String fetchValue(Connection session, String sql) {
        try (Statement statement = session.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    static Stream<String[]> readStatements() throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/postgres/tool-statements.txt")).stream()
                .filter(line -> !line.isEmpty() && !line.startsWith("--"))
                .map(line -> line.split(" \\| ", 2));
    }

    private static int countRows(ResultSet rows) throws SQLException {
        int count = 0;
        while (rows.next()) {
            count++;
        }
        return count;
    }
}
