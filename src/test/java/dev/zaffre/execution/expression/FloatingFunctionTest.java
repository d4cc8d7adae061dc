package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.assertFails;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.evaluateConstant;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.verifyFunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloatingFunctionTest {
    @ParameterizedTest
    @CsvSource({
        "ADD, Infinity, 1, Infinity",
        "SUBTRACT, Infinity, Infinity, NaN",
        "MULTIPLY, 1.5, -2, -3",
        "DIVIDE, NaN, 0, NaN",
        "MODULO, -7.5, 2, -1.5",
        "POWER, 1, NaN, 1",
        "POWER, 2, -2, 0.25",
        "SQRT, 6.25, , 2.5",
        "LOG10, 1000, , 3",
        "CEILING, -1.5, , -1",
        "SIGN, -0.1, , -1"
    })
    void specialValuesPropagate(ScalarFunction function, Double left, Double right, Double expected) {
        assertThat(ConstantFolder.evaluate(createDoubleCall(function, left, right))
                        .getValue())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "MULTIPLY, 1e308, 10, out of range",
        "DIVIDE, 0, 0, Division by zero",
        "MODULO, 1, 0, Division by zero",
        "SQRT, -1, , SQRT(-1.0) is undefined",
        "LN, 0, , out of range",
        "POWER, -8, 0.5, undefined",
        "SIN, Infinity, , undefined"
    })
    void overflowAndUndefinedResultsFail(ScalarFunction function, Double left, Double right, String message) {
        assertFails(createDoubleCall(function, left, right), ErrorCode.ARITHMETIC_ERROR, message);
    }

    @ParameterizedTest
    @CsvSource({"2.5, 0, 3", "-1.25, 1, -1.3", "1250, -2, 1300", "1e308, 5, 1e308", "7, -999, 0"})
    void roundingIsHalfAwayFromZero(Double value, long digitCount, Double expected) {
        assertThat(evaluateConstant(
                        ScalarFunction.ROUND, Type.DOUBLE, Literal.of(Type.DOUBLE, value), createInteger(digitCount)))
                .isEqualTo(expected);
    }

    @Test
    void realArithmeticRoundsToFloatAndIgnoresNullRows() {
        Random random = new Random(1);
        Supplier<Double> floats = () -> (double) Math.scalb(random.nextFloat(), random.nextInt(-100, 100));
        verifyFunction(
                ScalarFunction.DIVIDE,
                Type.REAL,
                List.of(Type.REAL, Type.REAL),
                generateRows(random, 300, floats, floats),
                row -> {
                    float quotient = ((Double) row.get(0)).floatValue() / ((Double) row.get(1)).floatValue();
                    if (!Float.isFinite(quotient)) {
                        throw new ArithmeticException("The quotient overflows");
                    }
                    return (double) quotient;
                });
    }

    @Test
    void nanIsTheLargestNumberAndZerosAreEqual() {
        Random random = new Random(1);
        List<Double> values =
                List.of(Double.NEGATIVE_INFINITY, -2.0, -1.0, -0.0, 0.0, 1.0, Double.POSITIVE_INFINITY, Double.NaN);
        Supplier<Double> doubles = () -> values.get(random.nextInt(values.size()));
        verifyFunction(
                ScalarFunction.LESS_THAN_OR_EQUAL,
                Type.BOOLEAN,
                List.of(Type.DOUBLE, Type.DOUBLE),
                generateRows(random, 500, doubles, doubles),
                row -> Double.compare((Double) row.get(0) + 0.0, (Double) row.get(1) + 0.0) <= 0);
    }

    private static Call createDoubleCall(ScalarFunction function, Double left, Double right) {
        return new Call(
                function,
                Stream.of(left, right)
                        .filter(Objects::nonNull)
                        .<Expression>map(value -> Literal.of(Type.DOUBLE, value))
                        .toList(),
                Type.DOUBLE);
    }
}
