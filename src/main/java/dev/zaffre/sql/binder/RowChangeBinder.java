package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.WriteStatement.MergeAction;
import dev.zaffre.sql.binder.FromBinder.Source;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds UPDATE, DELETE and MERGE, with the catalog and the privileges of their user, into the one query that decides their rows.
 * Only the columns that the statement names need the privilege SELECT, and not those that it copies into an updated row.
 */
public final class RowChangeBinder {
    /** A statement whose {@code target} names {@code table}. */
    public sealed interface RowChange {
        NamedTable target();

        TableSchema table();
    }

    /** An UPDATE, or a DELETE without {@code valuesByColumn}. Each value has the type of its column. */
    public record Update(
            NamedTable target,
            TableSchema table,
            List<FromItem> sources,
            @Nullable SqlExpression condition,
            Map<Column, SqlExpression> valuesByColumn)
            implements RowChange {}

    public record Merge(
            NamedTable target, TableSchema table, FromItem source, SqlExpression condition, List<WhenClause> clauses)
            implements RowChange {}

    public record WhenClause(
            boolean isMatched,
            SqlExpression condition,
            MergeAction action,
            Map<Column, SqlExpression> valuesByColumn) {}

    /** What the outputs of the query are. */
    public sealed interface Decision {}

    /**
     * The changed rows are those that pass {@code filter}, a deterministic expression of the row alone that is never true if it is
     * absent. The query has the same filter, and returns the new rows of an UPDATE.
     */
    public record ByFilter(PlanNode.@Nullable Scan filter) implements Decision {}

    /**
     * The query returns each effect: the {@link RowIds} of its row, whether it removes that row, whether it writes a row, and
     * the {@code assignedColumns} of the latter. Those are all columns if it may write a row without removing one.
     */
    public record ByRowId(List<Column> assignedColumns) implements Decision {}

    /**
     * With {@code isIncremental}, each effect belongs to one row of the target, and depends on no other row of it.
     *
     * @param writableKeys the stored tables that the query reads, and that the user may also write
     */
    public record Result(BoundQuery query, Decision decision, boolean isIncremental, Set<String> writableKeys) {}

    private final BindContext context;
    private final FromBinder from;
    private final Scope root = Scope.createRoot();
    private final List<ColumnReference> rowId = new ArrayList<>();
    private final Map<Column, ColumnReference> oldValues = new LinkedHashMap<>();
    private final Source target;
    private @Nullable Decision decision;

    private RowChangeBinder(BindContext context, RowChange change) {
        this.context = context;
        from = new FromBinder(context, root, List.of());
        target = bindTarget(change.target(), change.table());
    }

    /** Returns the result of {@code planning}, which may be called twice, as in {@link Binder#bindQuery}. */
    public static <T> T bindChange(
            RowChange change, BindInputs inputs, boolean inlinesWithQueries, Function<Result, T> planning) {
        List<RowChangeBinder> passes = new ArrayList<>();
        return Binder.bindStatement(
                context -> {
                    passes.add(new RowChangeBinder(context, change));
                    return switch (change) {
                        case Update update -> passes.getLast().bindUpdate(update);
                        case Merge merge -> passes.getLast().bindMerge(merge);
                    };
                },
                inputs,
                inlinesWithQueries,
                query -> planning.apply(createResult(change, query, passes)));
    }

    private static Result createResult(RowChange change, BoundQuery query, List<RowChangeBinder> passes) {
        RowChangeBinder chosen = passes.stream()
                .filter(pass -> pass.context.relations.equals(query.relations()))
                .findFirst()
                .orElseThrow();
        return new Result(
                query,
                requireNonNull(chosen.decision),
                chosen.isIncremental(change, query.query().root()),
                chosen.listWritableKeys());
    }

