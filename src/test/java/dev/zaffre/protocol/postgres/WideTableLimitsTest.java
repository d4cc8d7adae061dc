package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The tables t0 to t11 have the columns c0 to c999, and the views v0 to v2 have 400,000 characters each. */
@Tag("slow")
class WideTableLimitsTest {
    private static final int COLUMN_COUNT = 1_000;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws SQLException {
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of("query.heap_limit", "256MB"));
        connection = openConnection();
        String columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> "c" + index + " integer")
                .collect(Collectors.joining(", "));
        try (Statement statement = connection.createStatement()) {
            for (int index = 0; index < 12; index++) {
                statement.execute("CREATE TABLE t" + index + " (" + columns + ")");
            }
            for (int index = 0; index < 3; index++) {
                statement.execute("CREATE VIEW v%d AS SELECT '%s%d' AS s".formatted(index, "x".repeat(400_000), index));
            }
        }
    }

    @Test
    void copyReservesTheBuffersOfEachColumn() throws SQLException {
        try (Connection first = openConnection();
                Connection second = openConnection()) {
            CopyIn upload = startCopy(first);

            assertThatThrownBy(() -> startCopy(second).endCopy()).hasMessageContaining("query.heap_limit");

            assertThat(upload.endCopy()).isEqualTo(1);
            assertThat(startCopy(second).endCopy()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            12000 6006000; SELECT count(DISTINCT table_name || column_name) || ' ' || sum(ordinal_position) FROM information_schema.columns WHERE table_name ~ '^t[0-9]'
            12000; SELECT count(*) FROM information_schema.columns WHERE table_name LIKE 't%' AND table_schema = 'public'
            c0,c1,c2; SELECT string_agg(attname, ',') FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname = 't3' AND attnum < 4
            15 1000; SELECT count(DISTINCT relname) || ' ' || count(attname) FROM pg_class c LEFT JOIN pg_attribute ON c.oid = attrelid AND attrelid = 't3'::regclass WHERE relnamespace = 2200
            14; SELECT count(*) FROM pg_class c WHERE relnamespace = 2200 AND oid NOT IN (SELECT attrelid FROM pg_attribute WHERE attrelid = 't3'::regclass)
            14; SELECT count(*) FROM pg_class c WHERE relnamespace = 2200 AND NOT EXISTS (SELECT 1 FROM pg_tables WHERE tablename = relname AND tablename = 't3')
            0; SELECT count(*) FROM (SELECT tablename FROM pg_tables ORDER BY 1 LIMIT 2) t JOIN pg_class ON relname = tablename WHERE relname ~ '^t3'
            6; SELECT n FROM (SELECT tablename, row_number() OVER (ORDER BY tablename) n FROM pg_tables) t JOIN pg_class ON relname = tablename WHERE relname ~ '^t3'
            12; SELECT count(*) FROM pg_tables t LEFT JOIN pg_views v ON viewname = tablename JOIN pg_class ON relname = coalesce(viewname, 't3')
            3; SELECT count(*) FROM pg_class WHERE relname IN ('t1', 't2', 't3') AND substr(relname, 2)::int > 0
            x0' AS s,x2' AS s; SELECT string_agg(right(pg_get_viewdef(oid), 8), ',' ORDER BY relname) FROM pg_class WHERE relname IN ('v0', 'v2', 't1')
            x1' AS s; SELECT right(pg_get_viewdef('v1', true), 8)
            """)
    void catalogQueryReturnsItsRows(String expected, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString(1)).isEqualTo(expected);
        }
    }

    private static CopyIn startCopy(Connection session) throws SQLException {
        CopyIn upload = session.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t0 FROM STDIN");
        byte[] row = ("1" + "\t1".repeat(COLUMN_COUNT - 1) + "\n").getBytes(UTF_8);
        upload.writeToCopy(row, 0, row.length);
        return upload;
    }

    private static Connection openConnection() throws SQLException {
        return DriverManager.getConnection(
                cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre", "ann", "");
    }
}
