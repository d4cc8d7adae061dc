package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules that relate types to each other. */
public final class Types {
    private Types() {}

    public static boolean isApproximate(Type type) {
        return type.kind() == Type.Kind.REAL || type.kind() == Type.Kind.DOUBLE;
    }

    public static boolean isNumeric(Type type) {
        return isExact(type) || isApproximate(type);
    }

    /** Returns whether {@code type} is an integer type, a DECIMAL or NUMERIC. */
    public static boolean isExact(Type type) {
        return type.isExactNumeric() || type.equals(Type.NUMERIC);
    }

    /** Returns whether {@code type} is an integer type or a DECIMAL of scale 0. */
    public static boolean isWholeNumber(Type type) {
        return type.isExactNumeric() && type.scale() == 0;
    }

    public static boolean isTemporal(Type type) {
        return type.kind() == Type.Kind.DATE
                || type.kind() == Type.Kind.TIMESTAMP
                || type.kind() == Type.Kind.TIMESTAMPTZ;
    }

    /** Returns the largest value of an exact type. */
    public static BigDecimal getMaximum(Type type) {
        return switch (type.kind()) {
            case TINYINT -> BigDecimal.valueOf(Byte.MAX_VALUE);
            case SMALLINT -> BigDecimal.valueOf(Short.MAX_VALUE);
            case INTEGER -> BigDecimal.valueOf(Integer.MAX_VALUE);
            case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
            default -> new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        };
    }

    /** Returns the smallest value of an exact type. */
    public static BigDecimal getMinimum(Type type) {
        BigDecimal negated = getMaximum(type).negate();
        return type.isInteger() ? negated.subtract(BigDecimal.ONE) : negated;
    }

    /** Returns the digits before the decimal point of an exact type. */
    public static int countIntegerDigits(Type type) {
        return type.isInteger() ? getMaximum(type).precision() : type.precision() - type.scale();
    }

    /** Returns the decimal type with these digits. Beyond the maximum precision it loses integer digits, never scale. */
    public static Type createDecimal(int integerDigitCount, int scale) {
        if (scale > Type.MAX_PRECISION) {
            throw createUnsupportedError("The exact result needs " + scale + " decimal places; the maximum is "
                    + Type.MAX_PRECISION + ". Round or cast an operand");
        }
        return Type.decimal(Math.clamp(integerDigitCount + scale, 1, Type.MAX_PRECISION), scale);
    }

    /** As {@link #createDecimal}, but NUMERIC if the scale would displace the integer digits of ordinary values. */
    public static Type createDecimalOrNumeric(int integerDigitCount, int scale) {
        return Math.min(integerDigitCount, Type.MAX_LONG_PRECISION) + scale > Type.MAX_PRECISION
                ? Type.NUMERIC
                : createDecimal(integerDigitCount, scale);
    }

    /** Returns the type that values of both types convert to implicitly; absent if there is none. */
    public static @Nullable Type findCommonType(Type first, Type second) {
        if (first.equals(second)) {
            return first;
        }
        if (first.isArray() && second.isArray()) {
            Type element = findCommonType(first.getElementType(), second.getElementType());
            return element == null ? null : element.toArrayType();
        }
        if (first.isJson() && second.isJson()) {
            return Type.JSONB;
        }
        if (first.isInteger() && second.isInteger()) {
            return first.kind().compareTo(second.kind()) > 0 ? first : second;
        }
        if (first.isExactNumeric() && second.isExactNumeric()) {
            return createDecimalOrNumeric(
                    Math.max(countIntegerDigits(first), countIntegerDigits(second)),
                    Math.max(first.scale(), second.scale()));
        }
        if (isExact(first) && isExact(second)) {
            return Type.NUMERIC;
        }
        if (isNumeric(first) && isNumeric(second)) {
            return first.equals(Type.DOUBLE) || second.equals(Type.DOUBLE) ? Type.DOUBLE : Type.REAL;
        }
        if (first.kind() == Type.Kind.VARBINARY && second.kind() == Type.Kind.VARBINARY) {
            return Type.VARBINARY;
        }
        if (isTemporal(first) && isTemporal(second)) {
            return first.equals(Type.TIMESTAMPTZ) || second.equals(Type.TIMESTAMPTZ)
                    ? Type.TIMESTAMPTZ
                    : Type.TIMESTAMP;
        }
        return null;
    }

    /** As {@link #findCommonType}, but a time of day also converts to an interval, and text to a UUID if {@code parsesUuids}. */
    public static @Nullable Type findOperandType(Type first, Type second, boolean parsesUuids) {
        if (first.isArray() && second.isArray()) {
            Type element = findOperandType(first.getElementType(), second.getElementType(), parsesUuids);
            return element == null ? null : element.toArrayType();
        }
        List<Type> types = List.of(first, second);
        if (parsesUuids && types.contains(Type.UUID) && types.contains(Type.VARCHAR)) {
            return Type.UUID;
        }
        return types.contains(Type.TIME) && types.contains(Type.INTERVAL)
                ? Type.INTERVAL
                : findCommonType(first, second);
    }

    /** Throws unless a column of type {@code target} can store {@code value}, by PostgreSQL's assignment casts. Constant text fits any. */
    public static void requireAssignable(Expression value, Type target) {
        Type source = value.type();
        if (!target.equals(Type.VARCHAR)
                && !(source.isArray() && target.equals(Type.VARCHAR.toArrayType()))
                && findOperandType(
                                source,
                                target,
                                /* parsesUuids= */ target.equals(Type.UUID) || target.equals(Type.UUID.toArrayType()))
                        == null
                && !(value instanceof Literal && source.equals(Type.VARCHAR))) {
            throw createInvalidError("A column of type %s cannot store a value of type %s without a cast"
                    .formatted(target.getCastName(), source.getCastName()));
        }
    }

    /** Returns whether equal values of two comparable types are stored alike, as join keys must be. */
    public static boolean haveSameEncoding(Type first, Type second) {
        return first.getLayout() == second.getLayout() && first.scale() == second.scale();
    }

    /** Returns whether a cast from {@code source} to {@code target} cannot fail. */
    public static boolean isWidening(Type source, Type target) {
        if (source.isExactNumeric() && target.isExactNumeric()) {
            return target.scale() >= source.scale() && getMaximum(target).compareTo(getMaximum(source)) >= 0;
        }
        return target.equals(Type.VARCHAR) || target.equals(findCommonType(source, target));
    }

    /** Returns {@code value}, or throws if it is an array or JSON, whose text does not have SQL's order. */
    @CanIgnoreReturnValue
    public static <T extends Expression> T requireOrdered(T value) {
        if (value.type().isArray() || value.type().isJson()) {
            throw createUnsupportedError(
                    "Values of type " + value.type() + " have no order; order by a part of them, or cast them to text");
        }
        return value;
    }
}
