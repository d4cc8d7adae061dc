package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.SetOperation;
import dev.zaffre.sql.ast.QueryBody.SetOperator;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds VALUES, UNION, INTERSECT and EXCEPT from UNION ALL and aggregation. */
record SetOperations(BindContext context) {
    /** The rows that have {@code values} for each row of {@code relation}. */
    private record Operand(Relation relation, List<Expression> values) {
        Operand(BoundRelation rows) {
            this(rows.relation(), List.copyOf(rows.fields()));
        }

        Operand appendValue(Expression value) {
            return new Operand(relation, concatenate(values, List.of(value)));
        }
    }

    QueryResult bindValues(QueryBody.Values values, Scope enclosingScope) {
        context.countQueryBlock();
        Scope scope = enclosingScope.createChild(Namespace.EMPTY);
        BoundRelation singleRow = context.createSingleRow();
        int columnCount = values.rows().getFirst().size();
        SelectList.checkColumnCount(columnCount, values.position());
        ComputedValues noValues = new ComputedValues(scope);
        List<Operand> operands = new ArrayList<>();
        for (List<SqlExpression> row : values.rows()) {
            if (row.size() != columnCount) {
                throw createInvalidError(
                        row.getFirst().position(),
                        "A row of VALUES has " + row.size() + " columns, expected " + columnCount);
            }
            ExpressionBinder binder = new ExpressionBinder(context, noValues, singleRow);
            List<Expression> fields = row.stream()
                    .map(node -> context.parameters.resolveUuids(node, binder.bind(node)))
                    .toList();
            operands.add(new Operand(binder.getInput(0), fields));
        }
        return new QueryResult(
                locateErrors(values.position(), () -> unionAll(operands)),
                IntStream.rangeClosed(1, columnCount)
                        .mapToObj(ordinal -> "column" + ordinal)
                        .toList());
    }

    QueryResult bindOperation(SetOperation operation, Scope scope) {
        List<QueryResult> results = listOperands(operation)
                .map(operand -> new QueryBinder(context).bind(operand, scope))
                .toList();
        List<String> names = results.getFirst().names();
        List<Operand> operands = new ArrayList<>();
        for (QueryResult result : results) {
            if (result.names().size() != names.size()) {
                throw createInvalidError(
                        operation.position(),
                        "An operand of " + operation.operator() + " has "
                                + result.names().size() + " columns, expected " + names.size());
            }
            result.rows().fields().forEach(context::requireSupported);
            operands.add(new Operand(result.rows().removeOrder().relation(), result.listValues()));
        }
        return new QueryResult(locateErrors(operation.position(), () -> combine(operation, operands)), names);
    }

    /** Returns the operands of {@code operation}, with those of nested unions that it makes redundant. */
    private static Stream<QueryBody> listOperands(SetOperation operation) {
        return operation.operands().stream()
                .flatMap(operand -> operation.operator() == SetOperator.UNION
                                && operand instanceof SetOperation nested
                                && nested.operator() == SetOperator.UNION
                                && nested.isAll() == operation.isAll()
                        ? listOperands(nested)
                        : Stream.of(operand));
    }

    private BoundRelation combine(SetOperation operation, List<Operand> operands) {
        if (operation.operator() == SetOperator.UNION) {
            BoundRelation all = unionAll(operands);
            return operation.isAll()
                    ? all
                    : all.withRelation(
                            ComparisonKeys.createAggregate(all.relation(), all.fields(), Map.of(), context.columns));
        }
        boolean intersects = operation.operator() == SetOperator.INTERSECT;
        BoundRelation result = compare(operands.getFirst(), operands.get(1), intersects, operation.isAll());
        for (Operand operand : operands.subList(2, operands.size())) {
            result = compare(new Operand(result), operand, intersects, operation.isAll());
        }
        return result;
    }

