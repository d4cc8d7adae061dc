package dev.zaffre.sql;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.plan.access.Principal;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.WriteStatement;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link RetailCatalog} with materialized views. */
final class ViewCatalog implements Catalog {
    final RetailCatalog tables = new RetailCatalog();
    final QueryPlanner planner = new QueryPlanner(this, Configuration.DEFAULTS);
    final Set<String> hiddenNames = new HashSet<>();
    boolean hasOverflows;
    int clusterVersion = ClusterVersions.SUPPORTED.newest();
    boolean hasCandidateUncoveredRows = true;

    private final Map<String, MaterializedView> viewsByName = new LinkedHashMap<>();

    ViewDefinition defineView(String nameAndQuery) {
        SqlStatement statement = new SqlStatement("CREATE MATERIALIZED VIEW " + nameAndQuery);
        return new ViewPlanner(planner)
                .defineView(
                        (WriteStatement.CreateMaterializedView) QueryPlanner.parseStatement(statement, false),
                        statement);
    }

    /** Adds a view with {@code rowCount} rows that covers its whole fact table. */
    void addView(String name, long rowCount, String query) {
        ViewDefinition definition = defineView(name + " AS " + query);
        List<TableSchema> sources = definition.sources().stream()
                .map(source -> tables.findTables(source.tableName()).getFirst())
                .toList();
        List<TableColumn> columns = definition.listStoredColumns().stream()
                .map(column -> sources.stream()
                        .flatMap(table -> table.columns().stream())
                        .filter(candidate -> candidate.name().equals(column.name())
                                && column.type().equals(candidate.type()))
                        .findFirst()
                        .orElse(RetailCatalog.createColumn(column.name(), column.type(), 0)))
                .toList();
        viewsByName.put(
                name,
                new MaterializedView(
                        name, definition, sources, new TableSchema(name, "v1/states", columns, rowCount, null), null));
    }

    void dropView(String name) {
        viewsByName.remove(name);
    }

    /** Makes {@code rowCount} rows of each view's fact table uncovered. */
    void setUncoveredRows(long rowCount) {
        viewsByName.replaceAll((name, view) -> {
            TableSchema fact = view.tables().getFirst();
            TableSchema uncovered = new TableSchema(fact.name(), "v1/uncovered", fact.columns(), rowCount, null);
            return new MaterializedView(name, view.definition(), view.tables(), view.states(), uncovered);
        });
    }

    String explain(SqlStatement statement) {
        SqlStatement explain = new SqlStatement("EXPLAIN " + statement.text()).withSession(statement.session());
        return ((PlanNode.Values) planner.plan(explain).getRoot().root())
                .rows().stream().map(row -> row.getFirst().text()).collect(Collectors.joining("\n"));
    }

    @Override
    public boolean supportsVersion(int version) {
        return clusterVersion >= version;
    }

    @Override
    public List<TableSchema> listTables() {
        Stream<TableSchema> views = viewsByName.values().stream()
                .map(view -> RetailCatalog.createTable(
                        view.name(),
                        view.states().rowCount(),
                        null,
                        view.definition().listOutputColumns().stream()
                                .map(column -> RetailCatalog.createColumn(column.name(), column.type(), 0))
                                .toArray(TableColumn[]::new)));
        return Stream.concat(tables.listTables().stream(), views).toList();
    }

    @Override
    public Authorizer getAuthorizer() {
        return new Authorizer(new Principal("reader", false, Set.of()), new AccessRules() {
            @Override
            public String findOwner(Securable object) {
                return hiddenNames.contains(object.name()) ? null : "reader";
            }
        });
    }

    @Override
    public List<MaterializedView> listViews(TableSchema table) {
        return viewsByName.values().stream()
                .filter(view -> view.definition().getFactTableName().equals(table.name()))
                .toList();
    }

    @Override
    public MaterializedView findView(String name) {
        return viewsByName.get(name);
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return scan.tableName().equals("sales") ? tables.countCandidateRows(scan) : Long.MAX_VALUE;
    }

    @Override
    public boolean hasCandidateRows(PlanNode.Scan scan) {
        return scan.tableVersion().endsWith("uncovered")
                ? hasCandidateUncoveredRows
                : hasOverflows
                        || scan.columns().stream()
                                .noneMatch(column -> column.name().startsWith("overflow"));
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return tables.isUniqueKey(table, columnNames);
    }

    @Override
    public int getWorkerCount() {
        return tables.getWorkerCount();
    }
}
