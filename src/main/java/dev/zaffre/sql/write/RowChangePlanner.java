package dev.zaffre.sql.write;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.Assignment;
import dev.zaffre.sql.binder.BoundQuery;
import dev.zaffre.sql.binder.FunctionNames;
import dev.zaffre.sql.binder.RowChangeBinder;
import dev.zaffre.sql.binder.RowChangeBinder.RowChange;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.logical.Relations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans UPDATE, DELETE and MERGE. See journal/row-ids.md. */
record RowChangePlanner(QueryPlanner planner, TableResolver resolver, SqlStatement statement) {
    WritePlan.RowChange planChange(WriteStatement syntax) {
        RowChange change = resolveTargets(syntax);
        TableSchema table = change.table();
        return planner.runPlanning(
                statement,
                /* isDescribed= */ false,
                inputs -> RowChangeBinder.bindChange(change, inputs, planner.inlinesWithQueries(), bound -> {
                    if (bound.decision() instanceof RowChangeBinder.ByFilter byFilter
                            && syntax instanceof WriteStatement.Delete) {
                        return new WritePlan.Deletion(table.name(), byFilter.filter());
                    }
                    QueryPlan query = planner.planLogicalQuery(bound.query().query(), inputs);
                    Set<String> readNames = Set.copyOf(bound.query().relations().getStoredTableKeys());
                    return switch (bound.decision()) {
                        case RowChangeBinder.ByFilter byFilter -> {
                            TargetColumns assigned = new TargetColumns(
                                    table,
                                    List.copyOf(((RowChangeBinder.Update) change)
                                            .valuesByColumn()
                                            .keySet()));
                            yield new WritePlan.FilteredUpdate(
                                    table.name(),
                                    byFilter.filter(),
                                    convertRows(query, TargetColumns.listStoredColumns(table.columns()), assigned)
                                            .withConvertedColumns(assigned.columns()),
                                    readNames,
                                    bound.writableKeys(),
                                    bound.isIncremental());
                        }
                        case RowChangeBinder.ByRowId(List<Column> assignedColumns) ->
                            new WritePlan.RowIdChange(
                                    table.name(),
                                    assignedColumns,
                                    convertRows(
                                            query,
                                            Relations.concatenate(EffectQueries.LEADING_COLUMNS, assignedColumns),
                                            new TargetColumns(table, assignedColumns)),
                                    readNames,
                                    bound.writableKeys(),
                                    bound.isIncremental());
                    };
                }));
    }

    /** The values of the parameters may be absent. */
    BoundQuery describeChange(WriteStatement syntax) {
        return planner.runPlanning(
                statement,
                /* isDescribed= */ true,
                inputs -> RowChangeBinder.bindChange(
                        resolveTargets(syntax), inputs, planner.inlinesWithQueries(), RowChangeBinder.Result::query));
    }

    private WritePlan.NewRows convertRows(QueryPlan query, List<Column> columns, TargetColumns assigned) {
        return new WritePlan.NewRows(
                query,
                TargetColumns.cutExcessSpaces(
                        columns,
                        TargetColumns.convertValues(query, columns, statement.session()),
                        assigned.readMaxLengths(resolver.catalog())));
    }

    private RowChange resolveTargets(WriteStatement syntax) {
        return switch (syntax) {
            case WriteStatement.Update update -> {
                TableSchema table = resolveTable(update.table());
                yield new RowChangeBinder.Update(
                        update.table(),
                        table,
                        update.from(),
                        update.where(),
                        assignValues(
                                table,
                                Lists.transform(update.assignments(), Assignment::column),
                                Lists.transform(update.assignments(), Assignment::value),
                                update.table().position()));
            }
            case WriteStatement.Delete delete ->
                new RowChangeBinder.Update(
                        delete.table(), resolveTable(delete.table()), delete.using(), delete.where(), Map.of());
            case WriteStatement.Merge merge -> {
                TableSchema table = resolveTable(merge.table());
                yield new RowChangeBinder.Merge(
                        merge.table(),
                        table,
                        merge.source(),
                        merge.condition(),
                        merge.clauses().stream()
                                .map(clause -> new RowChangeBinder.WhenClause(
                                        clause.isMatched(),
                                        clause.condition(),
                                        clause.action(),
                                        assignValues(
                                                table,
                                                clause.columnNames(),
                                                clause.values(),
                                                merge.table().position())))
                                .toList());
            }
            default -> throw new IllegalArgumentException(syntax.getCommandName() + " changes no existing row");
        };
    }

    private TableSchema resolveTable(NamedTable target) {
        return TargetColumns.resolveTable(resolver, target.name());
    }

    /** Without {@code names}, the values are those of the leading columns. */
    private static Map<Column, SqlExpression> assignValues(
            TableSchema table, List<Identifier> names, List<SqlExpression> values, Position position) {
        List<Column> columns =
                TargetColumns.select(table, names, values.size(), position).columns();
        if (columns.size() != values.size()) {
            throw position.createError(
                    ErrorCode.INVALID_SQL,
                    "INSERT has %d values for %d target columns".formatted(values.size(), columns.size()));
        }
        values.forEach(RowChangePlanner::refuseAggregates);
        Map<Column, SqlExpression> valuesByColumn = new LinkedHashMap<>();
        Streams.forEachPair(
                columns.stream(),
                values.stream(),
                (column, value) -> valuesByColumn.put(column, TargetColumns.castValue(value, column.type())));
        return valuesByColumn;
    }

    private static void refuseAggregates(SqlExpression value) {
        if (value instanceof FunctionCall call && (call.window() != null || FunctionNames.isAggregate(call))) {
            throw call.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "An aggregate or window function is not allowed in an assigned value");
        }
        Subexpressions.listChildren(value).forEach(RowChangePlanner::refuseAggregates);
    }
}
