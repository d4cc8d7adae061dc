package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements beside a session that writes without a pause, and beside frequent compaction. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class WriteStarvationTest {
    private static final String TOTALS =
            "SELECT region, count(*) AS n, max(md5(md5(id::text))) AS digest FROM %s JOIN store USING (store_id) GROUP BY 1";

    private static final String TOKEN_PREFIX = "the-secret-token-of-";

    private interface ConcurrentWrite {
        void runWrite(Connection connection, int number) throws SQLException;
    }

    private interface Statements {
        void runStatements() throws SQLException;
    }

    private WriteCluster cluster;
    private Connection session;

    @BeforeAll
    void startCluster(@TempDir Path root) throws IOException, SQLException {
        Path users = Files.write(
                root.resolve("users"),
                List.of("root admin " + TOKEN_PREFIX + "root", "bob user " + TOKEN_PREFIX + "bob"));
        cluster = new WriteCluster(root, Map.of("access.users_file", users.toString()));
        session = connect("root");
        execute(session, "SET statement_timeout = '60s'");
    }

    @AfterAll
    void stopCluster() throws SQLException {
        session.close();
        cluster.close();
    }

    @Test
    void aViewIsCreatedAndMaintainedBesideWritesToItsTables() throws Exception {
        execute(
                session,
                "CREATE TABLE sales WITH (file_rows = 100000) AS SELECT g AS id, g % 10 AS store_id FROM generate_series(1, 600000) g");
        execute(session, "CREATE TABLE store AS SELECT g AS store_id, g % 3 AS region FROM generate_series(0, 9) g");

        runBeside(
                (connection, number) -> execute(connection, "INSERT INTO store VALUES (" + (10 + number) + ", 1)"),
                () -> execute(session, "CREATE MATERIALIZED VIEW totals AS " + TOTALS.formatted("sales")));
        int appendCount = runBeside(
                (connection, number) -> execute(connection, "INSERT INTO sales VALUES (" + -number + ", 1)"), () -> {
                    assertThat(execute(session, "DELETE FROM sales WHERE id = 5"))
                            .isOne();
                    assertThat(execute(session, "UPDATE store SET region = 7 WHERE store_id = 1"))
                            .isOne();
                });

        assertThat(fetchLong(session, "SELECT sum(n) FROM totals")).isEqualTo(599_999 + appendCount);
        assertThat(fetchRows(session, "SELECT * FROM totals"))
                .containsExactlyInAnyOrderElementsOf(
                        fetchRows(session, TOTALS.formatted("(SELECT * FROM sales LIMIT 100000000)")));
    }

    @Test
    void aMergeSucceedsBesideAppendsToItsSource() throws Exception {
        execute(session, "CREATE TABLE source AS SELECT 0 AS id; CREATE TABLE target (id int)");

        runBeside(
                (connection, number) -> execute(connection, "INSERT INTO source VALUES (" + number + ")"),
                () -> execute(
                        session,
                        "MERGE INTO target t USING source s ON s.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)"));

        assertThat(fetchLong(session, "SELECT count(*) - max(id) FROM target")).isOne();
    }

    /** The row 0 counts the updates, so the appender knows which of them have committed before and after each of its rows. */
    @Test
    void eachUpdateChangesExactlyTheRowsThatWereCommittedBeforeIt() throws Exception {
        execute(
                session,
                "CREATE TABLE events WITH (file_rows = 1000) AS SELECT -g AS id, 0 AS version FROM generate_series(0, 4999) g");
        execute(session, "CREATE TABLE steps AS SELECT 1 AS step");
        List<String> updates = List.of(
                "UPDATE events SET version = version + 1",
                "UPDATE events SET version = version + step FROM steps",
                "MERGE INTO events USING steps ON step > 0 WHEN MATCHED THEN UPDATE SET version = version + step",
                "UPDATE events SET version = version + 1 WHERE id <= (SELECT max(id) FROM events)");
        String countUpdates = "SELECT version FROM events WHERE id = 0";
        Map<Integer, long[]> updateCountsById = new ConcurrentHashMap<>();
        long[] rowCount = {0};

        runBeside(
                (connection, id) -> {
                    long before = fetchLong(connection, countUpdates);
                    execute(connection, "INSERT INTO events VALUES (" + id + ", 0)");
                    updateCountsById.put(id, new long[] {before, fetchLong(connection, countUpdates)});
                },
                () -> {
                    for (String update : updates) {
                        rowCount[0] += execute(session, update);
                    }
                });

        assertThat(fetchLong(session, "SELECT sum(version) FROM events")).isEqualTo(rowCount[0]);
        assertThat(fetchRows(session, "SELECT version, count(*) FROM events WHERE id <= 0 GROUP BY 1"))
                .containsExactly(updates.size() + " 5000");
        assertThat(fetchRows(session, "SELECT id, version FROM events WHERE id > 0"))
                .hasSize(updateCountsById.size())
                .allSatisfy(row -> {
                    String[] values = row.split(" ", -1);
                    long[] counts = requireNonNull(updateCountsById.get(Integer.valueOf(values[0])));
                    assertThat(updates.size() - Long.parseLong(values[1])).isBetween(counts[0], counts[1]);
                });
    }

    @Test
    void aUserWhoMayOnlyReadATableDelaysNoAppendToIt() throws Exception {
        execute(
                session,
                "CREATE TABLE visits AS SELECT g AS id FROM generate_series(1, 1000) g; GRANT SELECT ON visits TO bob");
        execute(session, "CREATE TABLE visit_report AS SELECT '' AS digest; GRANT ALL ON visit_report TO bob");
        try (Connection bob = connect("bob")) {
            execute(bob, "SET statement_timeout = '3s'");
            String update =
                    "UPDATE visit_report SET digest = (SELECT max(md5((id * g)::text)) FROM visits, generate_series(1, 1000) g)";

            int appendCount = runBeside(
                    (connection, _) -> execute(connection, "SET lock_timeout = 1; INSERT INTO visits VALUES (0)"),
                    () -> {
                        try {
                            execute(bob, update);
                        } catch (SQLException e) {
                            assertThat(e.getSQLState()).isIn("40001", "40003", "57014");
                        }
                    });

            assertThat(fetchLong(session, "SELECT count(*) FROM visits")).isEqualTo(1_000 + appendCount);
        }
    }

    @Test
    @ExpectedToFail(value = "Each append to a source invalidates the statement", withExceptions = AssertionError.class)
    void aStatementSucceedsBesideAppendsToASourceThatItsUserMayOnlyRead() throws Exception {
        execute(session, "CREATE TABLE shared_report AS SELECT '' AS digest; GRANT ALL ON shared_report TO bob");

        assertThat((Throwable) findReaderConflict(
                        "readable", 30, "UPDATE shared_report SET digest = (SELECT max(md5(id::text)) FROM readable)"))
                .isNull();
    }

    @Test
    void aStatementWithoutAVisibleEffectSucceedsBesideAppendsToAnySource() throws Exception {
        execute(session, "CREATE TABLE unchanged AS SELECT '' AS digest; GRANT ALL ON unchanged TO bob");

        assertThat((Throwable) findReaderConflict(
                        "growing",
                        2,
                        "UPDATE report SET digest = (SELECT max(md5(id::text)) FROM growing)",
                        "MERGE INTO report USING growing ON digest = md5(id::text) WHEN NOT MATCHED AND id = 7 THEN INSERT VALUES ('')",
                        "DELETE FROM unchanged USING growing WHERE digest = md5(id::text)"))
                .isNull();
    }

    @Test
    void aTransactionThatChangesATemporaryTableConflictsWithAnAppendToItsSource() throws Exception {
        execute(session, "CREATE TABLE origin AS SELECT 1 AS id");
        try (Connection other = connect("root")) {
            execute(other, "CREATE TEMP TABLE total AS SELECT 0 AS id");
            execute(other, "BEGIN; UPDATE total SET id = (SELECT max(id) FROM origin)");
            execute(session, "INSERT INTO origin VALUES (2)");

            assertThatThrownBy(() -> execute(other, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
        }
    }

    /** Returns the first WRITE_CONFLICT of {@code statements}, whose user has only SELECT on {@code tableName}, and a temporary table. */
    private @Nullable SQLException findReaderConflict(String tableName, int repetitionCount, String... statements)
            throws Exception {
        execute(
                session,
                "CREATE TABLE %1$s AS SELECT g AS id FROM generate_series(1, 50000) g; GRANT SELECT ON %1$s TO bob"
                        .formatted(tableName));
        try (Connection bob = connect("bob")) {
            execute(bob, "CREATE TEMP TABLE report AS SELECT '' AS digest");
            runBeside((connection, _) -> execute(connection, "INSERT INTO " + tableName + " VALUES (0)"), () -> {
                for (int index = 0; index < repetitionCount * statements.length; index++) {
                    execute(bob, statements[index % statements.length]);
                }
            });
            return null;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException failure
                    && failure.getSQLState().equals("40001")) {
                return failure;
            }
            throw e;
        }
    }

    private Connection connect(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + URI.create(cluster.nodes.getUrl()).getAuthority() + "/zaffre",
                user,
                TOKEN_PREFIX + user);
    }

    /** Repeats {@code write} from before {@code statements} until after them, and returns how often. */
    @CanIgnoreReturnValue
    private int runBeside(ConcurrentWrite write, Statements statements) throws Exception {
        AtomicInteger writeCount = new AtomicInteger();
        AtomicBoolean hasEnded = new AtomicBoolean();
        QueryRows.runConcurrently(List.of(
                () -> {
                    try (Connection connection = connect("root")) {
                        while (!hasEnded.get()) {
                            write.runWrite(connection, writeCount.get() + 1);
                            writeCount.incrementAndGet();
                        }
                    }
                    return true;
                },
                () -> {
                    try {
                        Polling.waitUntil("the writes have begun", () -> writeCount.get() > 1);
                        statements.runStatements();
                    } finally {
                        hasEnded.set(true);
                    }
                    return true;
                }));
        return writeCount.get();
    }
}
