package dev.zaffre.sql.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.WhenClause;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.MergeAction;
import dev.zaffre.sql.ast.WriteStatement.MergeClause;
import dev.zaffre.sql.binder.TableResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one MERGE as a left join of its source with its target, which gives the effect of each pair of rows. */
final class MergePlanner {
    /** Added to the target. It is NULL for a source row without a match. */
    private static final String MARKER_NAME = "$matched";

    private final WriteStatement.Merge merge;
    private final Position position;
    private final Identifier targetName;
    private final TableSchema table;
    private final List<Column> storedColumns;
    private final List<MergeClause> clauses;

    MergePlanner(WriteStatement.Merge merge, TableResolver resolver) {
        this.merge = merge;
        position = merge.table().position();
        targetName = RowChangePlanner.getName(merge.table());
        table = TargetColumns.resolveTable(resolver, merge.table().name());
        storedColumns = TargetColumns.listStoredColumns(table.columns());
        clauses = merge.clauses().stream().map(this::resolveClause).toList();
    }

    /** Returns the query that reads what the statement names, and has its parameters. */
    Query createSourceQuery() {
        List<SqlExpression> items = clauses.stream()
                .flatMap(clause -> Stream.concat(
                        Stream.of(new SqlExpression.Not(position, clause.condition())), clause.values().stream()))
                .toList();
        return createQuery(items, merge.table(), null);
    }

    WritePlan planMerge(QueryPlanner planner, SqlStatement statement) {
        // It checks the privileges. The other query also reads the columns that the statement only copies.
        var _ = planner.bindQuery(createSourceQuery(), statement);
        List<Column> keys = RowChangePlanner.selectKeyColumns(
                storedColumns,
                targetName,
                List.of(merge.condition(), Lists.transform(clauses, MergeClause::condition)));
        List<SqlExpression> items = new ArrayList<>(
                Lists.transform(keys, key -> RowChangePlanner.createKeyValue(createTargetValue(key.name()), key)));
        items.add(createMatchTest(/* isMatched= */ true));
        items.add(chooseByClause(clause -> createFlag(clause.action() != MergeAction.DELETE)));
        storedColumns.forEach(column -> items.add(chooseByClause(clause -> getValue(clause, column))));
        Query markedTarget = new Query(new QueryBody.Select(
                position,
                List.of(
                        new SelectItem(new SqlExpression.Star(position, null), null),
                        new SelectItem(createFlag(true), new Identifier(position, MARKER_NAME))),
                List.of(merge.table()),
                null));
        QueryPlanner.Planning planning = planner.createInternalPlanner(Map.of())
                .planQuery(
                        createQuery(
                                items,
                                new FromItem.DerivedTable(
                                        position,
                                        markedTarget,
                                        /* isLateral= */ false,
                                        new FromItem.Alias(targetName, List.of())),
                                chooseByClause(clause -> createFlag(clause.action() != MergeAction.DO_NOTHING))),
                        statement,
                        _ -> {});
        Column flag = new Column("flag", Type.BOOLEAN);
        List<Column> columns = ImmutableList.copyOf(Iterables.concat(
                Lists.transform(keys, RowChangePlanner::getKeyColumn), List.of(flag, flag), storedColumns));
        return new WritePlan.Merge(
                table.name(),
                Lists.transform(keys, Column::name),
                new WritePlan.NewRows(
                        planning.plan(), TargetColumns.convertValues(planning.plan(), columns, statement.session())),
                RowChangePlanner.listReadTables(planning));
    }

    /** Returns {@code clause} with the stored spelling of each assigned column, and with values of their types. */
    private MergeClause resolveClause(MergeClause clause) {
        List<Column> columns = TargetColumns.select(
                        table, clause.columnNames(), clause.values().size(), position)
                .columns();
        if (columns.size() != clause.values().size()) {
            throw position.createError(
                    ErrorCode.INVALID_SQL,
                    "INSERT has %d values for %d target columns"
                            .formatted(clause.values().size(), columns.size()));
        }
        return new MergeClause(
                clause.isMatched(),
                restrictScope(clause.condition(), clause),
                clause.action(),
                columns.stream()
                        .map(column -> new Identifier(position, column.name()))
                        .toList(),
                Streams.zip(
                                clause.values().stream(),
                                columns.stream(),
                                (value, column) -> TargetColumns.castValue(restrictScope(value, clause), column.type()))
                        .toList());
    }

    /** WHEN NOT MATCHED sees only the source. */
    private SqlExpression restrictScope(SqlExpression value, MergeClause clause) {
        RowChangePlanner.refuseAggregates(value);
        Identifier sourceName = switch (merge.source()) {
            case NamedTable source -> RowChangePlanner.getName(source);
            case FromItem.DerivedTable source
            when source.alias() != null -> source.alias().name();
            default -> null;
        };
        return clause.isMatched() || sourceName == null ? value : SyntaxTrees.qualifyNames(value, sourceName);
    }

    private SqlExpression getValue(MergeClause clause, Column column) {
        int index = Lists.transform(clause.columnNames(), Identifier::text).indexOf(column.name());
        // The target's columns are NULL without a match.
        return index < 0 ? createTargetValue(column.name()) : clause.values().get(index);
    }

    /** Returns the value for the first clause that applies to a pair of rows, or NULL. */
    private SqlExpression chooseByClause(Function<MergeClause, SqlExpression> getValue) {
        List<WhenClause> cases = clauses.stream()
                .map(clause -> new WhenClause(
                        new SqlExpression.And(
                                position, List.of(createMatchTest(clause.isMatched()), clause.condition())),
                        getValue.apply(clause)))
                .toList();
        return new SqlExpression.CaseExpression(position, null, cases, null);
    }

    private Query createQuery(List<SqlExpression> items, FromItem target, @Nullable SqlExpression where) {
        FromItem join = new FromItem.JoinedTable(
                position, FromItem.JoinKind.LEFT, merge.source(), target, merge.condition(), List.of(), false, null);
        return new Query(new QueryBody.Select(
                position, items.stream().map(item -> new SelectItem(item, null)).toList(), List.of(join), where));
    }

    private SqlExpression createMatchTest(boolean isMatched) {
        SqlExpression isAbsent =
                new SqlExpression.IsTest(position, createTargetValue(MARKER_NAME), SqlExpression.TestedValue.NULL);
        return isMatched ? new SqlExpression.Not(position, isAbsent) : isAbsent;
    }

    private SqlExpression createTargetValue(String columnName) {
        return new SqlExpression.ColumnName(
                new QualifiedName(List.of(targetName, new Identifier(position, columnName))));
    }

    private SqlExpression createFlag(boolean value) {
        return new SqlExpression.BooleanLiteral(position, value);
    }
}
