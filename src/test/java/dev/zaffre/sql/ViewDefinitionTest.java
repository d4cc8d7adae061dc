package dev.zaffre.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.binder.SystemCatalog;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.system.PostgresCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewDefinitionTest {
    private static final String MONTHLY_QUERY = """
            SELECT date_trunc('month', s.sale_date) AS month, p.product_id, t.region, count(*) AS sale_count,
                avg(s.amount - s.quantity * p.unit_cost) AS margin, max(s.amount) AS largest
            FROM product p JOIN sales s ON s.product_id = p.product_id LEFT JOIN store t ON s.store_id = t.store_id
            WHERE s.channel IN ('web', 'app') GROUP BY 1, 2, 3 HAVING count(*) > 1""";

    private final ViewCatalog catalog = new ViewCatalog();

    @Test
    void storedColumnsAreTheKeysAndTheMergeableStates() {
        ViewDefinition definition = catalog.defineView("v AS " + MONTHLY_QUERY);
        assertThat(definition.getColumnsByTable().keySet()).containsExactly("sales", "product", "store");
        assertThat(definition.listStoredColumns())
                .map(column -> column.name() + " " + column.type())
                .containsExactly(
                        "month DATE",
                        "product_id BIGINT",
                        "region VARCHAR",
                        "sale_count BIGINT",
                        "sum_1 DECIMAL(18,2)",
                        "null_count_1 BIGINT",
                        "largest DECIMAL(12,2)",
                        "overflow_1 DECIMAL(38,2)");
        assertThat(definition.listOutputColumns())
                .isEqualTo(catalog.planner.describe(MONTHLY_QUERY).columns());
        assertThat(definition.keys())
                .map(definition::findFactColumn)
                .containsExactly(
                        new ViewDefinition.FactColumn("sale_date", "month"),
                        new ViewDefinition.FactColumn("product_id", null),
                        null);
    }

    @Test
    void maintenancePlansEmitTheStoredColumns() {
        catalog.addView("v", 100, MONTHLY_QUERY);
        MaterializedView view = catalog.findView("v");
        ViewPlanner planner = new ViewPlanner(catalog.planner);
        QueryPlan states =
                planner.planViewStates(view.definition(), view.tables().getFirst());
        assertThat(states.columns()).isEqualTo(view.definition().listStoredColumns());
        assertThat(states.collectTableNames()).containsOnly("sales", "product", "store");
        assertThat(planner.planViewMerge(view.definition(), view.states()).columns())
                .isEqualTo(states.columns());
        assertThat(planner.rebindView(view.definition(), view.tables())).isEqualTo(view.definition());
    }

    /** Cluster version 10 stored no binding. {@code quantity} stands for a column that was widened, and {@code store.channel} was added. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT region, sum(quantity) FROM sales NATURAL JOIN store GROUP BY 1",
                "SELECT channel, sum(quantity) FROM sales JOIN store USING (store_id) GROUP BY 1",
                "SELECT region, sum(c) FROM (SELECT sale_id, store_id, quantity FROM sales) s (a, b, c) JOIN store ON b = store_id GROUP BY 1"
            })
    void definitionWithoutABindingKeepsItsMeaningWhenAColumnIsWidened(String query) {
        ViewDefinition stored = catalog.defineView("v AS " + query).withBinding(null);
        List<TableSchema> tables = Stream.of("sales", "store")
                .map(name -> catalog.findTables(name).getFirst())
                .toList();
        TableSchema sales = setColumn(tables.getFirst(), "quantity", Type.DOUBLE);
        TableSchema store = setColumn(tables.getLast(), "channel", Type.VARCHAR);
        QueryPlanner planner =
                new QueryPlanner(new ViewPlanner.SourceCatalog(List.of(sales, store)), Configuration.DEFAULTS);

        ViewDefinition rebound = new ViewPlanner(planner).rebindView(stored, List.of(sales, store));

        assertThat(rebound.filters()).hasSameSizeAs(stored.filters());
        assertThat(rebound.getColumnsByTable().get("store"))
                .isEqualTo(stored.getColumnsByTable().get("store"));
        assertThat(rebound.listOutputColumns().getLast().type()).isEqualTo(Type.DOUBLE);
        assertThat(rebound.binding()).isNull();
    }

    @Test
    void anEarlierFormOfAFunctionIsBoundAgainWhenAColumnIsWidened() {
        ViewDefinition current = catalog.defineView(
                        "v AS SELECT channel ~ '[[:punct:]]' AS k, sum(quantity) FROM sales GROUP BY 1")
                .withBinding(null);
        ViewDefinition stored = Json.parseText(Json.formatText(current).replace("(?u)", ""), ViewDefinition.class);
        assertThat(stored).isNotEqualTo(current);
        List<TableSchema> widened =
                List.of(setColumn(catalog.findTables("sales").getFirst(), "quantity", Type.DOUBLE));
        QueryPlanner planner = new QueryPlanner(new ViewPlanner.SourceCatalog(widened), Configuration.DEFAULTS);

        ViewDefinition rebound = new ViewPlanner(planner).rebindView(stored, widened);

        assertThat(rebound.keys()).isEqualTo(current.keys());
        assertThat(rebound.listOutputColumns().getLast().type()).isEqualTo(Type.DOUBLE);
    }

    @Test
    void definitionWithoutABindingDoesNotSwapColumnsThatAReplacementHasReordered() {
        assertThat(rebindReorderedView("SELECT channel, sum(quantity) FROM sales GROUP BY 1")
                        .listOutputColumns())
                .map(Column::type)
                .containsExactly(Type.VARCHAR, Type.DOUBLE);
        assertThatThrownBy(() -> rebindReorderedView("SELECT a, max(b) FROM sales s (a, b) GROUP BY 1"))
                .hasMessageContaining("no longer means what it did");
    }

    /** The first two columns of {@code sales} are swapped, as are {@code channel} and {@code quantity}, which is then widened. */
    private ViewDefinition rebindReorderedView(String query) {
        ViewDefinition stored = catalog.defineView("v AS " + query).withBinding(null);
        TableSchema sales = catalog.findTables("sales").getFirst();
        List<TableSchema.TableColumn> columns = new ArrayList<>(sales.columns());
        List<String> names =
                sales.columns().stream().map(TableSchema.TableColumn::name).toList();
        Collections.swap(columns, 0, 1);
        Collections.swap(columns, names.indexOf("channel"), names.indexOf("quantity"));
        TableSchema reordered = new TableSchema(sales.name(), "reordered", columns, sales.rowCount(), null);
        Catalog widened = new ViewPlanner.SourceCatalog(List.of(setColumn(reordered, "quantity", Type.DOUBLE)));
        return new ViewPlanner(new QueryPlanner(widened, Configuration.DEFAULTS))
                .rebindView(stored, List.of(reordered));
    }

    @Test
    void aBindingHasOnlyTheColumnsThatItsQueryNeeds() {
        assertThat(listBoundNames("SELECT channel, sum(quantity) FROM (SELECT * FROM sales) s GROUP BY 1"))
                .containsExactlyInAnyOrder("channel", "quantity");
        assertThat(listBoundNames("SELECT b, count(*) FROM sales s (a, b) GROUP BY 1"))
                .hasSameSizeAs(catalog.findTables("sales").getFirst().columns());
    }

    private Stream<String> listBoundNames(String query) {
        return requireNonNull(catalog.defineView("v AS " + query).binding()).columnsByName().values().stream()
                .flatMap(List::stream)
                .map(Column::name);
    }

    private static TableSchema setColumn(TableSchema table, String name, Type type) {
        Map<String, TableSchema.TableColumn> columns =
                new LinkedHashMap<>(Maps.uniqueIndex(table.columns(), TableSchema.TableColumn::name));
        columns.put(name, RetailCatalog.createColumn(name, type, 0));
        return new TableSchema(table.name(), "changed", List.copyOf(columns.values()), table.rowCount(), null);
    }

    /** The names of the records, their components and the functions are a stored format. */
    @Test
    void storedDefinitionKeepsItsMeaning() throws IOException {
        String stored = Files.readString(Path.of("src/test/resources/views/definition.json"));
        assertThat(Json.parseText(stored, ViewDefinition.class))
                .isEqualTo(catalog.defineView("v AS " + MONTHLY_QUERY).withBinding(null));
    }

    @Test
    void viewsAreInTheSystemCatalogs() {
        catalog.addView("monthly", 100, MONTHLY_QUERY);
        PostgresCatalog system = new PostgresCatalog(catalog, Session.createDefault());
        Function<String, List<List<String>>> findRows = name -> {
            SystemCatalog.ConstantTable table = system.findRelation("pg_catalog", name);
            return IntStream.range(0, table.rows().getGroupCount())
                    .boxed()
                    .flatMap(table.rows()::streamRows)
                    .map(row -> IntStream.range(0, table.columns().size())
                            .mapToObj(row)
                            .map(Literal::text)
                            .toList())
                    .filter(row -> row.contains("monthly"))
                    .toList();
        };
        assertThat(findRows.apply("pg_class").getFirst()).contains("m");
        assertThat(findRows.apply("pg_matviews").getFirst()).contains(MONTHLY_QUERY);
        assertThat(findRows.apply("pg_tables")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            no GROUP BY or aggregate        | SELECT sale_id FROM sales
            lookup table 'customer_profile' | SELECT segment, count(*) FROM sales JOIN customer_profile USING (customer_id) GROUP BY 1
            reads the time                  | SELECT count(*) FROM sales WHERE sale_date > current_date - 7
            a random value                  | SELECT sum(amount * random()) FROM sales
            the session                     | SELECT count(*) FROM sales WHERE channel = current_user
            time zone                       | SELECT (sale_time AT TIME ZONE 'UTC')::date, count(*) FROM sales GROUP BY 1
            time zone                       | SELECT count(*) FROM sales WHERE sale_time > TIMESTAMPTZ '2026-01-01 12:00+00'
            a DISTINCT aggregate            | SELECT channel, count(DISTINCT customer_id) FROM sales GROUP BY 1
            LIMIT                           | SELECT channel, count(*) FROM sales GROUP BY 1 ORDER BY 2 LIMIT 3
            window function                 | SELECT channel, rank() OVER (ORDER BY count(*)) FROM sales GROUP BY 1
            grouping sets                   | SELECT channel, count(*) FROM sales GROUP BY ROLLUP (1)
            a FULL JOIN                     | SELECT region, count(*) FROM sales FULL JOIN store USING (store_id) GROUP BY 1
            a subquery                      | SELECT count(*) FROM sales WHERE store_id IN (SELECT store_id FROM store)
            with itself                     | SELECT count(*) FROM sales a JOIN sales b USING (sale_id)
            """)
    void definitionThatCannotBeMaintainedIsRefused(String reason, String query) {
        assertThatThrownBy(() -> catalog.defineView("v AS " + query))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNSUPPORTED))
                .hasMessageContaining(reason);
    }

    @Test
    void columnNamesMustBeDistinct() {
        assertThatThrownBy(() -> catalog.defineView("v AS SELECT sum(amount), sum(quantity) FROM sales"))
                .hasMessageContaining("Column 'sum' is specified more than once");
        assertThat(catalog.defineView("v (revenue) AS SELECT sum(amount), sum(quantity) FROM sales")
                        .listOutputColumns())
                .map(Column::name)
                .containsExactly("revenue", "sum");
    }
}
