package dev.zaffre.sql.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.PredicatePlanner;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.sql.ast.WriteStatement.Assignment;
import dev.zaffre.sql.binder.FunctionNames;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.logical.Relations;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Plans one UPDATE, or a DELETE as one without assignments. Rows have no identity, so it selects them by their values. */
final class RowChangePlanner {
    private final NamedTable target;
    private final TableSchema table;
    private final List<Column> storedColumns;
    private final List<Column> assignedColumns;
    private final List<SqlExpression> values;
    private final List<FromItem> sources;
    private final SqlExpression condition;

    RowChangePlanner(
            NamedTable target,
            List<Assignment> assignments,
            List<FromItem> sources,
            @Nullable SqlExpression where,
            TableResolver resolver) {
        this.target = target;
        this.sources = sources;
        table = TargetColumns.resolveTable(resolver, target.name());
        storedColumns = TargetColumns.listStoredColumns(table.columns());
        assignedColumns = TargetColumns.select(
                        table, Lists.transform(assignments, Assignment::column), 0, target.position())
                .columns();
        values = Streams.zip(
                        assignments.stream(),
                        assignedColumns.stream(),
                        (assignment, column) -> TargetColumns.castValue(assignment.value(), column.type()))
                .toList();
        values.forEach(RowChangePlanner::refuseAggregates);
        condition = requireNonNullElse(where, new SqlExpression.BooleanLiteral(target.position(), true));
    }

    /** Returns the query that reads what the statement names, and has its parameters. */
    Query createSourceQuery() {
        return createQuery(
                List.of(),
                values.isEmpty() ? List.of(new SqlExpression.NumberLiteral(target.position(), "1")) : values);
    }

    WritePlan.RowChange planChange(QueryPlanner planner, SqlStatement statement) {
        List<Object> parts = List.of(values, condition);
        if (!sources.isEmpty()
                || !SyntaxTrees.findNodes(parts, ColumnName.class).isEmpty()
                || hasSubquery(parts)) {
            // It checks the privileges. The other queries also read the columns that the statement only copies.
            var _ = planner.bindQuery(createSourceQuery(), statement);
        }
        QueryPlanner internal = planner.createInternalPlanner(Map.of());
        if (!sources.isEmpty() || hasSubquery(condition) || isRandom(condition)) {
            return planKeyedChange(internal, statement);
        }
        PlanNode.Scan filter;
        try {
            filter = PredicatePlanner.planPredicate(table, target, condition, statement)
                    .orElse(null);
        } catch (ZaffreException e) {
            // Some conditions on one row, such as a long list, become joins.
            if (e.getCode() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            return planKeyedChange(internal, statement);
        }
        return values.isEmpty()
                ? new WritePlan.Deletion(table.name(), filter)
                : planFilteredUpdate(filter, internal, statement);
    }

    private WritePlan.RowChange planFilteredUpdate(
            PlanNode.@Nullable Scan filter, QueryPlanner planner, SqlStatement statement) {
        List<SqlExpression> items = storedColumns.stream()
                .map(column -> assignedColumns.contains(column)
                        ? values.get(assignedColumns.indexOf(column))
                        : createColumnName(column))
                .toList();
        QueryPlanner.Planning planning = planner.planQuery(createQuery(List.of(), items), statement, _ -> {});
        return new WritePlan.FilteredUpdate(
                table.name(),
                filter,
                new TargetColumns(table, storedColumns).createRows(planning.plan(), statement.session()),
                hasSubquery(values) ? listReadTables(planning) : Set.of());
    }

    private WritePlan.RowChange planKeyedChange(QueryPlanner planner, SqlStatement statement) {
        List<Column> keys = selectKeyColumns(storedColumns, getName(target), List.of(values, condition));
        List<SqlExpression> keyValues = Lists.transform(keys, key -> createKeyValue(createColumnName(key), key));
        QueryPlanner.Planning planning =
                planner.planQuery(createQuery(keyValues, Relations.concatenate(keyValues, values)), statement, _ -> {});
        QueryPlan query = planning.plan();
        return new WritePlan.KeyedChange(
                table.name(),
                Lists.transform(keys, Column::name),
                Lists.transform(assignedColumns, Column::name),
                new WritePlan.NewRows(
                        query,
                        TargetColumns.convertValues(
                                query,
                                Relations.concatenate(
                                        Lists.transform(keys, RowChangePlanner::getKeyColumn), assignedColumns),
                                statement.session())),
                listReadTables(planning));
    }

    /** Returns a superset of those {@code storedColumns} of {@code targetName} that the expressions {@code parts} read, and at least one. */
    static List<Column> selectKeyColumns(List<Column> storedColumns, Identifier targetName, Object parts) {
        if (isRandom(parts)
                || SyntaxTrees.findNodes(parts, SqlExpression.Star.class).stream()
                        .anyMatch(star -> star.table() != null)) {
            return storedColumns;
        }
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (ColumnName column : SyntaxTrees.findNodes(parts, ColumnName.class)) {
            String qualifier = column.name().findQualifier();
            if (qualifier == null || qualifier.equalsIgnoreCase(targetName.text())) {
                names.add(column.name().getSimpleName());
            }
        }
        List<Column> keys = storedColumns.stream()
                .filter(column -> names.contains(column.name()))
                .toList();
        return keys.isEmpty() ? List.of(storedColumns.getFirst()) : keys;
    }

    /** Returns one row for each distinct value of {@code keys}, which start {@code items}, or each row if there are none. */
    private Query createQuery(List<SqlExpression> keys, List<SqlExpression> items) {
        boolean hasOnlyKeys = keys.size() == items.size();
        return new Query(new QueryBody.Select(
                target.position(),
                hasOnlyKeys,
                hasOnlyKeys ? List.of() : keys,
                items.stream().map(item -> new SelectItem(item, null)).toList(),
                Relations.concatenate(sources, List.of(target)),
                condition,
                null,
                null,
                List.of(),
                null));
    }

    /** Equal values may differ, as 0 and -0 or 1 day and 24 hours do. The key of such a type is its text. */
    static Column getKeyColumn(Column column) {
        return List.of(Type.REAL, Type.DOUBLE, Type.INTERVAL).contains(column.type())
                ? new Column(column.name(), Type.VARCHAR)
                : column;
    }

    static SqlExpression createKeyValue(SqlExpression value, Column column) {
        return getKeyColumn(column).equals(column) ? value : TargetColumns.castValue(value, Type.VARCHAR);
    }

    private SqlExpression createColumnName(Column column) {
        return new ColumnName(
                new QualifiedName(List.of(getName(target), new Identifier(target.position(), column.name()))));
    }

    static Identifier getName(NamedTable target) {
        return target.alias() == null
                ? target.name().parts().getLast()
                : target.alias().name();
    }

    static Set<String> listReadTables(QueryPlanner.Planning planning) {
        return Set.copyOf(requireNonNull(planning.bound()).relations().getStoredTableKeys());
    }

    private static boolean hasSubquery(Object syntax) {
        return !SyntaxTrees.findNodes(syntax, Query.class).isEmpty();
    }

    private static boolean isRandom(Object syntax) {
        return SyntaxTrees.findNodes(syntax, FunctionCall.class).stream()
                .anyMatch(call -> call.name().getSimpleName().equalsIgnoreCase("random"));
    }

    static void refuseAggregates(SqlExpression value) {
        if (value instanceof FunctionCall call && (call.window() != null || FunctionNames.isAggregate(call))) {
            throw call.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "An aggregate or window function is not allowed in an assigned value");
        }
        Subexpressions.listChildren(value).forEach(RowChangePlanner::refuseAggregates);
    }
}