    private BoundRelation unionAll(List<Operand> operands) {
        List<List<Expression>> valuesByColumn = IntStream.range(
                        0, operands.getFirst().values().size())
                .mapToObj(index -> context.functions.unify(operands.stream()
                        .map(operand -> exposeNull(operand.values().get(index)))
                        .toList()))
                .toList();
        // The values are distributed as those of a COALESCE: they come from any of the operands.
        List<ColumnReference> outputs = valuesByColumn.stream()
                .map(values -> context.columns.create(new Call(
                        ScalarFunction.COALESCE, values, values.getFirst().type())))
                .toList();
        List<Relation> branches = new ArrayList<>();
        List<List<ColumnReference>> branchColumns = new ArrayList<>();
        List<List<Literal>> constantRows = new ArrayList<>();
        for (int index = 0; index < operands.size(); index++) {
            Relation relation = operands.get(index).relation();
            List<Expression> values = new ArrayList<>();
            for (List<Expression> column : valuesByColumn) {
                values.add(FunctionBinder.resolveText(column.get(index)));
            }
            PlanningBudget.chargeNode(values.size());
            List<Literal> constantRow = findConstantRow(relation, values);
            if (constantRow != null) {
                // Only consecutive rows share a branch, so that the branches keep the natural order.
                if (constantRows.isEmpty()) {
                    branches.add(new Relation.Values(outputs, Collections.unmodifiableList(constantRows)));
                    branchColumns.add(outputs);
                }
                constantRows.add(constantRow);
                continue;
            }
            constantRows = new ArrayList<>();
            Projection projection = new Projection(context.columns, relation);
            branchColumns.add(values.stream().map(projection::assign).toList());
            branches.add(projection.extend(relation));
        }
        return branches.size() == 1
                ? new BoundRelation(branches.getFirst(), branchColumns.getFirst())
                : new BoundRelation(new Union(branches, outputs, branchColumns), outputs);
    }

    /** A column that a derived table defines as NULL suits every type, like NULL itself. */
    private Expression exposeNull(Expression value) {
        return value instanceof ColumnReference column
                        && new Literal(Type.VARCHAR, null).equals(context.columns.findDefinition(column))
                ? new Untyped(null, null)
                : value;
    }

    /**
     * Returns the rows of {@code left} that {@code right} has if {@code isInRight}, and otherwise lacks.
     *
     * @param keepsDuplicates whether the copies of a row on each side are numbered, and so count as different rows
     */
    private BoundRelation compare(Operand left, Operand right, boolean isInRight, boolean keepsDuplicates) {
        BoundRelation all = unionAll(List.of(left.appendValue(Scalars.FALSE), right.appendValue(Scalars.TRUE)));
        List<ColumnReference> fields = all.fields().subList(0, left.values().size());
        ColumnReference onlyRight = context.columns.create(Type.BOOLEAN);
        ColumnReference anyRight = context.columns.create(Type.BOOLEAN);
        Map<ColumnReference, Aggregation> sides = new LinkedHashMap<>();
        sides.put(
                onlyRight,
                new Aggregation(AggregateCall.Function.MIN, all.fields().getLast()));
        sides.put(
                anyRight,
                new Aggregation(AggregateCall.Function.MAX, all.fields().getLast()));
        List<Expression> conjuncts =
                isInRight ? List.of(anyRight, Scalars.not(onlyRight)) : List.of(Scalars.not(anyRight));
        WindowBuilder windows = new WindowBuilder(context.columns, _ -> false);
        List<ColumnReference> keys = keepsDuplicates
                ? concatenate(
                        fields, List.of(windows.addRowNumber(windows.addKeys(all.fields(), List.of(), List.of()))))
                : fields;
        Relation groups = ComparisonKeys.createAggregate(windows.build(all.relation()), keys, sides, context.columns);
        return new BoundRelation(new Filter(groups, conjuncts), fields);
    }

    /** Returns {@code values} as literals if {@code relation} is one row for which they are constant. */
    private static @Nullable List<Literal> findConstantRow(Relation relation, List<Expression> values) {
        Decomposition parts = Decomposition.of(relation);
        if (!(parts.base() instanceof Relation.Values base)
                || base.rows().size() != 1
                || !parts.conjuncts().isEmpty()) {
            return null;
        }
        List<Expression> row = values.stream().map(parts::inline).toList();
        return row.stream().allMatch(Literal.class::isInstance)
                ? row.stream().map(Literal.class::cast).toList()
                : null;
    }
}
