package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.binder.TrackedValue.Origin;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.ParameterContexts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The result types of arithmetic. Sums and products of exact numbers are exact. */
final class Arithmetic {
    private static final int MIN_QUOTIENT_SCALE = 10;

    /** It is more precise than a DOUBLE near 1, and leaves enough integer digits for any BIGINT. */
    private static final int EXTENDED_QUOTIENT_SCALE = 18;

    private static final ScopedValue<Integer> QUOTIENT_SCALE = ScopedValue.newInstance();

    private static final ScopedValue<FactorQuotients.Scales> EXTENDED_SCALES = ScopedValue.newInstance();

    private Arithmetic() {}

    /** Runs {@code binding} with the quotients of {@code scales} precise enough for the microseconds of an interval. */
    static <T> T extendQuotients(FactorQuotients.Scales scales, Supplier<T> binding) {
        return ScopedValue.where(EXTENDED_SCALES, scales).call(binding::get);
    }

    static boolean hasExtendedQuotients() {
        return EXTENDED_SCALES.isBound();
    }

    private static boolean isExtended(int lineNumber) {
        return hasExtendedQuotients()
                && EXTENDED_SCALES.get().extendedLineNumbers().contains(lineNumber);
    }

    /** Returns {@code binding} with the scale of quotients that the operation at {@code lineNumber} has. */
    static Supplier<Expression> withQuotientScale(int lineNumber, Supplier<Expression> binding) {
        if (!hasExtendedQuotients()) {
            return binding;
        }
        int scale = isExtended(lineNumber)
                        && EXTENDED_SCALES.get().preciseLineNumbers().contains(lineNumber)
                ? EXTENDED_QUOTIENT_SCALE
                : MIN_QUOTIENT_SCALE;
        return () -> ScopedValue.where(QUOTIENT_SCALE, scale).call(binding::get);
    }

    /** Returns whether {@code type} keeps the last digit of a quotient, and so its rounding error. */
    static boolean holdsQuotient(Type type) {
        return Types.isApproximate(type)
                || type.equals(Type.VARCHAR)
                || (type.isExactNumeric() && type.scale() >= MIN_QUOTIENT_SCALE);
    }

    /** Rounds a product of extended quotients, whose added places would otherwise displace its integer digits. */
    static Expression multiplyQuotients(int lineNumber, TrackedValue left, TrackedValue right) {
        int extendedCount = (int) Stream.of(left, right)
                .filter(operand -> operand.origins().contains(Origin.QUOTIENT)
                        && operand.value().type().scale() >= EXTENDED_QUOTIENT_SCALE)
                .count();
        Expression product = multiply(left.value(), right.value());
        if (!isExtended(lineNumber) || extendedCount == 0 || !product.type().isExactNumeric()) {
            return left.origins().contains(Origin.QUOTIENT) && right.origins().contains(Origin.QUOTIENT)
                    ? limitProductScale(product, left.value(), right.value())
                    : product;
        }
        List<Expression> operands = Coercions.makeCompatible(left.value(), right.value());
        Type first = measure(operands.getFirst());
        Type second = measure(operands.getLast());
        int scale = first.scale() + second.scale() - extendedCount * (EXTENDED_QUOTIENT_SCALE - MIN_QUOTIENT_SCALE);
        int integerDigitCount = Types.countIntegerDigits(first) + Types.countIntegerDigits(second);
        int minScale = Math.clamp(
                (long) Type.MAX_PRECISION - integerDigitCount, QUOTIENT_SCALE.get(), EXTENDED_QUOTIENT_SCALE);
        Type type = createProductType(integerDigitCount, Math.max(minScale, scale));
        return call(ScalarFunction.MULTIPLY, type, operands);
    }

