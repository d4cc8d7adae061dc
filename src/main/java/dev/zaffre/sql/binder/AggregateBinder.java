package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static dev.zaffre.sql.logical.SqlErrors.locateErrors;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds one aggregation, with its FILTER clauses and grouping sets. */
final class AggregateBinder {
    /** A call whose {@code operands} are its arguments and then its order keys. */
    private record BoundCall(
            FunctionCall syntax,
            String name,
            List<Expression> operands,
            @Nullable ColumnReference filter) {
        boolean isDistinct() {
            return syntax.isDistinct() || name.endsWith("_distinct");
        }

        boolean concatenatesRows() {
            return !isDistinct()
                    && (CollectingAggregates.NAMES.contains(name) || OrderedAggregates.CONCATENATIONS.contains(name));
        }

        /** Returns a column that has {@code value} for the rows that pass the filter, and NULL for the others. */
        ColumnReference addArgument(Expression value, Projection arguments) {
            return arguments.assign(filter == null ? value : createCase(filter, value));
        }
    }

    private final BindContext context;
    private final ColumnRegistry columns;
    private final ComputedValues values;
    private final GroupingSets groupingSets;
    private final List<OrderKey> inputOrder;
    private final ExpressionBinder binder;

    /** The keys, operands and filters. */
    private final Projection inputs;

    private final Accumulators accumulators;
    private final ColumnReference groupingSetIndex;

    AggregateBinder(BindContext context, ComputedValues values, GroupingSets groupingSets, BoundRelation input) {
        this.context = context;
        this.columns = context.columns;
        this.values = values;
        this.groupingSets = groupingSets;
        this.inputOrder = Relations.findOrder(input.relation());
        this.binder = new ExpressionBinder(context, values, input.removeOrder());
        this.inputs = new Projection(columns, input.relation());
        this.accumulators = new Accumulators(columns);
        this.groupingSetIndex = columns.create(toLiteral(0));
    }

    /** Returns the groups, and records their keys and the results of {@code aggregates} as computed values. */
    BoundRelation bind(List<FunctionCall> aggregates) {
        List<ColumnReference> inputKeys = binder.bindAll(groupingSets.getKeys()).stream()
                .map(inputs::assign)
                .toList();
        Map<Integer, BoundCall> callsById = new LinkedHashMap<>();
        aggregates.forEach(call -> callsById.computeIfAbsent(values.getId(call), _ -> bindOperands(call)));
        List<BoundCall> calls = List.copyOf(callsById.values());
        boolean hasSeveralSets = groupingSets.getSets().size() > 1;
        List<ColumnReference> keys =
                hasSeveralSets ? inputKeys.stream().map(columns::create).toList() : inputKeys;
        List<ColumnReference> groupKeys = hasSeveralSets
                ? concatenate(keys, List.of(groupingSetIndex))
                : keys.stream().distinct().toList();
        List<BoundCall> concatenations =
                calls.stream().filter(BoundCall::concatenatesRows).toList();
        Relation unordered = inputs.extend(binder.getInput(0));
        NaturalOrder natural =
                concatenations.stream().anyMatch(call -> call.syntax().orderBy().isEmpty())
                        ? NaturalOrder.find(columns, unordered)
                        : new NaturalOrder(unordered, List.of());
        Relation input = natural.relation();
        Projection arguments = new Projection(columns, input);
        OrderedAggregates orderedAggregates = new OrderedAggregates(
                context,
                groupKeys,
                concatenate(inputOrder, natural.keys()),
                listTieBreakers(concatenations, arguments),
                accumulators,
                calls.stream()
                        .map(call -> CollectingAggregates.NAMES.contains(call.name()) ? "string_agg" : call.name())
                        .toList(),
                calls.stream().anyMatch(BoundCall::isDistinct));
        List<Expression> results = calls.stream()
                .map(call ->
                        locateErrors(call.syntax().position(), () -> bindFunction(call, arguments, orderedAggregates)))
                .toList();
        Relation rows = arguments.extend(input);
        Relation groups = orderedAggregates.aggregate(
                hasSeveralSets ? expandGroupingSets(rows, inputKeys, groupKeys, orderedAggregates.listInputs()) : rows,
                context.estimator);
        recordKeys(inputKeys, keys);
        Projection outputs = new Projection(columns, groups);
        List<ColumnReference> fields = new ArrayList<>(keys);
        for (int index = 0; index < calls.size(); index++) {
            fields.add(outputs.assign(results.get(index)));
            values.put(calls.get(index).syntax(), fields.getLast());
        }
        return new BoundRelation(outputs.extend(groups), fields);
    }

