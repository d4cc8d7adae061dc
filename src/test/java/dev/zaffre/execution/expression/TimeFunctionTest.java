package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.createText;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.propagateNulls;
import static dev.zaffre.execution.expression.ExpressionTester.verifyExpression;
import static dev.zaffre.execution.expression.ExpressionTester.verifyFunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the functions of dates and timestamps with java.time. */
@PropertyDefaults(tries = 120)
class TimeFunctionTest {
    private static final int ROW_COUNT = 300;
    private static final List<Type> TYPES = List.of(Type.TIMESTAMP);

    @Property(seed = "1")
    void extractMatchesJavaTime(@ForAll long seed) {
        Map<String, Function<LocalDateTime, Number>> models = Map.ofEntries(
                Map.entry("year", time -> time.getYear() > 0 ? time.getYear() : time.getYear() - 1),
                Map.entry("quarter", time -> time.get(IsoFields.QUARTER_OF_YEAR)),
                Map.entry("month", LocalDateTime::getMonthValue),
                Map.entry("week", time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR)),
                Map.entry("day", LocalDateTime::getDayOfMonth),
                Map.entry("doy", LocalDateTime::getDayOfYear),
                Map.entry("dow", time -> time.getDayOfWeek().getValue() % 7),
                Map.entry("isodow", time -> time.getDayOfWeek().getValue()),
                Map.entry("hour", LocalDateTime::getHour),
                Map.entry("minute", LocalDateTime::getMinute),
                Map.entry("second", LocalDateTime::getSecond),
                Map.entry("epoch", time -> time.toEpochSecond(ZoneOffset.UTC)));
        Random random = new Random(seed);
        List<List<Object>> rows = generateTimeRows(random);
        models.forEach((field, model) -> verifyExpression(
                createCall(ScalarFunction.EXTRACT, Type.BIGINT, createText(field), createColumn(0, Type.TIMESTAMP)),
                TYPES,
                rows,
                propagateNulls(row -> model.apply(getTime(row)).longValue())));
    }

    @Property(seed = "2")
    void truncationMatchesJavaTime(@ForAll long seed) {
        Map<String, Function<LocalDateTime, LocalDateTime>> models = Map.of(
                "year", time -> time.truncatedTo(ChronoUnit.DAYS).withDayOfYear(1),
                "quarter", time -> time.truncatedTo(ChronoUnit.DAYS).with(IsoFields.DAY_OF_QUARTER, 1),
                "month", time -> time.truncatedTo(ChronoUnit.DAYS).withDayOfMonth(1),
                "week", time -> time.truncatedTo(ChronoUnit.DAYS).with(DayOfWeek.MONDAY),
                "day", time -> time.truncatedTo(ChronoUnit.DAYS),
                "hour", time -> time.truncatedTo(ChronoUnit.HOURS),
                "milliseconds", time -> time.truncatedTo(ChronoUnit.MILLIS));
        Random random = new Random(seed);
        List<List<Object>> rows = generateTimeRows(random);
        models.forEach((unit, model) -> verifyExpression(
                createCall(
                        ScalarFunction.DATE_TRUNC, Type.TIMESTAMP, createText(unit), createColumn(0, Type.TIMESTAMP)),
                TYPES,
                rows,
                propagateNulls(row -> model.apply(getTime(row)))));
    }

    @Property(seed = "3")
    void additionMatchesJavaTime(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows =
                generateRows(random, ROW_COUNT, () -> generateTime(random), () -> random.nextLong(-999, 999));
        Map.of(
                        ScalarFunction.ADD_MONTHS,
                        ChronoUnit.MONTHS,
                        ScalarFunction.ADD_DAYS,
                        ChronoUnit.DAYS,
                        ScalarFunction.ADD_MICROSECONDS,
                        ChronoUnit.MICROS)
                .forEach((function, unit) -> verifyFunction(
                        function,
                        Type.TIMESTAMP,
                        List.of(Type.TIMESTAMP, Type.BIGINT),
                        rows,
                        row -> getTime(row).plus((Long) row.get(1), unit)));
    }

    @Property(seed = "4")
    void castsKeepTheDateAndSurviveText(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = generateRows(random, ROW_COUNT, () -> generateTime(random));
        verifyFunction(
                ScalarFunction.CAST, Type.DATE, TYPES, rows, row -> getTime(row).toLocalDate());
        Call text = createCall(ScalarFunction.CAST, Type.VARCHAR, createColumn(0, Type.TIMESTAMP));
        verifyExpression(createCall(ScalarFunction.CAST, Type.TIMESTAMP, text), TYPES, rows, List::getFirst);
    }

    @ParameterizedTest
    @CsvSource({
        "century, 2000-12-31, 20, 1901-01-01",
        "century, 2001-01-01, 21, 2001-01-01",
        "decade, 2029-05-05, 202, 2020-01-01",
        "millennium, 2025-01-01, 3, 2001-01-01"
    })
    void longPeriodsStartAsInPostgres(String unit, LocalDate date, long expectedNumber, LocalDate expectedStart) {
        Literal literal = Literal.of(Type.DATE, date);
        assertThat(evaluateConstant(ScalarFunction.EXTRACT, Type.BIGINT, createText(unit), literal))
                .isEqualTo(expectedNumber);
        assertThat(evaluateConstant(ScalarFunction.DATE_TRUNC, Type.DATE, createText(unit), literal))
                .isEqualTo(expectedStart);
    }

    @ParameterizedTest
    @ValueSource(longs = {Integer.MAX_VALUE, Long.MAX_VALUE})
    void additionPastTheRangeFails(long amount) {
        for (Literal start :
                List.of(new Literal(Type.DATE, "2025-01-01"), new Literal(Type.TIMESTAMP, "2025-01-01T00:00"))) {
            for (ScalarFunction function : List.of(ScalarFunction.ADD_DAYS, ScalarFunction.ADD_MONTHS)) {
                assertFails(
                        createCall(function, start.type(), start, createInteger(amount)),
                        ErrorCode.ARITHMETIC_ERROR,
                        "out of range for " + start.type());
            }
        }
    }

    /** Half of the results have times within seconds to days of each other, and no NULL. */
    private static List<List<Object>> generateTimeRows(Random random) {
        if (random.nextBoolean()) {
            return generateRows(random, ROW_COUNT, () -> generateTime(random));
        }
        long start = random.nextLong() >> random.nextInt(2, 16);
        return random.longs(ROW_COUNT, 0, 1L << random.nextInt(25, 39))
                .mapToObj(offset -> List.<Object>of(JavaValues.toDateTime(start + offset)))
                .toList();
    }

    private static LocalDateTime generateTime(Random random) {
        return JavaValues.toDateTime(random.nextLong() >> random.nextInt(1, 16));
    }

    private static LocalDateTime getTime(List<Object> row) {
        return (LocalDateTime) row.getFirst();
    }
}
