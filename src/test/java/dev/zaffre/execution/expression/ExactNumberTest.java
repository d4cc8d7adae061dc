package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.propagateNulls;
import static dev.zaffre.execution.expression.ExpressionTester.verifyExpression;
import static dev.zaffre.execution.expression.ExpressionTester.verifyFunction;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.api.Test;

/** Compares the functions of integers and decimals with BigDecimal. */
@PropertyDefaults(tries = 400)
class ExactNumberTest {
    private static final List<Type> INTEGER_TYPES = List.of(Type.TINYINT, Type.SMALLINT, Type.INTEGER, Type.BIGINT);
    private static final int ROW_COUNT = 16;

    @Property(seed = "1")
    void arithmeticIsExactOrFails(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = List.of(chooseType(random), chooseType(random));
        Type type = chooseType(random);
        RoundingMode quotientMode = type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        List<List<Object>> rows = generateNumbers(random, types);
        Map<ScalarFunction, BinaryOperator<BigDecimal>> models = Map.of(
                ScalarFunction.ADD, BigDecimal::add,
                ScalarFunction.SUBTRACT, BigDecimal::subtract,
                ScalarFunction.MULTIPLY, BigDecimal::multiply,
                ScalarFunction.MODULO, BigDecimal::remainder,
                ScalarFunction.DIVIDE, (left, right) -> left.divide(right, type.scale(), quotientMode));
        models.forEach((function, model) -> verifyFunction(
                function, type, types, rows, row -> convert(model.apply(getNumber(row, 0), getNumber(row, 1)), type)));
    }

    @Property(seed = "2")
    void nestedWideArithmeticIsExact(@ForAll long seed) {
        List<Type> types = List.of(Type.decimal(30, 2), Type.BIGINT, Type.decimal(18, 1));
        Type productType = Type.decimal(38, 1);
        Type type = Type.decimal(38, 2);
        Call product = createCall(
                ScalarFunction.MULTIPLY, productType, createColumn(1, types.get(1)), createColumn(2, types.get(2)));
        verifyExpression(
                createCall(ScalarFunction.SUBTRACT, type, createColumn(0, types.get(0)), product),
                types,
                generateNumbers(new Random(seed), types),
                propagateNulls(row ->
                        convert(getNumber(row, 0).subtract(getNumber(row, 1).multiply(getNumber(row, 2))), type)));
    }

    @Property(seed = "3")
    void unaryFunctionsAndCastsRoundHalfAwayFromZero(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = List.of(chooseType(random));
        Type type = chooseType(random);
        List<List<Object>> rows = generateNumbers(random, types);
        Map<ScalarFunction, Function<BigDecimal, BigDecimal>> models = Map.of(
                ScalarFunction.CAST,
                Function.identity(),
                ScalarFunction.NEGATE,
                BigDecimal::negate,
                ScalarFunction.ABS,
                BigDecimal::abs,
                ScalarFunction.SIGN,
                number -> BigDecimal.valueOf(number.signum()),
                ScalarFunction.FLOOR,
                number -> number.setScale(0, RoundingMode.FLOOR),
                ScalarFunction.CEILING,
                number -> number.setScale(0, RoundingMode.CEILING));
        models.forEach((function, model) ->
                verifyFunction(function, type, types, rows, row -> convert(model.apply(getNumber(row, 0)), type)));
        verifyFunction(
                ScalarFunction.CAST,
                Type.DOUBLE,
                types,
                rows,
                row -> getNumber(row, 0).doubleValue());
        verifyFunction(
                ScalarFunction.CAST,
                Type.VARCHAR,
                types,
                rows,
                row -> getNumber(row, 0).toPlainString());
    }

    @Property(seed = "4")
    void roundAndTruncateKeepTheGivenDigits(@ForAll long seed) {
        Random random = new Random(seed);
        Type type = chooseType(random);
        int digitCount = random.nextInt(-22, 22);
        List<List<Object>> rows = generateNumbers(random, List.of(type));
        Map.of(ScalarFunction.ROUND, RoundingMode.HALF_UP, ScalarFunction.TRUNCATE, RoundingMode.DOWN)
                .forEach((function, mode) -> verifyExpression(
                        createCall(function, type, createColumn(0, type), createInteger(digitCount)),
                        List.of(type),
                        rows,
                        propagateNulls(row -> convert(getNumber(row, 0).setScale(digitCount, mode), type))));
    }

