package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares all rows of materialized views with those of {@code use_materialized_views = off} after small changes, which views follow by
 * their difference. Transactions change facts and dimensions concurrently, while workers stop. It takes the system properties of {@link
 * ViewDifferentialTest}.
 */
@Tag("slow")
class ViewPatchDifferentialTest {
    private static final int ROUND_COUNT = Integer.getInteger("differential.rounds", 12);
    private static final int WORKER_COUNT = 3;
    private static final int FAULT_PERIOD = 6;
    private static final int RANDOM_VIEW_COUNT = 3;
    private static final int FACT_COUNT = 2_000;
    private static final String CONFLICT_STATE = "40001";

    /** The first two are finer than those with a join of d1. The groups of f.id are emptied by each delete. */
    private static final List<String> DEFINITIONS = List.of(
            "WITH (distribute_by = 'hash(k1)') AS SELECT dt, k1, tag, sum(amt), sum(qty) AS q FROM f GROUP BY 1, 2, 3",
            "AS SELECT dt, k1, k2 IS NULL, sum(id), max(id) FROM f GROUP BY 1, 2, 3",
            "WITH (distribute_by = 'hash(id, k3)') AS SELECT id / 2 AS id, k3, sum(amt), count(tag) FROM f GROUP BY 1, 2",
            "AS SELECT dt, grp, sum(amt), sum(qty * cost) AS c FROM f JOIN d1 ON k1 = d1.id GROUP BY 1, 2",
            "AS SELECT dt, grp, sum(amt - qty * cost) FROM f LEFT JOIN d1 ON k1 = d1.id GROUP BY 1, 2",
            "AS SELECT dt, sum(qty) FROM f JOIN d1 ON k1 = d1.id LEFT JOIN d2 ON k2 = d2.id GROUP BY 1",
            "AS SELECT d3.grp, max(f.id), min(d1.cost) FROM f JOIN d1 ON k1 = d1.id LEFT JOIN d3 ON d1.parent = d3.id GROUP BY 1",
            "WITH (distribute_by = 'range(k3)') AS SELECT k3, ratio, min(amt), max(ts), var_pop(ratio) FROM f GROUP BY 1, 2");

    private final List<String> history = new ArrayList<>();
    private final List<String> viewNames = new ArrayList<>();
    private Choices choices;
    private RandomStar star;
    private TestCluster cluster;

