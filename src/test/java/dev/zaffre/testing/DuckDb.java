package dev.zaffre.testing;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** The independent Parquet writer and reader of the tests. Its one connection runs one statement at a time. */
public final class DuckDb {
    private static final Connection CONNECTION = connect();

    private DuckDb() {}

    /** Writes the rows of {@code query}, with COPY options such as {@code COMPRESSION zstd}. */
    public static synchronized void writeParquet(Path file, String query, String... options) {
        String optionList = "FORMAT parquet" + (options.length == 0 ? "" : ", " + String.join(", ", options));
        try (Statement statement = CONNECTION.createStatement()) {
            Files.createDirectories(file.getParent());
            statement.execute("COPY (" + query + ") TO '" + file + "' (" + optionList + ")");
        } catch (IOException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns rows of the objects that JavaValues describes. */
    public static synchronized List<List<Object>> readRows(String query) {
        try (Statement statement = CONNECTION.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(readValue(result, column));
                }
                rows.add(row);
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object readValue(ResultSet result, int column) throws SQLException {
        return switch (result.getObject(column)) {
            case null -> null;
            case Byte _, Short _, Integer _ -> result.getLong(column);
            case Float number -> (double) number;
            case BigInteger number -> new BigDecimal(number);
            case Blob _ -> result.getBytes(column);
            case Timestamp _ -> result.getObject(column, LocalDateTime.class).truncatedTo(ChronoUnit.MICROS);
            case OffsetDateTime time ->
                time.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime();
            case Object value -> value;
        };
    }

    private static Connection connect() {
        try {
            return DriverManager.getConnection("jdbc:duckdb:");
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
