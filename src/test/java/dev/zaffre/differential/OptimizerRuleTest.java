package dev.zaffre.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.client.QueryRequest;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.sql.optimizer.OptimizerRule;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.testing.SqlLogicScript;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the answers of a cluster with those of DuckDB: with all optimizer rules, without each one that changes the plan, and without
 * any. The queries are those of {@code src/test/resources/sqllogictest/queries}, and generated ones. The system properties are those of
 * {@link DifferentialTest}.
 */
@Tag("slow")
class OptimizerRuleTest implements SqlLogicScript.Engine {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 40);

    /** Without the fixed cost of an exchange or an image, the small tables get the bushy plans of large ones. */
    private static final Map<String, String> SETTINGS =
            Map.of("planner.partitioned_join_rows", "0", "lookup_simulator.latency", "0ms");

    private static MirroredTables tables;

    private final Set<OptimizerRule> appliedRules = EnumSet.noneOf(OptimizerRule.class);

    @BeforeAll
    static void createTables(@TempDir Path directory) throws IOException, SQLException {
        tables = new MirroredTables(
                directory, "SELECT i AS id, 'segment_' || i % 12 AS segment FROM range(2000000) t(i)", SETTINGS);
        for (Map.Entry<String, String> table : SnowflakeGenerator.QUERIES_BY_TABLE.entrySet()) {
            tables.loadTable(Action.ADD, table.getKey(), table.getValue(), Map.of("file_rows", "100000"));
        }
    }

    @AfterAll
    static void closeTables() throws SQLException {
        tables.close();
    }

    @Test
    void scriptsHaveTheirRecordedRowsWithoutEachRule() throws IOException, SQLException {
        for (Path path : SqlLogicScript.listScripts("queries")) {
            SqlLogicScript.runScript(path, this);
        }

        assertThat(EnumSet.complementOf(EnumSet.copyOf(appliedRules)))
                .as("The rules that change the plan of no query in sqllogictest/queries")
                .isEmpty();
    }

    @Test
    void generatedJoinsHaveTheSameRowsWithoutEachRule() throws IOException, SQLException {
        for (int index = 0; index < QUERY_COUNT; index++) {
            runQuery(new SnowflakeGenerator(new Choices(Hashing.combine(SEED, index))).generateQuery());
        }

        assertThat(appliedRules).contains(OptimizerRule.COST_BASED_JOIN_ORDER, OptimizerRule.IMPLIED_FILTERS);
    }

    /** Only the cluster runs a statement, so it may create a materialized view but must not change rows. */
    @Override
    public void runStatement(String sql) throws IOException {
        QueryResult.fetch(tables.client, sql);
    }

    @Override
    public List<String> runQuery(String sql) throws IOException, SQLException {
        TestQuery query = TestQuery.fromHandwritten(sql);
        QueryResult expected = tables.oracle.runQuery(sql);
        // A large table gets another plan once its join recurs.
        QueryResult first = checkAnswer(query, expected, Set.of());
        checkAnswer(query, expected, Set.of());
        QueryResult defaultPlan = fetchResult("EXPLAIN " + sql, Set.of());
        for (OptimizerRule rule : OptimizerRule.values()) {
            if (!fetchResult("EXPLAIN " + sql, Set.of(rule)).equals(defaultPlan)) {
                appliedRules.add(rule);
                checkAnswer(query, expected, Set.of(rule));
            }
        }
        checkAnswer(query, expected, EnumSet.allOf(OptimizerRule.class));
        return first.rows().stream()
                .map(row -> row.stream().map(OptimizerRuleTest::formatValue).collect(Collectors.joining(" ")))
                .toList();
    }

    private static QueryResult checkAnswer(TestQuery query, QueryResult expected, Set<OptimizerRule> disabledRules)
            throws IOException {
        QueryResult actual = fetchResult(query.sql(), disabledRules);
        assertThat(expected.findDifference(actual, query.isOrderedColumn()))
                .as("With -Ddifferential.seed=%d and without %s: %s", SEED, disabledRules, query.sql())
                .isEmpty();
        return actual;
    }

    private static QueryResult fetchResult(String sql, Set<OptimizerRule> disabledRules) throws IOException {
        String names = disabledRules.stream().map(OptimizerRule::getName).collect(Collectors.joining(","));
        return QueryResult.fetchAndClose(
                tables.client.submit(QueryRequest.of(sql).withSettings(Map.of("disabled_optimizer_rules", names))));
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case null -> "NULL";
            case BigDecimal number -> number.toPlainString();
            default -> value.toString().isEmpty() ? "(empty)" : value.toString();
        };
    }
}
