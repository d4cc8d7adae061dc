package dev.zaffre.sql.function;

import static dev.zaffre.sql.function.FormatFunctions.callText;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.time.ZoneId;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The functions that return rows. */
final class SetFunctions {
    private static final Pattern NAME = Pattern.compile(
            "unnest|generate_series|generate_subscripts|string_to_table|jsonb?_(array_elements(_text)?|each(_text)?|object_keys)");

    private SetFunctions() {}

    static boolean isSetFunction(String name) {
        return name.length() >= "unnest".length() && NAME.matcher(name).matches();
    }

    static RowSet bind(Arguments arguments) {
        String name = arguments.functionName();
        if (name.equals("generate_series")) {
            return bindSeries(arguments);
        }
        int argumentCount = name.equals("generate_subscripts") || name.equals("string_to_table") ? 2 : 1;
        arguments.requireCount(argumentCount, argumentCount);
        return switch (name) {
            case "unnest" -> listElements(ArrayFunctions.getArray(arguments, 0));
            case "string_to_table" -> listElements(ArrayFunctions.bindSplit(arguments));
            case "generate_subscripts" ->
                new RowSet(
                        cast(
                                Functions.bind(
                                        new Arguments("array_length", arguments.values(), arguments.coercions())),
                                Type.BIGINT),
                        List.of(),
                        (index, _) -> new RowSet.Row(cast(index, Type.INTEGER)));
            default -> bindJsonMembers(name, JsonFunctions.getJson(arguments));
        };
    }

    private static RowSet listElements(Expression array) {
        return new RowSet(array, List.of(), (_, element) -> new RowSet.Row(element));
    }

    private static RowSet bindJsonMembers(String name, Expression json) {
        Expression keys = callText(TextFunction.JSON_KEYS, Type.VARCHAR.toArrayType(), json);
        if (name.endsWith("_keys")) {
            return listElements(keys);
        }
        UnaryOperator<Expression> convert =
                name.endsWith("_text") ? JsonFunctions::unquoteValue : UnaryOperator.identity();
        return name.contains("_each")
                ? new RowSet(
                        JsonFunctions.listMembers(json, "object"),
                        List.of("key", "value"),
                        (index, value) -> new RowSet.Row(ArrayFunctions.getElement(keys, index), convert.apply(value)))
                : new RowSet(
                        JsonFunctions.listMembers(json, "array"),
                        List.of("value"),
                        (_, value) -> new RowSet.Row(convert.apply(value)));
    }

    /** Counts an upper bound of the rows, and keeps those up to the end. */
    private static RowSet bindSeries(Arguments arguments) {
        List<Expression> values = SeriesFunction.coerceArguments(arguments);
        if (values.stream().allMatch(Literal.class::isInstance)) {
            Series series = SeriesFunction.bind(arguments);
            return new RowSet(
                    toLiteral(series.rowCount()),
                    List.of(),
                    (index, _) -> new RowSet.Row(series.computeElement().apply(Arithmetic.decrement(index))));
        }
        Expression start = values.get(0);
        Expression end = values.get(1);
        Expression step = values.get(2);
        if (step.type().equals(Type.INTERVAL)) {
            return bindTimeSeries(start, end, step, SeriesFunction.chooseZone(start.type(), arguments));
        }
        Expression distance = Arithmetic.subtract(Arithmetic.castToDecimal(end), start);
        Expression lastIndex =
                call(ScalarFunction.FLOOR, Type.NUMERIC, call(ScalarFunction.DIVIDE, Type.NUMERIC, distance, step));
        return new RowSet(
                Arithmetic.add(cast(lastIndex, Type.BIGINT), toLiteral(1)),
                List.of(),
                (index, _) -> new RowSet.Row(cast(
                        Arithmetic.add(start, Arithmetic.multiply(step, Arithmetic.decrement(index))), start.type())));
    }

    private static RowSet bindTimeSeries(Expression start, Expression end, Expression step, ZoneId zone) {
        if (!(step instanceof Literal literal && literal.getValue() instanceof Interval interval)
                || interval.getLength() == 0
                || LongStream.of(interval.months(), interval.days(), interval.microseconds())
                        .anyMatch(field -> Long.signum(field) == -Long.signum(interval.getLength()))) {
            throw createUnsupportedError(
                    "With variable bounds, the step of generate_series must be a constant whose fields have one sign");
        }
        if (!SeriesFunction.hasFixedLength(interval, zone)) {
            // A short month or a skipped hour shifts all later elements, so no multiple of the step gives them.
            Expression epoch = Literal.of(start.type(), JavaValues.fromLong(start.type(), 0));
            return new RowSet(
                    call(
                            ScalarFunction.TIME_SERIES,
                            Type.BIGINT.toArrayType(),
                            start,
                            end,
                            step,
                            Zone.of(zone).name()),
                    List.of(),
                    (_, micros) -> new RowSet.Row(call(ScalarFunction.ADD_MICROSECONDS, start.type(), epoch, micros)));
        }
        Literal length = toLiteral(interval.getLength());
        Expression count =
                Arithmetic.add(Arithmetic.divide(TimeArithmetic.countMicroseconds(start, end), length), toLiteral(1));
        return new RowSet(cast(count, Type.BIGINT), List.of(), (index, _) -> {
            Expression element = call(
                    ScalarFunction.ADD_MICROSECONDS,
                    start.type(),
                    start,
                    Arithmetic.multiply(length, Arithmetic.decrement(index)));
            return new RowSet.Row(
                    List.of(element),
                    createPredicate(
                            interval.getLength() > 0
                                    ? ScalarFunction.LESS_THAN_OR_EQUAL
                                    : ScalarFunction.GREATER_THAN_OR_EQUAL,
                            element,
                            end));
        });
    }
}
