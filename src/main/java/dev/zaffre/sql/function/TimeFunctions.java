package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.BOOLEAN;
import static dev.zaffre.columnar.Type.DOUBLE;
import static dev.zaffre.columnar.Type.INTEGER;
import static dev.zaffre.columnar.Type.VARCHAR;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.expression.function.IntervalParser;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.function.FunctionDescriptor.Volatility;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Types;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** The functions that construct, convert or subtract dates, timestamps and intervals. */
final class TimeFunctions {
    static final Literal EPOCH = Literal.of(Type.TIMESTAMP, LocalDate.EPOCH.atStartOfDay());

    private static final Literal MEAN_DAYS_PER_MONTH = Literal.of(DOUBLE, 365.2425 / 12);

    private TimeFunctions() {}

    static void defineAll(Functions functions) {
        functions.define(
                "now current_timestamp transaction_timestamp",
                "[3]",
                Volatility.STABLE,
                "The start of the transaction, with that many decimal places",
                arguments -> readClock(arguments, Type.TIMESTAMPTZ));
        functions.define(
                "localtimestamp",
                "[3]",
                Volatility.STABLE,
                "That as a `TIMESTAMP`",
                arguments -> readClock(arguments, Type.TIMESTAMP));
        functions.define(
                "current_date",
                "",
                Volatility.STABLE,
                "That as a `DATE`",
                arguments -> readClock(arguments, Type.DATE));
        functions.define(
                "statement_timestamp",
                "",
                Volatility.STABLE,
                "The start of the statement",
                arguments -> arguments.coercions().readStatementTime());
        functions.define("timezone", "text, time", "As `time AT TIME ZONE text`", TimeFunctions::bindZoneConversion);
        functions.define(
                "localtime", "", Volatility.STABLE, "That as a `TIME`", arguments -> readClock(arguments, Type.TIME));
        functions.define(
                "from_unixtime",
                "number",
                "The `TIMESTAMP` of seconds since 1970",
                arguments -> arguments.getSessionZone().toLocalTime(bindEpochSeconds(arguments)));
        functions.define(
                "to_unixtime",
                "time",
                "The seconds since 1970",
                arguments -> Functions.bind(new Arguments(
                        "date_part",
                        List.of(
                                toLiteral("epoch"),
                                arguments.getSessionZone().convert(arguments.getTime(0), Type.TIMESTAMPTZ)),
                        arguments.coercions())));
        functions.define(
                "last_day_of_month last_day", "time", "The last date of its month", TimeFunctions::bindLastDay);
        functions.define("date_format", "time, '%Y-%m'", "Its text in a format of Trino", arguments -> {
            Expression time = arguments.getTime(0);
            return arguments.bindWithText(
                    1,
                    "format",
                    VARCHAR,
                    format -> TimeFormats.bindFormat(
                            time, arguments.getSessionZone(), TimeFormats.translateSpecifiers(format)));
        });
        functions.define("to_char", "time, 'YYYY'", "Its text in a format; also of a number", arguments -> {
            if (Types.isNumeric(arguments.get(0).type())) {
                Expression text = cast(arguments.get(0), VARCHAR);
                Expression format = arguments.coerce(1, VARCHAR);
                return Types.isApproximate(arguments.get(0).type())
                        ? FormatFunctions.callText(
                                TextFunction.FORMAT_NUMBER,
                                VARCHAR,
                                text,
                                format,
                                toLiteral(arguments.get(0).type().toString()))
                        : FormatFunctions.callText(TextFunction.FORMAT_NUMBER, VARCHAR, text, format);
            }
            Expression time = arguments.get(0).type().equals(Type.TIME) ? arguments.get(0) : arguments.getTime(0);
            return arguments.bindWithText(
                    1, "format", VARCHAR, format -> TimeFormats.bindFormat(time, arguments.getSessionZone(), format));
        });
        functions.define(
                "to_timestamp",
                "text [, 'YYYY']",
                "The instant of a text in a format, or of seconds since 1970",
                arguments -> arguments.size() == 1
                        ? bindEpochSeconds(arguments)
                        : arguments.getSessionZone().convert(TimeParser.bind(arguments), Type.TIMESTAMPTZ));
        functions.define(
                "to_date",
                "text, 'YYYY'",
                "The date of a text in a format",
                arguments -> cast(TimeParser.bind(arguments), Type.DATE));
        defineArithmetic(functions);
    }

