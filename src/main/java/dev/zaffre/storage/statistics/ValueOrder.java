package dev.zaffre.storage.statistics;

import dev.zaffre.columnar.Interval;
import dev.zaffre.common.LosslessUtf8;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;

/** SQL's order of the Java objects of two compatible literals. */
public final class ValueOrder {
    private ValueOrder() {}

    public static int compare(Object left, Object right) {
        return switch (left) {
            case Long number when right instanceof Long other -> number.compareTo(other);
            case Long _, BigDecimal _ -> toDecimal(left).compareTo(toDecimal(right));
            case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
            case Boolean flag -> flag.compareTo((Boolean) right);
            case LocalDate date -> date.compareTo((LocalDate) right);
            case LocalDateTime time -> time.compareTo((LocalDateTime) right);
            case Instant time -> time.compareTo((Instant) right);
            case Interval interval -> interval.compareTo((Interval) right);
            default -> Arrays.compareUnsigned(toBytes(left), toBytes(right));
        };
    }

    /** Returns the bytes of a VARCHAR or VARBINARY value. */
    public static byte[] toBytes(Object string) {
        return string instanceof String text ? LosslessUtf8.encodeText(text) : (byte[]) string;
    }

    private static BigDecimal toDecimal(Object number) {
        return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf((Long) number);
    }
}
