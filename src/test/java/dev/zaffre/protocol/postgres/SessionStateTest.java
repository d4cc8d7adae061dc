package dev.zaffre.protocol.postgres;

import static dev.zaffre.coordinator.write.SqlSessions.assertFailure;
import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.write.SqlSessions;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGStatement;

/** What a rollback undoes of a session's cursors and temporary tables, and how long its prepared statements stay valid. */
class SessionStateTest {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final Connection session = SqlSessions.connect(cluster.getUrl());

    SessionStateTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(
                Files.createDirectory(directory.resolve("data")), directory.resolve("state"), 1, List.of(), Map.of());
    }

    @Test
    void aRollbackToASavepointClosesOnlyTheLaterCursors() throws SQLException {
        execute(session, "CREATE TABLE events AS SELECT 1 AS id");
        execute(session, "BEGIN; SAVEPOINT s; DECLARE earlier CURSOR WITH HOLD FOR SELECT id FROM events; SAVEPOINT s");
        execute(session, "INSERT INTO events VALUES (2); DECLARE later CURSOR WITH HOLD FOR SELECT id FROM events");
        execute(session, "ROLLBACK TO s; COMMIT");

        assertThat(fetchRows(session, "FETCH ALL FROM earlier")).containsExactly("1");
        assertFailure("34000", session, "FETCH ALL FROM later");
    }

    @Test
    void aFailedMessageRestoresTheTemporaryTablesThatItDiscarded() throws SQLException {
        execute(session, "CREATE TABLE work AS SELECT 'permanent' AS kind");
        execute(session, "CREATE TEMP TABLE work AS SELECT 'temporary' AS kind");

        assertFailure("22012", session, "DISCARD TEMP; CREATE TEMP TABLE work AS SELECT 'new' AS kind; SELECT 1 / 0");
        assertThat(fetchRows(session, "SELECT kind FROM work")).containsExactly("temporary");
        execute(session, "DISCARD TEMP; SELECT 1");
        assertThat(fetchRows(session, "SELECT kind FROM work")).containsExactly("permanent");
    }

    /** The driver sends a string for a described integer, and prepares a stale statement again. */
    @ParameterizedTest
    @CsvSource({"marts.prices, marts.prices", "marts.prices, marts.report"})
    void aParameterFollowsTheTypeOfAColumnInAnySchema(String table, String relation) throws SQLException {
        String definitions = ("DROP TABLE IF EXISTS %s CASCADE; CREATE TABLE %1$s AS SELECT %%s AS price"
                        + (relation.endsWith("report") ? "; CREATE VIEW %2$s AS TABLE %1$s" : ""))
                .formatted(table, relation);
        execute(session, "CREATE SCHEMA IF NOT EXISTS marts");
        execute(session, definitions.formatted("1"));
        try (Connection changer = SqlSessions.connect(cluster.getUrl());
                PreparedStatement query =
                        session.prepareStatement("SELECT count(*) FROM " + relation + " WHERE price = ?")) {
            query.unwrap(PGStatement.class).setPrepareThreshold(1);
            query.setObject(1, "1", Types.OTHER);
            query.executeQuery().close();
            execute(changer, definitions.formatted("1.75::float8"));
            query.setObject(1, "1.75", Types.OTHER);

            try (ResultSet rows = query.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isOne();
            }
        }
    }
}
