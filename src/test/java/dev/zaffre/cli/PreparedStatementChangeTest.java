package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Executes statements that were prepared before a {@code table replace}. */
class PreparedStatementChangeTest {
    /** pgjdbc stops describing a statement after its fifth execution. */
    private static final int EXECUTION_COUNT = 7;

    private static TestCluster cluster;
    private static Path sourceDirectory;
    private static int versionCount;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        sourceDirectory = directory.resolve("versions");
        DuckDb.writeParquet(directory.resolve("data/items/0.parquet"), "SELECT 0 AS id");
        cluster = TestCluster.start(directory.resolve("data"), directory.resolve("state"), 1, List.of(), Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | 100 AS price, 60 AS cost | 60 AS cost, 100 AS price | 100
            false | 2 AS price               | 2.75 AS price            | 2.75
            true  | 2.5 AS price             | 2.75 AS price            | 2.75
            """)
    void pgjdbcReadsTheNewColumns(boolean isBinary, String oldColumns, String newColumns, String expectedPrice)
            throws SQLException {
        String sql = "SELECT * FROM items WHERE id = ?";
        replaceTable("SELECT 1 AS id, " + oldColumns);
        try (Connection connection = connectPgjdbc(isBinary)) {
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                assertThat(readPrice(connection, sql, 1)).isNotEmpty();
            }
            replaceTable("SELECT 1 AS id, " + newColumns);
            assertThat(readPrice(connection, sql, 1)).isEqualTo(expectedPrice);
        }
    }

    @Test
    void pgjdbcBindsToTheNewTypeOfAColumn() throws SQLException {
        String sql = "SELECT count(*) AS price FROM items WHERE sold_at >= ?";
        Timestamp noon = Timestamp.valueOf("2026-01-01 12:00:00");
        replaceTable("SELECT DATE '2026-01-02' AS sold_at");
        try (Connection connection = connectPgjdbc(true)) {
            for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
                assertThat(readPrice(connection, sql, noon)).isEqualTo("1");
            }
            replaceTable("SELECT TIMESTAMP '2026-01-01 08:00' AS sold_at");
            assertThat(readPrice(connection, sql, noon)).isEqualTo("0");
        }
    }

    @Test
    void flightRefusesAKeyThatWasRoundedForSmallerKeys() throws SQLException {
        String sql = "SELECT price FROM items WHERE id = ?";
        long key = (1L << 53) + 1;
        replaceTable("SELECT 1::bigint AS id, 1 AS price");
        try (Connection connection = DriverManager.getConnection(
                        cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false");
                PreparedStatement statement = connection.prepareStatement(sql)) {
            assertThat(readPrice(statement, key)).isEmpty();
            replaceTable("SELECT * FROM (VALUES (1, 1), (%d, 2), (%d, 3)) t(id, price)".formatted(key - 1, key));
            assertThat(readPrice(statement, 1L)).isEqualTo("1");
            assertThatThrownBy(() -> readPrice(statement, key)).hasStackTraceContaining("prepare the statement again");
            assertThat(readPrice(connection, sql, key)).isEqualTo("3");
        }
    }

    @Test
    void flightStartsNoWriteWithARoundedKey() throws SQLException {
        long key = (1L << 53) + 1;
        replaceTable("SELECT 1::bigint AS id, 1 AS price");
        try (Connection connection = DriverManager.getConnection(
                        cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false");
                PreparedStatement delete = connection.prepareStatement("DELETE FROM items WHERE id = ?")) {
            replaceTable("SELECT * FROM (VALUES (%d, 2), (%d, 3)) t(id, price)".formatted(key - 1, key));
            long admittedCount = cluster.sumMetric("zaffre_queries_admitted_total");
            delete.setLong(1, key);

            assertThatThrownBy(delete::executeUpdate).hasStackTraceContaining("?::bigint");
            assertThat(cluster.sumMetric("zaffre_queries_admitted_total")).isEqualTo(admittedCount);
            try (PreparedStatement exactDelete =
                    connection.prepareStatement("DELETE FROM items WHERE id = ?::bigint")) {
                exactDelete.setLong(1, key);
                assertThat(exactDelete.executeUpdate()).isOne();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"DELETE FROM items WHERE id = ?", "INSERT INTO items VALUES (?)"})
    void flightRefusesAValueThatWasTruncatedForAFormerType(String sql) throws SQLException {
        replaceTable("SELECT 9007199254740993::bigint AS id");
        try (Connection connection = DriverManager.getConnection(
                        cluster.getFlightUrl().replace("grpc:", "jdbc:arrow-flight-sql:") + "?useEncryption=false");
                PreparedStatement write = connection.prepareStatement(sql)) {
            replaceTable("SELECT 1::bigint AS id");
            write.setLong(1, 1);
            assertThat(write.executeUpdate()).isOne();

            replaceTable("SELECT 1::decimal(10,2) AS id");
            write.setDouble(1, 1.75);
            assertThatThrownBy(write::executeUpdate).hasStackTraceContaining("prepare the statement again");
        }
    }

    private static void replaceTable(String query) {
        Path directory = sourceDirectory.resolve(String.valueOf(versionCount++));
        DuckDb.writeParquet(directory.resolve("0.parquet"), query);
        String[] arguments = {
            "table",
            "replace",
            "items",
            "--data=" + directory,
            "--coordinator=" + cluster.getNode(TestCluster.COORDINATOR).getRpcAddress()
        };
        assertThat(Main.createCommandLine(arguments).execute(arguments)).isZero();
    }

    private static Connection connectPgjdbc(boolean isBinary) throws SQLException {
        return DriverManager.getConnection(
                cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre?user=ann&binaryTransfer=" + isBinary);
    }

    private static String readPrice(Connection connection, String sql, Object value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return readPrice(statement, value);
        }
    }

    private static String readPrice(PreparedStatement statement, Object value) throws SQLException {
        statement.setObject(1, value);
        try (ResultSet rows = statement.executeQuery()) {
            return rows.next() ? rows.getObject("price").toString() : "";
        }
    }
}
