package dev.zaffre.differential.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.zaffre.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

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
    @ParameterizedTest
    @ValueSource(strings = {"writes.sql", "dbt.sql", "column-types.sql"})
    void aScriptHasTheOutcomesOfPostgres(String fileName) throws IOException, SQLException {
        for (String line : PostgresServer.readCases(fileName).toList()) {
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
        for (int step = 0; step < Integer.getInteger("zaffre.write_steps", 50) && differences.isEmpty(); step++) {
            for (String sql : Splitter.on(';').split(generateStatement(random))) {
                runInBoth("a", sql);
            }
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

    static Stream<Arguments> listCopyCases() {
        return Stream.of(
                Arguments.of("", "1\ta\\tb\\\\\\x41\\101\\xz\\n\n2\t\\N\n3\t\n4\tline\\\nbreak\n\\.\n"),
                Arguments.of("", "1\tcarriage\r\n2\treturn\r\n3\tlast"),
                Arguments.of("", "1\tmixed\n2\ten\rdings\n"),
                Arguments.of("", "1\n"),
                Arguments.of("", "1\ta\tb\n"),
                Arguments.of("", "1.5\ta\n"),
                Arguments.of("", "1\ta\n\n"),
                Arguments.of("", "\\N\ta\n"),
                Arguments.of("", "1\t\\xff\n"),
                Arguments.of("", ""),
                Arguments.of("", "1\ta\0b\n"),
                Arguments.of("(DELIMITER '|', NULL 'none', HEADER)", "skipped\n 1 |none\n2|a\\|b\n"),
                Arguments.of(
                        "CSV HEADER", "id,name\r\n1,\"a,\"\"b\"\"\r\nc\"\r\n2,\r\n3,\"\"\r\n\"4\", x\"y,z\"ä \r\n"),
                Arguments.of("(FORMAT csv, HEADER match)", "id,name\n1,a\n"),
                Arguments.of("(FORMAT csv, HEADER match)", "name,id\n1,2\n"),
                Arguments.of("(FORMAT csv, QUOTE '~', ESCAPE '\\', DELIMITER ';')", "1;~a\\~b\\\\c\\d;~\n2;\\\n"),
                Arguments.of("(FORMAT csv, ENCODING 'latin1')", "1,ä\n"),
                Arguments.of("CSV", "1,\"open\n2,b\n"),
                Arguments.of("BINARY", "1,a\n"));
    }

    @ParameterizedTest
    @MethodSource("listCopyCases")
    void copyReadsTextLikePostgres(String options, String text) throws SQLException {
        runInBoth("a", "CREATE TEMP TABLE copied (name text, other date, id int NOT NULL)");

        copyIntoBoth("COPY copied (id, name) FROM STDIN " + options, text.getBytes(UTF_8));

        runInBoth("a", "SELECT *, name IS NULL FROM copied");
        assertThat(differences).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void eachServerReadsTheOutputOfTheOther(String format) throws SQLException, IOException {
        runInBoth("a", """
                CREATE TEMP TABLE typed (b bool, s smallint, i int, l bigint, r real, f float8, d decimal(20, 3), n numeric, t varchar(9),
                    x bytea, u char(36), day date, at timestamp, zoned timestamptz, span interval)""");
        runInBoth("a", """
                INSERT INTO typed VALUES (true, -1, 2, -9223372036854775808, 0.1, 'NaN', -12345678901234567.891, 0.000000000000000000000001,
                    E'ä\\t"\\\\,', '\\x00ff', '550e8400-e29b-41d4-a716-446655440000', '0001-02-03', '1500-01-01 00:00:00.000001',
                    '2026-03-29 02:30+02', '-1 month 2 days 00:00:00.5'),
                    (NULL, NULL, NULL, NULL, NULL, 1e-300, 0, 1e20, '', '', NULL, 'infinity', '-infinity', NULL, '0')""");
        for (Connection source : requireNonNull(sessionsByName.get("a"))) {
            ByteArrayOutputStream data = new ByteArrayOutputStream();
            getCopyManager(source).copyOut("COPY typed TO STDOUT (FORMAT " + format + ")", data);

            copyIntoBoth("COPY typed FROM STDIN (FORMAT " + format + ")", data.toByteArray());
        }

        runInBoth(
                "a",
                "SELECT *, count(*) FROM typed GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15 HAVING count(*) = 4");
        runInBoth("a", "SELECT count(*) FROM typed");
        assertThat(differences).isEmpty();
    }

    @Test
    void aMessageOfCopyMayExceedTheLimitOfOtherMessages() throws SQLException {
        runInBoth("a", "CREATE TEMP TABLE long_copy (id int, line text)");
        byte[] data = IntStream.range(0, 60_000)
                .mapToObj(id -> id + "\t" + "ä".repeat(id % 100) + "\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        for (Connection connection : requireNonNull(sessionsByName.get("a"))) {
            CopyIn copy = getCopyManager(connection).copyIn("COPY long_copy FROM STDIN");
            copy.writeToCopy(data, 0, data.length);
            assertThat(copy.endCopy()).isEqualTo(60_000);

            CopyIn malformed = getCopyManager(connection).copyIn("COPY long_copy (id) FROM STDIN");
            assertThatThrownBy(() -> {
                        malformed.writeToCopy(data, 0, data.length);
                        malformed.endCopy();
                    })
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("22P04"));
        }

        runInBoth("a", "SELECT count(*), sum(id), sum(length(line)) FROM long_copy");
        assertThat(differences).isEmpty();
    }

    /** Messages of three bytes end within every kind of token. */
    private void copyIntoBoth(String sql, byte[] data) {
        List<List<String>> outcomes = new ArrayList<>();
        for (Connection connection : requireNonNull(sessionsByName.get("a"))) {
            try {
                outcomes.add(
                        List.of("count " + getCopyManager(connection).copyIn(sql, new ByteArrayInputStream(data), 3)));
            } catch (SQLException e) {
                outcomes.add(List.of(FAILURE, e.getSQLState() + " " + e.getMessage()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        compareOutcomes(sql, outcomes.getFirst(), outcomes.getLast());
    }

    private static CopyManager getCopyManager(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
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
        return switch (random.nextInt(15)) {
            case 0, 1 -> "INSERT INTO facts SELECT id + 1, k, g, s FROM facts WHERE " + condition;
            case 2 -> "INSERT INTO facts VALUES (%d, %d, 1, 's1'), (%1$d, %2$d, 1, 's1')".formatted(start, number);
            case 3, 4 -> "DELETE FROM facts WHERE " + condition;
            case 5, 6 -> "UPDATE facts SET " + assignments + " WHERE " + condition;
            case 7 -> "UPDATE facts f SET k = v FROM keys WHERE f.k = keys.k AND " + range;
            case 8 -> "DELETE FROM facts f USING keys a, keys b WHERE f.k = a.k AND a.v <= b.v AND " + range;
            case 13 ->
                "MERGE INTO facts f USING keys ON f.k = keys.k AND " + range
                        + " WHEN MATCHED AND g = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET k = v WHEN NOT MATCHED THEN INSERT VALUES (v, k, 2, 's2')";
            case 9, 10 -> "BEGIN; SAVEPOINT p";
            case 11 -> choose(random, "SAVEPOINT p", "ROLLBACK TO p");
            case 12 -> choose(random, "COMMIT", "COMMIT", "ROLLBACK");
            default -> choose(random, "UPDATE keys SET v = v + 1", "UPDATE facts SET k = 1 / (g - g); ROLLBACK TO p");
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
        compareOutcomes(
                sessionName + ": " + sql,
                runStatement(connections.getFirst(), sql),
                runStatement(connections.getLast(), postgresSql));
    }

    private void compareOutcomes(String sql, List<String> actual, List<String> expected) {
        boolean areBothRefused = actual.contains(FAILURE)
                && expected.contains(FAILURE)
                && !actual.getLast().startsWith("XX");
        if (!areBothRefused && !actual.equals(expected)) {
            differences.add(sql + " gave " + actual + ", expected " + expected + "\n");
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
