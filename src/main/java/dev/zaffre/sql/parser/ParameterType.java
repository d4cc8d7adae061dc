package dev.zaffre.sql.parser;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.math.BigDecimal;

/**
 * The type in which a client should send a parameter. A driver converts each value to that type: it truncates a
 * fraction for an integer, and refuses another scale for a DECIMAL. Only DOUBLE accepts every number, so it also stands
 * in for exact numbers.
 */
public record ParameterType(Type type, Conversion conversion) {
    /** From this magnitude on, two integers can be the same double. */
    private static final double MIN_ROUNDED_INTEGER = 0x1p53;

    private static final double MAX_EXACT_NUMBER = 1e38;

    /** Every decimal number with this many significant digits survives the conversion to a double and back. */
    public static final int DOUBLE_DIGIT_COUNT = 15;

    /** What a received DOUBLE means. */
    public enum Conversion {
        /** The value itself. */
        NONE,
        /** The exact number with the same shortest spelling. One that the client may have rounded is refused. */
        EXACT,
        /** As EXACT, but it is only compared with numbers so small that such rounding cannot change the outcome. */
        COMPARED;

        /** Returns the value that the client has bound, or throws INVALID_VALUE. */
        public Number restoreNumber(double value) {
            if (Math.abs(value) < MIN_ROUNDED_INTEGER) {
                BigDecimal number = BigDecimal.valueOf(value).stripTrailingZeros();
                if (number.scale() <= 0) {
                    return (long) value;
                }
                return number.precision() <= DOUBLE_DIGIT_COUNT ? number : Double.valueOf(value);
            }
            // Long.MIN_VALUE and Long.MAX_VALUE are the usual bounds of an open range.
            if (Math.abs(value) == 0x1p63) {
                return (long) value;
            }
            if (this == EXACT && Math.abs(value) < MAX_EXACT_NUMBER) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE,
                        "The parameter value " + value + " was sent as a DOUBLE, which may have rounded it;"
                                + " cast the parameter, as in ?::bigint, ?::decimal(38,2) or ?::double");
            }
            return value;
        }
    }

    public ParameterType(Type type) {
        this(type, Conversion.NONE);
    }

    @Override
    public String toString() {
        return conversion == Conversion.NONE ? type.toString() : conversion.toString();
    }
}
