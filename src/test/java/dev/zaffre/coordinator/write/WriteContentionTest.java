package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one session's writes cost the other sessions. */
@Tag("slow")
final class WriteContentionTest {
    private WriteCluster cluster;
    private Connection session;

    @BeforeEach
    void startCluster(@TempDir Path root) throws IOException, SQLException {
        cluster = new WriteCluster(root, Map.of());
        session = SqlSessions.connect(cluster.nodes.getUrl());
        execute(session, "CREATE TABLE events (id int)");
    }

    @AfterEach
    void stopCluster() throws SQLException {
        session.close();
        cluster.close();
    }

    @Test
    void waitingWritesHoldNoThreads() throws Exception {
        Callable<Long> insertion = () -> {
            cluster.fetchRows("INSERT INTO events VALUES (0)");
            return countThreadsIn("RevisionCommitter");
        };

        assertThat(QueryRows.runConcurrently(Collections.nCopies(100, insertion)))
                .allMatch(threadCount -> threadCount < 10);
    }

    @Test
    void queuedWritesStartBeforeAnOutageFailsTheRunningOnes(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("source.parquet");
        DuckDb.writeParquet(file, "SELECT 1 AS id");
        cluster.startCommand(
                        TableAdministration.CHANGE_TABLE,
                        new TableAdministration.TableChange(
                                TableAdministration.Action.ADD,
                                "source",
                                new TableAdministration.Source(file.toString(), false, /* replicaCount= */ 1)))
                .join();
        WriteCluster.WORKER_IDS.stream()
                .filter(id -> !cluster.listCopies("source", List.of(id)).isEmpty())
                .forEach(cluster.nodes::stopNode);

        List<Query> writes = new ArrayList<>();
        while (writes.size() < 20) {
            writes.add(cluster.client.submit(
                    QueryRequest.of("INSERT INTO events SELECT id FROM source WHERE id % 2 = 1")));
        }

        BooleanSupplier hasFailed =
                () -> QueryRows.fetchStatus(writes.getFirst()).state() == QueryStatus.State.FAILED;
        Polling.waitUntil(
                "all writes run, or one has failed",
                () -> countThreadsIn("StatementWriter") >= writes.size() || hasFailed.getAsBoolean());
        assertThat(hasFailed.getAsBoolean()).isFalse();
    }

