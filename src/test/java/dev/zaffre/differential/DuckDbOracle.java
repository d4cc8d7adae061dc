package dev.zaffre.differential;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** An in-memory DuckDB database with the NULL order and the integer division of PostgreSQL. */
final class DuckDbOracle implements AutoCloseable {
    private final Connection connection;

    DuckDbOracle() throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
        execute("""
                SET default_null_order = 'nulls_last_on_asc_first_on_desc';
                SET integer_division = true;
                SET autoinstall_known_extensions = false;
                SET threads = 2""");
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    QueryResult runQuery(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet resultSet = statement.executeQuery(sql)) {
            List<String> types = new ArrayList<>();
            for (int column = 1; column <= resultSet.getMetaData().getColumnCount(); column++) {
                types.add(resultSet.getMetaData().getColumnTypeName(column));
            }
            List<List<Object>> rows = new ArrayList<>();
            while (resultSet.next()) {
                List<Object> row = new ArrayList<>();
                for (String type : types) {
                    row.add(readValue(resultSet, row.size() + 1, type));
                }
                rows.add(row);
            }
            return new QueryResult(types, rows);
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static Object readValue(ResultSet resultSet, int column, String type) throws SQLException {
        Object value = resultSet.getObject(column);
        if (value == null) {
            return null;
        }
        String text = switch (type) {
            case "BLOB" -> Base64.getEncoder().encodeToString(resultSet.getBytes(column));
            case "TIMESTAMP" -> resultSet.getObject(column, LocalDateTime.class).toString();
            default -> value.toString();
        };
        return QueryResult.parseValue(text, type);
    }
}
