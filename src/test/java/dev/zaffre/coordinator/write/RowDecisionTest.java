package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.load.TableAdministration;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** UPDATE, DELETE and MERGE decide each row once, with the catalog that a query of their session has. */
final class RowDecisionTest {
    @AutoClose
    private static WriteCluster cluster;

    @AutoClose
    private final Connection session = SqlSessions.connect(cluster.nodes.getUrl());

    RowDecisionTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
    }

    @BeforeEach
    void createTables() throws SQLException {
        execute(session, """
                DROP TABLE IF EXISTS t, one CASCADE;
                CREATE TABLE one AS SELECT 1 AS k""");
    }

    /** The chance that a count is outside its range is below 1e-20. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE random() < 0.5",
                "DELETE FROM t USING one WHERE random() < 0.5",
                "UPDATE t SET mark = 1 WHERE random() < 0.5 AND k IN (SELECT k FROM one)",
                "MERGE INTO t USING one ON t.k = one.k WHEN MATCHED AND random() < 0.5 THEN UPDATE SET mark = 1"
            })
    void equalRowsHaveIndependentRandomValues(String sql) throws SQLException {
        execute(
                session,
                "CREATE TABLE t WITH (file_rows = 1000) AS SELECT 1 AS k, 0 AS mark FROM generate_series(1, 4000)");

        long rowCount = execute(session, sql);

        assertThat(rowCount).isBetween(1600L, 2400L);
        assertThat(fetchLong(session, "SELECT count(*) FROM t WHERE mark = 0")).isEqualTo(4000 - rowCount);
        assertThat(fetchLong(session, "SELECT count(*) FROM t WHERE mark = 1"))
                .isEqualTo(sql.startsWith("DELETE") ? 0 : rowCount);
    }

    @Test
    void rowIdsContinueAcrossTheSplitsOfAFile() throws SQLException {
        execute(session, "CREATE TABLE t AS SELECT i AS id, 0 AS mark FROM generate_series(1, 300000) i");

        assertThat(execute(session, "UPDATE t SET mark = id FROM one WHERE id % 100000 = k"))
                .isEqualTo(3);

        assertThat(fetchRows(session, "SELECT count(*), count(DISTINCT id), sum(mark) FILTER (WHERE mark = id) FROM t"))
                .containsExactly("300000 300000 300003");
    }

    @Test
    void aSubqueryReadsTheSystemTables() throws SQLException {
        execute(session, "CREATE TABLE t AS SELECT 'one' AS name UNION ALL SELECT 'absent'");

        execute(session, "DELETE FROM t WHERE name NOT IN (SELECT table_name FROM system.tables)");

        assertThat(fetchRows(session, "TABLE t")).containsExactly("one");
    }

    @Test
    void theDeleteCommandSeesPrivileges() throws SQLException {
        execute(session, "CREATE ROLE guest; CREATE TABLE t AS TABLE one");

        var _ = cluster.startCommand(
                        TableAdministration.DELETE_ROWS,
                        new TableAdministration.Deletion("t", "has_database_privilege('guest', 'zaffre', 'CREATE')"))
                .join();

        assertThat(fetchRows(session, "TABLE t")).containsExactly("1");
    }

    @Test
    void theDeleteCommandSeesViewsAndSchemas() throws SQLException {
        execute(session, """
                CREATE VIEW reader AS TABLE one;
                CREATE TABLE t AS SELECT 'reader' AS name UNION ALL SELECT 'absent'""");

        var _ = cluster.startCommand(
                        TableAdministration.DELETE_ROWS,
                        new TableAdministration.Deletion("t", "to_regclass(name) IS NULL"))
                .join();

        assertThat(fetchRows(session, "TABLE t")).containsExactly("reader");
    }
}