    @Test
    void openTransactionRetainsOnlyFilesThatItCanRead() throws Exception {
        cluster.fetchRows("CREATE TABLE earlier AS SELECT 1 AS id");
        execute(
                session,
                "BEGIN; INSERT INTO events VALUES (1), (2); SAVEPOINT inserted; DELETE FROM events WHERE id = 1");
        execute(session, "CREATE TABLE staged AS SELECT 3 AS id");
        cluster.fetchRows("CREATE TABLE later AS SELECT 1 AS id");
        try (Connection other = SqlSessions.connect(cluster.nodes.getUrl())) {
            execute(other, "BEGIN; CREATE TABLE aborted AS SELECT 1 AS id; ROLLBACK");
        }
        cluster.fetchRows("DROP TABLE earlier");
        cluster.fetchRows("DROP TABLE later");

        for (String name : List.of("earlier", "later", "aborted")) {
            Polling.waitUntil(
                    "the files of " + name + " are deleted",
                    () -> cluster.listCopies(name, WriteCluster.WORKER_IDS).isEmpty());
        }
        assertThat(SqlSessions.fetchRows(session, "SELECT id FROM events UNION ALL SELECT id FROM staged"))
                .containsExactlyInAnyOrder("2", "3");
        execute(session, "ROLLBACK TO inserted; COMMIT");
        assertThat(SqlSessions.fetchRows(session, "SELECT id FROM events")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    @ExpectedToFail(
            value = "A worker cannot tell the files of a running write from other unreferenced ones",
            withExceptions = AssertionError.class)
    void runningWriteRetainsNoFilesOfATableThatIsDroppedMeanwhile() throws Exception {
        String endlessWrite = """
                INSERT INTO events SELECT max((a + b) % 7)
                FROM generate_series(1, 1000000) AS x(a), generate_series(1, 1000000) AS y(b)""";
        try (Query write = cluster.client.submit(QueryRequest.of(endlessWrite))) {
            Polling.waitUntil(
                    "the write runs",
                    () -> QueryRows.fetchStatus(write).state() == QueryStatus.State.RUNNING
                            && cluster.nodes.sumMetric("zaffre_active_tasks") > 0);
            cluster.fetchRows("CREATE TABLE later AS SELECT 1 AS id");
            cluster.fetchRows("DROP TABLE later");

            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
            Polling.waitUntil(
                    "the files are deleted, or ten report intervals have passed",
                    () -> System.nanoTime() - deadlineNanos > 0
                            || cluster.listCopies("later", WriteCluster.WORKER_IDS)
                                    .isEmpty());
            assertThat(cluster.listCopies("later", WriteCluster.WORKER_IDS).size())
                    .as("retained copies")
                    .isZero();
        }
    }

    @Test
    void idleTransactionEndsAfterItsTimeout() throws Exception {
        execute(session, "SET idle_in_transaction_session_timeout = 1");
        execute(session, "INSERT INTO events VALUES (1)");
        execute(session, "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1d'; INSERT INTO events VALUES (2)");
        execute(session, "COMMIT");
        execute(session, "BEGIN; CREATE TABLE staged AS SELECT 1 AS id");

        Polling.waitUntil(
                "the transaction is rolled back",
                () -> cluster.listCopies("staged", WriteCluster.WORKER_IDS).isEmpty());
        assertThatThrownBy(() -> execute(session, "COMMIT")).isInstanceOf(SQLException.class);
        assertThat(cluster.fetchRows("SELECT id FROM events")).containsExactlyInAnyOrder("[1]", "[2]");
    }

    @Test
    void requestsWaitForThePlannerAndForUpdatesWithoutThreads() throws Exception {
        String flightUrl = cluster.nodes.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:");
        String longQuery = "SELECT count(*) FROM events WHERE id IN (0" + ", 1".repeat(3_000) + ")";
        try (Connection flight = DriverManager.getConnection(flightUrl + "?useEncryption=false")) {
            CompletableFuture<?> requests = new CompletableFuture<>();
            BlockingTasks.start(() -> {
                try (PreparedStatement query = session.prepareStatement(longQuery);
                        Statement statement = flight.createStatement()) {
                    for (int round = 0; round < 3; round++) {
                        assertThat(query.getMetaData().getColumnCount()).isEqualTo(1);
                        assertThat(SqlSessions.fetchRows(flight, longQuery)).containsExactly("0");
                        assertThat(statement.executeUpdate("INSERT INTO events VALUES (2)"))
                                .isEqualTo(1);
                    }
                    requests.complete(null);
                } catch (SQLException | AssertionError e) {
                    requests.completeExceptionally(e);
                }
            });

            while (!requests.isDone()) {
                assertThat(Thread.getAllStackTraces().values()).noneMatch(WriteContentionTest::isWaitingRequest);
            }
            requests.join();
        }
    }

    @Test
    void deletedFilesLeaveTheColumnCache() throws Exception {
        cluster.fetchRows("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 50000) AS series(id)");
        // Compaction may replace the file that a query has read.
        Polling.waitUntil("the caches have chunks", () -> {
            assertThatCode(() -> cluster.fetchRows("SELECT sum(id % 7) FROM numbers"))
                    .doesNotThrowAnyException();
            return cluster.nodes.sumMetric("zaffre_cache_bytes") > 0;
        });

        cluster.fetchRows("DROP TABLE numbers");

        Polling.waitUntil("the caches are empty", () -> cluster.nodes.sumMetric("zaffre_cache_bytes") == 0);
    }

    private static boolean isWaitingRequest(StackTraceElement[] frames) {
        String trace = Arrays.toString(frames);
        return trace.contains("dev.zaffre.protocol.") && trace.contains("CompletableFuture.waitingGet");
    }

    private static long countThreadsIn(String className) {
        return Thread.getAllStackTraces().values().stream()
                .filter(frames -> Arrays.stream(frames)
                        .anyMatch(frame -> frame.getClassName().endsWith(className)))
                .count();
    }
}
