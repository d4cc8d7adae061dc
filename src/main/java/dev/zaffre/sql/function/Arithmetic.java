package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Types;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The result types of arithmetic on numbers that have a type. Sums and products of exact numbers are exact. */
final class Arithmetic {
    private static final int MAX_BINNED_PRECISION = 15;

    private Arithmetic() {}

    static Expression bind(ScalarFunction operator, Expression left, Expression right) {
        Type common = requireNonNull(Types.findCommonType(left.type(), right.type()));
        if (Types.isApproximate(common)) {
            Type type = left.type().equals(right.type()) ? common : Type.DOUBLE;
            return call(operator, type, cast(left, type), cast(right, type));
        }
        return call(
                operator,
                common.isInteger()
                        ? common
                        : deriveDecimalType(operator, findNarrowestType(left), findNarrowestType(right)),
                left,
                right);
    }

    static Expression add(Expression left, Expression right) {
        return bind(ScalarFunction.ADD, left, right);
    }

    static Expression subtract(Expression left, Expression right) {
        return bind(ScalarFunction.SUBTRACT, left, right);
    }

    static Expression multiply(Expression left, Expression right) {
        return bind(ScalarFunction.MULTIPLY, left, right);
    }

    static Expression divide(Expression left, Expression right) {
        return bind(ScalarFunction.DIVIDE, left, right);
    }

    static Expression computeRemainder(Expression left, Expression right) {
        return bind(ScalarFunction.MODULO, left, right);
    }

    /** Rounds {@code number} towards zero to a multiple of {@code divisor}. */
    static Expression removeRemainder(Expression number, Expression divisor) {
        return subtract(number, computeRemainder(number, divisor));
    }

    static Expression decrement(Expression number) {
        return subtract(number, toLiteral(1));
    }

    static Expression negate(Expression number) {
        return call(ScalarFunction.NEGATE, number.type(), number);
    }

    static Expression removeSign(Expression number) {
        return call(ScalarFunction.ABS, number.type(), number);
    }

    static Expression compareWithZero(ScalarFunction operator, Expression number) {
        return createPredicate(operator, number, cast(toLiteral(0), number.type()));
    }

    /** Returns the decimal of {@code type} whose unscaled value is {@code integer}. */
    static Expression shiftPoint(Expression integer, Type type) {
        return call(
                ScalarFunction.MULTIPLY, type, integer, Literal.ofDecimal(BigDecimal.ONE.movePointLeft(type.scale())));
    }

    /** Binds ROUND or TRUNCATE. A constant {@code digitCount} becomes the scale of an exact result, if its digits fit. */
    static Expression bindRounding(ScalarFunction function, Expression number, Expression digitCount) {
        Type type = number.type();
        Long count = digitCount instanceof Literal literal ? (Long) literal.getValue() : null;
        if (Types.isApproximate(type)) {
            return call(function, Type.DOUBLE, cast(number, Type.DOUBLE), digitCount);
        }
        if (type.equals(Type.NUMERIC)) {
            Type resultType = count == null
                    ? type
                    : Types.createDecimalOrNumeric(Type.MAX_PRECISION, Math.clamp(count, 0, Type.MAX_PRECISION));
            return call(function, resultType, number, digitCount);
        }
        int integerDigitCount = Types.countIntegerDigits(type) + 1;
        int scale = count == null
                ? type.scale()
                : Math.clamp(count, 0, Math.max(type.scale(), Type.MAX_PRECISION - integerDigitCount));
        Type roundedType = Types.createDecimal(integerDigitCount, Math.min(scale, type.scale()));
        return cast(call(function, roundedType, number, digitCount), Types.createDecimal(integerDigitCount, scale));
    }

    /** Binds ROUND, TRUNCATE, FLOOR, CEILING or SIGN. The result is never of an integer type, whose division would truncate. */
    static Expression bindWholeNumber(ScalarFunction function, Expression number) {
        Type type = number.type();
        if (Types.isApproximate(type)) {
            return call(function, Type.DOUBLE, cast(number, Type.DOUBLE));
        }
        if (function == ScalarFunction.SIGN) {
            return call(function, Type.decimal(1, 0), number);
        }
        Expression quotient = function == ScalarFunction.FLOOR ? tryDivideIntegers(number) : null;
        if (quotient != null) {
            return quotient;
        }
        int digitCount = type.equals(Type.NUMERIC) ? Type.MAX_PRECISION : Types.countIntegerDigits(type) + 1;
        return type.isInteger() ? castToDecimal(number) : call(function, Types.createDecimal(digitCount, 0), number);
    }

    /**
     * Returns the floor of {@code number} without a NUMERIC, if that divides a short decimal by a positive integer constant, as the bins of
     * a histogram do. Such a quotient has too few digits to be rounded to a whole number.
     */
    private static @Nullable Expression tryDivideIntegers(Expression number) {
        if (!(number instanceof Call call)
                || call.function() != ScalarFunction.DIVIDE
                || !call.type().equals(Type.NUMERIC)
                || call.arguments().getFirst().type().kind() != Type.Kind.DECIMAL
                || call.arguments().getFirst().type().precision() > MAX_BINNED_PRECISION
                || !(call.arguments().getLast() instanceof Literal literal
                        && literal.getValue() instanceof Long divisor)
                || divisor < 1
                || divisor > Integer.MAX_VALUE) {
            return null;
        }
        Expression whole =
                bindWholeNumber(ScalarFunction.FLOOR, call.arguments().getFirst());
        // An offset that is a multiple of the divisor makes the dividend positive, so that the division rounds down.
        long offset = Math.ceilDiv(Int128.getPowerOfTen(MAX_BINNED_PRECISION), divisor);
        Expression shifted = divide(add(cast(whole, Type.BIGINT), toLiteral(offset * divisor)), toLiteral(divisor));
        return cast(subtract(shifted, toLiteral(offset)), whole.type());
    }

    /** Converts an integer to the narrowest DECIMAL that holds every value of its type, and returns any other {@code number}. */
    static Expression castToDecimal(Expression number) {
        return number.type().isInteger()
                ? cast(number, Types.createDecimal(Types.countIntegerDigits(number.type()), 0))
                : number;
    }

    /** Returns the type of {@code operand}, but only the digits of an integer literal, so that results stay within 64 bits if they can. */
    static Type findNarrowestType(Expression operand) {
        return operand instanceof Literal literal && literal.getValue() instanceof Long value
                ? Type.decimal(BigDecimal.valueOf(value).precision(), 0)
                : operand.type();
    }

    private static Type deriveDecimalType(ScalarFunction operator, Type left, Type right) {
        if (operator == ScalarFunction.DIVIDE || Type.NUMERIC.equals(Types.findCommonType(left, right))) {
            return Type.NUMERIC;
        }
        int leftDigitCount = Types.countIntegerDigits(left);
        int rightDigitCount = Types.countIntegerDigits(right);
        int widerScale = Math.max(left.scale(), right.scale());
        return switch (operator) {
            case MULTIPLY ->
                Types.createDecimalOrNumeric(leftDigitCount + rightDigitCount, left.scale() + right.scale());
            case MODULO -> Types.createDecimal(Math.min(leftDigitCount, rightDigitCount), widerScale);
            default -> Types.createDecimal(Math.max(leftDigitCount, rightDigitCount) + 1, widerScale);
        };
    }
}
