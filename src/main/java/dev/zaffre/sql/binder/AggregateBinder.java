package dev.zaffre.sql.binder;

import static dev.zaffre.plan.AggregateCall.Function.COUNT;
import static dev.zaffre.plan.AggregateCall.Function.COUNT_ROWS;
import static dev.zaffre.plan.AggregateCall.Function.MAX;
import static dev.zaffre.plan.AggregateCall.Function.MIN;
import static dev.zaffre.plan.AggregateCall.Function.SUM;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.test;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.util.ImmutableBitSet;

/** Expresses the aggregate functions, FILTER and grouping sets of one aggregation with the engine's primitives. */
final class AggregateBinder {
    /** The widest input whose variance is computed from exact sums. */
    private static final int MAX_EXACT_VARIANCE_DIGITS = 12;

    private final BindContext context;
    private final ColumnRegistry columns;
    private final LogicalAggregate node;
    private final BoundRelation input;
    private final Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
    private final Accumulators accumulators;
    private final ColumnReference groupingSetIndex;

    AggregateBinder(BindContext context, LogicalAggregate node, BoundRelation input) {
        this.context = context;
        this.columns = context.columns;
        this.node = node;
        this.input = input;
        this.accumulators = new Accumulators(columns);
        this.groupingSetIndex = columns.create(toLiteral(0));
    }

    BoundRelation bind() {
        List<Expression> results = new ArrayList<>();
        for (AggregateCall function : node.getAggCallList()) {
            Operation.Named named = (Operation.Named) requireNonNull(Operation.find(function.getAggregation()));
            results.add(context.locateErrors(named.lineNumber(), () -> bindFunction(named.name(), function)));
        }
        List<ColumnReference> keys =
                node.getGroupSet().asList().stream().map(this::getField).toList();
        Relation rows = Relations.extend(input.relation(), arguments);
        List<ColumnReference> groupKeys = keys.stream().distinct().toList();
        if (hasGroupingSets()) {
            keys = node.getGroupSet().asList().stream()
                    .map(index -> isTag(index) ? groupingSetIndex : columns.create(getField(index)))
                    .toList();
            groupKeys = concatenate(
                    keys.stream().filter(key -> !key.equals(groupingSetIndex)).toList(), List.of(groupingSetIndex));
            rows = expandGroupingSets(rows, groupKeys);
        }
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> values = results.stream()
                .map(result -> columns.assign(result, assignments))
                .toList();
        return new BoundRelation(
                Relations.extend(accumulators.aggregate(rows, groupKeys), assignments), concatenate(keys, values));
    }

    private boolean isTag(int fieldIndex) {
        return node.getInput() instanceof LogicalProject project
                && ExpressionBinder.hasName(project.getProjects().get(fieldIndex), Operation.GROUPING_SET_TAG);
    }

    private boolean hasGroupingSets() {
        return !node.getGroupSets().equals(List.of(node.getGroupSet()));
    }

    private Expression bindFunction(String name, AggregateCall function) {
        if (name.equals("grouping")) {
            return bindGrouping(function.getArgList());
        }
        boolean countsRows = name.equals("count") && function.getArgList().isEmpty();
        if (function.getArgList().size() != 1 && !countsRows) {
            throw createInvalidError("The function " + name + " takes one argument");
        }
        if (countsRows && !function.hasFilter() && !hasGroupingSets()) {
            return accumulators.add(COUNT_ROWS, null, false, Type.BIGINT);
        }
        Expression value = countsRows ? TRUE : getArgument(function);
        Input argument = new Input(value, function);
        return switch (name) {
            case "count" -> argument.count();
            case "sum" -> argument.requireNumber().sum();
            case "avg" -> bindAverage(argument.requireNumber());
            case "min", "any_value" -> argument.accumulate(MIN, value.type());
            case "max" -> argument.accumulate(MAX, value.type());
            case "bool_and", "every" -> argument.map(Operators::toBoolean).accumulate(MIN, Type.BOOLEAN);
            case "bool_or" -> argument.map(Operators::toBoolean).accumulate(MAX, Type.BOOLEAN);
            default -> bindVariance(name, argument.requireNumber());
        };
    }

