package dev.zaffre.protocol.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the statements of BI tools in one session of a user who is no admin. */
class ToolStatementsTest {
    private static final String TOKEN = "the-secret-token-of-ann";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        new DatasetGenerator(new DatasetSpec(5, 20_000, 1_000, 1_000), Shard.WHOLE)
                .generate(directory.resolve("data"), 2);
        Path users = Files.write(directory.resolve("users"), List.of("ann user " + TOKEN, "root admin root-" + TOKEN));
        cluster = TestCluster.start(
                directory.resolve("data"),
                directory.resolve("state"),
                1,
                List.of(),
                Map.of("access.users_file", users.toString()));
        String url = cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre";
        try (Connection admin = DriverManager.getConnection(url, "root", "root-" + TOKEN);
                Statement statement = admin.createStatement()) {
            statement.execute(
                    "CREATE SCHEMA payroll; CREATE TABLE payroll.salaries (amount int); GRANT CREATE ON SCHEMA public TO ann");
        }
        connection = DriverManager.getConnection(url, "ann", TOKEN);
        try (Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE VIEW net_sales AS SELECT sum(amount) AS revenue FROM sales; GRANT SELECT ON net_sales TO root");
        }
    }

    @ParameterizedTest
    @MethodSource("readStatements")
    void statementReturnsItsRows(String expectedCount, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            int rowCount = statement.execute(sql) ? countRows(statement.getResultSet()) : -1;
            switch (expectedCount) {
                case "+" -> assertThat(rowCount).isPositive();
                case "-" -> assertThat(rowCount).isNegative();
                default -> assertThat(String.valueOf(rowCount)).isEqualTo(expectedCount);
            }
        }
    }

    static Stream<String[]> readStatements() throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/postgres/tool-statements.txt")).stream()
                .filter(line -> !line.isEmpty() && !line.startsWith("--"))
                .map(line -> line.split(" \\| ", 2));
    }

    private static int countRows(ResultSet rows) throws SQLException {
        int count = 0;
        while (rows.next()) {
            count++;
        }
        return count;
    }
}
