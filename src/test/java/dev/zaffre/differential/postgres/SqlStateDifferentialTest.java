package dev.zaffre.differential.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(PostgresServer.IS_REQUIRED_OR_INSTALLED)
class SqlStateDifferentialTest extends ParameterDifferentialFixture {
    @BeforeAll
    static void createObjects() throws SQLException {
        for (Connection database : List.of(server.getConnection(), connection)) {
            executeSql(database, "CREATE SCHEMA shop; CREATE TABLE shop.item (id int NOT NULL, code varchar(2))");
            executeSql(database, "INSERT INTO shop.item VALUES (0, 'a'); CREATE VIEW shop.items AS TABLE shop.item");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT FROM FROM",
                "SELECT 'open",
                "SELECT (SELECT 1 FROM absent)",
                "SELECT 1 / id FROM sample",
                "SELECT count(*) FROM sample a JOIN (SELECT DISTINCT 1 / id AS k FROM sample) b ON k = a.id",
                "SELECT (SELECT max(1 / id) FROM sample) FROM sample",
                "SELECT (SELECT count(*) FROM sample b WHERE 1 / b.id = a.id) FROM sample a",
                "SELECT quantity * 2147483647 FROM sample",
                "INSERT INTO shop.item SELECT 1 / id FROM sample",
                "INSERT INTO shop.item SELECT nullif(id, 3) FROM sample",
                "UPDATE shop.item SET code = 'abc'",
                "UPDATE shop.item SET id = NULL FROM sample s WHERE s.id = item.id",
                "CREATE SCHEMA shop",
                "CREATE TABLE shop.items (id int)",
                "DROP TABLE shop.item",
                "DROP SCHEMA shop",
                "DROP TABLE shop.items",
                "SET absent = 1",
                "SET lock_timeout = 'soon'"
            })
    void anErrorHasTheStateThatPostgresGivesIt(String sql) {
        assertThat(readState(simpleConnection, sql)).isEqualTo(readState(server.getConnection(), sql));
    }

    @Test
    void theTextOfAnErrorDoesNotDecideItsState() {
        assertThat(readState(connection, "SELECT \"Syntax error\" FROM sample")).isEqualTo("42000");
        assertThat(readState(connection, "SELECT (id || ', but a new row has a longer value')::int FROM sample"))
                .isEqualTo("22000");
    }

    @Test
    void aSizeLimitHasItsOwnState() {
        assertThat(readState(connection, "TABLE sample" + " UNION ALL TABLE sample".repeat(3_000)))
                .isEqualTo("54001");
    }

    private static String readState(Connection database, String sql) {
        return catchThrowableOfType(SQLException.class, () -> executeSql(database, sql))
                .getSQLState();
    }
}