    /** Returns the argument's definition where FILTER must keep it from failing, or its type is still open. */
    private Expression getArgument(AggregateCall function) {
        ColumnReference field = getField(function.getArgList().getFirst());
        Expression definition =
                input.relation() instanceof Extend extend ? extend.assignments().get(field) : null;
        return definition != null
                        && ((function.hasFilter() && definition instanceof Call) || definition instanceof Literal)
                ? definition
                : field;
    }

    /** The input of one aggregate function. */
    private final class Input {
        final Expression value;
        final AggregateCall function;

        Input(Expression value, AggregateCall function) {
            this.value = value;
            this.function = function;
        }

        Input map(UnaryOperator<Expression> mapper) {
            return new Input(mapper.apply(value), function);
        }

        Input requireNumber() {
            return map(Coercions::requireNumber);
        }

        ColumnReference count() {
            return accumulate(COUNT, Type.BIGINT);
        }

        Expression sum() {
            Type type = value.type();
            if (Types.isApproximate(type)) {
                return context.isRepeated(node)
                        ? Repeatability.computePreciseSum(count(), sumPowers())
                        : accumulate(SUM, Type.DOUBLE);
            }
            boolean isNarrow = type.isInteger() && !type.equals(Type.BIGINT);
            return accumulate(SUM, isNarrow ? Type.BIGINT : Type.decimal(Type.MAX_PRECISION, type.scale()));
        }

        ColumnReference sumPowers() {
            return map(number -> cast(number, Type.DOUBLE)).accumulate(Function.POWER_SUMS, Type.VARBINARY);
        }

        ColumnReference accumulate(Function primitive, Type type) {
            Expression filtered = function.hasFilter() ? choose(getField(function.filterArg), value) : value;
            boolean isDistinct = function.isDistinct() && primitive != MIN && primitive != MAX;
            return accumulators.add(primitive, columns.assign(filtered, arguments), isDistinct, type);
        }
    }

    private static Expression bindAverage(Input argument) {
        Type type = argument.value.type();
        // The sum is NULL whenever the count is 0.
        return Types.isApproximate(type)
                ? Operators.bind("/", List.of(argument.sum(), argument.count()))
                : call(
                        ScalarFunction.DIVIDE,
                        Arithmetic.createQuotientType(Types.countIntegerDigits(type), type.scale()),
                        argument.sum(),
                        argument.count());
    }

    private static Expression bindVariance(String name, Input number) {
        if (number.function.isDistinct()) {
            throw createUnsupportedError(name + "(DISTINCT) is not supported");
        }
        Type type = number.value.type();
        boolean isExact =
                type.isExactNumeric() && Types.countIntegerDigits(type) + type.scale() <= MAX_EXACT_VARIANCE_DIGITS;
        Input argument = number.map(
                value -> cast(value, isExact ? Type.decimal(MAX_EXACT_VARIANCE_DIGITS, type.scale()) : Type.DOUBLE));
        Expression divisor = subtract(argument.count(), toLiteral(name.endsWith("_pop") ? 0 : 1));
        Expression variance = Operators.bind(
                "/", List.of(isExact ? sumExactDeviations(argument) : sumApproximateDeviations(argument), divisor));
        return choose(
                Operators.bind(">", List.of(divisor, toLiteral(0))),
                name.startsWith("stddev") ? Functions.bind("sqrt", List.of(variance)) : variance);
    }

