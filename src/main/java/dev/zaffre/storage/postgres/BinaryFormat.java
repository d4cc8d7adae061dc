package dev.zaffre.storage.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ArrayText;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.execution.expression.function.TextTypes;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes values in PostgreSQL's big-endian binary format. Each method returns the end address. */
public final class BinaryFormat {
    public static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    public static final long MICROS_PER_DAY = 86_400_000_000L;
    /** A numeric is a sequence of digits of this base. */
    public static final int NUMERIC_BASE = 10_000;

    public static final int DECIMALS_PER_DIGIT = 4;
    public static final int NEGATIVE_SIGN = 0x4000;

    public static final int JSONB_VERSION = 1;

    private BinaryFormat() {}

    public static boolean isInfiniteDate(long day) {
        return day >= Integer.MAX_VALUE || day <= -Integer.MAX_VALUE;
    }

    public static boolean isInfiniteTimestamp(long micros) {
        return micros == Long.MAX_VALUE || micros <= -Long.MAX_VALUE;
    }

    /** Writes a value that is not NULL. */
    public static long writeValue(Vector column, int row, long address) {
        return switch (column.type().kind()) {
            case BOOLEAN -> writeByte((int) column.getLong(row), address);
            case TINYINT, SMALLINT -> writeShort((int) column.getLong(row), address);
            case INTEGER -> writeInt((int) column.getLong(row), address);
            case BIGINT -> writeLong(column.getLong(row), address);
            case REAL -> writeInt(Float.floatToIntBits((float) column.getDouble(row)), address);
            case DOUBLE -> writeLong(Double.doubleToLongBits(column.getDouble(row)), address);
            case DECIMAL, NUMERIC -> writeNumeric((BigDecimal) requireNonNull(JavaValues.get(column, row)), address);
            case VARBINARY -> writeString(column, row, address);
            case VARCHAR -> writeText(column, row, address);
            case DATE -> {
                long day = column.getLong(row);
                yield writeInt(Ints.saturatedCast(day == Integer.MAX_VALUE ? day : day - EPOCH_DAY), address);
            }
            case INTERVAL -> {
                Interval interval = Interval.read(column, row);
                yield writeInt(
                        interval.months(), writeInt(interval.days(), writeLong(interval.microseconds(), address)));
            }
            case TIMESTAMP, TIMESTAMPTZ -> {
                long micros = column.getLong(row);
                yield writeLong(
                        micros == Long.MAX_VALUE
                                ? micros
                                : LongMath.saturatedSubtract(micros, EPOCH_DAY * MICROS_PER_DAY),
                        address);
            }
        };
    }

    /** Writes the length of a value, which is -1 for NULL, and the value. */
    static long writeField(Vector column, int row, long address) {
        long valueAddress = address + Integer.BYTES;
        long endAddress = column.isNull(row) ? valueAddress : writeValue(column, row, valueAddress);
        writeInt(column.isNull(row) ? -1 : (int) (endAddress - valueAddress), address);
        return endAddress;
    }

    private static long writeText(Vector column, int row, long address) {
        Type type = column.type();
        if (type.isArray()) {
            return writeArray((String) requireNonNull(JavaValues.get(column, row)), type, address);
        }
        if (type.equals(Type.TIME)) {
            return writeLong(TextTypes.parseTime((String) requireNonNull(JavaValues.get(column, row))), address);
        }
        return writeString(column, row, type.equals(Type.JSONB) ? writeByte(JSONB_VERSION, address) : address);
    }

    /** Writes the dimension count, whether there is a NULL, the elements' OID, the length, the lower bound and the elements. */
    private static long writeArray(String text, Type type, long address) {
        List<@Nullable String> texts = ArrayText.listElements(text);
        address = writeInt(
                PostgresType.from(type).getOid(),
                writeInt(texts.contains(null) ? 1 : 0, writeInt(texts.isEmpty() ? 0 : 1, address)));
        if (texts.isEmpty()) {
            return address;
        }
        address = writeInt(1, writeInt(texts.size(), address));
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            VectorBuilder builder = new VectorBuilder(type.getElementType(), memory);
            texts.forEach(element -> JavaValues.append(
                    builder,
                    element == null
                            ? null
                            : parseElement(element, type.getElementType()).getValue()));
            Vector elements = builder.build();
            for (int index = 0; index < texts.size(); index++) {
                address = writeField(elements, index, address);
            }
        }
        return address;
    }

    public static long writeString(Vector column, int row, long address) {
        int length = column.getStringLength(row);
        NativeMemory.copy(column.getStringAddress(row), address, length);
        return address + length;
    }

    public static long writeBytes(byte[] bytes, long address) {
        NativeMemory.copyFromArray(bytes, 0, address, bytes.length);
        return address + bytes.length;
    }

    public static long writeByte(int value, long address) {
        NativeMemory.setByte(address, (byte) value);
        return address + Byte.BYTES;
    }

    public static long writeShort(int value, long address) {
        NativeMemory.setShort(address, Short.reverseBytes((short) value));
        return address + Short.BYTES;
    }

    public static long writeInt(int value, long address) {
        NativeMemory.setInt(address, Integer.reverseBytes(value));
        return address + Integer.BYTES;
    }

    private static long writeLong(long value, long address) {
        NativeMemory.setLong(address, Long.reverseBytes(value));
        return address + Long.BYTES;
    }

    /** Writes the digit count, the weight of the first digit, the sign, the scale and the digits. */
    private static long writeNumeric(BigDecimal value, long address) {
        int fractionDigitCount = Math.ceilDiv(value.scale(), DECIMALS_PER_DIGIT);
        String decimals = value.signum() == 0
                ? ""
                : value.abs()
                        .movePointRight(DECIMALS_PER_DIGIT * fractionDigitCount)
                        .toPlainString();
        int digitCount = Math.ceilDiv(decimals.length(), DECIMALS_PER_DIGIT);
        address = writeShort(digitCount, address);
        address = writeShort(digitCount == 0 ? 0 : digitCount - fractionDigitCount - 1, address);
        address = writeShort(value.signum() < 0 ? NEGATIVE_SIGN : 0, address);
        address = writeShort(value.scale(), address);
        for (int index = digitCount - 1; index >= 0; index--) {
            int endIndex = decimals.length() - DECIMALS_PER_DIGIT * index;
            address = writeShort(
                    Integer.parseInt(decimals, Math.max(0, endIndex - DECIMALS_PER_DIGIT), endIndex, 10), address);
        }
        return address;
    }

    /** Returns the value of {@code text}, which is an element of an array of {@code type}. */
    private static Literal parseElement(String text, Type type) {
        if (type.kind() == Type.Kind.VARCHAR || type.isInteger()) {
            return new Literal(type, text);
        }
        return ConstantFolder.castLiteral(new Literal(Type.VARCHAR, text), type);
    }
}
