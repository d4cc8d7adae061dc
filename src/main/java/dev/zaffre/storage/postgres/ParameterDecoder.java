package dev.zaffre.storage.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.UserText;
import dev.zaffre.execution.expression.function.IntervalParser;
import dev.zaffre.execution.expression.function.TextTypes;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.execution.expression.function.Uuids;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Map;
import java.util.UUID;

/** Decodes text and binary parameter values to the objects that {@code SqlStatement} accepts. */
public final class ParameterDecoder {
    /** It exceeds the digits of every NUMERIC, and of the exact value of every double, which asyncpg sends. */
    private static final int MAX_NUMERIC_LENGTH = 1_100;

    /** The special values of a binary numeric, which only a DOUBLE can represent. */
    private static final Map<Integer, Double> NON_FINITE_VALUES_BY_SIGN =
            Map.of(0xC000, Double.NaN, 0xD000, Double.POSITIVE_INFINITY, 0xF000, Double.NEGATIVE_INFINITY);

    private ParameterDecoder() {}

    public static String decodeUtf8(ByteBuffer bytes, String subject) {
        return UserText.decodeUtf8(readRemainder(bytes.duplicate()), subject);
    }

    /** The text of a {@code timestamptz} without an offset is in {@code zone}. */
    public static Object decodeValue(int index, int oid, boolean isBinary, ByteBuffer bytes, ZoneId zone) {

        String subject = "Parameter $" + (index + 1);
        PostgresType type = PostgresType.findByOid(oid)
                .orElseThrow(() -> new PostgresException(
                        SqlState.FEATURE_NOT_SUPPORTED, subject + " has the unsupported type with OID " + oid));
        try {
            if (!isBinary) {
                return parseText(type, decodeUtf8(bytes, subject), zone);
            }
            ByteBuffer input = bytes.duplicate();
            Object value = readBinary(type, input, subject);
            checkArgument(!input.hasRemaining());
            return value;
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException | BufferUnderflowException e) {
            throw createFormatError(subject + " is not a valid " + type.getStandardName(), isBinary, e);
        }
    }

    /** Returns {@code number} without a negative scale, with which it would be bound as a DOUBLE, unless no type can hold it. */
    public static BigDecimal expandExponent(BigDecimal number) {
        return number.scale() < 0 && number.scale() > -Numeric.MAX_EXPONENT ? number.setScale(0) : number;
    }

    public static PostgresException createFormatError(String message, boolean isBinary, Exception cause) {
        return new PostgresException(
                isBinary ? SqlState.INVALID_BINARY_REPRESENTATION : SqlState.INVALID_TEXT_REPRESENTATION,
                message,
                cause);
    }

    private static Object parseText(PostgresType type, String text, ZoneId zone) {
        return switch (type) {
            case BOOL -> parseBoolean(text.strip());
            case INT2 -> Short.valueOf(text.strip());
            case INT4 -> Integer.valueOf(text.strip());
            case INT8 -> Long.valueOf(text.strip());
            case FLOAT4 -> requireInRange(Float.valueOf(normalizeFloat(text)), text, type);
            case FLOAT8 -> requireInRange(Double.valueOf(normalizeFloat(text)), text, type);
            case NUMERIC -> {
                checkArgument(text.length() <= MAX_NUMERIC_LENGTH);
                if (text.strip().matches("(?i)[+-]?inf(inity)?|nan")) {
                    yield Double.valueOf(normalizeFloat(text));
                }
                yield expandExponent(new BigDecimal(text.strip()));
            }
            case BYTEA -> {
                if (Uuids.isCanonicalText(text)) {
                    // As a string, it equals both its 16 bytes and its 36 characters.
                    yield text;
                }
                yield TextTypes.parseBytes(new String(text.getBytes(UTF_8), ISO_8859_1));
            }
            case DATE, TIMESTAMP, TIMESTAMPTZ -> parseDateTime(type, text, zone);
            case INTERVAL -> Literal.of(Type.INTERVAL, IntervalParser.parse(text, "second"));
            case UUID -> Uuids.normalizeText(text);
            case BPCHAR -> CharMatcher.is(' ').trimTrailingFrom(text);
            case NAME, TEXT, VARCHAR, OID, TIME, JSON, JSONB -> text;
        };
    }

