package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.columnar.Vector;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The text of values, as PostgreSQL casts them. */
final class ValueFormatter {
    private static final int MIN_PLAIN_EXPONENT = -4;
    private static final int MAX_PLAIN_REAL_EXPONENT = 5;
    private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;

    private ValueFormatter() {}

    /** Returns the text of a value that is neither NULL, DECIMAL nor VARCHAR. */
    static String format(Vector vector, int row, Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.toString(vector.getLong(row) != 0);
            case REAL, DOUBLE -> formatFloating(vector.getDouble(row), type);
            case VARBINARY -> {
                byte[] bytes = Utf8.getBytes(vector, row);
                yield type.equals(Type.UUID)
                        ? Uuids.formatBytes(bytes)
                        : "\\x" + HexFormat.of().formatHex(bytes);
            }
            case DATE, TIMESTAMP -> formatTime(vector.getLong(row), type);
            default -> Long.toString(vector.getLong(row));
        };
    }

    /** Returns the shortest decimal that identifies a finite REAL or DOUBLE. */
    static BigDecimal toShortestDecimal(double value, Type type) {
        return type.kind() == Kind.REAL ? new BigDecimal(Float.toString((float) value)) : BigDecimal.valueOf(value);
    }

    private static String formatFloating(double value, Type type) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String sign = Math.copySign(1, value) < 0 ? "-" : "";
        BigDecimal magnitude = toShortestDecimal(Math.abs(value), type).stripTrailingZeros();
        int exponent = magnitude.precision() - magnitude.scale() - 1;
        int maxExponent = type.kind() == Kind.REAL ? MAX_PLAIN_REAL_EXPONENT : MAX_PLAIN_DOUBLE_EXPONENT;
        if (exponent >= MIN_PLAIN_EXPONENT && exponent <= maxExponent) {
            return sign + magnitude.toPlainString();
        }
        StringBuilder text = new StringBuilder(sign)
                .append(magnitude.scaleByPowerOfTen(-exponent).toPlainString());
        return appendPadded(text.append(exponent < 0 ? "e-" : "e+"), Math.abs(exponent), 2)
                .toString();
    }

    private static String formatTime(long value, Type type) {
        if (InfiniteTimes.isInfinite(value, type)) {
            return value < 0 ? "-infinity" : "infinity";
        }
        if (type.kind() == Kind.DATE) {
            return formatDateTime(LocalDate.ofEpochDay(value), null);
        }
        LocalDateTime timestamp = JavaValues.toDateTime(value);
        return formatDateTime(timestamp.toLocalDate(), timestamp.toLocalTime());
    }

    private static String formatDateTime(LocalDate date, @Nullable LocalTime time) {
        boolean isBeforeChrist = date.getYear() <= 0;
        StringBuilder text = new StringBuilder();
        appendPadded(text, isBeforeChrist ? 1 - date.getYear() : date.getYear(), 4)
                .append('-');
        appendPadded(text, date.getMonthValue(), 2).append('-');
        appendPadded(text, date.getDayOfMonth(), 2);
        if (time != null) {
            text.append(' ').append(DateTimeFormatter.ISO_LOCAL_TIME.format(time));
        }
        return text.append(isBeforeChrist ? " BC" : "").toString();
    }

    private static StringBuilder appendPadded(StringBuilder text, int number, int width) {
        String digits = Integer.toString(number);
        return text.repeat('0', Math.max(0, width - digits.length())).append(digits);
    }
}