    @Property(seed = "5")
    void comparisonsAlignScales(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = List.of(chooseType(random), chooseType(random));
        List<List<Object>> rows = generateNumbers(random, types);
        Literal literal = Literal.of(types.get(1), generateNumber(random, types.get(1), random.nextInt(128)));
        BigDecimal bound = new BigDecimal(literal.text());
        ColumnReference column = createColumn(0, types.get(0));
        Map<ScalarFunction, Set<Integer>> signsByFunction = Map.of(
                ScalarFunction.EQUAL, Set.of(0),
                ScalarFunction.NOT_EQUAL, Set.of(-1, 1),
                ScalarFunction.LESS_THAN, Set.of(-1),
                ScalarFunction.LESS_THAN_OR_EQUAL, Set.of(-1, 0),
                ScalarFunction.GREATER_THAN, Set.of(1),
                ScalarFunction.GREATER_THAN_OR_EQUAL, Set.of(0, 1));
        signsByFunction.forEach((function, signs) -> {
            verifyFunction(
                    function,
                    Type.BOOLEAN,
                    types,
                    rows,
                    row -> signs.contains(getNumber(row, 0).compareTo(getNumber(row, 1))));
            verifyExpression(
                    createCall(function, Type.BOOLEAN, column, literal),
                    types,
                    rows,
                    row -> row.get(0) == null
                            ? null
                            : signs.contains(getNumber(row, 0).compareTo(bound)));
            verifyExpression(
                    createCall(function, Type.BOOLEAN, literal, column),
                    types,
                    rows,
                    row -> row.get(0) == null ? null : signs.contains(bound.compareTo(getNumber(row, 0))));
        });
    }

    @Test
    void errorsNameTheirCause() {
        Literal minimum = createInteger(Long.MIN_VALUE);
        assertFails(
                createCall(ScalarFunction.DIVIDE, Type.BIGINT, minimum, createInteger(-1)),
                ErrorCode.ARITHMETIC_ERROR,
                "9223372036854775808 is out of range for BIGINT");
        assertFails(
                createCall(ScalarFunction.MODULO, Type.BIGINT, createInteger(1), createInteger(0)),
                ErrorCode.ARITHMETIC_ERROR,
                "Division by zero");
    }

    private static Type chooseType(Random random) {
        if (random.nextInt(3) == 0) {
            return INTEGER_TYPES.get(random.nextInt(INTEGER_TYPES.size()));
        }
        int precision = random.nextInt(1, Type.MAX_PRECISION + 1);
        return Type.decimal(precision, random.nextInt((random.nextBoolean() ? precision : Math.min(precision, 3)) + 1));
    }

    private static List<List<Object>> generateNumbers(Random random, List<Type> types) {
        int maxBitCount = 1 << random.nextInt(2, 8);
        return generateRows(
                random,
                ROW_COUNT,
                types.stream()
                        .<Supplier<?>>map(type -> () -> generateNumber(random, type, random.nextInt(maxBitCount)))
                        .toArray(Supplier<?>[]::new));
    }

    /** Returns a value of about {@code bitCount} bits, or the nearest limit of the type. */
    private static Object generateNumber(Random random, Type type, int bitCount) {
        BigInteger magnitude = new BigInteger(bitCount, random);
        BigInteger unscaled = random.nextBoolean() ? magnitude : magnitude.negate();
        return convert(new BigDecimal(unscaled.min(getMaximum(type)).max(getMinimum(type)), type.scale()), type);
    }

    private static BigInteger getMaximum(Type type) {
        BigInteger limit = type.isInteger()
                ? BigInteger.TWO.pow((8 << INTEGER_TYPES.indexOf(type)) - 1)
                : BigInteger.TEN.pow(type.precision());
        return limit.subtract(BigInteger.ONE);
    }

    private static BigInteger getMinimum(Type type) {
        return type.isInteger() ? getMaximum(type).not() : getMaximum(type).negate();
    }

    private static BigDecimal getNumber(List<Object> row, int index) {
        return row.get(index) instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf((Long) row.get(index));
    }

    private static Object convert(BigDecimal number, Type type) {
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.unscaledValue().compareTo(getMaximum(type)) > 0
                || rounded.unscaledValue().compareTo(getMinimum(type)) < 0) {
            throw new ArithmeticException(number + " overflows " + type);
        }
        return type.isInteger() ? (Object) rounded.longValueExact() : rounded;
    }
}
