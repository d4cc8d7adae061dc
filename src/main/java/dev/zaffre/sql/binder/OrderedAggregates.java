package dev.zaffre.sql.binder;

import static dev.zaffre.sql.binder.Arithmetic.add;
import static dev.zaffre.sql.binder.Arithmetic.decrement;
import static dev.zaffre.sql.binder.Arithmetic.multiply;
import static dev.zaffre.sql.binder.Arithmetic.subtract;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.isNull;
import static dev.zaffre.sql.logical.Scalars.test;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Direction;
import dev.zaffre.sql.parser.Operation;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The aggregates of one aggregation that read each group in an order. Windows over the groups mark the rows that decide the
 * result, and an ordinary aggregate collects those, so a group may be larger than the memory.
 */
final class OrderedAggregates {
    static final Set<String> NAMES = Set.of(
            "median percentile_cont percentile_disc quantile_cont quantile_disc approx_percentile mode string_agg listagg min_by max_by"
                    .split(" "));

    private final ColumnRegistry columns;
    private final List<ColumnReference> groupKeys;
    private final Accumulators accumulators;
    private final Set<ColumnReference> inputs = new LinkedHashSet<>();

    /** The windows over the equal values of a group, whose results {@link #groupWindows} read. */
    private final WindowBuilder valueWindows;

    private final WindowBuilder groupWindows;
    private final Map<ColumnReference, Expression> selectedValues = new LinkedHashMap<>();

    OrderedAggregates(ColumnRegistry columns, List<ColumnReference> groupKeys, Accumulators accumulators) {
        this.columns = columns;
        this.groupKeys = groupKeys;
        this.accumulators = accumulators;
        valueWindows = new WindowBuilder(columns, _ -> false);
        groupWindows = new WindowBuilder(columns, _ -> false);
    }

    /** {@code filter} returns a column with an operand for the rows that pass the FILTER clause, and NULL for the others. */
    Expression bind(
            Operation.Aggregate operation,
            List<Expression> operands,
            boolean isDistinct,
            Function<Expression, ColumnReference> filter) {
        String name = operation.name();
        List<Direction> directions = operation.directions();
        Function<Expression, ColumnReference> addInput = value -> {
            ColumnReference column = filter.apply(value);
            inputs.add(column);
            return column;
        };
        if (name.equals("string_agg") || name.equals("listagg")) {
            return bindConcatenation(operation, operands, isDistinct, addInput);
        }
        if (isDistinct) {
            throw createUnsupportedError(name + "(DISTINCT) is not supported");
        }
        boolean isStandardPercentile = name.startsWith("percentile_");
        if (directions.size() != (isStandardPercentile ? 1 : 0) && !name.equals("mode")) {
            throw createInvalidError(
                    "The function " + name + " does not take " + directions.size() + " keys in WITHIN GROUP");
        }
        int operandCount = name.equals("median") || name.equals("mode") ? 1 : 2;
        Functions.requireArgumentCount(name, operands, operandCount, operandCount);
        List<Expression> valueFirst = isStandardPercentile ? operands.reversed() : operands;
        ColumnReference value = addInput.apply(valueFirst.getFirst());
        OrderKey order = new OrderKey(value, directions.stream().anyMatch(Direction::descending), false);
        return switch (name) {
            case "mode" -> bindMode(order);
            case "min_by", "max_by" ->
                selectFirst(new OrderKey(addInput.apply(operands.getLast()), name.equals("max_by"), false), order);
            case "median" -> bindPercentile(order, Literal.of(Type.DOUBLE, 0.5), Types.isNumeric(value.type()));
            default ->
                bindPercentile(order, Coercions.coerce(valueFirst.getLast(), Type.DOUBLE), name.endsWith("_cont"));
        };
    }

    /** Returns the columns that these and the other aggregates read from the input of {@link #addWindows}. */
    List<ColumnReference> listInputs() {
        return Stream.concat(accumulators.listArguments().stream(), inputs.stream())
                .filter(column -> !selectedValues.containsKey(column))
                .distinct()
                .toList();
    }

    Relation addWindows(Relation rows) {
        return Relations.extend(groupWindows.build(valueWindows.build(rows, null), null), selectedValues);
    }

