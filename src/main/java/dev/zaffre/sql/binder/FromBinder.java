package dev.zaffre.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.RelationName;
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
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.binder.Names.Matching;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.view.ViewRelations;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
            source = new JoinBinder(this).bindAfterComma(source, item);
        }
        return source;
    }

    Source bindItem(FromItem item) {
        return switch (item) {
            case NamedTable table ->
                nameTable(bindNamedTable(table.name()), table.name().parts().getLast(), table.alias());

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
        WithDefinition definition = name.findQualifier() == null ? findWithQuery(name) : null;
        if (definition != null) {
            return new QueryBinder(context).bindWithQuery(definition);
        }
        TableSchema table = context.relations.findTable(name);
        SystemCatalog.ConstantTable systemTable =
                table == null ? context.systemCatalog.findRelation(name.findQualifier(), name.getSimpleName()) : null;
        if (systemTable != null) {
            return bindConstantTable(systemTable);
        }
        if (table == null) {
            throw TableResolver.createUnknownTableError(name);
        }
        TableResolver.requireReadable(table);
        context.relations.addName(name, table);
        QueryResult rows = context.access.requireRead(
                Securable.ofTable(table),
                context.randomSeeds.bindReference(name.position(), () -> bindRelation(name, table)));
        List<Column> boundColumns = context.relations.findBoundColumns(name);
        return boundColumns == null ? rows : selectBoundColumns(rows, boundColumns, table.name());
    }

    private QueryResult bindRelation(QualifiedName reference, TableSchema table) {
        Securable object = Securable.ofTable(table);
        if (PlainView.isView(table)) {
            return context.access.bindAsOwner(object, () -> bindPlainView(reference, table.name()));
        }
        MaterializedView view = context.catalog.findView(table.name());
        return view == null ? bindScan(table) : context.access.bindAsOwner(object, () -> bindMaterializedView(view));
    }

    /**
     * Returns the columns that the relation {@code key} had when the enclosing view was created, in their order of that time. One that a
     * replacement has removed fails only if its values are read.
     */
    private QueryResult selectBoundColumns(QueryResult table, List<Column> boundColumns, String key) {
        List<String> names = Lists.transform(boundColumns, Column::name);
        if (names.equals(table.names())) {
            return table;
        }
        Map<String, ColumnReference> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Streams.forEachPair(table.names().stream(), table.rows().fields().stream(), fieldsByName::put);
        Projection projection = new Projection(context.columns, table.rows().relation());
        List<ColumnReference> fields = new ArrayList<>();
        for (Column column : boundColumns) {
            int index = table.names().indexOf(column.name());
            Expression value = index >= 0 ? table.rows().fields().get(index) : fieldsByName.get(column.name());
            fields.add(projection.assign(
                    value != null
                            ? value
                            : Scalars.raise(
                                    column.type(),
                                    ErrorCode.INVALID_SQL,
                                    "A view reads column %s, which %s no longer has. Create the view again"
                                            .formatted(column.name(), RelationName.formatKey(key)))));
        }
        return new QueryResult(new BoundRelation(projection.extend(table.rows().relation()), fields), names);
    }

    private QueryResult bindMaterializedView(MaterializedView view) {
        context.access.requireSources(view);
        view.tables().forEach(TableResolver::requireReadable);
        view.tables().forEach(context.relations::addTable);
        // The definition's own aggregation is then answered from the view's states, like any other.
        ViewRelations.Rows rows =
                new ViewRelations(view.definition(), context.columns).createOutputRows(view.tables(), context.zone);
        return new QueryResult(
                new BoundRelation(rows.relation(), rows.outputs()),
                view.definition().listOutputColumns().stream().map(Column::name).toList());
    }

    /** In a view that cluster version 10 created, {@code *} may stand for more columns than the view has. */
    private QueryResult bindPlainView(QualifiedName reference, String key) {
        PlainView view = requireNonNull(context.catalog.findPlainView(key));
        Query query = context.derivedQueries.computeIfAbsent(
                reference, _ -> (Query) Parser.parseStatement(view.queryText()).syntax());
        String literalZone = view.binding().literalZone();
        String literalTime = view.binding().literalTime();
        QueryResult result = context.functions.withLiteralContext(
                literalZone == null ? context.zone : ZoneId.of(literalZone),
                literalTime == null ? null : Instant.parse(literalTime),
                () -> context.relations.bindInside(
                        view.binding(), () -> new QueryBinder(context).bind(query, Scope.createRoot())));
        List<String> sourceNames = Lists.transform(view.columns(), PlainView.ViewColumn::sourceName);
        List<ColumnReference> fields = result.rows().fields();
        if (!sourceNames.equals(result.names())) {
            for (String name : sourceNames) {
                if (Collections.frequency(result.names(), name) != 1) {
                    throw new ZaffreException(
                            ErrorCode.INVALID_SQL,
                            "The query of view %s no longer has one column named %s. Create the view again"
                                    .formatted(RelationName.formatKey(key), name));
                }
            }
            fields = sourceNames.stream()
                    .map(result.names()::indexOf)
                    .map(fields::get)
                    .toList();
        }
        return new QueryResult(
                new BoundRelation(result.rows().relation(), fields),
                Lists.transform(view.columns(), PlainView.ViewColumn::name));
    }

    private QueryResult bindScan(TableSchema table) {
        context.relations.addTable(table);
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        table.columns().forEach(column -> scanColumns.put(context.columns.create(table, column), column));
        return new QueryResult(
                new BoundRelation(new Scan(table, scanColumns, List.of()), List.copyOf(scanColumns.keySet())),
                table.columns().stream().map(TableColumn::name).toList());
    }

    private @Nullable WithDefinition findWithQuery(QualifiedName name) {
        WithDefinition exactMatch = scope.findWithQuery(name.getSimpleName(), Matching.EXACT);
        if (exactMatch != null) {
            return exactMatch;
        }
        WithDefinition match = scope.findWithQuery(name.getSimpleName(), Matching.IGNORING_CASE);
        TableSchema table = match == null ? null : context.relations.findTable(name);
        return table != null && RelationName.parseKey(table.name()).simpleName().equals(name.getSimpleName())
                ? null
                : match;
    }

    private QueryResult bindFunction(TableFunction function) {
        SystemCatalog.ConstantTable systemTable = function.call().arguments().isEmpty()
                ? context.systemCatalog.findFunctionRows(FunctionNames.getName(function.call()))
                : null;
        return systemTable != null
                ? bindConstantTable(systemTable)
                : new SetCalls(
                                context,
                                new ComputedValues(scope.createChild(Namespace.EMPTY)),
                                context.createSingleRow())
                        .bindTableFunction(function, List.of(), /* isAlone= */ true);
    }

    private QueryResult bindConstantTable(SystemCatalog.ConstantTable table) {
        context.hasReadSystemCatalog = true;
        List<ColumnReference> fields = table.columns().stream()
                .map(column -> context.columns.create(column.type()))
                .toList();
        BitSet groupIndexes = new BitSet();
        groupIndexes.set(0, table.rows().getGroupCount());
        return new QueryResult(
                new BoundRelation(new Relation.Generated(table.rows(), fields, null, groupIndexes), fields),
                table.columns().stream().map(Column::name).toList());
    }
}