    private static void defineArithmetic(Functions functions) {
        functions.define(
                "make_date",
                "integer, integer, integer",
                "The date of a year, a month and a day",
                TimeFunctions::bindMakeDate);
        functions.define("date", "time", "Its date", TimeFunctions::bindDate);
        functions.define(
                "date_add", "'day', integer, time", "That many units later, as in Trino", TimeFunctions::bindAddition);
        functions.define(
                "date_diff",
                "'day', time, time",
                "The whole units from the first to the second, as in Trino",
                TimeFunctions::bindDifference);
        functions.define(
                "age",
                "time [, time]",
                Volatility.STABLE,
                "The first minus the second, with months; alone, today minus it",
                TimeFunctions::bindAge);
        functions.define(
                "make_interval",
                "[integer, integer, integer, integer, integer, integer, number]",
                "From years, months, weeks, days, hours, minutes and seconds, by position",
                TimeFunctions::bindMakeInterval);
        functions.defineFixed(
                "justify_hours", "interval", "With 24 hours as a day", ScalarFunction.JUSTIFY_HOURS, Type.INTERVAL);
        functions.defineFixed(
                "justify_days", "interval", "With 30 days as a month", ScalarFunction.JUSTIFY_DAYS, Type.INTERVAL);
        functions.define("justify_interval", "interval", "With both", arguments -> {
            Expression length = ComparisonKeys.toKey(arguments.coerce(0, Type.INTERVAL));
            return call(
                    ScalarFunction.JUSTIFY_DAYS,
                    Type.INTERVAL,
                    call(ScalarFunction.LENGTH_TO_INTERVAL, Type.INTERVAL, length));
        });
    }

    /** The optional argument is the number of decimal places. */
    private static Expression readClock(Arguments arguments, Type type) {
        Expression time =
                arguments.getSessionZone().convert(arguments.coercions().readTransactionTime(), type);
        return arguments.size() == 0 ? time : Casts.roundSeconds(time, arguments.coerce(0, BIGINT));
    }

    private static Expression bindLastDay(Arguments arguments) {
        Expression firstDay = call(
                ScalarFunction.DATE_TRUNC,
                Type.DATE,
                toLiteral("month"),
                arguments.getSessionZone().convert(arguments.getTime(0), Type.DATE));
        return call(
                ScalarFunction.ADD_DAYS,
                Type.DATE,
                call(ScalarFunction.ADD_MONTHS, Type.DATE, firstDay, toLiteral(1)),
                toLiteral(-1));
    }

    private static Expression bindZoneConversion(Arguments arguments) {
        Zone zone = Zone.bindArgument(arguments, 0);
        return arguments.get(1).type().equals(Type.TIMESTAMP)
                ? zone.convert(arguments.get(1), Type.TIMESTAMPTZ)
                : zone.convert(arguments.coerce(1, Type.TIMESTAMPTZ), Type.TIMESTAMP);
    }

    /** PostgreSQL reads the call as a cast for a literal, and as the function of a TIMESTAMPTZ for a parameter. */
    private static Expression bindDate(Arguments arguments) {
        Expression value = Coercions.isParameter(arguments.get(0)) ? arguments.getTime(0) : arguments.get(0);
        return new Casts(arguments.coercions(), false).bind(value, new TypeName("date"));
    }

    /** Parses the date from its text, which rejects fields that are out of range. */
    private static Expression bindMakeDate(Arguments arguments) {
        Expression year = arguments.coerce(0, BIGINT);
        Expression text = call(
                ScalarFunction.CONCAT,
                VARCHAR,
                TimeFormats.padNumber(Arithmetic.removeSign(year), 4),
                toLiteral("-"),
                cast(arguments.coerce(1, BIGINT), VARCHAR),
                toLiteral("-"),
                cast(arguments.coerce(2, BIGINT), VARCHAR),
                createCase(
                        Arithmetic.compareWithZero(ScalarFunction.LESS_THAN, year), toLiteral(" BC"), toLiteral("")));
        return cast(text, Type.DATE);
    }

    /** The arguments are years, months, weeks, days, hours, minutes and seconds. */
    private static Expression bindMakeInterval(Arguments arguments) {
        long[] unitSizes = {
            Interval.MONTHS_PER_YEAR,
            1,
            7,
            1,
            Interval.MICROS_PER_HOUR,
            Interval.MICROS_PER_MINUTE,
            Interval.MICROS_PER_SECOND
        };
        Expression[] fields = {toLiteral(0), toLiteral(0), toLiteral(0)};
        for (int index = 0; index < arguments.size(); index++) {
            Expression count = arguments.coerce(index, index == unitSizes.length - 1 ? DOUBLE : INTEGER);
            int fieldIndex = Math.min(index / 2, fields.length - 1);
            fields[fieldIndex] = Arithmetic.add(
                    fields[fieldIndex], cast(Arithmetic.multiply(count, toLiteral(unitSizes[index])), BIGINT));
        }
        return call(ScalarFunction.MAKE_INTERVAL, Type.INTERVAL, fields);
    }