    private Set<String> listWritableKeys() {
        Authorizer authorizer = context.catalog.getAuthorizer();
        return Set.copyOf(Sets.filter(
                context.relations.getStoredTableKeys(),
                key -> Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)
                        .anyMatch(privilege -> authorizer.hasPrivilege(privilege, Securable.ofRelation(key)))));
    }

    private boolean isIncremental(RowChange change, Relation rows) {
        return !(change instanceof Merge merge && mayInsert(merge))
                && !context.relations
                        .getStoredTableKeys()
                        .contains(change.table().name())
                && !context.hasReadSystemCatalog
                && context.randomSeeds.getDrawCount() == 0
                && hasRepeatableSources(rows, change.table());
    }

    /** Returns whether each evaluation of {@code rows} combines those of {@code table} with the same other rows. */
    private static boolean hasRepeatableSources(Relation rows, TableSchema table) {
        return Relations.containsNode(
                        rows,
                        node -> node instanceof Relation.Scan scan
                                && scan.table().equals(table))
                ? Relations.listInputs(rows).stream().allMatch(input -> hasRepeatableSources(input, table))
                : Relations.isRepeatable(rows) && !Relations.containsNode(rows, Relation.Snapshot.class::isInstance);
    }

    private static boolean mayInsert(Merge merge) {
        return merge.clauses().stream().anyMatch(clause -> clause.action() == MergeAction.INSERT);
    }

    private Source bindTarget(NamedTable name, TableSchema table) {
        Authorizer authorizer = context.catalog.getAuthorizer();
        Securable object = Securable.ofTable(table);
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        for (TableColumn column : table.columns()) {
            ColumnReference field = context.columns.create(table, column);
            scanColumns.put(field, column);
            if (column.type() != null) {
                oldValues.put(new Column(column.name(), column.type()), field);
            }
            if (!authorizer.getRights(object).hasPrivilege(Privilege.SELECT, column.name())) {
                context.columns.forbidColumn(
                        field, () -> authorizer.createDenial(Privilege.SELECT, object, column.name()));
            }
        }
        for (TableColumn column : RowIds.describeColumns(table)) {
            rowId.add(context.columns.create(table, column));
            scanColumns.put(rowId.getLast(), column);
        }
        // The row id is a field without a name.
        BoundRelation rows =
                new BoundRelation(new Relation.Scan(table, scanColumns, List.of()), List.copyOf(scanColumns.keySet()));
        return from.nameTable(
                new QueryResult(rows, Lists.transform(table.columns(), TableColumn::name)),
                name.name().parts().getLast(),
                name.alias());
    }

    private QueryResult bindUpdate(Update update) {
        context.countQueryBlock();
        Source input = update.sources().isEmpty() ? target : addSources(update);
        ComputedValues values = new ComputedValues(root.createChild(input.names()));
        // As in PostgreSQL, the assignments decide the type of a parameter before WHERE does.
        List<BoundRelation> matches = new ArrayList<>();
        return context.parameters.inferInReverseOrder(
                () -> matches.add(ExpressionBinder.filterRows(context, values, input.rows(), update.condition())),
                () -> bindAssignments(update, values, matches.getFirst()));
    }

    private Source addSources(Update update) {
        Source sources = from.bindClause(update.sources()).removeOrder();
        return new Source(
                new BoundRelation(
                        new Join(
                                JoinKind.INNER,
                                sources.rows().relation(),
                                target.rows().relation(),
                                List.of()),
                        concatenate(sources.rows().fields(), target.rows().fields())),
                sources.names().concatenate(target.names(), update.target().position()));
    }

    private QueryResult bindAssignments(Update update, ComputedValues values, BoundRelation matches) {
        boolean isJoined = !update.sources().isEmpty();
        ByFilter filter = isJoined ? null : findFilter(matches.relation());
        ExpressionBinder binder = new ExpressionBinder(
                context, values, isJoined ? matches.withRelation(selectOneMatch(matches.relation())) : matches);
        Map<Column, Expression> newValues = new LinkedHashMap<>();
        update.valuesByColumn().forEach((column, value) -> newValues.put(column, binder.bind(value)));
        if (filter != null) {
            decision = filter;
            return projectValues(
                    binder.getInput(0),
                    oldValues.keySet().stream()
                            .map(column -> newValues.getOrDefault(column, oldValues.get(column)))
                            .toList());
        }
        return projectEffects(
                binder.getInput(0), Scalars.TRUE, newValues.isEmpty() ? Scalars.FALSE : Scalars.TRUE, newValues);
    }

    /** Returns null unless {@code matches} is the target with a filter that depends on no other row. */
    private @Nullable ByFilter findFilter(Relation matches) {
        Relation input = matches;
        while (input instanceof Relation.Filter filter) {
            input = filter.input();
        }
        if (!context.relations.getStoredTableKeys().isEmpty()
                || !(input.equals(target.rows().relation()) || isEmpty(input))) {
            return null;
        }
        Relation pushed = context.optimizer.pushPredicates(matches);
        if (pushed instanceof Relation.Scan scan) {
            return new ByFilter(scan.toPlanNode(List.of()));
        }
        return isEmpty(pushed) ? new ByFilter(null) : null;
    }

    private static boolean isEmpty(Relation relation) {
        return relation instanceof Relation.Values values && values.rows().isEmpty();
    }

    /** Keeps one row of {@code matches} for each row of the target. */
    private Relation selectOneMatch(Relation matches) {
        WindowBuilder windows = new WindowBuilder(context.columns, _ -> false);
        ColumnReference rowNumber = windows.addRowNumber(new WindowBuilder.Keys(rowId, List.of()));
        return new Relation.Filter(windows.build(matches), List.of(testEquality(rowNumber, 1)));
    }

    private QueryResult bindMerge(Merge merge) {
        context.countQueryBlock();
        Source source = from.bindItem(merge.source()).removeOrder();
        ComputedValues matchedValues = new ComputedValues(root.createChild(
                source.names().concatenate(target.names(), merge.target().position())));
        ComputedValues unmatchedValues = new ComputedValues(root.createChild(source.names()));
        List<ComputedValues> valuesByClause =
                Lists.transform(merge.clauses(), clause -> clause.isMatched() ? matchedValues : unmatchedValues);

        ColumnReference marker = context.columns.create(Scalars.TRUE);
        Expression isMatched = createPredicate(ScalarFunction.IS_NOT_NULL, marker);
        List<ColumnReference> fields =
                concatenate(source.rows().fields(), target.rows().fields());
        ExpressionBinder joinBinder = new ExpressionBinder(
                context,
                matchedValues,
                fields,
                List.of(
                        source.rows().relation(),
                        new Relation.Extend(target.rows().relation(), Map.of(marker, Scalars.TRUE))));
        List<Expression> conditions = joinBinder.bindConjuncts(List.of(merge.condition()));
        Relation pairs = new Join(JoinKind.LEFT, joinBinder.getInput(0), joinBinder.getInput(1), conditions);
        boolean mayInsert = mayInsert(merge);
        BoundRelation rows = new BoundRelation(mayInsert ? pairs : Relations.filter(pairs, List.of(isMatched)), fields);

        // The operands of a CASE whose result is the index of the first clause that applies to a pair of rows.
        List<Expression> choice = new ArrayList<>();
        for (int index = 0; index < merge.clauses().size(); index++) {
            WhenClause clause = merge.clauses().get(index);
            Expression hasKind = clause.isMatched() ? isMatched : Scalars.not(isMatched);
            ExpressionBinder binder = new ExpressionBinder(context, valuesByClause.get(index), rows);
            Expression condition = binder.bindBranch(
                    createCase(SubqueryGuard.testReachesNextOperand(true, choice), hasKind, Scalars.FALSE),
                    () -> binder.bindCondition(clause.condition()));
            Collections.addAll(choice, createCase(hasKind, condition, Scalars.FALSE), toLiteral(index));
            rows = rows.withRelation(binder.getInput(0));
        }
        Expression firstClause = chooseValue(choice, toLiteral(-1));
        ColumnReference clauseIndex = context.columns.create(firstClause);
        rows = rows.withRelation(Relations.filter(
                new Relation.Extend(rows.relation(), Map.of(clauseIndex, firstClause)),
                Scalars.toConjuncts(testAction(merge, clauseIndex, action -> action != MergeAction.DO_NOTHING))));

        Map<Column, List<Expression>> choicesByColumn = new LinkedHashMap<>();
        if (mayInsert) {
            oldValues.keySet().forEach(column -> choicesByColumn.put(column, new ArrayList<>()));
        }
        for (int index = 0; index < merge.clauses().size(); index++) {
            Expression applies = testEquality(clauseIndex, index);
            ExpressionBinder binder = new ExpressionBinder(context, valuesByClause.get(index), rows);
            merge.clauses()
                    .get(index)
                    .valuesByColumn()
                    .forEach((column, value) -> Collections.addAll(
                            choicesByColumn.computeIfAbsent(column, _ -> new ArrayList<>()),
                            applies,
                            context.functions.coerce(
                                    binder.bindBranch(applies, () -> binder.bind(value)), column.type())));
            rows = rows.withRelation(binder.getInput(0));
        }
        // The old values are NULL without a match.
        Map<Column, Expression> newValues = new LinkedHashMap<>();
        choicesByColumn.forEach((column, operands) ->
                newValues.put(column, chooseValue(operands, requireNonNull(oldValues.get(column)))));
        return projectEffects(
                rows.relation(),
                isMatched,
                testAction(merge, clauseIndex, action -> action != MergeAction.DELETE),
                newValues);
    }

    /** {@code operands} alternate between a condition and its value. */
    private static Expression chooseValue(List<Expression> operands, Expression otherwise) {
        return operands.isEmpty()
                ? otherwise
                : Scalars.call(ScalarFunction.CASE, otherwise.type(), concatenate(operands, List.of(otherwise)));
    }

    private static Expression testAction(Merge merge, ColumnReference clauseIndex, Predicate<MergeAction> isAccepted) {
        List<Expression> indexes = IntStream.range(0, merge.clauses().size())
                .filter(index -> isAccepted.test(merge.clauses().get(index).action()))
                .<Expression>mapToObj(Scalars::toLiteral)
                .toList();
        return indexes.isEmpty()
                ? Scalars.FALSE
                : Scalars.call(ScalarFunction.IN, Type.BOOLEAN, concatenate(List.of(clauseIndex), indexes));
    }

    private static Expression testEquality(ColumnReference column, long value) {
        return createPredicate(ScalarFunction.EQUAL, column, toLiteral(value));
    }

    private QueryResult projectEffects(
            Relation rows, Expression removesRow, Expression writesRow, Map<Column, Expression> newValues) {
        decision = new ByRowId(List.copyOf(newValues.keySet()));
        return projectValues(rows, concatenate(concatenate(rowId, List.of(removesRow, writesRow)), newValues.values()));
    }

    private QueryResult projectValues(Relation rows, List<Expression> values) {
        Projection projection = new Projection(context.columns, rows);
        List<ColumnReference> outputs = values.stream().map(projection::assign).toList();
        return new QueryResult(
                new BoundRelation(projection.extend(rows), outputs), Collections.nCopies(outputs.size(), ""));
    }
}
