package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;

/**
 * The type in which a client should send a parameter. A driver converts each value to that type: it truncates a
 * fraction for an integer, and refuses another scale for a DECIMAL. Only DOUBLE accepts every number, so it also stands
 * in for exact numbers.
 *
 * @param isDateOrInteger whether the parameter's operator accepts both, between which the JDBC driver converts silently
 */
public record SuggestedType(Type type, Conversion conversion, boolean isDateOrInteger) {
    /** From this magnitude on, two integers can be the same double. */
    private static final double MIN_ROUNDED_INTEGER = 0x1p53;

    private static final double MAX_EXACT_NUMBER = 1e38;

    /** Every decimal number with this many significant digits survives the conversion to a double and back. */
    public static final int DOUBLE_DIGIT_COUNT = 15;

    /** What a received DOUBLE means. Each constant refuses the values that the earlier ones refuse. */
    public enum Conversion {
        /** The value itself. */
        NONE,
        /** As EXACT, but it is only compared with numbers so small that rounding cannot change the outcome. */
        COMPARED,
        /** As EXACT, but it is only compared, so the extremes of a long pass as the bounds of an open range. */
        RANGE_BOUND,
        /** The exact number with the same shortest spelling. One that the client may have rounded is refused. */
        EXACT,
        /** As EXACT, within a division of integers, where 2 and 2.0 differ in meaning but arrive alike. */
        DIVIDED;

        /** Returns the value that the client has bound, or throws INVALID_VALUE. */
        public Object restoreNumber(double value) {
            if (!mayBeRounded(value)) {
                BigDecimal number = BigDecimal.valueOf(value).stripTrailingZeros();
                if (number.scale() <= 0) {
                    return (long) value;
                }
                // The scale of a DECIMAL would leave a product few integer digits, and a DOUBLE would round the other
                // operands.
                return number.precision() <= DOUBLE_DIGIT_COUNT ? number : Literal.of(Type.NUMERIC, number);
            }
            if (this == RANGE_BOUND && Math.abs(value) == 0x1p63) {
                return (long) value;
            }
            if (compareTo(COMPARED) > 0 && Math.abs(value) < MAX_EXACT_NUMBER) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "The parameter value " + value + " was sent as a DOUBLE, which may have rounded it;"
                                + " cast the parameter, as in ?::bigint, ?::decimal(38,2) or ?::double");
            }
            return value;
        }
    }

    /** The JDBC driver cannot bind the Decimal256 of a NUMERIC, so DOUBLE stands in for that too. */
    public SuggestedType(Type type) {
        this(
                type.equals(Type.NUMERIC) ? Type.DOUBLE : type,
                type.equals(Type.NUMERIC) ? Conversion.EXACT : Conversion.NONE);
    }

    public SuggestedType(Type type, Conversion conversion) {
        this(type, conversion, false);
    }

    /** Returns whether several integers convert to {@code value}, or it is not finite. */
    public static boolean mayBeRounded(double value) {
        return Double.isNaN(value) || Math.abs(value) >= MIN_ROUNDED_INTEGER;
    }

    /** Returns the type for a parameter that has this context and then {@code later}. */
    SuggestedType selectStricter(SuggestedType later) {
        boolean isLaterStricter = later.type.isExactNumeric()
                ? conversion.compareTo(Conversion.EXACT) < 0
                : conversion.compareTo(later.conversion) < 0;
        return type.equals(Type.DOUBLE) && isLaterStricter ? later : this;
    }

    @Override
    public String toString() {
        return conversion == Conversion.NONE ? type.toString() : conversion.toString();
    }
}
