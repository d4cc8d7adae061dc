package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Runs statements over the PostgreSQL protocol. */
public final class SqlSessions {
    private SqlSessions() {}

    public static Connection connect(String coordinatorUrl) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + URI.create(coordinatorUrl).getAuthority() + "/zaffre?user=tester");
    }

    /** Returns the row count of the first statement. */
    @CanIgnoreReturnValue
    public static long execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getLargeUpdateCount();
        }
    }

    /** Returns the rows, with a space between their values. */
    public static List<String> fetchRows(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner(" ");
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    row.add(result.getString(index));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    static String fetchText(Connection connection, String sql) throws SQLException {
        return Iterables.getOnlyElement(fetchRows(connection, sql));
    }

    static long fetchLong(Connection connection, String sql) throws SQLException {
        return Long.parseLong(fetchText(connection, sql));
    }

    public static void assertFailure(String sqlState, Connection connection, String sql) {
        assertThatThrownBy(() -> execute(connection, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