    /** Returns the arguments of all {@code concatenations}, by which each orders its ties, so that their elements correspond. */
    private static List<ColumnReference> listTieBreakers(List<BoundCall> concatenations, Projection arguments) {
        return concatenations.stream()
                .flatMap(call -> call.operands().stream()
                        .limit(call.syntax().arguments().size())
                        .filter(operand -> operand instanceof ColumnReference || operand instanceof Call)
                        .map(operand -> call.addArgument(operand, arguments)))
                .toList();
    }

    /** A key that casts a column to its own type also stands for that column. */
    private void recordKeys(List<ColumnReference> inputKeys, List<ColumnReference> keys) {
        values.startGrouping();
        for (int index = 0; index < keys.size(); index++) {
            values.put(groupingSets.getKeys().get(index), keys.get(index));
        }
        for (int index = 0; index < keys.size(); index++) {
            if (groupingSets.getKeys().get(index) instanceof TypeCast cast
                    && cast.operand() instanceof ColumnName column
                    && !values.isAlias(column)
                    && values.scope.resolve(column).field().value.equals(inputKeys.get(index))
                    && values.find(column) == null) {
                values.put(column, keys.get(index));
            }
        }
    }

    private BoundCall bindOperands(FunctionCall call) {
        String name = FunctionNames.getName(call);
        if (name.equals(FunctionNames.GROUPING)) {
            return new BoundCall(call, name, List.of(), null);
        }
        int ownReadCount = values.scope.getReadCount();
        int visibleReadCount = values.scope.countVisibleReads();
        List<Expression> operands = new ArrayList<>(binder.bindArguments(call));
        concatenate(call.orderBy(), call.withinGroup()).forEach(key -> operands.add(binder.bind(key.expression())));
        SqlExpression filter = call.filter();
        // An operand stays inline where FILTER must keep it from failing, or the function needs a constant.
        operands.replaceAll(operand -> operand instanceof ColumnReference || (operand instanceof Call && filter == null)
                ? inputs.assign(operand)
                : operand);
        ColumnReference filterColumn = filter == null ? null : inputs.assign(binder.bindCondition(filter));
        if (values.scope.getReadCount() == ownReadCount && values.scope.countVisibleReads() > visibleReadCount) {
            throw createUnsupportedError(
                    call.position(),
                    "An aggregate in a subquery that reads only columns of an enclosing query is not supported");
        }
        return new BoundCall(call, name, operands, filterColumn);
    }

