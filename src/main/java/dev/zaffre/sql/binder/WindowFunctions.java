package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.Window;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Scalars;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Expresses one window function with the engine's primitives. */
final class WindowFunctions {
    private static final Set<String> VALUE_FUNCTIONS = Set.of("first_value", "last_value", "lag", "lead");

    private final BindContext context;
    private final FunctionBinder functions;
    private final FunctionCall call;
    private final String name;
    private final WindowBuilder windows;
    private final List<Expression> arguments;
    private final Expression filter;
    private final WindowBuilder.Keys keys;
    private final Supplier<WindowFrame> frameBinder;

    /** Binds the operands of {@code call}, whose {@code window} has the clauses that it inherits. */
    WindowFunctions(
            BindContext context, FunctionCall call, Window window, ExpressionBinder binder, WindowBuilder windows) {
        this.context = context;
        this.functions = context.functions;
        this.call = call;
        this.windows = windows;
        name = FunctionNames.getName(call);
        arguments = binder.bindArguments(call);
        SqlExpression condition = call.filter();
        filter = condition != null ? binder.bindCondition(condition) : Scalars.TRUE;
        List<Expression> partitionKeys = binder.bindAll(window.partitionBy());
        List<Expression> orderKeys = binder.bindAll(Lists.transform(window.orderBy(), SortItem::expression));
        keys = windows.addKeys(partitionKeys, orderKeys, window.orderBy());
        Window.Frame frame = window.frame();
        if (frame != null) {
            List<Expression> offsets = Stream.of(frame.start(), frame.end())
                    .flatMap(bound -> Stream.ofNullable(bound.offset()))
                    .map(binder::bind)
                    .toList();
            boolean ordersIntervals =
                    orderKeys.stream().anyMatch(key -> key.type().equals(Type.INTERVAL));
            frameBinder = () -> new FrameBinder(context, frame, keys.order(), ordersIntervals, windows).bind(offsets);
        } else {
            frameBinder = () -> WindowFrame.THROUGH_PEERS;
        }
    }

    Expression bind() {
        if (FunctionNames.GROUP_ONLY_NAMES.contains(name)) {
            throw createUnsupportedError("The function " + name + " is not supported with OVER");
        }
        if (!call.orderBy().isEmpty() || !call.withinGroup().isEmpty()) {
            throw createUnsupportedError("An aggregate with its own order is not supported with OVER");
        }
        WindowFrame frame = frameBinder.get();
        if (call.ignoresNulls() && !VALUE_FUNCTIONS.contains(name)) {
            throw createUnsupportedError("IGNORE NULLS is not supported for " + name);
        }
        if (call.isDistinct()) {
            return countDistinctValues(frame);
        }
        if (FunctionBinder.isAggregate(name)) {
            return bindAggregate(frame);
        }
        if (!FunctionNames.WINDOW_NAMES.contains(name) || !filter.equals(Scalars.TRUE)) {
            throw createInvalidError("The function " + name + " is not an aggregate");
        }
        return switch (name) {
            case "ntile" -> bindTile();
            case "lag", "lead" -> bindShift();
            case "first_value", "last_value" -> {
                Arguments.requireCount(name, arguments, 1, 1);
                yield selectValue(arguments.getFirst(), frame, name.equals("first_value"));
            }
            case "nth_value" -> {
                Arguments.requireCount(name, arguments, 2, 2);
                Expression value = arguments.getFirst();
                yield windows.addCall(
                        keys,
                        new WindowCall(
                                WindowCall.Function.NTH_VALUE,
                                windows.addArgument(value),
                                frame,
                                getPositiveLastArgument() - 1,
                                value.type()));
            }
            default -> bindRanking();
        };
    }

    private Expression bindAggregate(WindowFrame frame) {
        if (name.equals("count") && arguments.isEmpty() && filter.equals(Scalars.TRUE)) {
            return countRows(frame);
        }
        return functions.bindAggregate(
                name,
                arguments,
                false,
                (function, value, type) ->
                        addCall(WindowCall.Function.valueOf(function.name()), createCase(filter, value), frame, type));
    }

    /** A value's dense ranks from both ends add up to the number of distinct values plus 1. */
    private Expression countDistinctValues(WindowFrame frame) {
        if (!name.equals("count") || !frame.coversPartition(!keys.order().isEmpty())) {
            throw createUnsupportedError("With OVER, DISTINCT is supported only for count of a whole partition");
        }
        Arguments.requireCount(name, arguments, 1, 1);
        ColumnReference value = windows.addArgument(createCase(filter, ComparisonKeys.toKey(arguments.getFirst())));
        Expression hasNull = createPredicate(
                ScalarFunction.LESS_THAN,
                addCall(WindowCall.Function.COUNT, value, frame, Type.BIGINT),
                countRows(frame));
        Expression count = createCase(hasNull, toLiteral(-2), toLiteral(-1));
        for (boolean descending : List.of(false, true)) {
            WindowBuilder.Keys byValue =
                    new WindowBuilder.Keys(keys.partition(), List.of(new OrderKey(value, descending, descending)));
            count = functions.bindOperator(
                    "+", count, windows.addCount(byValue, WindowCall.Function.DENSE_RANK, WindowFrame.PARTITION));
        }
        return count;
    }

