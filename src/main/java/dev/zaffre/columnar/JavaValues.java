package dev.zaffre.columnar;

import dev.zaffre.common.LosslessUtf8;
import dev.zaffre.memory.NativeMemory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts single values to and from Java objects, for literals and other small inputs: Boolean, Long for every integer
 * type, Double for REAL and DOUBLE, BigDecimal, String, byte[], LocalDate, LocalDateTime, Instant and {@link Interval}. A String
 * keeps bytes that are not UTF-8, as {@link LosslessUtf8} describes.
 */
public final class JavaValues {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private JavaValues() {}

    public static List<@Nullable Object> getRow(Batch batch, int row) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Vector column : batch.columns()) {
            values.add(get(column, row));
        }
        return values;
    }

    public static @Nullable Object get(Vector vector, int row) {
        if (vector.isNull(row)) {
            return null;
        }
        return switch (vector.type().kind()) {
            case REAL, DOUBLE -> vector.getDouble(row);
            case DECIMAL ->
                new BigDecimal(getUnscaled(vector, row), vector.type().scale());
            case NUMERIC -> {
                Numeric number = new Numeric();
                number.decode(vector.getLow(row), vector.getHigh(row));
                yield number.toBigDecimal();
            }
            case INTERVAL -> Interval.read(vector, row);
            case VARCHAR -> LosslessUtf8.decodeBytes(getBytes(vector, row));
            case VARBINARY -> getBytes(vector, row);
            case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ ->
                fromLong(vector.type(), vector.getLong(row));
        };
    }

    public static void append(VectorBuilder builder, @Nullable Object value) {
        if (value == null) {
            builder.appendNull();
            return;
        }
        Type type = builder.getType();
        switch (type.getLayout()) {
            case LONG -> builder.appendLong(toLong(type, value));
            case DOUBLE -> builder.appendDouble(((Number) value).doubleValue());
            case INT128 -> {
                Int128 words = toInt128(type, value);
                builder.appendInt128(words.getLow(), words.getHigh());
            }
            case STRING -> {
                byte[] bytes = value instanceof String text ? LosslessUtf8.encodeText(text) : (byte[]) value;
                NativeMemory.copyFromArray(bytes, 0, builder.appendString(bytes.length), bytes.length);
            }
        }
    }

    /** Returns the stored form of a value whose type has the LONG layout. */
    public static long toLong(Type type, Object value) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case BigDecimal _ -> toUnscaled(type, value).longValueExact();
            case LocalDate date -> date.toEpochDay();
            case LocalDateTime time ->
                time.toEpochSecond(ZoneOffset.UTC) * MICROS_PER_SECOND + time.getLong(ChronoField.MICRO_OF_SECOND);
            case Instant time -> time.getEpochSecond() * MICROS_PER_SECOND + time.getLong(ChronoField.MICRO_OF_SECOND);
            default -> ((Number) value).longValue();
        };
    }

    /** The inverse of {@link #toLong}. */
    public static Object fromLong(Type type, long stored) {
        return switch (type.kind()) {
            case BOOLEAN -> stored != 0;
            case DECIMAL -> BigDecimal.valueOf(stored, type.scale());
            case DATE -> LocalDate.ofEpochDay(stored);
            case TIMESTAMP -> toDateTime(stored);
            case TIMESTAMPTZ -> toInstant(stored);
            default -> stored;
        };
    }

    public static LocalDateTime toDateTime(long epochMicros) {
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(epochMicros, MICROS_PER_SECOND),
                (int) Math.floorMod(epochMicros, MICROS_PER_SECOND) * 1_000,
                ZoneOffset.UTC);
    }

    public static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }

    public static BigInteger toBigInteger(long low, long high) {
        BigInteger signedLow = BigInteger.valueOf(low);
        return BigInteger.valueOf(high)
                .add(low < 0 ? BigInteger.ONE : BigInteger.ZERO)
                .shiftLeft(64)
                .add(signedLow);
    }

    private static Int128 toInt128(Type type, Object value) {
        Int128 words = new Int128();
        if (value instanceof Interval interval) {
            words.set(interval.getLowWord(), interval.getLength());
        } else if (type.equals(Type.NUMERIC)) {
            Numeric.encode((BigDecimal) value, words);
        } else {
            words.trySet(toUnscaled(type, value));
        }
        return words;
    }

    private static BigInteger toUnscaled(Type type, Object value) {
        return ((BigDecimal) value).setScale(type.scale()).unscaledValue();
    }

    private static BigInteger getUnscaled(Vector vector, int row) {
        return vector.getLayout() == Layout.LONG
                ? BigInteger.valueOf(vector.getLong(row))
                : toBigInteger(vector.getLow(row), vector.getHigh(row));
    }

    /** Returns a copy of a string's bytes, which need not be UTF-8. */
    public static byte[] getBytes(Vector vector, int row) {
        return NativeMemory.toArray(vector.getStringAddress(row), vector.getStringLength(row));
    }
}
