package dev.zaffre.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.bench.data.RandomField;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The hash of a result row, whatever its encoding. Each value is first reduced to a long: an integer is itself, a
 * decimal is its unscaled value, a timestamp is its epoch microseconds, and a string is a hash of its UTF-8 bytes. A double is
 * the bits of the nearest float, because its last digits depend on the order of operations.
 */
public final class RowHash {
    static final long EMPTY_ROW = 0;
    static final long NULL_VALUE = 0x6E756C6C6E756C6CL;

    private RowHash() {}

    /** Hashes a row of numbers, strings and nulls. */
    public static long hashRow(@Nullable Object... values) {
        long hash = EMPTY_ROW;
        for (Object value : values) {
            long reduced = switch (value) {
                case null -> NULL_VALUE;
                case String text -> hashString(text);
                case Double number -> Float.floatToIntBits(number.floatValue());
                default -> ((Number) value).longValue();
            };
            hash = appendValue(hash, reduced);
        }
        return hash;
    }

    static long appendValue(long rowHash, long value) {
        return RandomField.mixBits(rowHash + 0x9E3779B97F4A7C15L + value);
    }

    static long hashString(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return hashBytes(bytes, 0, bytes.length);
    }

    static long hashBytes(byte[] bytes, int start, int end) {
        long hash = (long) end - start;
        for (int index = start; index < end; index++) {
            hash = hash * 0x100000001B3L + bytes[index];
        }
        return hash;
    }

    /** Reduces a value of the SQL type {@code type} from its text in a JSON or CSV page. */
    static long reduceText(String text, String type) {
        if (type.startsWith("DECIMAL") || type.contains("INT")) {
            return new BigDecimal(text).unscaledValue().longValue();
        }
        if (type.equals("DOUBLE")) {
            return Float.floatToIntBits((float) Double.parseDouble(text));
        }
        if (type.startsWith("TIMESTAMP")) {
            Instant instant = LocalDateTime.parse(text).toInstant(ZoneOffset.UTC);
            return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
        }
        return hashString(text);
    }
}
