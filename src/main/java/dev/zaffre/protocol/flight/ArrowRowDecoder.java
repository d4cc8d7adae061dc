package dev.zaffre.protocol.flight;

import static dev.zaffre.columnar.Type.INTERVAL;
import static dev.zaffre.columnar.Type.TIMESTAMPTZ;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.storage.postgres.ParameterDecoder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Interval;
import org.apache.arrow.flatbuf.IntervalUnit;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the first row of a client's record batch, field by field. Arrow's vectors are not used, because they allocate
 * whatever lengths a batch states. Here every access is checked, and malformed data causes an unchecked exception.
 */
final class ArrowRowDecoder {
    private static final int MAX_INLINE_VIEW_LENGTH = 12;
    private static final int MAX_DECIMAL_BYTE_COUNT = 32;

    /** By Arrow's {@code TimeUnit}. */
    private static final List<ChronoUnit> TIME_UNITS =
            List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

    private final RecordBatch batch;
    private final ByteBuffer body;
    private int fieldCount;
    private int bufferCount;
    private int viewCount;

    /** Fields may share a buffer, so their total is limited too. */
    private int remainingByteCount;

    ArrowRowDecoder(RecordBatch batch, ByteBuffer body) {
        this.batch = batch;
        this.body = body;
        remainingByteCount = body.limit();
    }

    /** Returns the value of the next field. */
    @Nullable
    Object decodeValue(Field field) {
        boolean isNull = batch.nodes(Objects.checkIndex(fieldCount++, batch.nodesLength()))
                        .nullCount()
                > 0;
        if (field.dictionary() != null) {
            throw createTypeError("a dictionary");
        }
        if (field.typeType() == Type.Null) {
            return null;
        }
        int validityIndex = bufferCount;
        bufferCount += countBuffers(field.typeType());
        return isNull ? null : decodeValue(field, validityIndex + 1);
    }

    private int countBuffers(byte type) {
        return switch (type) {
            case Type.Bool, Type.Int, Type.FloatingPoint, Type.Decimal, Type.FixedSizeBinary -> 2;
            case Type.Date, Type.Time, Type.Timestamp, Type.Interval, Type.Duration -> 2;
            case Type.Binary, Type.Utf8, Type.LargeBinary, Type.LargeUtf8 -> 3;
            case Type.BinaryView, Type.Utf8View -> 2 + Math.toIntExact(batch.variadicBufferCounts(viewCount++));
            default -> throw createTypeError(Type.name(type));
        };
    }