    private Expression bindFunction(BoundCall call, Projection arguments, OrderedAggregates orderedAggregates) {
        String name = call.name();
        FunctionCall syntax = call.syntax();
        if (syntax.ignoresNulls()) {
            throw createUnsupportedError("IGNORE NULLS is not supported for " + name);
        }
        if (name.equals(FunctionNames.GROUPING)) {
            return bindGrouping(syntax.arguments());
        }
        ColumnReference filter = call.filter();
        Function<Expression, ColumnReference> addArgument = value -> call.addArgument(value, arguments);
        if (CollectingAggregates.NAMES.contains(name)) {
            return new CollectingAggregates(context.functions, orderedAggregates, addArgument)
                    .bind(syntax, call.operands());
        }
        if (name.startsWith("percentile_")
                && call.operands().getFirst() instanceof Literal fractions
                && fractions.type().isArray()
                && fractions.text() != null) {
            Expression valueCount = accumulators.add(
                    AggregateCall.Function.COUNT,
                    addArgument.apply(call.operands().getLast()),
                    false,
                    Type.BIGINT);
            Expression percentiles = context.functions.bindFunction(
                    "array",
                    ArrayElements.parseText(fractions.text(), syntax.position()).stream()
                            .map(fraction -> orderedAggregates.bind(
                                    name,
                                    syntax.withinGroup(),
                                    List.of(fraction, call.operands().getLast()),
                                    syntax.isDistinct(),
                                    addArgument))
                            .toList());
            return createCase(createPredicate(ScalarFunction.GREATER_THAN, valueCount, toLiteral(0)), percentiles);
        }
        if (OrderedAggregates.NAMES.contains(name)) {
            return orderedAggregates.bind(
                    name,
                    concatenate(syntax.orderBy(), syntax.withinGroup()),
                    call.operands(),
                    syntax.isDistinct(),
                    addArgument);
        }
        if (!syntax.withinGroup().isEmpty()) {
            throw createInvalidError("The function " + name + " does not take WITHIN GROUP");
        }
        List<Expression> operands = call.operands()
                .subList(0, call.operands().size() - syntax.orderBy().size());
        if (name.equals("approx_distinct") && operands.size() == 2) {
            // The count is exact, so it meets any standard error.
            operands = operands.subList(0, 1);
        }
        if (name.equals("count")
                && operands.isEmpty()
                && filter == null
                && groupingSets.getSets().size() == 1) {
            return accumulators.add(AggregateCall.Function.COUNT_ROWS, null, false, Type.BIGINT);
        }
        return context.functions.bindAggregate(
                name.endsWith("_distinct") ? "count" : name,
                operands,
                call.isDistinct(),
                (primitive, value, type) -> accumulators.add(
                        primitive,
                        addArgument.apply(value),
                        call.isDistinct()
                                && primitive != AggregateCall.Function.MIN
                                && primitive != AggregateCall.Function.MAX,
                        type));
    }

    private Expression bindGrouping(List<SqlExpression> arguments) {
        List<Integer> keyIndexes =
                arguments.stream().map(groupingSets::findKeyIndex).toList();
        if (keyIndexes.isEmpty() || keyIndexes.size() >= Integer.SIZE || keyIndexes.contains(-1)) {
            throw createInvalidError("The arguments of GROUPING must be from 1 to 31 grouping expressions");
        }
        List<Expression> branches = new ArrayList<>();
        for (BitSet groupingSet : groupingSets.getSets()) {
            int mask = 0;
            for (int keyIndex : keyIndexes) {
                mask = 2 * mask + (groupingSet.get(keyIndex) ? 0 : 1);
            }
            branches.add(createPredicate(ScalarFunction.EQUAL, groupingSetIndex, toLiteral(branches.size() / 2)));
            branches.add(Literal.of(Type.INTEGER, mask));
        }
        branches.remove(branches.size() - 2);
        return Scalars.call(ScalarFunction.CASE, Type.INTEGER, branches);
    }

    /** Emits each row once for each grouping set, and a row of NULLs for an empty set, which has a group even without input. */
    private Relation expandGroupingSets(
            Relation rows,
            List<ColumnReference> inputKeys,
            List<ColumnReference> groupKeys,
            List<ColumnReference> arguments) {
        List<List<Expression>> projectionLists = new ArrayList<>();
        List<List<Literal>> seedRows = new ArrayList<>();
        for (BitSet groupingSet : groupingSets.getSets()) {
            List<Expression> keys = new ArrayList<>();
            for (ColumnReference key : inputKeys) {
                keys.add(groupingSet.get(keys.size()) ? key : new Literal(key.type(), null));
            }
            keys.add(toLiteral(projectionLists.size()));
            projectionLists.add(concatenate(keys, arguments));
            if (groupingSet.isEmpty()) {
                seedRows.add(projectionLists.getLast().stream()
                        .map(value -> value instanceof Literal literal ? literal : new Literal(value.type(), null))
                        .toList());
            }
        }
        List<ColumnReference> outputs = concatenate(groupKeys, arguments);
        return Relations.addRows(new Expand(rows, outputs, projectionLists), outputs, seedRows);
    }
}
