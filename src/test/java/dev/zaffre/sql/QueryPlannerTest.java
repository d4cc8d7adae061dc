package dev.zaffre.sql;

import static dev.zaffre.sql.Plans.describeShape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.parser.Parser;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryPlannerTest {
    private static final String JOIN = "SELECT sale_id FROM sales JOIN store USING (store_id)";

    private final RetailCatalog catalog = new RetailCatalog();
    private final QueryPlanner planner = new QueryPlanner(catalog, Configuration.DEFAULTS);

    @Test
    void cachedPlanIsReplacedWhenAKeyTurnsOutToBeUnique() {
        catalog.knowsUniqueKeys = false;
        planner.plan(JOIN);
        QueryPlan first = planner.plan(JOIN);
        assertThat(planner.plan(JOIN)).isSameAs(first);
        assertThat(describeShape(first).getFirst()).contains("INNER");

        catalog.knowsUniqueKeys = true;

        assertThat(describeShape(planner.plan(JOIN)).getFirst()).contains("SEMI");
    }

    @Test
    void cachedPlanIsDroppedWhenTheTablesChange() {
        planner.plan(JOIN);
        planner.plan(JOIN);

        catalog.tables = catalog.tables.subList(0, 1);

        assertThatThrownBy(() -> planner.plan(JOIN)).hasMessageContaining("Table 'store' not found");
    }

    @Test
    void cachedPlanSurvivesAChangeOfAnotherTable() {
        planner.plan(JOIN);
        QueryPlan first = planner.plan(JOIN);

        replaceVersion("product");
        assertThat(planner.plan(JOIN)).isSameAs(first);

        replaceVersion("store");
        assertThat(planner.plan(JOIN)).isNotEqualTo(first);
    }

    @Test
    void cachedPlanBelongsToItsTimeZone() {
        SqlStatement statement = new SqlStatement("SELECT '2026-01-01'::timestamptz");
        planner.plan(statement);
        QueryPlan first = planner.plan(statement);

        assertThat(planner.plan(statement.withSession(Session.create("", TimeZones.UTC, Instant.EPOCH))))
                .isSameAs(first);
        assertThat(planner.plan(statement.withSession(Session.create("", ZoneId.of("Asia/Tokyo"), Instant.EPOCH))))
                .isNotEqualTo(first);
    }

    @Test
    void cachedPlanBelongsToItsArrayElements() {
        IntFunction<QueryPlan> planForId = id -> planner.plan(new SqlStatement(
                "SELECT 1 FROM sales WHERE sale_id = ANY($1)",
                null,
                List.of(SqlStatement.toLiteral(null)),
                Map.of(0, List.of(SqlStatement.toLiteral(id))),
                Session.createDefault()));
        var _ = planForId.apply(1);
        QueryPlan first = planForId.apply(1);

        assertThat(planForId.apply(1)).isSameAs(first);
        assertThat(planForId.apply(2)).isNotEqualTo(first);
    }

    @Test
    void cachedPlanBelongsToItsSyntaxTree() {
        IntFunction<QueryPlan> planForValue = value -> planner.plan(new SqlStatement("SELECT 0")
                .withSyntax(Parser.parseStatement("SELECT " + value).syntax()));
        var _ = planForValue.apply(1);
        QueryPlan first = planForValue.apply(1);

        assertThat(planForValue.apply(1)).isSameAs(first);
        assertThat(planForValue.apply(2)).isNotEqualTo(first);
        assertThat(planner.plan("SELECT 0")).isNotEqualTo(first);
    }

    private void replaceVersion(String tableName) {
        catalog.tables = catalog.tables.stream()
                .map(table -> table.name().equals(tableName)
                        ? new TableSchema(tableName, "appended", table.columns(), 7, null)
                        : table)
                .toList();
    }

    @Test
    void cacheEvictsTheLeastRecentlyUsedPlan() {
        QueryPlanner small = new QueryPlanner(catalog, new Configuration(Map.of("planner.cache_size", "2")));
        small.plan("SELECT 1");
        small.plan("SELECT 2");
        small.plan("SELECT 3");
        QueryPlan first = small.plan("SELECT 1");
        QueryPlan second = small.plan("SELECT 2");
        small.plan("SELECT 1");
        small.plan("SELECT 3");

        assertThat(small.plan("SELECT 1")).isSameAs(first);
        assertThat(small.plan("SELECT 2")).isNotSameAs(second);
    }

    @Test
    void aQueryIsBoundToTheCurrentVersionOfItsTable() {
        planner.plan("SELECT sale_id FROM sales");
        replaceVersion("sales");

        assertThat(planner.plan("SELECT sale_id FROM sales")
                        .fragments()
                        .getFirst()
                        .getSource())
                .hasFieldOrPropertyWithValue("tableVersion", "appended");
    }

    @Test
    void queriesThatDifferInListsKeepTheirOwnMembersAndErrors() {
        String template = "SELECT store_id IN (%s) FROM store GROUP BY store_id IN (%s)";
        planner.plan(template.formatted("1, 2", "1, 2"));

        assertThat(PlanPrinter.print(planner.plan(template.formatted("3, 5, 9", "3, 5, 9"))))
                .contains("3, 5, 9");
        assertThatThrownBy(() -> planner.plan(template.formatted("1, 2", "1, 3")))
                .hasMessageContaining("not being grouped");
        assertThatThrownBy(() -> planner.plan("SELECT ROW(1) IN (2, 1)")).hasMessageContaining("compared with a row");
    }

    @Test
    void queriesThatDifferInLiteralsKeepTheirOwnValuesAndErrors() {
        String template = "SELECT store_id + %s FROM store WHERE region = '%s' AND store_id > %s GROUP BY store_id + 1";
        planner.plan(template.formatted("1", "a", "2"));

        assertThat(PlanPrinter.print(planner.plan(template.formatted("1", "b", "2.5"))))
                .contains("(store_id > 2.5) AND (region = 'b')");
        assertThatThrownBy(() -> planner.plan(template.formatted("3", "a", "2")))
                .hasMessageContaining("not being grouped");
        assertThatThrownBy(() -> planner.plan("\n" + template.formatted("1", "a", "'x'")))
                .hasMessageContaining("At line 2, column 64");
    }

    @Test
    void planThatReadsTheClockIsNotCached() {
        assertThat(planner.plan("SELECT current_date")).isNotSameAs(planner.plan("SELECT current_date"));
    }

    @Test
    void concurrentPlanningGivesTheSequentialPlans() {
        List<String> queries = IntStream.range(0, 8)
                .boxed()
                .flatMap(WarmUpWorkload::generateQueries)
                .toList();
        QueryPlanner concurrent = new QueryPlanner(new WarmUpWorkload(), Configuration.DEFAULTS);
        QueryPlanner sequential = new QueryPlanner(new WarmUpWorkload(), Configuration.DEFAULTS);

        assertThat(queries.parallelStream().map(concurrent::plan).toList())
                .isEqualTo(queries.stream().map(sequential::plan).toList());
    }

    @Test
    void tableThatCouldNotBeImportedIsReportedAsCorrupt() {
        catalog.tables = List.of(new TableSchema("broken", "v1", List.of(), 0, null, "broken/0.parquet has no footer"));

        assertThatThrownBy(() -> planner.plan("SELECT x FROM broken"))
                .hasMessage("broken/0.parquet has no footer")
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT));
    }

    @Test
    void metadataStatementsReturnConstantRows() {
        assertThat(listRows("SHOW TABLES")).contains("customer_profile 20000000 customer_id", "store 1000 null");
        assertThat(listRows("DESC public.events")).startsWith("UserId BIGINT");
        assertThat(listRows("describe EVENTS;")).startsWith("UserId BIGINT").endsWith("tags UNSUPPORTED");
        assertThat(listRows("EXPLAIN SELECT region FROM store WHERE store_id = 1"))
                .containsExactly(
                        "Fragment 0 SOURCE estimated_input_rows=1",
                        "  Scan store[region] filter=(store_id = 1)",
                        "  Gather",
                        "Fragment 1 ROOT estimated_input_rows=1",
                        "  RemoteSource fragments=[0]",
                        "  Result [region VARCHAR]");
    }

    private List<String> listRows(String sql) {
        return ((PlanNode.Values) planner.plan(sql).getRoot().root())
                .rows().stream()
                        .map(row -> row.stream().map(Literal::text).collect(Collectors.joining(" ")))
                        .toList();
    }
}
