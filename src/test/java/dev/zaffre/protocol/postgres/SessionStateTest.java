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
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
