package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.plan.ChunkedText;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.TestCluster;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open transactions may together take 8 MB here, and those of one user about 6 MB. */
@Tag("slow")
class TransactionHeapTest {
    private static final String BUSY = "53000";
    private static final String MEMORY_LIMIT_EXCEEDED = "53200";
    private static final int VIEW_LENGTH = 250_000;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) {
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of("query.heap_limit", "16MB"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void aTransactionIsRefusedBeyondItsShareAndCommitsWhatItHasStaged() throws SQLException {
        try (Connection session = SqlSessions.connect(cluster.getUrl());
                Connection other = SqlSessions.connect(cluster.getUrl())) {
            execute(session, "CREATE TABLE staged AS SELECT 1 AS a");
            execute(session, "BEGIN");
            createViews(session, "VIEW", "staged", 0, 10);
            execute(session, "SAVEPOINT ten");

            assertRefusal(MEMORY_LIMIT_EXCEEDED, () -> createViews(session, "VIEW", "staged", 10, 40));

            execute(other, "INSERT INTO staged VALUES (2)");
            execute(session, "ROLLBACK TO ten");
            createViews(session, "VIEW", "staged", 10, 20);
            execute(session, "COMMIT");
            assertThat(fetchLong(other, "SELECT sum(a) FROM staged_19")).isEqualTo(3);
        }
    }

    @Test
    void sessionsShareTheLimitUntilTheirTransactionsEnd() throws SQLException {
        try (Connection first = SqlSessions.connect(cluster.getUrl());
                Connection second = SqlSessions.connect(cluster.getUrl())) {
            execute(first, "CREATE TABLE shared AS SELECT 1 AS a");
            execute(first, "BEGIN");
            createViews(first, "TEMP VIEW", "shared", 0, 15);
            execute(second, "BEGIN");

            assertRefusal(BUSY, () -> createViews(second, "TEMP VIEW", "shared", 0, 15));

            execute(first, "ROLLBACK");
            execute(second, "ROLLBACK; BEGIN");
            createViews(second, "TEMP VIEW", "shared", 0, 15);
            execute(second, "ROLLBACK");
        }
    }

    @Test
    void theFiltersOfStagedUpdatesCount() throws SQLException {
        String keys = IntStream.range(0, 5_000)
                .mapToObj(index -> String.valueOf(1 + 2 * index))
                .collect(Collectors.joining(","));
        try (Connection session = SqlSessions.connect(cluster.getUrl())) {
            execute(session, "CREATE TABLE filtered AS SELECT 1 AS a");
            execute(session, "BEGIN");

            assertRefusal(MEMORY_LIMIT_EXCEEDED, () -> {
                for (int index = 0; index < 50; index++) {
                    execute(session, "UPDATE filtered SET a = 1 WHERE a IN (" + keys + ")");
                }
            });

            execute(session, "ROLLBACK");
        }
    }

    @Test
    void aRenameIsNotChargedForTheTextsOfTheViewsOfItsTable() throws SQLException {
        try (Connection session = SqlSessions.connect(cluster.getUrl())) {
            execute(session, "CREATE TABLE renamed AS SELECT 7 AS a");
            createViews(session, "VIEW", "renamed", 0, 34);

            execute(session, "BEGIN");
            execute(session, "ALTER TABLE renamed RENAME TO final_name");
            execute(session, "COMMIT");

            assertThat(fetchLong(session, "SELECT a FROM renamed_33")).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "INSERT INTO %s VALUES (4)", "ROLLBACK TO written; COMMIT"})
    void anIdleTransactionFreesTheDroppedViewsAboveItsShareAndFails(String nextStatement) throws SQLException {
        String table = "idle" + nextStatement.length();
        String query = "SELECT '" + table + "' AS a";
        try (Connection idle = SqlSessions.connect(cluster.getUrl());
                Connection other = SqlSessions.connect(cluster.getUrl())) {
            execute(other, "CREATE TABLE " + table + " AS SELECT 1 AS a; CREATE TABLE source AS SELECT 1 AS a");
            execute(other, "CREATE VIEW dropped AS " + query);
            createViews(other, "VIEW", "source", 0, 40);
            WeakReference<ChunkedText> text = new WeakReference<>(ChunkedText.internText(query));
            System.gc();
            assertThat(text.get()).isNotNull();
            execute(idle, "BEGIN; INSERT INTO " + table + " VALUES (2); SAVEPOINT written");

            execute(other, "DROP VIEW dropped; DROP TABLE source CASCADE");
            execute(other, "INSERT INTO " + table + " VALUES (3)");

            Polling.waitUntil("the dropped view is collected", () -> {
                System.gc();
                return text.get() == null;
            });
            assertThatThrownBy(() -> execute(idle, nextStatement.formatted(table)))
                    .hasMessageContaining("dropped while it was idle");
            execute(idle, "ROLLBACK");
            execute(idle, "INSERT INTO " + table + " VALUES (10)");
            assertThat(fetchLong(other, "SELECT sum(a) FROM " + table)).isEqualTo(14);
        }
    }

    @Test
    void anIdleTransactionSurvivesDropsWithinItsShare() throws SQLException {
        try (Connection idle = SqlSessions.connect(cluster.getUrl());
                Connection other = SqlSessions.connect(cluster.getUrl())) {
            execute(other, "CREATE TABLE kept AS SELECT 1 AS a; CREATE TABLE few AS SELECT 1 AS a");
            createViews(other, "VIEW", "few", 0, 5);
            execute(idle, "BEGIN; INSERT INTO kept VALUES (2)");

            execute(other, "DROP TABLE few CASCADE");
            execute(idle, "INSERT INTO kept VALUES (3); COMMIT");

            assertThat(fetchLong(other, "SELECT sum(a) FROM kept")).isEqualTo(6);
        }
    }

    private static void createViews(Connection session, String kind, String tableName, int startIndex, int endIndex)
            throws SQLException {
        for (int index = startIndex; index < endIndex; index++) {
            execute(
                    session,
                    "CREATE %s %s_%d AS SELECT a /* %d %s */ FROM %s"
                            .formatted(kind, tableName, index, index, "x".repeat(VIEW_LENGTH), tableName));
        }
    }

    private static void assertRefusal(String sqlState, ThrowingCallable statements) {
        assertThatThrownBy(statements)
                .hasMessageContaining("uncommitted changes")
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(sqlState));
    }
}
