package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.ZaffreClient;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares a cluster with DuckDB on random tables, for generated queries and for the handwritten statements in
 * {@code src/test/resources/differential}. A handwritten statement that starts with {@code -- error: CODE} must fail with
 * that code instead.
 *
 * <p>The system property {@code differential.seed} chooses the tables and the queries, and {@code differential.queries}
 * the number of generated queries for each configuration.
 */
@Tag("slow")
class DifferentialTest {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 100);
    private static final int MAX_REPORTED_FAILURES = 20;
    private static final Path SCRIPT_DIRECTORY = Path.of("src/test/resources/differential");
    private static final Pattern EXPECTED_ERROR = Pattern.compile("-- error: (\\w+)");
    private static final RandomTables TABLES = new RandomTables(SEED);

    @TempDir
    static Path dataDirectory;

    private static DuckDbOracle oracle;

    @BeforeAll
    static void createTables() throws IOException, SQLException {
        oracle = new DuckDbOracle();
        TABLES.create(oracle, dataDirectory);
    }

    @AfterAll
    static void closeOracle() throws SQLException {
        oracle.close();
    }

    /** Low limits give the small tables the plans of large ones: many tasks, deep trees and private images. */
    @ParameterizedTest(name = "batch size {0}, {1} workers, {3}")
    @CsvSource(textBlock = """
            1,    2, false, exchange.rows_per_task=100
            3,    5, false, exchange.rows_per_task=1 exchange.fan_in=2 exchange.max_partitions=4 exchange.max_streams=3 sort.strategy=merge coordinator.max_listed_splits=0 planner.partitioned_join_rows=0 query.hedging=always planner.force_runtime_filters=true
            64,   3, false, exchange.rows_per_task=10 exchange.max_streams=2 sort.strategy=range planner.shared_image_row_limit=0 planner.force_runtime_filters=true
            16,   6, false, exchange.rows_per_task=3 exchange.fan_in=3 exchange.max_partitions=5 sort.strategy=range planner.partitioned_join_rows=0
            4096, 3, true,  sort.strategy=auto
            1024, 1, true,  worker.memory_limit=16MB
            """)
    void resultsEqualThoseOfDuckDb(
            int batchSize, int workerCount, boolean readsBulkTable, String assignments, @TempDir Path stateDirectory)
            throws IOException {
        List<TestQuery> queries = new ArrayList<>(readScripts(SCRIPT_DIRECTORY));
        queries.addAll(readsBulkTable ? readScripts(SCRIPT_DIRECTORY.resolve("bulk")) : List.of());
        for (int index = 0; index < QUERY_COUNT; index++) {
            queries.add(new QueryGenerator(Hashing.combine(Hashing.combine(SEED, batchSize), index), TABLES)
                    .generateQuery());
        }
        WindowGenerator windows = new WindowGenerator(new Choices(Hashing.combine(SEED, batchSize)), TABLES);
        Stream.generate(windows::generateQuery).limit(QUERY_COUNT / 8).forEach(queries::add);
        List<String> lookupTables = RandomTables.LOOKUP_KEYS.entrySet().stream()
                .map(entry -> entry.getKey() + ":" + entry.getValue())
                .toList();
        Map<String, String> settings = Stream.of(
                        (assignments + " lookup_simulator.latency=0ms execution.batch_size=" + batchSize).split(" "))
                .map(assignment -> assignment.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
        try (TestCluster cluster =
                        TestCluster.start(dataDirectory, stateDirectory, workerCount, lookupTables, settings);
                ZaffreClient client = cluster.createClient()) {
            List<String> failures = queries.stream()
                    .flatMap(query -> findFailure(client, query).map(failure -> query.sql() + ";\n" + failure).stream())
                    .limit(MAX_REPORTED_FAILURES)
                    .toList();
            assertThat(failures)
                    .withFailMessage(
                            "With -Ddifferential.seed=%d and %s:%n%n%s", SEED, settings, String.join("\n\n", failures))
                    .isEmpty();
            Polling.waitUntil(
                    "all query memory is released", () -> cluster.sumMetric("zaffre_query_memory_bytes") == 0);
        }
    }

    private static Optional<String> findFailure(ZaffreClient client, TestQuery query) {
        Matcher expectedError = EXPECTED_ERROR.matcher(query.sql());
        String expectedCode = expectedError.find() ? expectedError.group(1) : null;
        try {
            QueryResult actual = QueryResult.fetch(client, query.sql());
            return expectedCode != null
                    ? Optional.of("Expected " + expectedCode + " but the query succeeded")
                    : oracle.runQuery(query.sql()).findDifference(actual, query.isOrderedColumn());
        } catch (ZaffreException e) {
            return e.getCode().name().equals(expectedCode)
                    ? Optional.empty()
                    : Optional.of(e.getCode() + ": " + e.getMessage());
        } catch (IOException | SQLException e) {
            return Optional.of(e.toString());
        }
    }

    private static List<TestQuery> readScripts(Path directory) throws IOException {
        List<TestQuery> queries = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".sql"))
                    .sorted()
                    .toList()) {
                SqlText.splitStatements(Files.readString(file))
                        .forEach(sql -> queries.add(TestQuery.fromHandwritten(sql)));
            }
        }
        assertThat(queries).isNotEmpty();
        return queries;
    }
}
