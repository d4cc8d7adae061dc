package dev.zaffre.coordinator.history;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.coordinator.scheduling.HedgingMode;
import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemTablesTest {
    private static final String ROOT = "the-secret-token-of-root";
    private static final String ANN = "the-secret-token-of-ann";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @Test
    void statementsChangesAndNodesAreRecordedAcrossARestart() throws IOException {
        DuckDb.writeParquet(directory.resolve("data/items/0.parquet"), "SELECT range AS id FROM range(100000)");
        try (var _ = startCluster()) {
            fetchRows(ROOT, "CREATE TABLE notes AS SELECT 1 AS id");
            fetchRows(ROOT, "INSERT INTO notes VALUES (2), (3)");
            fetchRows(ROOT, "GRANT INSERT ON notes TO ann");
            fetchRows(ANN, "SELECT sum(id % 7) FROM items");
            QueryRows.assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> fetchRows(ANN, "SELECT 1 / id FROM items"));
            QueryRows.assertFailure(ErrorCode.PERMISSION_DENIED, () -> fetchRows(ANN, "SELECT * FROM notes"));

            waitUntil(
                    "both failures are counted",
                    () -> Stream.of("ARITHMETIC_ERROR", "PERMISSION_DENIED")
                            .allMatch(code -> NodeEndpoints.fetchText(cluster.getUrl() + "/metrics")
                                    .contains("zaffre_query_failures_total{code=\"" + code + "\"} 1")));
            assertThat(NodeEndpoints.fetchText(cluster.getUrl() + "/metrics"))
                    .containsPattern("zaffre_query_duration_seconds_count\\{class=\"\\w+\"} [1-9]");
        }
        try (var _ = startCluster()) {
            assertThat(fetchRows(ANN, "SELECT user_name, state, error_code FROM system.queries ORDER BY submitted_at"))
                    .containsExactly(
                            "[\"ann\",\"FINISHED\",null]",
                            "[\"ann\",\"FAILED\",\"ARITHMETIC_ERROR\"]",
                            "[\"ann\",\"FAILED\",\"PERMISSION_DENIED\"]");
            assertThat(
                            fetchRows(
                                    ROOT,
                                    "SELECT row_count, cpu_ms > 0, scanned_bytes > 0, submitted_at > now() - INTERVAL '1 hour' FROM system.queries WHERE sql LIKE 'SELECT sum%'"))
                    .containsExactly("[1,true,true,true]");
            String changes =
                    "SELECT concat_ws(' ', user_name, action, table_name, previous_row_count, row_count) FROM system.table_changes ORDER BY changed_at";
            assertThat(fetchRows(ROOT, changes))
                    .containsExactly(
                            "[\"(command) CREATE items 100000\"]",
                            "[\"root CREATE notes 1\"]",
                            "[\"root WRITE notes 1 3\"]",
                            "[\"root GRANT notes\"]");
            assertThat(fetchRows(ANN, changes)).isEmpty();

            cluster.stopNode("worker-1");
            waitUntil(
                    "the worker is absent",
                    () -> fetchRows(ANN, "SELECT node_id, state FROM system.nodes ORDER BY 1")
                            .equals(List.of(
                                    "[\"coordinator-0\",\"ACTIVE\"]",
                                    "[\"worker-0\",\"ACTIVE\"]",
                                    "[\"worker-1\",\"ABSENT\"]")));
        }
    }

    @Test
    void aQueryCountsTheWorkOfItsSubqueries() throws IOException {
        DuckDb.writeParquet(directory.resolve("data/items/0.parquet"), "SELECT range AS id FROM range(100000)");
        // A backup attempt would scan the table once more.
        try (var _ = startCluster(HedgingMode.OFF)) {
            fetchRows(ROOT, "SELECT sum(id % 7) FROM items");
            fetchRows(ROOT, "SELECT sum(id % 7) FROM items WHERE id % 11 < (SELECT max(id % 5) FROM items)");

            String scannedBytes =
                    "SELECT scanned_bytes FROM system.queries WHERE sql LIKE 'SELECT sum%' AND scanned_bytes > 0 ORDER BY submitted_at";
            waitUntil(
                    "both queries are released",
                    () -> fetchRows(ROOT, scannedBytes).size() == 2);
            List<Long> byteCounts = fetchRows(ROOT, scannedBytes).stream()
                    .map(row -> Long.valueOf(row.substring(1, row.length() - 1)))
                    .toList();
            assertThat(byteCounts.getLast()).isEqualTo(2 * byteCounts.getFirst());
        }
    }

    @Test
    void aPostgresStatementIsRecordedWithItsComments() throws IOException, SQLException {
        Files.createDirectory(directory.resolve("data"));
        try (var _ = startCluster();
                Connection session = DriverManager.getConnection(
                        cluster.getUrl().replace("http", "jdbc:postgresql") + "/zaffre?preferQueryMode=simple",
                        "ann",
                        ANN)) {
            SqlSessions.execute(session, "/* report */ SELECT 1 -- first\n; SELECT 2");

            assertThat(fetchRows(ANN, "SELECT sql FROM system.queries WHERE pid IS NOT NULL ORDER BY submitted_at"))
                    .containsExactly("[\"/* report */ SELECT 1 -- first\"]", "[\"SELECT 2\"]");
        }
    }

    private TestCluster startCluster() throws IOException {
        return startCluster(HedgingMode.ON);
    }

    private TestCluster startCluster(HedgingMode hedging) throws IOException {
        Path users = Files.write(directory.resolve("users"), List.of("root admin " + ROOT, "ann user " + ANN));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                2,
                List.of(),
                Map.of(
                        "access.users_file",
                        users.toString(),
                        "query.hedging",
                        hedging.name().toLowerCase(Locale.ROOT)));
        return cluster;
    }

    @CanIgnoreReturnValue
    private List<String> fetchRows(String token, String sql) {
        try (ZaffreClient client =
                new ZaffreClient(List.of(URI.create(cluster.getUrl())), new ClientSecurity(token, null))) {
            return QueryRows.fetchAll(client, sql);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
