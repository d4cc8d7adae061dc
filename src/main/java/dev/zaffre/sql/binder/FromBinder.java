package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.Alias;
import dev.zaffre.sql.ast.FromItem.DerivedTable;
import dev.zaffre.sql.ast.FromItem.JoinedTable;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.FromItem.TableFunction;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.binder.Names.Matching;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds a FROM clause.
 *
 * @param scope that of the enclosing query
 * @param countedTables the name of each table whose rows the query counts with {@code count(name.*)}
 */
record FromBinder(BindContext context, Scope scope, List<String> countedTables) {
    /** The rows of some items of FROM, and their names. */
    record Source(BoundRelation rows, Namespace names) {
        Source removeOrder() {
            return new Source(rows.removeOrder(), names);
        }
    }

    Source bindClause(List<FromItem> items) {
        if (items.isEmpty()) {
            return new Source(context.createSingleRow(), Namespace.EMPTY);
        }
        Source source = bindItem(items.getFirst());
        for (FromItem item : items.subList(1, items.size())) {
            source = new JoinBinder(this).bindAfterComma(source.removeOrder(), item);
        }
        return source;
    }

    Source bindItem(FromItem item) {
        return switch (item) {
            case NamedTable table ->
                nameTable(bindNamedTable(table.name()), table.name().parts().getLast(), table.alias());
            case DerivedTable table
            when table.isLateral() -> throw createUnsupportedError(item.position(), "LATERAL is not supported");
            case DerivedTable table ->
                nameTable(new QueryBinder(context).bind(table.query(), scope), null, table.alias());
            case TableFunction function ->
                nameTable(bindFunction(function), function.call().name().parts().getLast(), function.alias());
            case JoinedTable join -> {
                Source source = new JoinBinder(this).bindJoin(join);
                yield join.alias() == null ? source : nameTable(selectFields(source), null, join.alias());
            }
        };
    }

    /** Gives {@code table} the name of {@code alias}, or else {@code ownName}, or else none. */
    Source nameTable(QueryResult table, @Nullable Identifier ownName, @Nullable Alias alias) {
        List<String> names = (alias == null ? table : table.renameColumns(alias.columnNames())).names();
        BoundRelation rows = table.rows();
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            fields.add(new Field(names.get(index), rows.fields().get(index), context.columns));
        }
        Identifier name = alias == null ? ownName : alias.name();
        if (name == null) {
            return new Source(rows, new Namespace(List.of(), fields));
        }
        Field rowMarker = null;
        if (countedTables.stream().anyMatch(name.text()::equalsIgnoreCase)) {
            ColumnReference column = context.columns.create(Scalars.TRUE);
            rows = rows.withRelation(new Extend(rows.relation(), Map.of(column, Scalars.TRUE)));
            rowMarker = new Field(name + ".*", column, context.columns);
        }
        return new Source(
                rows,
                new Namespace(List.of(new Namespace.Table(name.text(), alias == null, fields, rowMarker)), fields));
    }

    private QueryResult selectFields(Source source) {
        List<Field> fields = source.names().fields();
        Projection projection = new Projection(context.columns, source.rows().relation());
        List<ColumnReference> columns =
                fields.stream().map(field -> projection.assign(field.value)).toList();
        return new QueryResult(
                new BoundRelation(projection.extend(source.rows().relation()), columns),
                fields.stream().map(field -> field.name).toList());
    }

    private QueryResult bindNamedTable(QualifiedName name) {
        WithDefinition definition = name.findQualifier() == null ? findWithQuery(name.getSimpleName()) : null;
        if (definition != null) {
            return new QueryBinder(context).bindWithQuery(definition);
        }
        SystemCatalog.ConstantTable systemTable = TableResolver.findTable(context.catalog, name) == null
                ? context.systemCatalog.findRelation(name.findQualifier(), name.getSimpleName())
                : null;
        if (systemTable != null) {
            context.hasReadSystemCatalog = true;
            List<ColumnReference> fields = systemTable.columns().stream()
                    .map(column -> context.columns.create(column.type()))
                    .toList();
            return new QueryResult(
                    new BoundRelation(new Relation.Values(fields, systemTable.rows()), fields),
                    systemTable.columns().stream().map(Column::name).toList());
        }
        TableSchema table = TableResolver.resolveTable(context.catalog, name);
        MaterializedView view = context.catalog.findView(table.name());
        Securable object = Securable.ofTable(table);
        return context.access.requireRead(
                object,
                view == null ? bindScan(table) : context.access.bindAsOwner(object, () -> bindMaterializedView(view)));
    }

    private QueryResult bindMaterializedView(MaterializedView view) {
        context.access.requireSources(view);
        view.tables().forEach(TableResolver::requireReadable);
        // The definition's own aggregation is then answered from the view's states, like any other.
        ViewRelations.Rows rows =
                new ViewRelations(view.definition(), context.columns).createOutputRows(view.tables(), context.zone);
        return new QueryResult(
                new BoundRelation(rows.relation(), rows.outputs()),
                view.definition().listOutputColumns().stream().map(Column::name).toList());
    }

    private QueryResult bindScan(TableSchema table) {
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        table.columns().forEach(column -> scanColumns.put(context.columns.create(table, column), column));
        return new QueryResult(
                new BoundRelation(new Scan(table, scanColumns, List.of()), List.copyOf(scanColumns.keySet())),
                table.columns().stream().map(TableColumn::name).toList());
    }

    private @Nullable WithDefinition findWithQuery(String name) {
        WithDefinition exactMatch = scope.findWithQuery(name, Matching.EXACT);
        return exactMatch != null
                        || !Matching.EXACT
                                .select(context.catalog.findTables(name), TableSchema::name, name)
                                .isEmpty()
                ? exactMatch
                : scope.findWithQuery(name, Matching.IGNORING_CASE);
    }

    private QueryResult bindFunction(TableFunction function) {
        String name = FunctionNames.getName(function.call());
        if (!name.equals(SeriesRows.FUNCTION_NAME) || function.hasOrdinality()) {
            throw createUnsupportedError(
                    function.position(),
                    function.hasOrdinality()
                            ? "WITH ORDINALITY is not supported"
                            : "Table functions other than generate_series are not supported");
        }
        List<Expression> arguments = new ExpressionBinder(
                        context, scope.createChild(Namespace.EMPTY), context.createSingleRow())
                .bindAll(function.call().arguments());
        BoundRelation rows = locateErrors(
                function.position(), () -> SeriesRows.create(context, context.functions.bindSeries(arguments)));
        Alias alias = function.alias();
        return new QueryResult(rows, List.of(alias == null ? name : alias.name().text()));
    }
}
