package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the answers from random materialized views with those of DuckDB and of {@code use_materialized_views = off}, while the
 * tables change and workers stop.
 *
 * <p>The system properties {@code differential.seed} and {@code differential.seeds} choose the first seed and the number of seeds,
 * and {@code differential.rounds} the number of changes for each.
 */
@Tag("slow")
class ViewDifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.seed", 1);
    private static final int SEED_COUNT = Integer.getInteger("differential.seeds", 2);
    private static final int ROUND_COUNT = Integer.getInteger("differential.rounds", 12);
    private static final int VIEW_COUNT = 6;
    private static final int QUERIES_PER_ROUND = 20;
    private static final int FAULT_PERIOD = 4;
    private static final Pattern VIEW_SCAN = Pattern.compile("Scan v\\d+\\[");

    /** The plans that the queries had. */
    private enum Sources {
        BASE_TABLE,
        VIEW,
        VIEW_AND_BASE_TABLE
    }

    private static final Multiset<Sources> PLAN_COUNTS = EnumMultiset.create(Sources.class);
    private final List<ViewGenerator.View> views = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private Choices choices;
    private RandomStar star;
    private ViewGenerator generator;
    private MirroredTables tables;

    static LongStream listSeeds() {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
    }

    @AfterAll
    static void checkThatViewsWereUsed() {
        assertThat(PLAN_COUNTS.elementSet()).containsExactly(Sources.values());
        assertThat(PLAN_COUNTS.count(Sources.BASE_TABLE)).as("%s", PLAN_COUNTS).isLessThan(PLAN_COUNTS.size() * 2 / 3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void viewsChangeNoAnswer(long seed, @TempDir Path root) throws Exception {
        choices = new Choices(seed);
        star = new RandomStar(choices);
        generator = new ViewGenerator(choices);
        Map<String, String> settings = Map.of(
                "lookup_simulator.latency",
                "0ms",
                "storage.report_interval",
                "200ms",
                "storage.compaction_interval",
                seed % 3 == 0 ? "300ms" : "1h",
                "exchange.rows_per_task",
                choices.pick("10", "100000"),
                "execution.batch_size",
                choices.pick("16", "4096"));
        try (MirroredTables mirrored = new MirroredTables(root, star.selectDimension("profiles"), settings);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            tables = mirrored;
            tables.loadTable(Action.ADD, "f", star.selectFacts(1_500), star.chooseFactProperties());
            for (String dimension : RandomStar.DIMENSIONS) {
                tables.loadTable(Action.ADD, dimension, star.selectDimension(dimension), Map.of());
            }
            while (views.size() < VIEW_COUNT) {
                createView();
            }
            Choices faults = new Choices(~seed);
            for (int round = 1; round <= ROUND_COUNT && failures.isEmpty(); round++) {
                boolean hasFault = round % FAULT_PERIOD == 0;
                boolean isFirst = round == 1;
                Future<?> work = executor.submit(() -> runRound(isFirst, hasFault));
                if (hasFault) {
                    String workerId = "worker-" + faults.nextInt(MirroredTables.WORKER_COUNT);
                    Thread.sleep(faults.nextInt(300));
                    tables.cluster.stopNode(workerId);
                    work.get();
                    tables.cluster.startWorker(workerId);
                }
                work.get();
            }
        }
        assertThat(failures)
                .withFailMessage(
                        "With -Ddifferential.seed=%d:%n%s%nafter%n%s",
                        seed, String.join("\n\n", failures), String.join("\n", history))
                .isEmpty();
    }

    private Void runRound(boolean isFirst, boolean hasFault) throws IOException, SQLException {
        try {
            changeTables(isFirst);
        } catch (ZaffreException e) {
            // A refused change has no effect, which the queries check.
            history.add("refused: " + e.getCode() + " " + e.getMessage());
            if (!hasFault) {
                failures.add("A change failed without a fault");
            }
        }
        for (int index = 0; index < QUERIES_PER_ROUND; index++) {
            checkQuery(generator.generateQuery(choices.pick(views)));
        }
        return null;
    }

    private void createView() throws IOException, SQLException {
        ViewGenerator.View view = generator.generateView();
        String sql = "CREATE MATERIALIZED VIEW %s %s AS %s"
                .formatted(view.name(), generator.generateProperties(view), view.query());
        history.add(sql);
        try {
            tables.execute(sql, "CREATE VIEW " + view.name() + " AS " + view.query());
            views.add(view);
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.ARITHMETIC_ERROR || !fails(view.query())) {
                throw e;
            }
        }
    }

    private boolean fails(String sql) throws IOException {
        return tryFetch(sql, "off", "UTC").isEmpty();
    }

    private void changeTables(boolean isFirst) throws IOException, SQLException {
        String dimension = choices.pick(RandomStar.DIMENSIONS);
        // The first change leaves uncovered rows.
        int kind = isFirst ? 0 : choices.nextInt(14);
        history.add("change " + kind + " with " + dimension);
        switch (kind) {
            case 0, 1, 2 -> {
                String sql = "INSERT INTO f " + star.selectFacts(choices.pick(List.of(1, 30, 100)));
                tables.execute(sql, sql);
            }
            case 3 -> tables.appendRows("f", star.selectFacts(choices.pick(List.of(5, 1_200))), null);
            case 4 -> {
                String predicate = "dt = DATE '" + star.chooseDate() + "'";
                tables.appendRows(
                        "f", "SELECT * FROM (%s) WHERE %s".formatted(star.selectFacts(600), predicate), predicate);
            }
            // These remove the extremes of groups, and whole groups.
            case 5 -> tables.deleteRows("f", choices.pick("amt < -90", "qty >= 9", "id < 20", "tag = 'é'"));
            case 6 ->
                tables.deleteRows(
                        "f",
                        choices.pick(
                                "k2 = " + choices.nextInt(9), "k1 IS NULL", "dt = DATE '" + star.chooseDate() + "'"));
            case 7 -> tables.loadTable(Action.REPLACE, dimension, star.selectDimension(dimension), Map.of());
            case 8 -> {
                String sql = "INSERT INTO %s SELECT * FROM (%s) d WHERE parent < 3"
                        .formatted(dimension, star.selectDimension(dimension));
                tables.execute(sql, sql);
            }
            case 9 -> tables.deleteRows(dimension, "cost < " + choices.nextInt(3));
            case 10 -> tables.loadTable(Action.REPLACE, "f", star.selectFacts(800), star.chooseFactProperties());
            case 11 -> {
                String sql = "UPDATE f SET %s WHERE %s"
                        .formatted(
                                choices.pick("k1 = k2", "dt = dt + 1", "amt = NULL"),
                                choices.pick("amt < -90", "k2 = 3"));
                tables.execute(sql, sql);
            }
            case 12 -> {
                String properties = star.chooseFactProperties().entrySet().stream()
                        .map(entry -> "%s = '%s'"
                                .formatted(entry.getKey(), entry.getValue().replace("'", "''")))
                        .sorted()
                        .collect(Collectors.joining(", "));
                tables.execute("ALTER TABLE f SET (" + properties + ")", "SELECT 1");
            }
            default -> {
                createView();
                String name = views.getFirst().name();
                tables.execute("DROP MATERIALIZED VIEW " + name, "DROP VIEW " + name);
                views.removeFirst();
            }
        }
    }

    private void checkQuery(String sql) throws IOException, SQLException {
        try {
            String plan = String.join("\n", QueryRows.fetchAll(tables.client, "EXPLAIN " + sql));
            PLAN_COUNTS.add(
                    VIEW_SCAN.matcher(plan).find()
                            ? (plan.contains("Scan f[") ? Sources.VIEW_AND_BASE_TABLE : Sources.VIEW)
                            : Sources.BASE_TABLE);
            findDifference(sql).ifPresent(difference -> failures.add(sql + ";\n" + difference + "\n" + plan));
        } catch (ZaffreException e) {
            failures.add(sql + ";\n" + e.getCode() + ": " + e.getMessage());
        }
    }

    private Optional<String> findDifference(String sql) throws IOException, SQLException {
        String zone = choices.hasChance(15) ? "America/Sao_Paulo" : "UTC";
        Optional<QueryResult> withViews = tryFetch(sql, "on", zone);
        Optional<QueryResult> withoutViews = tryFetch(sql, "off", zone);
        if (withViews.isEmpty() || withoutViews.isEmpty()) {
            return withViews.isEmpty() == withoutViews.isEmpty()
                    ? Optional.empty()
                    : Optional.of("A division by zero only " + (withViews.isEmpty() ? "with" : "without") + " views");
        }
        if (!withViews.get().types().equals(withoutViews.get().types())) {
            return Optional.of("Expected the types " + withoutViews.get().types() + " but got "
                    + withViews.get().types());
        }
        // The oracle truncates dates without a zone.
        QueryResult expected = zone.equals("UTC") ? tables.oracle.runQuery(sql) : withoutViews.get();
        return expected.findDifference(withoutViews.get(), _ -> false)
                .map(difference -> "Without views: " + difference)
                .or(() -> expected.findDifference(withViews.get(), _ -> false));
    }

    /** Returns no result for an arithmetic error, which the oracle does not raise. */
    private Optional<QueryResult> tryFetch(String sql, String usesViews, String zone) throws IOException {
        try {
            return Optional.of(QueryResult.fetchAndClose(tables.client.submit(
                    QueryRequest.of(sql).withSettings(Map.of("use_materialized_views", usesViews, "timezone", zone)))));
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.ARITHMETIC_ERROR) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
