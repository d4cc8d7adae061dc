package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.DOUBLE;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.function.IntervalParser;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import java.util.Locale;

/** The functions that take dates, timestamps and intervals apart. */
final class TimeFields {
    /** It holds the seconds from 1970 to any date, and so every whole field. */
    private static final Type WHOLE_FIELD_TYPE = Type.decimal(15, 0);

    private static final Type EPOCH_TYPE = Type.decimal(19, 6);

    /** The year of an interval's epoch has 365.25 days, whereas that of its length has 360. */
    private static final long EXTRA_MICROS_PER_YEAR = Interval.MICROS_PER_DAY * 21 / 4;

    private TimeFields() {}

    static void defineAll(Functions functions) {
        functions.define(
                "extract",
                "'year', time",
                "A field as a `DECIMAL`, as `EXTRACT(year FROM time)`; also of an interval",
                TimeFields::bindExtract);
        functions.define(
                "date_part",
                "'year', time",
                "As `extract`, but a `DOUBLE`",
                arguments -> cast(bindExtract(arguments), DOUBLE));
        functions.define(
                "date_trunc",
                "'day', time [, 'UTC']",
                "Rounded down to a unit, in a zone; also an interval",
                TimeFields::bindTruncation);
        functions.define(
                "day_of_week day_of_month day_of_year week_of_year year_of_week",
                "time",
                "Trino's names of the fields `isodow`, `day`, `doy`, `week` and `isoyear`",
                arguments -> extractField(
                        switch (arguments.functionName()) {
                            case "day_of_week" -> "isodow";
                            case "day_of_month" -> "day";
                            case "day_of_year" -> "doy";
                            case "week_of_year" -> "week";
                            default -> "isoyear";
                        },
                        arguments.getSessionZone().toLocalTime(arguments.getTime(0))));
        functions.define(
                "year quarter month week day hour minute second",
                "time",
                "That field as a `BIGINT`",
                arguments -> extractField(
                        arguments.functionName(), arguments.getSessionZone().toLocalTime(arguments.getTime(0))));
    }

    /** Returns the whole units of a field of a DATE or TIMESTAMP, as a BIGINT. */
    static Expression extractField(String field, Expression time) {
        return call(ScalarFunction.EXTRACT, BIGINT, toLiteral(field), time);
    }

    /** Returns the seconds by which {@code zone} is ahead of UTC at {@code time}; 0 unless that is a TIMESTAMPTZ. */
    static Expression computeOffset(Expression time, Zone zone) {
        return Arithmetic.subtract(
                extractField("epoch", zone.toLocalTime(time)), extractField("epoch", cast(time, Type.TIMESTAMP)));
    }

    private static Expression bindExtract(Arguments arguments) {
        boolean isInterval = arguments.get(1).type().equals(Type.INTERVAL)
                || arguments.get(1).type().equals(Type.TIME);
        Expression value = isInterval ? cast(arguments.get(1), Type.INTERVAL) : arguments.getTime(1);
        return arguments.bindWithText(
                0,
                "field",
                WHOLE_FIELD_TYPE,
                name -> isInterval
                        ? extractFromInterval(normalizeField(name), value)
                        : extractFromTime(normalizeField(name), value, arguments.getSessionZone()));
    }

    private static Expression extractFromTime(String field, Expression time, Zone zone) {
        if (field.startsWith("timezone") && time.type().equals(Type.TIMESTAMPTZ)) {
            Expression seconds = computeOffset(time, zone);
            return cast(
                    switch (field) {
                        case "timezone" -> seconds;
                        case "timezone_hour" -> countUnits(seconds, 3_600);
                        case "timezone_minute" -> countUnits(reduceModulo(seconds, 3_600), 60);
                        default -> throw createFieldError(field);
                    },
                    WHOLE_FIELD_TYPE);
        }
        checkField(ScalarFunction.EXTRACT, BIGINT, field);
        Expression localTime = zone.toLocalTime(time);
        return switch (time.type().equals(Type.DATE) ? "" : field) {
            case "second", "millisecond" -> convertMicroseconds(extractField("microsecond", localTime), field);
            case "epoch" ->
                Arithmetic.shiftPoint(
                        TimeArithmetic.countMicroseconds(cast(TimeFunctions.EPOCH, time.type()), time), EPOCH_TYPE);
            default -> call(ScalarFunction.EXTRACT, WHOLE_FIELD_TYPE, toLiteral(field), localTime);
        };
    }

