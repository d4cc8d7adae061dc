package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.ParameterType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An interval, as three BIGINT expressions. It is an operand of date arithmetic, never the value of a column. */
record Interval(Expression months, Expression days, Expression microseconds) {
    private static final Pattern FIELD = Pattern.compile("\\s*(?<sign>[+-]?)\\s*("
            + "(?<hour>\\d{1,9}):(?<minute>[0-5]?\\d)(:(?<second>\\d\\d?(\\.\\d{1,6})?))?(?![\\d.])"
            + "|(?<year>\\d{1,9})-(?<month>1[01]|0?\\d)(?!\\S)"
            + "|(?<count>\\d{1,18}(\\.\\d{1,9})?)(?![\\d.:-])\\s*(?<unit>[a-z]*))");
    private static final long SECOND = 1_000_000;
    private static final long DAY = 86_400 * SECOND;
    private static final int DAYS_PER_MONTH = 30;
    private static final int MIN_MONTH_SCALE = 10;

    static ZaffreException createMisuseError() {
        return createUnsupportedError(
                "An interval is supported only as a constant, or a multiple of one, that is added to or"
                        + " subtracted from a date or timestamp");
    }

    /** Parses a text such as {@code 1 year 2 months} or {@code 1 day 02:30:00}. */
    static Interval parse(String text) {
        return parse(text, "second");
    }

    /** Parses the text of a type such as {@code interval day}, which drops what is smaller than its {@code lastField}. */
    static Interval parse(String text, String lastField) {
        String normalized = text.strip().toLowerCase(Locale.ROOT);
        boolean isNegated = normalized.endsWith(" ago");
        int end = normalized.length() - (isNegated ? " ago".length() : 0);
        Matcher field = FIELD.matcher(normalized);
        List<MatchResult> fields = new ArrayList<>();
        for (int offset = 0; offset < end || fields.isEmpty(); offset = field.end()) {
            if (!field.region(offset, end).lookingAt()) {
                throw createInvalidError("'" + text + "' is not a valid interval");
            }
            fields.add(field.toMatchResult());
        }
        Interval sum = new Interval(toLiteral(0), toLiteral(0), toLiteral(0));
        // A number without a unit counts lastField at the end, and days before a time.
        String defaultUnit = lastField;
        for (MatchResult match : fields.reversed()) {
            Interval term = parseField(match, defaultUnit);
            sum = sum.add(match.group("sign").equals("-") ? term.negate() : term);
            defaultUnit = match.group("hour") == null ? "" : "day";
        }
        return (isNegated ? sum.negate() : sum).truncateTo(lastField);
    }

    private Interval truncateTo(String lastField) {
        return switch (lastField) {
            case "year" -> new Interval(removeRemainder(months, 12), toLiteral(0), toLiteral(0));
            case "month" -> new Interval(months, toLiteral(0), toLiteral(0));
            case "day" -> new Interval(months, days, toLiteral(0));
            case "hour" -> new Interval(months, days, removeRemainder(microseconds, 3_600 * SECOND));
            case "minute" -> new Interval(months, days, removeRemainder(microseconds, 60 * SECOND));
            default -> this;
        };
    }

    private static Expression removeRemainder(Expression field, long divisor) {
        return Arithmetic.subtract(field, call(ScalarFunction.MODULO, Type.BIGINT, field, toLiteral(divisor)));
    }

    private static Interval parseField(MatchResult field, String defaultUnit) {
        String unit = field.group("unit");
        if (unit != null) {
            return createField(new BigDecimal(field.group("count")), unit.isEmpty() ? defaultUnit : unit);
        }
        return Stream.of("year", "month", "hour", "minute", "second")
                .filter(name -> field.group(name) != null)
                .map(name -> createField(new BigDecimal(field.group(name)), name))
                .reduce(Interval::add)
                .orElseThrow();
    }

    static Interval createField(BigDecimal count, String unit) {
        return switch (unit.length() > 2 ? unit.replaceFirst("s$", "") : unit) {
            case "year", "yr", "y" ->
                create(count.multiply(BigDecimal.valueOf(12)).setScale(0, RoundingMode.HALF_EVEN), 1, 0, 0);
            case "quarter" -> create(count, 3, 0, 0);
            case "month", "mon" -> create(count, 1, 0, 0);
            case "week", "w" -> create(count, 0, 7, 0);
            case "day", "d" -> create(count, 0, 1, 0);
            case "hour", "hr", "h" -> create(count, 0, 0, 3_600 * SECOND);
            case "minute", "min", "m" -> create(count, 0, 0, 60 * SECOND);
            case "second", "sec", "s" -> create(count, 0, 0, SECOND);
            case "millisecond", "ms" -> create(count, 0, 0, 1_000);
            case "microsecond", "us" -> create(count, 0, 0, 1);
            case "" -> throw createInvalidError("The interval field " + count + " has no unit");
            default -> throw createInvalidError("Unknown interval unit '" + unit + "'");
        };
    }

