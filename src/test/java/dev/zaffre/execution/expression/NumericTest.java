package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.propagateNulls;
import static dev.zaffre.execution.expression.ExpressionTester.verifyExpression;
import static dev.zaffre.execution.expression.ExpressionTester.verifyFunction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.NumericSum;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the kernels and the stored form of NUMERIC with BigDecimal. */
@PropertyDefaults(tries = 60)
class NumericTest {
    private static final int ROW_COUNT = 200;
    private static final List<Type> ONE_NUMERIC = List.of(Type.NUMERIC);
    private static final List<Type> TWO_NUMERICS = List.of(Type.NUMERIC, Type.NUMERIC);

    @Property(seed = "1")
    void arithmeticIsRoundedOnce(@ForAll long seed) {
        Map<ScalarFunction, BinaryOperator<BigDecimal>> models = Map.of(
                ScalarFunction.ADD, BigDecimal::add,
                ScalarFunction.SUBTRACT, BigDecimal::subtract,
                ScalarFunction.MULTIPLY, BigDecimal::multiply,
                ScalarFunction.MODULO, BigDecimal::remainder,
                ScalarFunction.DIVIDE, NumericTest::divideDecimals);
        Random random = new Random(seed);
        List<Type> types = Stream.generate(() -> List.of(
                                Type.NUMERIC,
                                Type.NUMERIC,
                                Type.decimal(18, 2),
                                Type.decimal(14, 2),
                                Type.decimal(5, 0),
                                Type.decimal(38, 20))
                        .get(random.nextInt(6)))
                .limit(2)
                .toList();
        List<List<Object>> rows = generateRows(
                random,
                ROW_COUNT,
                () -> generateNumber(random, types.getFirst()),
                () -> generateNumber(random, types.getLast()));

        models.forEach((function, model) -> verifyFunction(
                function,
                Type.NUMERIC,
                types,
                rows,
                row -> Numeric.normalize(model.apply(getNumber(row), (BigDecimal) row.getLast()))));
    }

    @Property(seed = "2")
    void storedFormsHaveTheOrderOfTheirNumbers(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = generateRows(
                random,
                ROW_COUNT,
                () -> generateNumber(random, Type.NUMERIC),
                () -> generateNumber(random, Type.NUMERIC));

        verifyFunction(
                ScalarFunction.LESS_THAN,
                Type.BOOLEAN,
                TWO_NUMERICS,
                rows,
                row -> getNumber(row).compareTo((BigDecimal) row.getLast()) < 0);
    }

    @Property(seed = "3")
    void roundingAndCastsMatchBigDecimal(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> rows = generateRows(random, ROW_COUNT, () -> generateNumber(random, Type.NUMERIC));

        Map.of(
                        ScalarFunction.ROUND,
                        RoundingMode.HALF_UP,
                        ScalarFunction.TRUNCATE,
                        RoundingMode.DOWN,
                        ScalarFunction.FLOOR,
                        RoundingMode.FLOOR,
                        ScalarFunction.CEILING,
                        RoundingMode.CEILING)
                .forEach((function, mode) -> verifyFunction(
                        function,
                        Type.NUMERIC,
                        ONE_NUMERIC,
                        rows,
                        row -> getNumber(row).setScale(0, mode)));
        verifyFunction(
                ScalarFunction.NEGATE,
                Type.NUMERIC,
                ONE_NUMERIC,
                rows,
                row -> getNumber(row).negate());
        verifyFunction(
                ScalarFunction.CAST,
                Type.DOUBLE,
                ONE_NUMERIC,
                rows,
                row -> getNumber(row).doubleValue());
        verifyFunction(
                ScalarFunction.CAST,
                Type.BIGINT,
                ONE_NUMERIC,
                rows,
                row -> getNumber(row).setScale(0, RoundingMode.HALF_UP).longValueExact());
    }

    @Property(seed = "4")
    void sumDoesNotDependOnOrderOrGrouping(@ForAll long seed) {
        Random random = new Random(seed);
        List<BigDecimal> values = new ArrayList<>(Stream.generate(() -> generateNumber(random, Type.NUMERIC))
                .limit(50)
                .toList());
        BigDecimal expected = Numeric.normalize(values.stream().reduce(BigDecimal.ZERO, BigDecimal::add));
        assertThat(Numeric.normalize(sumInRandomOrder(random, values))).isEqualTo(expected);

        // These cancel, so that the result shows which digits of the others were dropped.
        values.addAll(List.of(new BigDecimal("1e50"), new BigDecimal("-1e50")));
        assertThat(sumInRandomOrder(random, values)).isEqualTo(sumInRandomOrder(random, values));
    }

    @Property(seed = "5", tries = 200)
    void shortQuotientsMatchBigDecimal(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = List.of(Type.decimal(18, random.nextInt(12)), Type.decimal(18, random.nextInt(12)));
        List<List<Object>> rows = generateRows(
                random,
                ROW_COUNT,
                () -> generateShortDecimal(random, types.getFirst().scale()),
                () -> generateShortDecimal(random, types.getLast().scale()));

        verifyFunction(
                ScalarFunction.DIVIDE,
                Type.NUMERIC,
                types,
                rows,
                row -> Numeric.normalize(divideDecimals(getNumber(row), (BigDecimal) row.getLast())));
    }

