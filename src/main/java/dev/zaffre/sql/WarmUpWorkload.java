package dev.zaffre.sql;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.WriteStatement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Synthetic tables, and queries over them that exercise the common paths of the planner. */
final class WarmUpWorkload implements Catalog {
    static final QueryPlanner PLANNER = new QueryPlanner(new WarmUpWorkload(), Configuration.DEFAULTS);

    private static final MaterializedView VIEW = createView(
            "SELECT f.day, f.reference, d.label, sum(f.price) FROM history f JOIN dimension d ON f.reference = d.id GROUP BY 1, 2, 3");

    private static final List<String> TEMPLATES = List.of(
            "SELECT d.id, d.price, avg(f.price) FROM history f JOIN dimension d ON f.reference = d.id"
                    + " WHERE f.day >= DATE '2020-06-01' AND d.label = 'x#' GROUP BY 1, 2 ORDER BY 3 LIMIT 10",
            "SELECT d.label, count(*) AS n, sum(f.price - f.id * d.price) AS total FROM fact f JOIN dimension d ON f.reference = d.id"
                    + " WHERE f.day BETWEEN DATE '2020-01-01' AND DATE '2020-02-01' AND d.price > # GROUP BY d.label ORDER BY total DESC, 1",
            "SELECT d.id, d.label, avg(f.price) AS mean FROM dimension d, fact f WHERE f.reference = d.id AND d.label <> 'x#'"
                    + " GROUP BY d.id, d.label ORDER BY mean DESC LIMIT 10",
            "SELECT f.id, d.label, r.label FROM fact f JOIN dimension d ON f.reference = d.id LEFT JOIN remote r ON f.id = r.id"
                    + " WHERE f.day = '2020-01-01' AND f.reference = # ORDER BY f.price DESC, f.id LIMIT 100",
            "SELECT f.reference, r.label, sum(f.price) FROM fact f JOIN remote r ON f.reference = r.id WHERE r.label LIKE '%#%'"
                    + " GROUP BY 1, 2 ORDER BY 3 LIMIT 50000",
            "SELECT id, price::text, CASE WHEN id IN (1, #) THEN 'a' END FROM fact WHERE day < DATE '2020-01-01' + INTERVAL '# days' ORDER BY price",
            "WITH w AS (SELECT * FROM fact) SELECT date_trunc('month', day), count(DISTINCT label) FROM w"
                    + " WHERE EXISTS (SELECT 1 FROM dimension d WHERE d.id = w.reference) AND price > (SELECT max(price) - # FROM dimension) GROUP BY 1");

    private final List<TableSchema> tables = List.of(
            createTable("fact", 100_000_000, null),
            createTable("history", 100_000_000, null),
            createTable("dimension", 1_000_000, null),
            createTable("remote", 1_000_000, "id"));

    static Stream<String> generateQueries(int round) {
        return TEMPLATES.stream().map(template -> template.replace("#", Integer.toString(round)));
    }

    private static MaterializedView createView(String query) {
        SqlStatement statement = new SqlStatement("CREATE MATERIALIZED VIEW summary AS " + query);
        ViewDefinition definition = new ViewPlanner(PLANNER)
                .defineView(
                        (WriteStatement.CreateMaterializedView)
                                QueryPlanner.parseStatement(statement, /* isDescribed= */ false),
                        statement);
        List<TableSchema> sources = definition.sources().stream()
                .map(source ->
                        PLANNER.getCatalog().findTables(source.tableName()).getFirst())
                .toList();
        List<TableColumn> columns = definition.listStoredColumns().stream()
                .map(column -> new TableColumn(column.name(), column.type(), 100, 8, null, null))
                .toList();
        TableSchema uncoveredRows = new TableSchema(
                "history", "history/uncovered", sources.getFirst().columns(), 1_000, null);
        return new MaterializedView(
                "summary",
                definition,
                sources,
                new TableSchema("summary", "summary/valid", columns, 10_000_000, null),
                uncoveredRows);
    }

    private static TableSchema createTable(String name, long rowCount, @Nullable String lookupKey) {
        List<TableColumn> columns = List.of(
                new TableColumn("id", Type.BIGINT, rowCount, 8, null, null),
                new TableColumn("reference", Type.BIGINT, 1_000_000, 8, null, null),
                new TableColumn("label", Type.VARCHAR, 100, 12, null, null),
                new TableColumn("price", Type.decimal(12, 2), 10_000, 8, null, null),
                new TableColumn(
                        "day",
                        Type.DATE,
                        366,
                        4,
                        new Literal(Type.DATE, "2020-01-01"),
                        new Literal(Type.DATE, "2020-12-31")));
        return new TableSchema(name, name, columns, rowCount, lookupKey);
    }

    @Override
    public List<TableSchema> listTables() {
        return tables;
    }

    @Override
    public List<MaterializedView> listViews(TableSchema table) {
        return table.name().equals("history") ? List.of(VIEW) : List.of();
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return columnNames.contains("id");
    }
}
