package dev.zaffre.bench;

import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.ResultColumn;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;

/** DuckDB over a generated dataset. */
public final class DuckDbEngine implements AutoCloseable {
    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    public DuckDbEngine(Path dataDirectory) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 2");
            for (String table : List.of("sales", "product", "store", "customer_profile")) {
                statement.execute(
                        "CREATE TABLE %s AS FROM '%s/*.parquet'".formatted(table, dataDirectory.resolve(table)));
            }
        }
    }

    public synchronized Result runQuery(String sql) {
        try (Statement statement = connection.createStatement();
                ResultSet results = statement.executeQuery(sql)) {
            ResultSetMetaData metadata = results.getMetaData();
            List<ResultColumn> columns = new ArrayList<>();
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                columns.add(new ResultColumn(metadata.getColumnName(index), metadata.getColumnTypeName(index)));
            }
            List<List<Object>> rows = new ArrayList<>();
            while (results.next()) {
                List<Object> row = new ArrayList<>();
                for (ResultColumn column : columns) {
                    int index = row.size() + 1;
                    row.add(
                            column.type().equals("TIMESTAMP")
                                    ? results.getObject(index, LocalDateTime.class)
                                    : results.getObject(index));
                }
                rows.add(row);
            }
            return new Result(columns, rows);
        } catch (SQLException e) {
            throw new IllegalStateException(sql, e);
        }
    }

    public double queryNumber(String sql) {
        return ((Number) runQuery(sql).rows().getFirst().getFirst()).doubleValue();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