    /** Returns {@code count} units of the given size. The fraction of a field carries into the next smaller one. */
    private static Interval create(BigDecimal count, long unitMonths, long unitDays, long unitMicroseconds) {
        BigDecimal months = count.multiply(BigDecimal.valueOf(unitMonths));
        BigDecimal days = count.multiply(BigDecimal.valueOf(unitDays))
                .add(months.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(DAYS_PER_MONTH)));
        BigDecimal microseconds = count.multiply(BigDecimal.valueOf(unitMicroseconds))
                .add(days.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(DAY)));
        return new Interval(toField(months), toField(days), toField(microseconds.setScale(0, RoundingMode.HALF_UP)));
    }

    private static Literal toField(BigDecimal value) {
        if (value.toBigInteger().bitLength() >= Long.SIZE) {
            throw createInvalidError("The interval field " + value + " is out of range");
        }
        return toLiteral(value.longValue());
    }

    /** Returns the time from {@code start} to {@code end}. */
    static Interval subtract(Expression end, Expression start) {
        return new Interval(
                toLiteral(0),
                toLiteral(0),
                call(
                        ScalarFunction.TIME_DIFFERENCE,
                        Type.BIGINT,
                        cast(Functions.requireTime(end), Type.TIMESTAMP),
                        cast(Functions.requireTime(start), Type.TIMESTAMP)));
    }

    /** Returns the length by which intervals compare, in which a month has 30 days. */
    Expression toMicroseconds() {
        if (isZero(months) && isZero(days)) {
            return microseconds;
        }
        Expression dayCount = call(
                ScalarFunction.ADD,
                Type.BIGINT,
                days,
                call(ScalarFunction.MULTIPLY, Type.BIGINT, months, toLiteral(DAYS_PER_MONTH)));
        return call(
                ScalarFunction.ADD,
                Type.BIGINT,
                microseconds,
                call(ScalarFunction.MULTIPLY, Type.BIGINT, dayCount, toLiteral(DAY)));
    }

    Expression toSeconds() {
        return Arithmetic.shiftPoint(toMicroseconds(), Type.decimal(19, 6));
    }

    /** Returns a field of a result of {@link #subtract}, in which 24 hours are a day. */
    Expression extractField(String field) {
        return switch (field.toLowerCase(Locale.ROOT).replaceFirst("s$", "")) {
            case "epoch" -> toSeconds();
            case "day" -> call(ScalarFunction.DIVIDE, Type.BIGINT, microseconds, toLiteral(DAY));
            case "hour" -> countUnits(3_600 * SECOND, DAY);
            case "minute" -> countUnits(60 * SECOND, 3_600 * SECOND);
            case "second" -> Arithmetic.shiftPoint(countUnits(1, 60 * SECOND), Type.decimal(8, 6));
            default ->
                throw createUnsupportedError(
                        "The field '" + field + "' of a difference of timestamps is not supported");
        };
    }

    private Expression countUnits(long unitMicroseconds, long periodMicroseconds) {
        Expression remainder = call(ScalarFunction.MODULO, Type.BIGINT, microseconds, toLiteral(periodMicroseconds));
        return call(ScalarFunction.DIVIDE, Type.BIGINT, remainder, toLiteral(unitMicroseconds));
    }

    Interval add(Interval other) {
        return new Interval(
                call(ScalarFunction.ADD, Type.BIGINT, months, other.months),
                call(ScalarFunction.ADD, Type.BIGINT, days, other.days),
                call(ScalarFunction.ADD, Type.BIGINT, microseconds, other.microseconds));
    }

    Interval negate() {
        return multiply(toLiteral(-1));
    }

    Interval multiply(Expression factor) {
        Expression count = Coercions.requireNumber(factor);
        if (!Types.isWholeNumber(count.type())) {
            int exactScale = count.type().scale() <= ParameterType.DOUBLE_DIGIT_COUNT
                    ? count.type().scale()
                    : 0;
            return multiplyByFraction(cast(count, Type.DOUBLE), Math.max(MIN_MONTH_SCALE, exactScale));
        }
        UnaryOperator<Expression> scale = field ->
                isZero(field) ? field : call(ScalarFunction.MULTIPLY, Type.BIGINT, field, cast(count, Type.BIGINT));
        return new Interval(scale.apply(months), scale.apply(days), scale.apply(microseconds));
    }

    /** As in PostgreSQL, the fraction of a month becomes days, rounded to 6 digits. {@code factor} is a DOUBLE. */
    private Interval multiplyByFraction(Expression factor, int monthScale) {
        // A quotient may be off in its last digit, but a third of 3 months must be a whole month.
        Expression monthCount = roundToScale(Arithmetic.multiply(months, factor), monthScale);
        Expression wholeMonths = Functions.bind("trunc", List.of(monthCount));
        Expression carriedDays =
                Arithmetic.multiply(Arithmetic.subtract(monthCount, wholeMonths), toLiteral(DAYS_PER_MONTH));
        Expression dayCount = Arithmetic.multiply(days, factor);
        Expression wholeDays = Functions.bind("trunc", List.of(dayCount));
        Expression remainingDays =
                Arithmetic.add(Arithmetic.subtract(dayCount, wholeDays), roundToScale(carriedDays, 6));
        Expression duration = Arithmetic.add(
                roundToScale(Arithmetic.multiply(remainingDays, toLiteral(DAY)), 0),
                Arithmetic.multiply(microseconds, factor));
        return new Interval(
                isZero(months) ? months : cast(wholeMonths, Type.BIGINT),
                cast(wholeDays, Type.BIGINT),
                cast(duration, Type.BIGINT));
    }

    private static Expression roundToScale(Expression value, int scale) {
        return Arithmetic.bindRounding(ScalarFunction.ROUND, value, toLiteral(scale));
    }

    /** Returns the TIMESTAMP that is this interval after {@code time}. */
    Expression addTo(Expression time) {
        Expression start = Functions.requireTime(time);
        Expression date = shift(ScalarFunction.ADD_DAYS, shift(ScalarFunction.ADD_MONTHS, start, months), days);
        return shift(ScalarFunction.ADD_MICROSECONDS, cast(date, Type.TIMESTAMP), microseconds);
    }

    private static Expression shift(ScalarFunction function, Expression time, Expression count) {
        return isZero(count) ? time : call(function, time.type(), time, count);
    }

    private static boolean isZero(Expression field) {
        return field.equals(toLiteral(0));
    }
}
