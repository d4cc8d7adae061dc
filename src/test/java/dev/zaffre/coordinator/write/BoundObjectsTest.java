package dev.zaffre.coordinator.write;

import static dev.zaffre.coordinator.write.SqlSessions.assertFailure;
import static dev.zaffre.coordinator.write.SqlSessions.execute;
import static dev.zaffre.coordinator.write.SqlSessions.fetchLong;
import static dev.zaffre.coordinator.write.SqlSessions.fetchRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A write acts on the objects that its names denoted when it began, or on none. */
@Tag("slow")
final class BoundObjectsTest {
    private static final String CONFLICT = "40001";

    @AutoClose
    private static WriteCluster cluster;

    @AutoClose
    private final Connection first = SqlSessions.connect(cluster.nodes.getUrl());

    @AutoClose
    private final Connection second = SqlSessions.connect(cluster.nodes.getUrl());

    BoundObjectsTest() throws SQLException {}

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
    }

    @BeforeEach
    void createObjects() throws SQLException {
        execute(first, """
                DROP TABLE IF EXISTS t, log, other CASCADE;
                DROP SCHEMA IF EXISTS marts, later CASCADE;
                DROP ROLE IF EXISTS readers;
                CREATE TABLE t (a int, b int);
                CREATE TABLE log (id int);
                CREATE SCHEMA marts;
                CREATE ROLE readers""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE IF NOT EXISTS other AS SELECT 1 AS a | CREATE TABLE other (a int)
            CREATE TABLE IF NOT EXISTS other AS SELECT 1 AS a | CREATE TABLE "Other" (a int)
            CREATE MATERIALIZED VIEW IF NOT EXISTS other AS SELECT a, count(*) FROM t GROUP BY a | CREATE TABLE other (a int)
            CREATE SCHEMA IF NOT EXISTS later; CREATE TABLE later.t (a int) | CREATE SCHEMA later
            CREATE TABLE marts.t (a int)             | DROP SCHEMA marts; CREATE SCHEMA marts
            GRANT SELECT ON t TO PUBLIC              | DROP TABLE t; CREATE TABLE t (secret int)
            REVOKE SELECT ON t FROM PUBLIC           | ALTER TABLE t RENAME TO other; CREATE TABLE t (a int)
            GRANT SELECT (a) ON t TO PUBLIC          | ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a
            GRANT USAGE ON SCHEMA marts TO PUBLIC    | DROP SCHEMA marts; CREATE SCHEMA marts
            GRANT SELECT ON t TO readers             | DROP ROLE readers; CREATE ROLE readers
            GRANT readers TO ann                     | DROP ROLE readers; CREATE ROLE readers
            DROP ROLE readers                        | DROP ROLE readers; CREATE ROLE readers
            DROP SCHEMA marts                        | DROP SCHEMA marts; CREATE SCHEMA marts
            DROP SCHEMA marts CASCADE                | CREATE TABLE marts.t AS SELECT 1 AS a
            DROP VIEW IF EXISTS reader               | CREATE VIEW reader AS TABLE t
            DROP TABLE t CASCADE                     | CREATE VIEW reader AS TABLE t
            """)
    void aCommitReachesNoObjectThatItsStatementHasNotSeen(String own, String concurrent) throws SQLException {
        execute(first, "BEGIN; INSERT INTO log VALUES (1); " + own);
        execute(second, concurrent);

        assertFailure(CONFLICT, first, "COMMIT");

        assertThat(fetchRows(first, "TABLE log")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT SELECT ON t TO readers          | INSERT INTO t VALUES (1, 2); ALTER TABLE t ADD c int
            GRANT SELECT ON t TO readers          | GRANT readers TO ann; GRANT INSERT ON t TO readers
            GRANT readers TO ann                  | GRANT readers TO ann
            CREATE TABLE marts.t (a int)          | CREATE TABLE marts.other (a int); GRANT USAGE ON SCHEMA marts TO PUBLIC
            CREATE SCHEMA later; CREATE ROLE brief; GRANT USAGE ON SCHEMA later TO brief; DROP ROLE brief | CREATE TABLE other (a int)
            """)
    void aChangeOfTheSameObjectIsNoConflict(String own, String concurrent) throws SQLException {
        execute(first, "BEGIN; INSERT INTO log VALUES (1); " + own);
        execute(second, concurrent);

        execute(first, "COMMIT");

        assertThat(fetchRows(second, "TABLE log")).containsExactly("1");
    }

    @Test
    void copyLeavesAColumnNullThatIsAddedDuringItsUpload() throws SQLException {
        CopyIn copy = startCopy();
        execute(second, "ALTER TABLE t ADD c bigint");

        assertThat(copy.endCopy()).isEqualTo(1);

        assertThat(fetchRows(first, "TABLE t")).containsExactly("7 8 null");
    }

    @Test
    void copyKeepsItsTableIfAnotherOneHidesIt() throws SQLException {
        execute(first, "SET search_path = marts, public");
        CopyIn copy = startCopy();
        execute(second, "CREATE TABLE marts.t (a int, b int)");

        assertThat(copy.endCopy()).isEqualTo(1);

        assertThat(fetchRows(first, "TABLE public.t")).containsExactly("7 8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE t",
                "DROP TABLE t; CREATE TABLE t (b int, a int)",
                "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a"
            })
    void copyConflictsWithAReplacementDuringItsUpload(String concurrent) throws SQLException {
        CopyIn copy = startCopy();
        execute(second, concurrent);

        assertThatThrownBy(copy::endCopy)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(CONFLICT));

        assertThat(fetchLong(first, "SELECT count(*) FROM system.tables WHERE table_name = 't' AND row_count > 0"))
                .isZero();
    }

    private CopyIn startCopy() throws SQLException {
        CopyIn copy = first.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
        byte[] row = "7\t8\n".getBytes(UTF_8);
        copy.writeToCopy(row, 0, row.length);
        return copy;
    }
}
