package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.TimeZones;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Binds {@code generate_series(start, end [, step])}, in which each element is the one before plus the step. */
final class SeriesFunction {
    private static final long MAX_ROW_COUNT = 1_000_000_000;

    /** The planner computes each element of a series whose step has no fixed length. */
    private static final long MAX_CALENDAR_ROW_COUNT = 10_000_000;

    private static final int MAX_RUN_COUNT = 5_000;

    private SeriesFunction() {}

    /** The elements from {@code firstIndex} to the next run, which are {@code start} plus multiples of the step. */
    private record Run(long firstIndex, Instant start) {}

    /** Returns the start, the end and the step. */
    static List<Expression> coerceArguments(Arguments arguments) {
        arguments.requireCount(2, 3);
        boolean hasTimes =
                arguments.size() == 3 && arguments.values().stream().anyMatch(TimeArithmetic::isTimeOrInterval);
        return hasTimes ? coerceTimes(arguments) : coerceNumbers(arguments);
    }

    static Series bind(Arguments arguments) {
        List<Expression> values = coerceArguments(arguments);
        Type type = values.getFirst().type();
        boolean hasTimes = Types.isTemporal(type);
        if (!values.stream().allMatch(Literal.class::isInstance)) {
            throw createUnsupportedError("The arguments of generate_series must be valid constants");
        }
        if (values.stream().anyMatch(Scalars::isNull)) {
            return new Series(0, false, _ -> new Literal(type, null));
        }
        List<BigDecimal> numbers = values.stream().map(SeriesFunction::toNumber).toList();
        if (numbers.getLast().signum() == 0) {
            throw createInvalidError("The step of generate_series must not be 0");
        }
        boolean descends = numbers.getLast().signum() < 0;
        if (!hasTimes) {
            return new Series(
                    countRows(numbers, MAX_ROW_COUNT),
                    descends,
                    index -> cast(
                            Arithmetic.add(values.getFirst(), Arithmetic.multiply(values.getLast(), index)), type));
        }
        Interval step = (Interval) getValue(values.getLast());
        ZoneId zone = chooseZone(type, arguments);
        if (hasFixedLength(step, zone)) {
            return new Series(
                    countRows(numbers, MAX_ROW_COUNT),
                    descends,
                    index -> addSteps(values.getFirst(), step, index, zone));
        }
        var _ = countRows(numbers, MAX_CALENDAR_ROW_COUNT);
        return iterateCalendar(
                type,
                JavaValues.toInstant(numbers.get(0).longValue()),
                JavaValues.toInstant(numbers.get(1).longValue()),
                step,
                zone);
    }

    /** Returns the zone in which a series of {@code type} adds its step. */
    static ZoneId chooseZone(Type type, Arguments arguments) {
        return type.equals(Type.TIMESTAMPTZ) ? arguments.coercions().getZoneId() : TimeZones.UTC;
    }

    static boolean hasFixedLength(Interval step, ZoneId zone) {
        return step.months() == 0 && (step.days() == 0 || zone.getRules().isFixedOffset());
    }

    private static List<Expression> coerceTimes(Arguments arguments) {
        Type type = TimeFunctions.chooseTimestampType(arguments.values());
        return List.of(arguments.coerce(0, type), arguments.coerce(1, type), arguments.coerce(2, Type.INTERVAL));
    }

    /** The default step also makes the common type at least INTEGER. */
    private static List<Expression> coerceNumbers(Arguments arguments) {
        Type stepType = arguments.values().stream().allMatch(Coercions::isUntyped) ? Type.BIGINT : Type.INTEGER;
        List<Expression> values = arguments.append(Literal.of(stepType, 1)).values().stream()
                .map(value -> Coercions.isUntyped(value)
                        ? value
                        : arguments.coercions().requireNumber(value))
                .toList();
        return arguments.coercions().unify(values).subList(0, 3);
    }

    private static Object getValue(Expression literal) {
        return requireNonNull(((Literal) literal).getValue());
    }

    /** Times and intervals are in microseconds. */
    private static BigDecimal toNumber(Expression literal) {
        return switch (getValue(literal)) {
            case BigDecimal number -> number;
            case Interval interval -> BigDecimal.valueOf(interval.getLength());
            case Object value -> BigDecimal.valueOf(JavaValues.toLong(literal.type(), value));
        };
    }

    private static long countRows(List<BigDecimal> startEndAndStep, long maxRowCount) {
        BigDecimal lastIndex = startEndAndStep
                .get(1)
                .subtract(startEndAndStep.get(0))
                .divide(startEndAndStep.get(2), 0, RoundingMode.FLOOR);
        if (lastIndex.compareTo(BigDecimal.valueOf(maxRowCount)) >= 0) {
            throw createLengthError(maxRowCount);
        }
        return lastIndex.signum() < 0 ? 0 : lastIndex.longValue() + 1;
    }

    /** A short month or a skipped hour shifts all later elements, and so starts a new run. */
    private static Series iterateCalendar(Type type, Instant start, Instant end, Interval step, ZoneId zone) {
        boolean descends = step.getLength() < 0;
        List<Run> runs = new ArrayList<>(List.of(new Run(0, start)));
        long rowCount = 0;
        for (Instant element = start;
                descends ? !element.isBefore(end) : !element.isAfter(end);
                element = step.addMultipleTo(element, 1, zone)) {
            if (!element.equals(step.addMultipleTo(runs.getLast().start, rowCount - runs.getLast().firstIndex, zone))) {
                runs.add(new Run(rowCount, element));
            }
            if (runs.size() > MAX_RUN_COUNT || rowCount == MAX_CALENDAR_ROW_COUNT) {
                throw createLengthError(rowCount);
            }
            Cancellation.throwIfCancelled();
            rowCount++;
        }
        return new Series(
                rowCount,
                descends,
                index -> addSteps(
                        selectByRun(runs, index, run -> cast(Literal.of(Type.TIMESTAMPTZ, run.start), type)),
                        step,
                        Arithmetic.subtract(index, selectByRun(runs, index, run -> toLiteral(run.firstIndex))),
                        zone));
    }

    private static Expression selectByRun(List<Run> runs, Expression index, Function<Run, Expression> valueFinder) {
        if (runs.size() == 1) {
            return valueFinder.apply(runs.getFirst());
        }
        int middle = runs.size() / 2;
        return createCase(
                createPredicate(ScalarFunction.LESS_THAN, index, toLiteral(runs.get(middle).firstIndex)),
                selectByRun(runs.subList(0, middle), index, valueFinder),
                selectByRun(runs.subList(middle, runs.size()), index, valueFinder));
    }

    private static Expression addSteps(Expression time, Interval step, Expression count, ZoneId zone) {
        return IntervalFields.of(IntervalFields.multiply(Literal.of(Type.INTERVAL, step), count))
                .addTo(time, Zone.of(zone));
    }

    private static ZaffreException createLengthError(long maxRowCount) {
        return createInvalidError("generate_series has more than " + maxRowCount + " rows");
    }
}