    static LongStream listSeeds() {
        return ViewDifferentialTest.listSeeds();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void patchedViewsEqualTheirQueries(long seed, @TempDir Path root) throws Exception {
        choices = new Choices(seed);
        star = new RandomStar(choices);
        Map<String, String> settings = Map.of(
                "storage.report_interval", "200ms", "storage.compaction_interval", seed % 2 == 0 ? "300ms" : "1h");
        try (TestCluster nodes = TestCluster.start(
                        Files.createDirectories(root.resolve("data")),
                        root.resolve("state"),
                        WORKER_COUNT,
                        List.of(),
                        settings);
                ZaffreClient client = nodes.createClient();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster = nodes;
            createTablesAndViews();
            int storedReadCount = 0;
            for (int round = 1; round <= ROUND_COUNT; round++) {
                runRound(executor, round % FAULT_PERIOD == 0);
                for (String name : viewNames) {
                    storedReadCount += checkView(client, name, seed) ? 1 : 0;
                }
            }
            assertThat(storedReadCount).isGreaterThan(ROUND_COUNT * viewNames.size() / 2);
            assertThat(cluster.sumMetric("zaffre_view_patched_units_total")).isGreaterThan(2L * ROUND_COUNT);
        }
    }

    private void createTablesAndViews() throws SQLException {
        String properties = star.chooseFactProperties().entrySet().stream()
                .map(entry ->
                        "%s = '%s'".formatted(entry.getKey(), entry.getValue().replace("'", "''")))
                .sorted()
                .collect(Collectors.joining(", "));
        executeSql("CREATE TABLE f WITH (%s) AS %s".formatted(properties, star.selectFacts(FACT_COUNT)));
        for (String name : RandomStar.DIMENSIONS) {
            executeSql("CREATE TABLE " + name + " AS " + star.selectDimension(name));
        }
        List<String> definitions = new ArrayList<>(DEFINITIONS);
        ViewGenerator generator = new ViewGenerator(choices);
        while (definitions.size() < DEFINITIONS.size() + RANDOM_VIEW_COUNT) {
            ViewGenerator.View view = generator.generateView();
            // The rows on which a view fails arrive later.
            definitions.add(generator.generateProperties(view) + " AS "
                    + view.query().replace("- " + RandomStar.FAILING_QUANTITY, "+ " + RandomStar.FAILING_QUANTITY));
        }
        for (String definition : definitions) {
            viewNames.add("v" + viewNames.size());
            history.add("CREATE MATERIALIZED VIEW " + viewNames.getLast() + " " + definition);
            executeSql(history.getLast());
        }
    }

    private void runRound(ExecutorService executor, boolean hasFault) throws Exception {
        long failureCount = cluster.readMetric(TestCluster.COORDINATOR, "zaffre_view_failed_patches_total");
        List<String> transactions = choices.repeat(1, 3, this::generateTransaction);
        history.add(String.join("\n  beside ", transactions));
        List<Future<?>> results = new ArrayList<>();
        for (String sql : transactions) {
            results.add(executor.submit(() -> {
                try {
                    executeSql(sql);
                } catch (SQLException e) {
                    if (!hasFault && !CONFLICT_STATE.equals(e.getSQLState())) {
                        throw e;
                    }
                }
                return null;
            }));
        }
        String workerId = "worker-" + choices.nextInt(WORKER_COUNT);
        if (hasFault) {
            Thread.sleep(choices.nextInt(300));
            cluster.stopNode(workerId);
        }
        for (Future<?> result : results) {
            result.get();
        }
        if (hasFault) {
            cluster.startWorker(workerId);
        } else {
            assertThat(cluster.readMetric(TestCluster.COORDINATOR, "zaffre_view_failed_patches_total"))
                    .as("%s", history)
                    .isEqualTo(failureCount);
        }
    }

    private String generateTransaction() {
        List<String> statements = choices.repeat(
                1,
                choices.hasChance(40) ? 4 : 1,
                () -> choices.hasChance(55) ? generateFactChange() : generateDimensionChange());
        return statements.size() == 1 ? statements.getFirst() : "BEGIN; " + String.join("; ", statements) + "; COMMIT";
    }

    private String generateFactChange() {
        int id = choices.nextInt(FACT_COUNT);
        String rows = choices.pick(
                "id = " + id,
                "id % 97 = " + id % 97,
                "id / 2 = " + id / 2,
                "k3 = " + id % 14,
                "k3 IS NULL AND id < " + id,
                "amt = (SELECT max(amt) FROM f)",
                "id = (SELECT max(id) FROM f)",
                "amt IS NOT NULL AND k1 = '" + id % 14 + "'");
        return switch (choices.nextInt(7)) {
            case 0, 1, 2 -> "DELETE FROM f WHERE " + rows;
            case 3, 4, 5 ->
                "UPDATE f SET %s WHERE %s"
                        .formatted(
                                choices.pick("amt = NULL", "amt = 9999999999", "k1 = NULL", "dt = dt + 1", "qty = -77"),
                                rows);
            default -> "INSERT INTO f " + star.selectFacts(choices.pick(List.of(1, 30)));
        };
    }

    /** The facts have the unmatched keys 12 and 13, and none has 99. */
    private String generateDimensionChange() {
        String name = choices.pick("d1", "d1", "d1", "d2", "d3");
        String key = "'" + choices.nextInt(14) + "'";
        return switch (choices.nextInt(6)) {
            case 0 -> "DELETE FROM %s WHERE id = %s".formatted(name, key);
            case 1, 2 ->
                "INSERT INTO %s VALUES (%s, 'w', 'new', 1.5, 2)"
                        .formatted(name, choices.pick(key, "'12'", "'13'", "'99'", "NULL"));
            default ->
                "UPDATE %s SET %s WHERE %s"
                        .formatted(
                                name,
                                choices.pick(
                                        "cost = cost + 1",
                                        "cost = NULL",
                                        "grp = 'z'",
                                        "grp = NULL",
                                        "parent = 13",
                                        "id = '12'"),
                                choices.hasChance(85) ? "id = " + key : "TRUE");
        };
    }

    /** Returns whether the query has read stored states. */
    private boolean checkView(ZaffreClient client, String name, long seed) throws IOException {
        String sql = "SELECT * FROM " + name;
        QueryResult expected;
        try {
            expected = QueryResult.fetchAndClose(
                    client.submit(QueryRequest.of(sql).withSettings(Map.of("use_materialized_views", "off"))));
        } catch (ZaffreException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.ARITHMETIC_ERROR);
            QueryRows.assertFailure(ErrorCode.ARITHMETIC_ERROR, () -> QueryResult.fetch(client, sql));
            return false;
        }
        assertThat(expected.findDifference(QueryResult.fetch(client, sql), _ -> false))
                .as("%s with -Ddifferential.seed=%d after%n%s", name, seed, String.join("\n", history))
                .isEmpty();
        return QueryRows.fetchAll(client, "EXPLAIN " + sql).toString().contains("Scan " + name + "[");
    }

    private void executeSql(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        cluster.getUrl().replace("http:", "jdbc:postgresql:") + "/zaffre?user=ann");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
