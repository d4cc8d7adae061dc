package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.DOUBLE;
import static dev.zaffre.columnar.Type.INTEGER;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.or;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.function.FunctionDescriptor.Volatility;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The functions of numbers. */
final class NumberFunctions {
    private static final Literal RADIANS_PER_DEGREE = Literal.of(DOUBLE, Math.PI / 180);

    private NumberFunctions() {}

    static void defineAll(Functions functions) {
        defineUnary(functions, "abs", "The absolute value", Arithmetic::removeSign);
        defineUnary(functions, "sign", "-1, 0 or 1", number -> Arithmetic.bindWholeNumber(ScalarFunction.SIGN, number));
        defineUnary(
                functions, "floor", "Rounded down", number -> Arithmetic.bindWholeNumber(ScalarFunction.FLOOR, number));
        defineUnary(
                functions,
                "ceil ceiling",
                "Rounded up",
                number -> Arithmetic.bindWholeNumber(ScalarFunction.CEILING, number));
        functions.define(
                "round",
                "number [, integer]",
                "Rounded to that many decimal places",
                arguments -> bindRounding(ScalarFunction.ROUND, arguments));
        functions.define(
                "trunc truncate",
                "number [, integer]",
                "Rounded toward zero",
                arguments -> bindRounding(ScalarFunction.TRUNCATE, arguments));
        functions.define(
                "width_bucket",
                "number, number, number, integer",
                "The bucket of the first between two bounds, for that many buckets",
                NumberFunctions::bindWidthBucket);
        functions.define(
                "mod",
                "number, number",
                "The remainder, as `%`",
                arguments -> new Operators(arguments.coercions()).bind("%", arguments.values()));
        functions.define("pi", "", "π", _ -> Literal.of(DOUBLE, Math.PI));
        functions.define(
                "log",
                "double [, double]",
                "The logarithm to base 10, or that of the second to the base of the first",
                arguments -> arguments.callCoerced(
                        arguments.size() == 1 ? ScalarFunction.LOG10 : ScalarFunction.LOGARITHM,
                        DOUBLE,
                        DOUBLE,
                        DOUBLE));
        functions.defineFixed("power pow", "double, double", "The power, as `^`", ScalarFunction.POWER, DOUBLE);
        functions.defineFixed("atan2", "double, double", "The angle of y and x", ScalarFunction.ATAN2, DOUBLE);
        defineByName(functions, "sqrt cbrt exp ln log10", "Roots, the exponential function and logarithms");
        defineUnary(
                functions,
                "log2",
                "The logarithm to base 2",
                number -> call(ScalarFunction.LOGARITHM, DOUBLE, Literal.of(DOUBLE, 2.0), cast(number, DOUBLE)));
        defineByName(functions, "sin cos tan asin acos atan", "Trigonometry, in radians");
        defineUnary(
                functions,
                "degrees",
                "An angle in radians as degrees",
                number -> Arithmetic.divide(number, RADIANS_PER_DEGREE));
        defineUnary(
                functions,
                "radians",
                "An angle in degrees as radians",
                number -> Arithmetic.multiply(number, RADIANS_PER_DEGREE));
        functions.define(
                "random", "", Volatility.VOLATILE, "A `DOUBLE` from 0 to below 1", _ -> new Literal(DOUBLE, null));
    }

    private static void defineUnary(
            Functions functions, String names, String description, UnaryOperator<Expression> binder) {
        functions.define(names, "number", description, arguments -> binder.apply(arguments.getNumber(0)));
    }

    /** Defines functions of a DOUBLE that have the names of their {@link ScalarFunction}. */
    private static void defineByName(Functions functions, String names, String description) {
        functions.define(
                names,
                "double",
                description,
                arguments -> arguments.callCoerced(
                        ScalarFunction.valueOf(arguments.functionName().toUpperCase(Locale.ROOT)), DOUBLE, DOUBLE));
    }

    private static Expression bindRounding(ScalarFunction function, Arguments arguments) {
        return arguments.size() == 1
                ? Arithmetic.bindWholeNumber(function, arguments.getNumber(0))
                : Arithmetic.bindRounding(function, arguments.getNumber(0), arguments.coerce(1, BIGINT));
    }

    /** The arguments are a value, the two bounds in any order, and the number of buckets between them. */
    private static Expression bindWidthBucket(Arguments arguments) {
        List<Expression> numbers =
                arguments
                        .coercions()
                        .unify(IntStream.range(0, 3)
                                .mapToObj(arguments::getNumber)
                                .toList())
                        .stream()
                        .map(number ->
                                Types.isExact(number.type()) ? Arithmetic.castToDecimal(number) : cast(number, DOUBLE))
                        .toList();
        Expression count = arguments.coerce(3, INTEGER);
        Expression width = Arithmetic.subtract(numbers.getLast(), numbers.get(1));
        Expression distance = Arithmetic.multiply(
                Arithmetic.subtract(numbers.getFirst(), numbers.get(1)),
                Arithmetic.bindWholeNumber(ScalarFunction.SIGN, width));
        Expression length = Arithmetic.removeSign(width);
        Expression scaled = Arithmetic.multiply(distance, count);
        // An exact quotient is rounded, so the remainder is removed first.
        Expression dividend = Types.isExact(scaled.type()) ? Arithmetic.removeRemainder(scaled, length) : scaled;
        Expression isInvalid = or(List.of(
                Arithmetic.compareWithZero(ScalarFunction.LESS_THAN_OR_EQUAL, count),
                Arithmetic.compareWithZero(ScalarFunction.EQUAL, width)));
        Expression index = call(
                ScalarFunction.CASE,
                INTEGER,
                isInvalid,
                Scalars.raise(
                        INTEGER,
                        ErrorCode.INVALID_VALUE,
                        "width_bucket requires different bounds and a positive count"),
                createPredicate(ScalarFunction.IS_NULL, count),
                count,
                Arithmetic.compareWithZero(ScalarFunction.LESS_THAN, distance),
                Literal.of(INTEGER, -1),
                new Operators(arguments.coercions()).bind(">=", List.of(distance, length)),
                count,
                cast(Arithmetic.bindWholeNumber(ScalarFunction.FLOOR, Arithmetic.divide(dividend, length)), INTEGER));
        return Arithmetic.add(index, Literal.of(INTEGER, 1));
    }
}
