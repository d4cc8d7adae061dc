package dev.zaffre.sql.write;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.ParameterValues;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.List;

/** Matches the values of one INSERT with the columns of its table. Without a column list, a row may omit the last ones. */
final class InsertPlanner {
    private final WriteStatement.Insert insert;
    private final TableSchema table;
    private final Catalog catalog;

    InsertPlanner(WriteStatement.Insert insert, TableResolver resolver) {
        this.insert = insert;
        catalog = resolver.catalog();
        table = TargetColumns.resolveTable(resolver, insert.table());
        var _ = TargetColumns.select(
                table, insert.columnNames(), 0, insert.table().position());
    }

    WritePlan planInsertion(QueryPlanner planner, SqlStatement statement) {
        QueryPlan query = planner.planQuery(castParameters(createTypedQuery(), statement), statement, this::checkValues)
                .plan();
        TargetColumns targets = selectTargets(query.columns().size());
        // Even a value of the column's own type may have been rounded, by an expression or by an earlier write.
        return new WritePlan.Insertion(
                table.name(),
                targets.createRows(query, statement.session(), targets.readMaxLengths(catalog))
                        .withConvertedColumns(targets.columns()));
    }

    /** Returns the query. In a list of VALUES, each value has the type of its column instead of one that all rows share. */
    Query createTypedQuery() {
        Query query = insert.query();
        if (!(query.body() instanceof QueryBody.Values values)
                || !query.orderBy().isEmpty()) {
            return query;
        }
        List<Column> targets = selectTargets(
                        values.rows().stream().mapToInt(List::size).max().orElseThrow())
                .columns();
        List<List<SqlExpression>> rows = values.rows().stream()
                .map(row -> Streams.zip(row.stream(), targets.stream().map(Column::type), TargetColumns::castValue)
                        .toList())
                .toList();
        return replaceBody(query, new QueryBody.Values(values.position(), rows));
    }

    /** Casts each select item that is a JSON or time parameter for a text column, so that its text is stored unchanged as in VALUES. */
    private Query castParameters(Query query, SqlStatement statement) {
        if (!(query.body() instanceof QueryBody.Select select)) {
            return query;
        }
        List<QueryBody.SelectItem> items = new ArrayList<>(select.items());
        for (int index = 0; index < items.size(); index++) {
            if (items.get(index).expression() instanceof SqlExpression.Parameter parameter
                    && ParameterValues.isParsed(statement.declaredTypes().get(parameter.index()))
                    && items.stream().noneMatch(item -> item.expression() instanceof SqlExpression.Star)
                    && selectTargets(items.size()).columns().get(index).type().equals(Type.VARCHAR)) {
                items.set(
                        index,
                        new QueryBody.SelectItem(
                                TargetColumns.castValue(parameter, Type.VARCHAR),
                                items.get(index).alias()));
            }
        }
        return items.equals(select.items())
                ? query
                : replaceBody(
                        query,
                        new QueryBody.Select(
                                select.position(),
                                select.isDistinct(),
                                select.distinctOn(),
                                items,
                                select.from(),
                                select.where(),
                                select.groupBy(),
                                select.having(),
                                select.windows(),
                                select.qualify()));
    }

    private static Query replaceBody(Query query, QueryBody body) {
        return new Query(
                query.position(),
                query.with(),
                query.isRecursive(),
                body,
                query.orderBy(),
                query.limit(),
                query.offset(),
                query.withTies());
    }

    private void checkValues(List<Expression> values) {
        List<Column> targets = selectTargets(values.size()).columns();
        for (int index = 0; index < values.size(); index++) {
            try {
                Types.requireAssignable(values.get(index), targets.get(index).type());
            } catch (ZaffreException e) {
                throw insert.query()
                        .position()
                        .createError(
                                e.getCode(), "Column '" + targets.get(index).name() + "': " + e.getMessage());
            }
        }
    }

    private TargetColumns selectTargets(int valueCount) {
        TargetColumns targets = TargetColumns.select(
                table, insert.columnNames(), valueCount, insert.table().position());
        if (valueCount != targets.columns().size()) {
            throw insert.query()
                    .position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "INSERT has %d values for %d target columns"
                                    .formatted(valueCount, targets.columns().size()));
        }
        return targets;
    }
}
