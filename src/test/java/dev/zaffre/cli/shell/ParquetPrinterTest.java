package dev.zaffre.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetPrinterTest {
    @TempDir
    Path directory;

    @Test
    void thePagesOfOneResultFormOneFile() throws Exception {
        Path file = directory.resolve("rows.parquet");
        try (TestCluster cluster = TestCluster.start(
                        Files.createDirectories(directory.resolve("data")),
                        directory.resolve("state"),
                        2,
                        List.of(),
                        Map.of());
                ZaffreClient client = cluster.createClient();
                Destination destination = Destination.openFile(file, OutputFormat.forFile(file))) {
            StatementRunner runner =
                    new StatementRunner(client, OptionalLong.of(30), new PrintWriter(new StringWriter()), false);
            runner.runStatement("""
                    SELECT n, nullif(n % 2 = 0, true) AS flag, (-n / 4.0)::DECIMAL(9, 2) AS price, n::NUMERIC / 3 AS ratio, 'ü' || n AS name,
                        DATE '2026-01-01' + n AS day, TIMESTAMP '2026-01-01 01:02:03.5' AS at, n * INTERVAL '1 hour' AS span, 0.5::REAL AS half
                    FROM generate_series(1, 100) AS n ORDER BY n""", destination);

            assertThatThrownBy(() -> runner.runStatement("SELECT 1", destination))
                    .hasMessageContaining("a file of its own");
        }

        try (java.sql.Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet result = duckDb.createStatement()
                        .executeQuery("SELECT count(*), count(flag), first(concat_ws('|', *COLUMNS(*))) FROM '" + file
                                + "'")) {
            result.next();
            assertThat(List.of(result.getInt(1), result.getInt(2), result.getString(3)))
                    .containsExactly(
                            100,
                            50,
                            "1|false|-0.25|0.333333333333333333|ü1|2026-01-02|2026-01-01 01:02:03.5|01:00:00|0.5");
        }
    }
}