    /**
     * Returns the sum of the squared deviations from the mean, as a DOUBLE. They are summed exactly around the rounded mean,
     * because the square of the sum would overflow for large inputs.
     */
    private static Expression sumExactDeviations(Input argument) {
        Expression sum = argument.sum();
        Expression roundedMean = call(ScalarFunction.DIVIDE, argument.value.type(), sum, argument.count());
        Expression remainder = subtract(sum, multiply(roundedMean, argument.count()));
        Expression squareSum = argument.map(value -> multiply(value, value)).sum();
        Expression deviations =
                subtract(squareSum, multiply(roundedMean, Operators.bind("+", List.of(sum, remainder))));
        Expression correction =
                Operators.bind("/", List.of(cast(multiply(remainder, remainder), Type.DOUBLE), argument.count()));
        return subtract(deviations, correction);
    }

    /** As {@link #sumExactDeviations}, and exactly 0 for equal finite values. */
    private static Expression sumApproximateDeviations(Input argument) {
        Expression minimum = argument.accumulate(MIN, Type.DOUBLE);
        Expression maximum = argument.accumulate(MAX, Type.DOUBLE);
        return choose(
                test(ScalarFunction.EQUAL, minimum, maximum),
                call(ScalarFunction.SUBTRACT, Type.DOUBLE, maximum, minimum),
                call(
                        ScalarFunction.SQUARED_DEVIATION_SUM,
                        Type.DOUBLE,
                        argument.sumPowers(),
                        cast(argument.count(), Type.DOUBLE)));
    }

    private static Expression subtract(Expression left, Expression right) {
        return Operators.bind("-", List.of(left, right));
    }

    private static Expression multiply(Expression left, Expression right) {
        return Operators.bind("*", List.of(left, right));
    }

    private Expression bindGrouping(List<Integer> fieldIndexes) {
        if (fieldIndexes.isEmpty()
                || fieldIndexes.size() >= Integer.SIZE
                || !node.getGroupSet().asList().containsAll(fieldIndexes)) {
            throw createInvalidError("The arguments of GROUPING must be from 1 to 31 grouping expressions");
        }
        List<Expression> branches = new ArrayList<>();
        for (ImmutableBitSet groupingSet : node.getGroupSets()) {
            int mask = 0;
            for (int fieldIndex : fieldIndexes) {
                mask = 2 * mask + (groupingSet.get(fieldIndex) ? 0 : 1);
            }
            branches.add(test(ScalarFunction.EQUAL, groupingSetIndex, toLiteral(branches.size() / 2)));
            branches.add(Literal.of(Type.INTEGER, mask));
        }
        branches.remove(branches.size() - 2);
        return call(ScalarFunction.CASE, Type.INTEGER, branches);
    }

    /** Emits each row once for each grouping set, and a row of NULLs for an empty set, which has a group even without input. */
    private Relation expandGroupingSets(Relation rows, List<ColumnReference> groupKeys) {
        List<ColumnReference> values = accumulators.listArguments();
        List<List<Expression>> projectionLists = new ArrayList<>();
        List<List<Literal>> seedRows = new ArrayList<>();
        List<Integer> keyIndexes = node.getGroupSet().asList().stream()
                .filter(index -> !isTag(index))
                .toList();
        for (ImmutableBitSet groupingSet : node.getGroupSets()) {
            List<Expression> keys = new ArrayList<>();
            for (int fieldIndex : keyIndexes) {
                ColumnReference key = getField(fieldIndex);
                keys.add(groupingSet.get(fieldIndex) ? key : new Literal(key.type(), null));
            }
            keys.add(toLiteral(projectionLists.size()));
            projectionLists.add(concatenate(keys, values));
            if (keyIndexes.stream().noneMatch(groupingSet::get)) {
                seedRows.add(projectionLists.getLast().stream()
                        .map(value -> value instanceof Literal literal ? literal : new Literal(value.type(), null))
                        .toList());
            }
        }
        List<ColumnReference> outputs = concatenate(groupKeys, values);
        return Relations.addRows(new Expand(rows, outputs, projectionLists), outputs, seedRows);
    }

    private ColumnReference getField(int index) {
        return context.requireSupported(input.fields().get(index));
    }
}