    /** A single argument is subtracted from the current date. */
    private static Expression bindAge(Arguments arguments) {
        Coercions coercions = arguments.coercions();
        List<Expression> values = arguments.size() == 1
                ? List.of(coercions.convert(coercions.readTransactionTime(), Type.DATE), arguments.get(0))
                : arguments.values();
        Type type = chooseTimestampType(values);
        return call(
                ScalarFunction.AGE,
                Type.INTERVAL,
                values.stream()
                        .map(value -> coercions.getZone().toLocalTime(coercions.coerce(value, type)))
                        .toList());
    }

    /** Returns the parameter type of a function that exists for both kinds of timestamp, of which PostgreSQL prefers TIMESTAMPTZ. */
    static Type chooseTimestampType(List<Expression> values) {
        List<Type> types = values.stream().map(Expression::type).toList();
        return types.contains(Type.TIMESTAMP) && !types.contains(Type.TIMESTAMPTZ) ? Type.TIMESTAMP : Type.TIMESTAMPTZ;
    }

    /** Binds Trino's {@code date_add(unit, count, time)}. A date stays one if the unit is a day or longer. */
    private static Expression bindAddition(Arguments arguments) {
        Expression count = arguments.getNumber(1);
        Expression time = arguments.getTime(2);
        return arguments.bindWithText(0, "unit", time.type(), name -> {
            Interval unit = findUnit(name);
            Expression sum = IntervalFields.of(IntervalFields.multiply(Literal.of(Type.INTERVAL, unit), count))
                    .addTo(time, arguments.getSessionZone());
            return unit.microseconds() == 0 ? cast(sum, time.type()) : sum;
        });
    }

    /** Binds Trino's {@code date_diff(unit, start, end)}: the whole units between the two, negative if the end is earlier. */
    private static Expression bindDifference(Arguments arguments) {
        List<Expression> times = arguments.coercions().unify(List.of(arguments.getTime(1), arguments.getTime(2)));
        return arguments.bindWithText(0, "unit", BIGINT, name -> {
            Interval unit = findUnit(name);
            List<Expression> bounds = unit.microseconds() == 0
                    ? times.stream()
                            .map(arguments.getSessionZone()::toLocalTime)
                            .toList()
                    : times;
            if (unit.months() == 0) {
                return Arithmetic.divide(
                        TimeArithmetic.countMicroseconds(bounds.getFirst(), bounds.getLast()),
                        toLiteral(unit.getLength()));
            }
            Expression monthCount = createCase(
                    call(ScalarFunction.LESS_THAN_OR_EQUAL, BOOLEAN, bounds),
                    countMonths(bounds.getFirst(), bounds.getLast()),
                    Arithmetic.negate(countMonths(bounds.getLast(), bounds.getFirst())));
            return Arithmetic.divide(monthCount, toLiteral(unit.months()));
        });
    }

    static Interval findUnit(String name) {
        Interval unit = IntervalParser.findUnit(name.toLowerCase(Locale.ROOT));
        if (unit == null) {
            throw createInvalidError("Unknown interval unit '" + name + "'");
        }
        return unit;
    }

    private static Expression countMonths(Expression earlier, Expression later) {
        UnaryOperator<Expression> toFirstDay =
                time -> call(ScalarFunction.DATE_TRUNC, Type.DATE, toLiteral("month"), cast(time, Type.DATE));
        Expression dayCount =
                call(ScalarFunction.TIME_DIFFERENCE, INTEGER, toFirstDay.apply(later), toFirstDay.apply(earlier));
        Expression count = cast(Arithmetic.divide(dayCount, MEAN_DAYS_PER_MONTH), BIGINT);
        Expression isIncomplete = createPredicate(
                ScalarFunction.GREATER_THAN, call(ScalarFunction.ADD_MONTHS, earlier.type(), earlier, count), later);
        return createCase(isIncomplete, Arithmetic.decrement(count), count);
    }

    private static Expression bindEpochSeconds(Arguments arguments) {
        Expression seconds =
                arguments.coercions().requireNumber(arguments.coercions().adapt(arguments.get(0), DOUBLE));
        Expression microseconds = cast(Arithmetic.multiply(seconds, toLiteral(Interval.MICROS_PER_SECOND)), BIGINT);
        Expression instant =
                call(ScalarFunction.ADD_MICROSECONDS, Type.TIMESTAMPTZ, cast(EPOCH, Type.TIMESTAMPTZ), microseconds);
        if (!Types.isApproximate(seconds.type())) {
            return instant;
        }
        Expression isInfinite = createPredicate(
                ScalarFunction.EQUAL,
                Arithmetic.removeSign(seconds),
                Literal.of(seconds.type(), Double.POSITIVE_INFINITY));
        return createCase(isInfinite, cast(cast(seconds, VARCHAR), Type.TIMESTAMPTZ), instant);
    }
}
