package dev.zaffre.differential.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same writes in several sessions of Zaffre and of PostgreSQL, and compares each row count, result and refusal. */
@Tag("slow")
@EnabledIf(PostgresServer.IS_REQUIRED_OR_INSTALLED)
final class WriteDifferentialTest {
    private static final String FAILURE = "failure";

    @AutoClose
    private static PostgresServer postgres;

    @AutoClose
    private static TestCluster cluster;

    private final Map<String, List<Connection>> sessionsByName = new HashMap<>();
    private final List<String> differences = new ArrayList<>();

    @BeforeAll
    static void startServers(@TempDir Path root) throws IOException, SQLException {
        postgres = new PostgresServer();
        cluster = TestCluster.start(
                Files.createDirectories(root.resolve("data")),
                root.resolve("state"),
                2,
                List.of(),
                Map.of("storage.compaction_interval", "100ms"));
    }

    @AfterEach
    void closeSessions() throws SQLException {
        for (Connection connection : Iterables.concat(sessionsByName.values())) {
            connection.close();
        }
    }

    /** A line may start with the name of its session, as in {@code b: SELECT 1}. */
    @Test
    void theScriptHasTheOutcomesOfPostgres() throws IOException, SQLException {
        for (String line : PostgresServer.readCases("writes.sql").toList()) {
            boolean hasName = line.matches("[a-z]: .*");
            runInBoth(hasName ? line.substring(0, 1) : "a", hasName ? line.substring(3) : line);
        }

        assertThat(differences).isEmpty();
    }

    /** One session writes, with transactions and savepoints. The other one must see only what is committed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void randomWritesHaveTheOutcomesOfPostgres(long seed) throws SQLException {
        Random random = new Random(seed);
        String layout = seed % 2 == 0
                ? "WITH (file_rows = 1000, partition_by = 'g', distribute_by = 'hash(k)', bucket_count = 2)"
                : "WITH (file_rows = 1000)";
        runInBoth("a", "DROP TABLE IF EXISTS facts, keys CASCADE");
        String rows =
                " AS SELECT i AS id, nullif(i % 50, 7) AS k, i % 3 AS g, 's' || i % 11 AS s FROM generate_series(1, 4000) i";
        runPair("a", "CREATE TABLE facts " + layout + rows, "CREATE TABLE facts" + rows);
        runInBoth("a", "CREATE TABLE keys AS SELECT nullif(i, 3) AS k, i * 2 AS v FROM generate_series(1, 20) i");
        String totals = " VIEW totals AS SELECT g, count(*) AS n, sum(k) AS total FROM facts GROUP BY g";
        runPair("a", "CREATE MATERIALIZED" + totals, "CREATE" + totals);
        for (int step = 0; step < Integer.getInteger("zaffre.write_steps", 80) && differences.isEmpty(); step++) {
            runInBoth("a", generateStatement(random));
            runInBoth(
                    random.nextBoolean() ? "a" : "b",
                    random.nextBoolean()
                            ? "SELECT * FROM totals"
                            : "SELECT s, count(*), sum(id::bigint * coalesce(k, 99) + g) FROM facts GROUP BY s");
        }
        runInBoth("a", "COMMIT");
        runInBoth("b", "SELECT * FROM facts");

        assertThat(differences).isEmpty();
    }

    private static String generateStatement(Random random) {
        int number = random.nextInt(50);
        int start = random.nextInt(4000);
        String range = "id BETWEEN " + start + " AND " + (start + random.nextInt(400));
        String condition = choose(
                random,
                range,
                "k = " + number,
                "k IS NULL AND " + range,
                "s = 's" + number % 11 + "' AND g = " + number % 3,
                range + " AND k IN (SELECT k FROM keys)",
                range + " AND k NOT IN (SELECT k FROM keys WHERE k > 5)",
                range + " AND NOT EXISTS (SELECT 1 FROM keys WHERE keys.k = facts.k)",
                "id > (SELECT max(id) - " + number + " FROM facts)");
        String assignments = choose(
                random,
                "k = k + 1",
                "g = (g + 1) % 3, s = 's' || k % 11",
                "k = NULL",
                "k = (SELECT max(v) FROM keys WHERE keys.k = facts.k)");
        return switch (random.nextInt(14)) {
            case 0, 1 -> "INSERT INTO facts SELECT id + 1, k, g, s FROM facts WHERE " + condition;
            case 2 -> "INSERT INTO facts VALUES (%d, %d, 1, 's1'), (%1$d, %2$d, 1, 's1')".formatted(start, number);
            case 3, 4 -> "DELETE FROM facts WHERE " + condition;
            case 5, 6 -> "UPDATE facts SET " + assignments + " WHERE " + condition;
            case 7 -> "UPDATE facts f SET k = v FROM keys WHERE f.k = keys.k AND " + range;
            case 8 -> "DELETE FROM facts f USING keys a, keys b WHERE f.k = a.k AND a.v <= b.v AND " + range;
            case 9, 10 -> "BEGIN; SAVEPOINT p";
            case 11 -> choose(random, "SAVEPOINT p", "ROLLBACK TO p");
            case 12 -> choose(random, "COMMIT", "COMMIT", "ROLLBACK");
            default -> choose(random, "UPDATE keys SET v = v + 1", "UPDATE facts SET k = 1 / (g - g); ROLLBACK");
        };
    }

    private static String choose(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void runInBoth(String sessionName, String sql) throws SQLException {
        runPair(sessionName, sql, sql);
    }

    private void runPair(String sessionName, String sql, String postgresSql) throws SQLException {
        if (!sessionsByName.containsKey(sessionName)) {
            String url = "jdbc:postgresql://" + URI.create(cluster.getUrl()).getAuthority() + "/postgres?user=oracle";
            sessionsByName.put(sessionName, List.of(DriverManager.getConnection(url), postgres.openConnection()));
        }
        List<Connection> connections = requireNonNull(sessionsByName.get(sessionName));
        List<String> actual = runStatement(connections.getFirst(), sql);
        List<String> expected = runStatement(connections.getLast(), postgresSql);
        boolean areBothRefused = actual.contains(FAILURE)
                && expected.contains(FAILURE)
                && !actual.getLast().startsWith("XX");
        if (!areBothRefused && !actual.equals(expected)) {
            differences.add(sessionName + ": " + sql + " gave " + actual + ", expected " + expected + "\n");
        }
    }

    /** Returns the sorted rows or the row count of the first result, or {@link #FAILURE} and the error. */
    private static List<String> runStatement(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return List.of(sql.contains("MATERIALIZED") ? "count 0" : "count " + statement.getUpdateCount());
            }
            ResultSet result = statement.getResultSet();
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    row.add(result.getString(index));
                }
                rows.add(row.toString());
            }
            return rows.stream().sorted().toList();
        } catch (SQLException e) {
            return List.of(FAILURE, e.getSQLState() + " " + e.getMessage());
        }
    }
}