    private Object decodeValue(Field field, int bufferIndex) {
        ByteBuffer values = getBuffer(bufferIndex);
        return switch (field.typeType()) {
            case Type.Bool -> (values.get() & 1) != 0;
            case Type.Int -> decodeInteger((Int) field.type(new Int()), values);
            case Type.FloatingPoint -> decodeFloatingPoint((FloatingPoint) field.type(new FloatingPoint()), values);
            case Type.Decimal -> decodeDecimal((Decimal) field.type(new Decimal()), values);
            case Type.Date ->
                ((Date) field.type(new Date())).unit() == DateUnit.DAY
                        ? LocalDate.ofEpochDay(values.getInt())
                        : LocalDate.ofInstant(Instant.ofEpochMilli(values.getLong()), ZoneOffset.UTC);
            case Type.Timestamp -> decodeTimestamp((Timestamp) field.type(new Timestamp()), values.getLong());
            case Type.Duration -> {
                ChronoUnit unit = TIME_UNITS.get(((Duration) field.type(new Duration())).unit());
                yield toIntervalLiteral(
                        0, 0, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.EPOCH.plus(values.getLong(), unit)));
            }
            case Type.Interval -> decodeInterval((Interval) field.type(new Interval()), values);
            case Type.Binary, Type.LargeBinary, Type.BinaryView -> decodeBytes(field.typeType(), bufferIndex);
            case Type.Utf8, Type.LargeUtf8, Type.Utf8View ->
                UserText.decodeUtf8(decodeBytes(field.typeType(), bufferIndex), "Parameter " + fieldCount);
            default -> throw createTypeError(Type.name(field.typeType()));
        };
    }

    private Object decodeInteger(Int type, ByteBuffer values) {
        if (!type.isSigned()) {
            throw createTypeError("an unsigned integer");
        }
        return switch (type.bitWidth()) {
            case 8 -> values.get();
            case 16 -> values.getShort();
            case 32 -> values.getInt();
            case 64 -> values.getLong();
            default -> throw createTypeError("an integer of " + type.bitWidth() + " bits");
        };
    }

    private Object decodeFloatingPoint(FloatingPoint type, ByteBuffer values) {
        return switch (type.precision()) {
            case Precision.SINGLE -> values.getFloat();
            case Precision.DOUBLE -> values.getDouble();
            default -> throw createTypeError("a half-precision float");
        };
    }

    private static BigDecimal decodeDecimal(Decimal type, ByteBuffer values) {
        byte[] bigEndian = new byte[Objects.checkIndex(type.bitWidth() / 8, MAX_DECIMAL_BYTE_COUNT + 1)];
        for (int index = bigEndian.length - 1; index >= 0; index--) {
            bigEndian[index] = values.get();
        }
        return ParameterDecoder.expandExponent(new BigDecimal(new BigInteger(bigEndian), type.scale()));
    }

    private static Object decodeTimestamp(Timestamp type, long value) {
        ByteBuffer timeZone = type.timezoneAsByteBuffer();
        LocalDateTime time = LocalDate.EPOCH.atStartOfDay().plus(value, TIME_UNITS.get(type.unit()));
        return timeZone != null && timeZone.hasRemaining()
                ? Scalars.cast(SqlStatement.toLiteral(time), TIMESTAMPTZ)
                : time;
    }

    private static Literal decodeInterval(Interval type, ByteBuffer values) {
        return switch (type.unit()) {
            case IntervalUnit.YEAR_MONTH -> toIntervalLiteral(values.getInt(), 0, 0);
            case IntervalUnit.DAY_TIME -> toIntervalLiteral(0, values.getInt(), values.getInt() * 1_000L);
            default -> toIntervalLiteral(values.getInt(), values.getInt(), values.getLong() / 1_000);
        };
    }

    private static Literal toIntervalLiteral(int months, int days, long microseconds) {
        return Literal.of(INTERVAL, new dev.zaffre.columnar.Interval(months, days, microseconds));
    }

    private byte[] decodeBytes(byte type, int bufferIndex) {
        ByteBuffer location = getBuffer(bufferIndex);
        ByteBuffer range = switch (type) {
            case Type.Binary, Type.Utf8 ->
                sliceRange(getBuffer(bufferIndex + 1), location.getInt(0), location.getInt(4));
            case Type.LargeBinary, Type.LargeUtf8 ->
                sliceRange(getBuffer(bufferIndex + 1), location.getLong(0), location.getLong(8));
            // A view is a length, followed by the bytes or else by a prefix, a buffer index and an offset.
            default ->
                location.getInt(0) <= MAX_INLINE_VIEW_LENGTH
                        ? location.slice(4, location.getInt(0))
                        : getBuffer(bufferIndex + 1 + location.getInt(8))
                                .slice(location.getInt(12), location.getInt(0));
        };
        byte[] bytes = new byte[Objects.checkIndex(range.limit(), remainingByteCount + 1)];
        remainingByteCount -= bytes.length;
        range.get(bytes);
        return bytes;
    }

    private ByteBuffer getBuffer(int index) {
        Buffer buffer = batch.buffers(Objects.checkIndex(index, batch.buffersLength()));
        return sliceRange(body, buffer.offset(), buffer.offset() + buffer.length())
                .order(LITTLE_ENDIAN);
    }

    private static ByteBuffer sliceRange(ByteBuffer bytes, long start, long end) {
        return bytes.slice(Math.toIntExact(start), Math.toIntExact(end - start));
    }

    private ZaffreException createTypeError(String typeName) {
        return new ZaffreException(
                ErrorCode.UNSUPPORTED,
                "The type of parameter " + fieldCount + " is " + typeName + ", which is not supported");
    }
}