    @Property(seed = "6")
    void decimalComparesWithConstantAndVaryingNumeric(@ForAll long seed) {
        Map<ScalarFunction, IntPredicate> models = Map.of(
                ScalarFunction.EQUAL, order -> order == 0,
                ScalarFunction.NOT_EQUAL, order -> order != 0,
                ScalarFunction.LESS_THAN, order -> order < 0,
                ScalarFunction.LESS_THAN_OR_EQUAL, order -> order <= 0,
                ScalarFunction.GREATER_THAN, order -> order > 0,
                ScalarFunction.GREATER_THAN_OR_EQUAL, order -> order >= 0);
        Random random = new Random(seed);
        Type type = Type.decimal(random.nextBoolean() ? 18 : 30, 2);
        List<List<Object>> rows = new ArrayList<>();
        for (int runIndex = 0; runIndex < 6; runIndex++) {
            BigDecimal center = generateNumber(random, type);
            BigDecimal bound = runIndex == 0
                    ? generateNumber(random, Type.NUMERIC)
                    : Numeric.normalize(center.add(BigDecimal.valueOf(random.nextInt(-1, 2), 4)));
            generateRows(random, 16, () -> center.subtract(BigDecimal.valueOf(center.signum() * random.nextLong(2), 2)))
                    .forEach(row -> rows.add(Arrays.asList(row.getFirst(), random.nextInt(40) == 0 ? null : bound)));
        }
        Expression cast = createCall(ScalarFunction.CAST, Type.NUMERIC, createColumn(0, type));
        Expression bounds = createColumn(1, Type.NUMERIC);
        int sign = random.nextBoolean() ? 1 : -1;

        models.forEach((function, model) -> verifyExpression(
                createCall(function, Type.BOOLEAN, sign > 0 ? cast : bounds, sign > 0 ? bounds : cast),
                List.of(type, Type.NUMERIC),
                rows,
                propagateNulls(row -> model.test(sign * getNumber(row).compareTo((BigDecimal) row.getLast())))));
    }

    @ParameterizedTest
    @CsvSource({
        "1.0, 3, 0.33333333333333333333",
        "100000.00, 3, 33333.333333333333",
        "4.0, 3, 1.3333333333333333",
        "16000.0, 12000, 1.3333333333333333",
        "25.0, 600000000000, 0.0000000000416666666666666667",
        "10.00, 4, 2.5",
        "1.0, 1099511627776, 0.0000000000009094947017729282379150390625",
        "18446744073709551615, 2, 9223372036854775807.5"
    })
    void quotientIsExactOrHasAtLeastSeventeenDigits(BigDecimal dividend, BigDecimal divisor, BigDecimal expected) {
        assertThat(evaluateConstant(
                        ScalarFunction.DIVIDE, Type.NUMERIC, Literal.ofDecimal(dividend), Literal.ofDecimal(divisor)))
                .isEqualTo(expected);
    }

    @Test
    void overflowIsAnError() {
        Literal large = Literal.of(Type.NUMERIC, new BigDecimal("1e400"));

        assertFails(
                createCall(ScalarFunction.MULTIPLY, Type.NUMERIC, large, large),
                ErrorCode.ARITHMETIC_ERROR,
                "1E+800 is out of range for NUMERIC");
        assertFails(
                createCall(ScalarFunction.CAST, Type.DOUBLE, large),
                ErrorCode.ARITHMETIC_ERROR,
                "out of range for DOUBLE");
    }

    private static BigDecimal sumInRandomOrder(Random random, List<BigDecimal> values) {
        Collections.shuffle(values, random);
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            long address = memory.allocateZeroed(2 * NumericSum.SIZE).address();
            Int128 words = new Int128();
            for (BigDecimal value : values) {
                Numeric.encode(value, words);
                NumericSum.addValue(address + random.nextLong(2) * NumericSum.SIZE, words.getLow(), words.getHigh());
            }
            NumericSum.merge(address, address + NumericSum.SIZE);
            return NumericSum.computeSum(address);
        }
    }

    private static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        BigDecimal quotient = dividend.divide(divisor, new MathContext(200, RoundingMode.DOWN))
                .stripTrailingZeros();
        int exponent = quotient.precision() - 1 - quotient.scale();
        int scale = Ints.max(16 - 4 * Math.floorDiv(exponent, 4), dividend.scale(), divisor.scale());
        return quotient.precision() <= 34
                ? quotient
                : quotient.setScale(Math.min(scale, 33 - exponent), RoundingMode.HALF_UP);
    }

    private static BigDecimal generateNumber(Random random, Type type) {
        BigInteger magnitude = random.nextBoolean()
                ? new BigInteger(random.nextInt(127), random)
                : BigInteger.valueOf(random.nextBoolean() ? 10 : 8)
                        .pow(random.nextInt(39))
                        .add(BigInteger.valueOf(random.nextInt(-1, 2)));
        BigInteger digits = random.nextBoolean() ? magnitude : magnitude.negate();
        return type.equals(Type.NUMERIC)
                ? Numeric.normalize(new BigDecimal(digits, random.nextInt(-10, 45)))
                : new BigDecimal(digits.remainder(BigInteger.TEN.pow(type.precision())), type.scale());
    }

    /** Returns up to 49 random bits, or a value next to a power of 2, 5 or 10. */
    private static BigDecimal generateShortDecimal(Random random, int scale) {
        long magnitude = switch (random.nextInt(6)) {
            case 0 -> 1L << random.nextInt(49);
            case 1 -> Math.powExact(5L, random.nextInt(22));
            case 2 -> Math.powExact(10L, random.nextInt(16));
            default -> random.nextLong(4L << random.nextInt(48));
        };
        return BigDecimal.valueOf((random.nextBoolean() ? magnitude : -magnitude) + random.nextInt(-1, 2), scale);
    }

    private static BigDecimal getNumber(List<Object> row) {
        return (BigDecimal) row.getFirst();
    }
}