    private Expression bindRanking() {
        Arguments.requireCount(name, arguments, 0, 0);
        return switch (name) {
            case "cume_dist" ->
                functions.bindOperator(
                        "/", cast(countRows(WindowFrame.THROUGH_PEERS), Type.DOUBLE), countRows(WindowFrame.PARTITION));
            case "percent_rank" -> {
                Expression rank = windows.addCount(keys, WindowCall.Function.RANK, WindowFrame.PARTITION);
                yield functions.bindOperator(
                        "/",
                        cast(decrement(rank), Type.DOUBLE),
                        functions.bindFunction(
                                "greatest", List.of(decrement(countRows(WindowFrame.PARTITION)), toLiteral(1))));
            }
            default ->
                windows.addCount(
                        keys, WindowCall.Function.valueOf(name.toUpperCase(Locale.ROOT)), WindowFrame.PARTITION);
        };
    }

    /** The first tiles have one row more than the others. */
    private Expression bindTile() {
        Arguments.requireCount(name, arguments, 1, 1);
        Expression tileCount = toLiteral(getPositiveLastArgument());
        Expression rowIndex = decrement(windows.addRowNumber(keys));
        Expression smallSize = functions.bindOperator("/", countRows(WindowFrame.PARTITION), tileCount);
        Expression largeCount = functions.bindOperator("%", List.of(countRows(WindowFrame.PARTITION), tileCount));
        Expression largeIndex =
                functions.bindOperator("/", rowIndex, functions.bindOperator("+", smallSize, toLiteral(1)));
        Expression tileIndex = createCase(
                createPredicate(ScalarFunction.LESS_THAN, largeIndex, largeCount),
                largeIndex,
                functions.bindOperator("/", functions.bindOperator("-", rowIndex, largeCount), smallSize));
        return cast(functions.bindOperator("+", tileIndex, toLiteral(1)), Type.INTEGER);
    }

    private Expression bindShift() {
        Arguments.requireCount(name, arguments, 1, 3);
        long distance = arguments.size() == 1
                ? 1
                : Arguments.requireInteger(context, arguments.get(1), "The offset of " + name);
        boolean leads = name.equals("lead");
        WindowFrame.Bound row = WindowFrame.Bound.ofRowOffset(leads ? distance : -distance);
        WindowFrame frame = new WindowFrame(row, row);
        if (call.ignoresNulls()) {
            if (distance != 1) {
                throw createUnsupportedError(
                        "With IGNORE NULLS, the offset of " + name + " must be 1, not " + distance);
            }
            frame = leads
                    ? new WindowFrame(row, WindowFrame.Bound.UNBOUNDED)
                    : new WindowFrame(WindowFrame.Bound.UNBOUNDED, row);
        }
        if (arguments.size() < 3) {
            return selectValue(arguments.getFirst(), frame, leads);
        }
        List<Expression> values = functions.unify(List.of(arguments.getFirst(), arguments.getLast()));
        Expression count = call.ignoresNulls()
                ? addCall(WindowCall.Function.COUNT, values.getFirst(), frame, Type.BIGINT)
                : countRows(frame);
        return createCase(
                createPredicate(ScalarFunction.EQUAL, count, toLiteral(0)),
                values.getLast(),
                selectValue(values.getFirst(), frame, leads));
    }

    private Expression selectValue(Expression value, WindowFrame frame, boolean selectsFirst) {
        WindowCall.Function first =
                call.ignoresNulls() ? WindowCall.Function.FIRST_NON_NULL : WindowCall.Function.NTH_VALUE;
        WindowCall.Function last =
                call.ignoresNulls() ? WindowCall.Function.LAST_NON_NULL : WindowCall.Function.LAST_VALUE;
        return addCall(selectsFirst ? first : last, value, frame, value.type());
    }

    private long getPositiveLastArgument() {
        long number = Arguments.requireInteger(context, arguments.getLast(), "The last argument of " + name);
        if (number < 1) {
            throw createInvalidError("The last argument of " + name + " must be positive, not " + number);
        }
        return number;
    }

    private ColumnReference countRows(WindowFrame frame) {
        return windows.addCount(keys, WindowCall.Function.COUNT_ROWS, frame);
    }

    private ColumnReference addCall(WindowCall.Function function, Expression argument, WindowFrame frame, Type type) {
        return windows.addCall(keys, new WindowCall(function, windows.addArgument(argument), frame, 0, type));
    }

    private Expression decrement(Expression number) {
        return functions.bindOperator("-", number, toLiteral(1));
    }
}
