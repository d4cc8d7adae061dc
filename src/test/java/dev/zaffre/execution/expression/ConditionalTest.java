package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static dev.zaffre.execution.expression.ExpressionTester.generateRows;
import static dev.zaffre.execution.expression.ExpressionTester.propagateNulls;
import static dev.zaffre.execution.expression.ExpressionTester.verifyExpression;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.RandomRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three-valued logic, and the expressions that evaluate an argument for some rows only. */
@PropertyDefaults(tries = 100)
class ConditionalTest {
    private static final ColumnReference DIVISOR = createColumn(0, Type.BIGINT);
    private static final Call QUOTIENT = createCall(ScalarFunction.DIVIDE, Type.BIGINT, createInteger(12), DIVISOR);
    private static final List<Type> DIVISOR_TYPES = List.of(Type.BIGINT);

    private final Random fixedRandom = new Random(1);
    private final List<List<Object>> divisors = generateRows(fixedRandom, 100, () -> fixedRandom.nextLong(-4, 5));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAndOrAreThreeValued(boolean decidingValue) {
        Supplier<Boolean> flags = fixedRandom::nextBoolean;
        List<Type> types = Collections.nCopies(3, Type.BOOLEAN);
        Call call = createCall(
                decidingValue ? ScalarFunction.OR : ScalarFunction.AND,
                Type.BOOLEAN,
                createColumn(0, Type.BOOLEAN),
                createColumn(1, Type.BOOLEAN),
                createColumn(2, Type.BOOLEAN));
        verifyExpression(
                call,
                types,
                generateRows(fixedRandom, 1_000, flags, flags, flags),
                row -> row.contains(decidingValue)
                        ? Boolean.valueOf(decidingValue)
                        : propagateNulls(_ -> !decidingValue).compute(row));
    }

    @Test
    void laterArgumentsRaiseNoErrorForDecidedRows() {
        Call isZero = createComparison(ScalarFunction.EQUAL, DIVISOR, 0);
        Call isLarge = createComparison(ScalarFunction.GREATER_THAN, QUOTIENT, 4);
        verifyExpression(
                createCall(
                        ScalarFunction.AND,
                        Type.BOOLEAN,
                        createCall(ScalarFunction.NOT, Type.BOOLEAN, isZero),
                        isLarge),
                DIVISOR_TYPES,
                divisors,
                propagateNulls(row -> getLong(row) == 1 || getLong(row) == 2));
        verifyExpression(
                createCall(ScalarFunction.OR, Type.BOOLEAN, isZero, isLarge),
                DIVISOR_TYPES,
                divisors,
                propagateNulls(row -> getLong(row) >= 0 && getLong(row) <= 2));
        Call zeroOrNull = createCall(ScalarFunction.CASE, Type.BIGINT, isZero, DIVISOR, new Literal(Type.BIGINT, null));
        ExpressionTester.Model model = propagateNulls(row -> getLong(row) == 0 ? 0 : 12 / getLong(row));
        verifyExpression(
                createCall(ScalarFunction.CASE, Type.BIGINT, isZero, DIVISOR, QUOTIENT),
                DIVISOR_TYPES,
                divisors,
                model);
        verifyExpression(
                createCall(ScalarFunction.COALESCE, Type.BIGINT, zeroOrNull, QUOTIENT), DIVISOR_TYPES, divisors, model);
    }

    @Property(seed = "1")
    void boundsOnOneColumnIntersect(@ForAll long seed) {
        Random random = new Random(seed);
        long minimum = random.nextLong(-5, 6);
        long maximum = random.nextLong(-5, 6);
        verifyExpression(
                createCall(
                        ScalarFunction.AND,
                        Type.BOOLEAN,
                        createComparison(ScalarFunction.GREATER_THAN_OR_EQUAL, DIVISOR, minimum),
                        createComparison(ScalarFunction.LESS_THAN, DIVISOR, maximum),
                        createComparison(ScalarFunction.NOT_EQUAL, DIVISOR, 1)),
                DIVISOR_TYPES,
                divisors,
                propagateNulls(row -> getLong(row) >= minimum && getLong(row) < maximum && getLong(row) != 1));
    }

    @Test
    void dictionaryEntriesThatNoRowUsesRaiseNoError() {
        Call number = createCall(ScalarFunction.CAST, Type.BIGINT, createColumn(0, Type.VARCHAR));
        verifyExpression(
                createCall(ScalarFunction.COALESCE, Type.BIGINT, number, createInteger(-1)),
                List.of(Type.VARCHAR),
                generateRows(fixedRandom, 100, () -> Integer.toString(fixedRandom.nextInt(20))),
                row -> row.getFirst() == null ? -1L : Long.parseLong((String) row.getFirst()));
    }

    @Property(seed = "2", tries = 300)
    void nullAwareFunctionsHandleEveryType(@ForAll long seed) {
        Random random = new Random(seed);
        Type type = RandomRows.ALL_TYPES.get(random.nextInt(RandomRows.ALL_TYPES.size()));
        List<Type> types = List.of(type, type);
        List<List<Object>> rows = RandomRows.generateRows(random, types, 20);
        ColumnReference left = createColumn(0, type);
        ColumnReference right = createColumn(1, type);
        verifyExpression(
                createCall(ScalarFunction.IS_NULL, Type.BOOLEAN, left), types, rows, row -> row.get(0) == null);
        verifyExpression(
                createCall(ScalarFunction.IS_NOT_DISTINCT_FROM, Type.BOOLEAN, left, right),
                types,
                rows,
                row -> Objects.deepEquals(row.get(0), row.get(1)));
        verifyExpression(
                createCall(ScalarFunction.COALESCE, type, left, right),
                types,
                rows,
                row -> row.get(row.get(0) == null ? 1 : 0));
        verifyExpression(
                createCall(ScalarFunction.GREATEST, type, left, right),
                types,
                rows,
                row -> row.stream()
                        .filter(Objects::nonNull)
                        .max(ConditionalTest::compareValues)
                        .orElse(null));
        List<Object> members = rows.stream()
                .limit(random.nextInt(1, 12))
                .map(row -> row.get(random.nextInt(2)))
                .toList();
        List<Expression> arguments = new ArrayList<>(List.of(left));
        members.forEach(member -> arguments.add(Literal.of(type, member)));
        verifyExpression(
                new Call(ScalarFunction.IN, arguments, Type.BOOLEAN),
                types,
                rows,
                row -> testMembership(row.get(0), members));
    }

    private static Boolean testMembership(Object value, List<Object> members) {
        if (value != null && members.stream().anyMatch(member -> Objects.deepEquals(member, value))) {
            return true;
        }
        return value == null || members.contains(null) ? null : Boolean.valueOf(false);
    }

    @SuppressWarnings("unchecked")
    private static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text -> compareValues(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
            case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
            default -> ((Comparable<Object>) left).compareTo(right);
        };
    }

    private static Call createComparison(ScalarFunction function, Expression operand, long value) {
        return createCall(function, Type.BOOLEAN, operand, createInteger(value));
    }

    private static long getLong(List<Object> row) {
        return (Long) row.getFirst();
    }
}