    /** Rounds a {@code product} with the decimal places of three quotients, which would leave at most eight integer digits. */
    private static Expression limitProductScale(Expression product, Expression left, Expression right) {
        if (product.type().scale() < 3 * MIN_QUOTIENT_SCALE
                || !left.type().isExactNumeric()
                || !right.type().isExactNumeric()) {
            return product;
        }
        int scale = isRoundedProduct(left) || isRoundedProduct(right)
                ? MIN_QUOTIENT_SCALE
                : Ints.max(
                        2 * MIN_QUOTIENT_SCALE,
                        left.type().scale(),
                        right.type().scale());
        return call(ScalarFunction.MULTIPLY, Type.decimal(Type.MAX_PRECISION, scale), left, right);
    }

    /** With one more quotient, the exact scale of such a product exceeds 38. */
    private static boolean isRoundedProduct(Expression value) {
        return value instanceof Expression.Call call
                && call.function() == ScalarFunction.MULTIPLY
                && call.type().scale()
                        < call.arguments().stream()
                                .mapToInt(factor -> factor.type().scale())
                                .sum();
    }

    /** Binds {@code /}, which truncates only if PostgreSQL gives both {@code operands} an integer type. */
    static Expression bindDivision(List<TrackedValue> operands, boolean hasExtractedField) {
        if (!hasExtractedField && WidenedIntegers.isIntegerDivision("/", operands)) {
            return WidenedIntegers.divide(
                    operands.getFirst().value(), operands.getLast().value());
        }
        return Operators.bind(
                "/",
                operands.stream()
                        .map(TrackedValue::value)
                        .map(value -> hasExtractedField && value.type().isInteger() ? castToDecimal(value) : value)
                        .toList());
    }