    private static Expression extractFromInterval(String field, Expression interval) {
        Expression months = call(ScalarFunction.INTERVAL_MONTHS, BIGINT, interval);
        Expression micros = call(ScalarFunction.INTERVAL_MICROSECONDS, BIGINT, interval);
        Expression result = switch (field) {
            case "millennium", "century", "decade", "year" ->
                countUnits(
                        months, requireNonNull(IntervalParser.findUnit(field)).months());
            case "quarter" ->
                Arithmetic.add(countUnits(reduceModulo(months, Interval.MONTHS_PER_YEAR), 3), toLiteral(1));
            case "month" -> reduceModulo(months, Interval.MONTHS_PER_YEAR);
            case "day" -> call(ScalarFunction.INTERVAL_DAYS, BIGINT, interval);
            case "hour" -> countUnits(micros, Interval.MICROS_PER_HOUR);
            case "minute" -> countUnits(reduceModulo(micros, Interval.MICROS_PER_HOUR), Interval.MICROS_PER_MINUTE);
            case "second", "millisecond" ->
                convertMicroseconds(reduceModulo(micros, Interval.MICROS_PER_MINUTE), field);
            case "microsecond" -> reduceModulo(micros, Interval.MICROS_PER_MINUTE);
            case "epoch" -> {
                Expression length = ComparisonKeys.toKey(interval);
                Expression extraMicros = Arithmetic.multiply(
                        countUnits(months, Interval.MONTHS_PER_YEAR), toLiteral(EXTRA_MICROS_PER_YEAR));
                yield Arithmetic.shiftPoint(
                        isCall(interval, ScalarFunction.LENGTH_TO_INTERVAL)
                                ? length
                                : Arithmetic.add(length, extraMicros),
                        EPOCH_TYPE);
            }
            default -> throw createInvalidError("An interval has no field '" + field + "'");
        };
        return result.type().isInteger() ? cast(result, WHOLE_FIELD_TYPE) : result;
    }

    /** As in PostgreSQL, the result for a DATE, or with a zone as the third argument, is a TIMESTAMPTZ. */
    private static Expression bindTruncation(Arguments arguments) {
        boolean hasZone = arguments.size() > 2;
        boolean isInterval = !hasZone && arguments.get(1).type().equals(Type.INTERVAL);
        Expression value =
                hasZone ? arguments.coerce(1, Type.TIMESTAMPTZ) : isInterval ? arguments.get(1) : arguments.getTime(1);
        Zone zone = hasZone ? Zone.bindArgument(arguments, 2) : arguments.getSessionZone();
        Type type = value.type().equals(Type.DATE) ? Type.TIMESTAMPTZ : value.type();
        return arguments.bindWithText(0, "field", type, name -> {
            String field = normalizeField(name);
            checkField(ScalarFunction.DATE_TRUNC, Type.TIMESTAMP, field);
            if (isInterval) {
                return truncateInterval(field, value);
            }
            return type.equals(Type.TIMESTAMP)
                    ? call(ScalarFunction.DATE_TRUNC, type, toLiteral(field), value)
                    : zone.truncateInstant(field, value);
        });
    }

    private static Expression truncateInterval(String field, Expression interval) {
        if (field.equals("week")) {
            throw createInvalidError("An interval has no field 'week'");
        }
        return IntervalFields.of(interval)
                .truncateTo(requireNonNull(IntervalParser.findUnit(field)))
                .toInterval();
    }

    /** Returns the singular, lower-case and unabbreviated form of {@code name}. */
    private static String normalizeField(String name) {
        return IntervalParser.normalizeUnitName(name.toLowerCase(Locale.ROOT));
    }

    /** The evaluator knows the fields: it folds the call for a sample value unless it rejects the field. */
    private static void checkField(ScalarFunction function, Type type, String field) {
        if (!(call(function, type, toLiteral(field), TimeFunctions.EPOCH) instanceof Literal)) {
            throw createFieldError(field);
        }
    }

    private static ZaffreException createFieldError(String field) {
        return createInvalidError("Unknown date or time field '" + field + "'");
    }

    private static Expression convertMicroseconds(Expression micros, String unit) {
        return Arithmetic.shiftPoint(micros, Type.decimal(8, unit.equals("second") ? 6 : 3));
    }

    private static Expression countUnits(Expression amount, long unitSize) {
        return Arithmetic.divide(amount, toLiteral(unitSize));
    }

    private static Expression reduceModulo(Expression amount, long period) {
        return Arithmetic.computeRemainder(amount, toLiteral(period));
    }
}