    private static boolean parseBoolean(String text) {
        boolean isTrue = text.matches("(?i)t|true|y|yes|on|1");
        checkArgument(isTrue || text.matches("(?i)f|false|n|no|off|0"));
        return isTrue;
    }

    private static String normalizeFloat(String text) {
        return text.replaceFirst("(?i)inf(inity)?", "Infinity").replaceFirst("(?i)nan", "NaN");
    }

    private static Number requireInRange(Number value, String text, PostgresType type) {
        if (Double.isInfinite(value.doubleValue()) && !normalizeFloat(text).contains("Infinity")) {
            throw new PostgresException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "A parameter is out of range for the type " + type.getStandardName());
        }
        return value;
    }

    private static Literal parseDateTime(PostgresType type, String text, ZoneId zone) {
        return toTimeLiteral(type, TimeText.parse(text.strip(), type.getParameterType(), new ZoneOffsets(zone)));
    }

    private static Literal toTimeLiteral(PostgresType type, long storedValue) {
        return Literal.of(type.getParameterType(), JavaValues.fromLong(type.getParameterType(), storedValue));
    }

    private static Object readBinary(PostgresType type, ByteBuffer input, String subject) {
        return switch (type) {
            case BOOL -> input.get() != 0;
            case INT2 -> input.getShort();
            case INT4 -> input.getInt();
            case INT8 -> input.getLong();
            case OID -> Integer.toUnsignedString(input.getInt());
            case FLOAT4 -> input.getFloat();
            case FLOAT8 -> input.getDouble();
            case NUMERIC -> readNumeric(input);
            case BYTEA -> readRemainder(input);
            case BPCHAR -> CharMatcher.is(' ').trimTrailingFrom(UserText.decodeUtf8(readRemainder(input), subject));
            case NAME, TEXT, VARCHAR, JSON -> UserText.decodeUtf8(readRemainder(input), subject);
            case JSONB -> {
                checkArgument(input.get() == BinaryFormat.JSONB_VERSION);
                yield UserText.decodeUtf8(readRemainder(input), subject);
            }
            case TIME -> TextTypes.formatTime(input.getLong());
            case UUID -> new UUID(input.getLong(), input.getLong()).toString();
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield Literal.of(Type.INTERVAL, new Interval(input.getInt(), days, micros));
            }
            case DATE -> {
                int day = input.getInt();
                yield toTimeLiteral(
                        type,
                        BinaryFormat.isInfiniteDate(day)
                                ? Math.max(day, -Integer.MAX_VALUE)
                                : Math.toIntExact(day + BinaryFormat.EPOCH_DAY));
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                long micros = input.getLong();
                yield toTimeLiteral(
                        type,
                        BinaryFormat.isInfiniteTimestamp(micros)
                                ? Math.max(micros, -Long.MAX_VALUE)
                                : Math.addExact(micros, BinaryFormat.EPOCH_DAY * BinaryFormat.MICROS_PER_DAY));
            }
        };
    }

    private static Number readNumeric(ByteBuffer input) {
        int digitCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        Double nonFiniteValue = NON_FINITE_VALUES_BY_SIGN.get(sign);
        if (nonFiniteValue != null) {
            return nonFiniteValue;
        }
        checkArgument(sign == 0 || sign == BinaryFormat.NEGATIVE_SIGN);
        checkArgument(Ints.max(digitCount, Math.abs(weight), scale) <= MAX_NUMERIC_LENGTH);
        BigInteger digits = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            int digit = input.getChar();
            checkArgument(digit < BinaryFormat.NUMERIC_BASE);
            digits = digits.multiply(BigInteger.valueOf(BinaryFormat.NUMERIC_BASE))
                    .add(BigInteger.valueOf(digit));
        }
        return new BigDecimal(
                        sign == 0 ? digits : digits.negate(),
                        BinaryFormat.DECIMALS_PER_DIGIT * (digitCount - weight - 1))
                .setScale(scale, RoundingMode.DOWN);
    }

    private static byte[] readRemainder(ByteBuffer input) {
        byte[] bytes = new byte[input.remaining()];
        input.get(bytes);
        return bytes;
    }
}