    static Expression bind(ScalarFunction operator, Expression left, Expression right) {
        if (Types.isTemporal(left.type()) || Types.isTemporal(right.type())) {
            return bindDateArithmetic(operator, left, right);
        }
        if (ParameterContexts.isInferredDate(left)) {
            return bindDateArithmetic(operator, Coercions.coerce(left, Type.DATE), right);
        }
        Expression first =
                Coercions.requireNumber(Coercions.isUntyped(right) ? left : Coercions.adapt(left, right.type()));
        List<Expression> operands =
                Coercions.makeCompatible(first, Coercions.requireNumber(Coercions.adapt(right, first.type())));
        boolean isDecimal = operands.stream().anyMatch(operand -> operand.type().kind() == Type.Kind.DECIMAL);
        Type type = isDecimal
                ? deriveDecimalType(operator, measure(operands.getFirst()), measure(operands.getLast()))
                : Coercions.findCommonType(operands);
        return call(operator, type, operands);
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

    static Expression decrement(Expression number) {
        return subtract(number, toLiteral(1));
    }

    /** Returns the type of an average or a quotient of exact numbers. */
    static Type createQuotientType(int integerDigitCount, int dividendScale) {
        return Types.createDecimal(
                integerDigitCount, Math.max(QUOTIENT_SCALE.orElse(MIN_QUOTIENT_SCALE), dividendScale));
    }

    /** Returns the decimal of {@code type} whose unscaled value is {@code integer}. */
    static Expression shiftPoint(Expression integer, Type type) {
        Literal unit = Literal.of(Type.decimal(type.scale(), type.scale()), BigDecimal.ONE.movePointLeft(type.scale()));
        return call(ScalarFunction.MULTIPLY, type, integer, unit);
    }

    /** Binds ROUND or TRUNCATE. A constant {@code digitCount} becomes the scale of an exact result, if its digits fit. */
    static Expression bindRounding(ScalarFunction function, Expression number, Expression digitCount) {
        Type type = number.type();
        if (Types.isApproximate(type)) {
            return call(function, Type.DOUBLE, cast(number, Type.DOUBLE), digitCount);
        }
        int integerDigitCount = Types.countIntegerDigits(type) + 1;
        int scale = digitCount instanceof Literal literal && literal.getValue() instanceof Long count
                ? Math.clamp(count, 0, Math.max(type.scale(), Type.MAX_PRECISION - integerDigitCount))
                : type.scale();
        Type roundedType = Types.createDecimal(integerDigitCount, Math.min(scale, type.scale()));
        return cast(call(function, roundedType, number, digitCount), Types.createDecimal(integerDigitCount, scale));
    }

    /** Binds FLOOR, CEILING or SIGN. The result is never of an integer type, whose division would truncate. */
    static Expression bindWholeNumber(ScalarFunction function, Expression number) {
        Type type = number.type();
        if (Types.isApproximate(type)) {
            return call(function, Type.DOUBLE, cast(number, Type.DOUBLE));
        }
        if (function == ScalarFunction.SIGN) {
            return call(function, Type.decimal(1, 0), number);
        }
        return type.isInteger()
                ? castToDecimal(number)
                : call(function, Types.createDecimal(Types.countIntegerDigits(type) + 1, 0), number);
    }

    /** Converts an exact {@code number} to the narrowest DECIMAL that holds every value of its type. */
    static Expression castToDecimal(Expression number) {
        return cast(
                number,
                Types.createDecimal(
                        Types.countIntegerDigits(number.type()), number.type().scale()));
    }

    private static Type deriveDecimalType(ScalarFunction operator, Type left, Type right) {
        int leftDigitCount = Types.countIntegerDigits(left);
        int rightDigitCount = Types.countIntegerDigits(right);
        int widerScale = Math.max(left.scale(), right.scale());
        return switch (operator) {
            case MULTIPLY -> createProductType(leftDigitCount + rightDigitCount, left.scale() + right.scale());
            case DIVIDE -> createQuotientType(leftDigitCount + right.scale(), left.scale());
            case MODULO -> Types.createDecimal(Math.min(leftDigitCount, rightDigitCount), widerScale);
            default -> Types.createDecimal(Math.max(leftDigitCount, rightDigitCount) + 1, widerScale);
        };
    }

    /** A product whose {@code exactScale} no DECIMAL has is rounded, as a quotient is. */
    private static Type createProductType(int integerDigitCount, int exactScale) {
        return exactScale <= Type.MAX_PRECISION
                ? Types.createDecimal(integerDigitCount, exactScale)
                : createQuotientType(integerDigitCount, Type.MAX_PRECISION - integerDigitCount);
    }

    /** Returns the narrowest type of an exact operand, so that results stay within 64 bits where they can. */
    private static Type measure(Expression operand) {
        return operand instanceof Literal literal && literal.getValue() instanceof Long value
                ? Type.decimal(BigDecimal.valueOf(value).precision(), 0)
                : operand.type();
    }

    private static Expression bindDateArithmetic(ScalarFunction operator, Expression left, Expression right) {
        if (operator == ScalarFunction.ADD && !Types.isTemporal(left.type())) {
            return bindDateArithmetic(operator, right, left);
        }
        boolean subtracts = operator == ScalarFunction.SUBTRACT;
        if (operator == ScalarFunction.ADD
                && right instanceof Literal literal
                && Coercions.isUntyped(literal)
                && left.type().equals(Type.TIMESTAMP)) {
            String text = literal.text();
            return text == null
                    ? new Literal(Type.TIMESTAMP, null)
                    : Interval.parse(text).addTo(left);
        }
        Expression first = Coercions.adapt(left, right.type());
        Expression second = Coercions.adapt(right, subtracts ? first.type() : Type.INTEGER);
        if (first.type().equals(Type.DATE)
                && Types.isWholeNumber(second.type())
                && (subtracts || operator == ScalarFunction.ADD)) {
            Expression dayCount = cast(second, Type.BIGINT);
            return call(
                    ScalarFunction.ADD_DAYS,
                    Type.DATE,
                    first,
                    subtracts ? call(ScalarFunction.NEGATE, Type.BIGINT, dayCount) : dayCount);
        }
        if (subtracts && first.type().equals(Type.DATE) && second.type().equals(Type.DATE)) {
            return call(ScalarFunction.TIME_DIFFERENCE, Type.INTEGER, first, second);
        }
        if (subtracts && Types.isTemporal(first.type()) && Types.isTemporal(second.type())) {
            throw createUnsupportedError(
                    "A difference of timestamps is supported only in EXTRACT and in a comparison with an interval");
        }
        throw createInvalidError(
                "Cannot " + operator.name().toLowerCase(Locale.ROOT) + " " + first.type() + " and " + second.type());
    }
}