    private Expression bindPercentile(OrderKey order, Expression fraction, boolean interpolates) {
        if (!(fraction instanceof Literal literal)
                || (literal.getValue() instanceof Double number && !(number >= 0 && number <= 1))) {
            throw createInvalidError("The fraction of a percentile must be a constant from 0 to 1");
        }
        WindowBuilder.Keys keys = new WindowBuilder.Keys(groupKeys, List.of(order));
        Expression rowNumber = groupWindows.addRowNumber(keys);
        Expression count = groupWindows.addCall(keys, countValues(order.column()));
        if (!interpolates) {
            Expression position = Functions.bind(
                    "greatest", List.of(Functions.bind("ceil", List.of(multiply(fraction, count))), toLiteral(1)));
            return choose(test(ScalarFunction.IS_NOT_NULL, fraction), selectValue(order.column(), rowNumber, position));
        }
        Expression value = Coercions.coerce(order.column(), Type.DOUBLE);
        Expression rowIndex = decrement(rowNumber);
        Expression exactIndex = multiply(fraction, decrement(count));
        Expression lowerIndex = Functions.bind("floor", List.of(exactIndex));
        Expression lower = selectValue(value, rowIndex, lowerIndex);
        Expression upper = selectValue(value, rowIndex, Functions.bind("ceil", List.of(exactIndex)));
        Expression weight = selectValue(subtract(exactIndex, lowerIndex), rowIndex, lowerIndex);
        return choose(
                test(ScalarFunction.EQUAL, lower, upper), lower, add(lower, multiply(weight, subtract(upper, lower))));
    }

    private Expression bindMode(OrderKey order) {
        ColumnReference frequency =
                valueWindows.addCall(partitionByValue(order.column(), List.of()), countValues(order.column()));
        return selectFirst(new OrderKey(frequency, true, false), order);
    }

    /** Returns the first {@code value} among the rows with the first {@code key} that is not NULL. */
    private Expression selectFirst(OrderKey key, OrderKey value) {
        Expression rowNumber = groupWindows.addRowNumber(new WindowBuilder.Keys(groupKeys, List.of(key, value)));
        return selectValue(
                choose(test(ScalarFunction.IS_NOT_NULL, key.column()), value.column()), rowNumber, toLiteral(1));
    }

    private Expression bindConcatenation(
            Operation.Aggregate operation,
            List<Expression> operands,
            boolean isDistinct,
            Function<Expression, ColumnReference> addInput) {
        List<Expression> arguments =
                operands.subList(0, operands.size() - operation.directions().size());
        Functions.requireArgumentCount(operation.name(), arguments, 2, 2);
        String separator = isNull(arguments.getLast())
                ? ""
                : Functions.requireConstantText(arguments.getLast(), "The separator of " + operation.name());
        ColumnReference value = addInput.apply(arguments.getFirst());
        List<OrderKey> order = groupWindows.addOrder(
                operands.stream().skip(arguments.size()).map(addInput).toList(), operation.directions());
        Expression part = call(ScalarFunction.CONCAT, Type.VARCHAR, toLiteral(separator), cast(value, Type.VARCHAR));
        if (isDistinct) {
            part = choose(
                    test(ScalarFunction.EQUAL, valueWindows.addRowNumber(partitionByValue(value, order)), toLiteral(1)),
                    part);
        }
        Expression parts = groupWindows.addCall(
                new WindowBuilder.Keys(groupKeys, concatenate(order, OrderKey.listAscending(List.of(value)))),
                new WindowCall(
                        WindowCall.Function.CONCATENATE,
                        groupWindows.addArgument(part),
                        WindowFrame.PARTITION,
                        0,
                        Type.VARCHAR));
        return call(
                ScalarFunction.SUBSTRING,
                Type.VARCHAR,
                collectValue(parts),
                toLiteral(separator.codePoints().count() + 1));
    }

    private WindowBuilder.Keys partitionByValue(ColumnReference value, List<OrderKey> order) {
        return new WindowBuilder.Keys(concatenate(groupKeys, List.of(value)), order);
    }

    private static WindowCall countValues(ColumnReference value) {
        return new WindowCall(WindowCall.Function.COUNT, value, WindowFrame.PARTITION, 0, Type.BIGINT);
    }

    /** Returns the {@code value} of the group's row whose {@code position} is {@code selectedPosition}. */
    private Expression selectValue(Expression value, Expression position, Expression selectedPosition) {
        return collectValue(choose(Operators.bind("=", List.of(position, selectedPosition)), value));
    }

    /** Returns the aggregate of a {@code value} that is NULL in all rows of a group but at most one. */
    private Expression collectValue(Expression value) {
        ColumnReference column = columns.create(value.type());
        selectedValues.put(column, value);
        return accumulators.add(AggregateCall.Function.MIN, column, false, value.type());
    }
}
