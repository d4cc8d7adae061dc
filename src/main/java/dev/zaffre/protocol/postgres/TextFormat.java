package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.ZoneOffsets;
import dev.zaffre.common.TimeZones;
import dev.zaffre.execution.expression.function.TimeText;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.protocol.http.ScalarWriter;
import dev.zaffre.storage.postgres.BinaryFormat;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;

/** Writes values in PostgreSQL's text format, with {@code DateStyle=ISO}. One thread at a time uses it. */
final class TextFormat {
    private static final long FIRST_ISO_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_ISO_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private static final int HEX_CHUNK_BYTE_COUNT = 8 << 10;
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int TIMESTAMP_LENGTH = "2000-01-01 00:00:00".length();
    /** The decimal exponents from which numbers are in scientific notation. */
    private static final int REAL_EXPONENT_LIMIT = 6;

    private static final int DOUBLE_EXPONENT_LIMIT = 15;
    private static final int MIN_PLAIN_EXPONENT = -4;

    private final ScalarWriter scalars = new ScalarWriter();
    private final ZoneOffsets zone;

    /** The offset of the last TIMESTAMPTZ, in seconds and as text. */
    private int lastOffset;

    private byte[] lastOffsetText = TimeZones.formatOffset(0).getBytes(UTF_8);

    /** Creates a writer that shows a TIMESTAMPTZ in {@code zone}. */
    TextFormat(ZoneId zone) {
        this.zone = new ZoneOffsets(zone);
    }

    /** Writes a value that is not NULL, returns the end address, and may overwrite 8 bytes after it. */
    long writeValue(Vector column, int row, long address) {
        return switch (column.type().kind()) {
            case BOOLEAN -> BinaryFormat.writeByte(column.getLong(row) != 0 ? 't' : 'f', address);
            case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, INTERVAL ->
                scalars.writeValue(column, row, address);
            case REAL ->
                writeText(formatFloat(Float.toString((float) column.getDouble(row)), REAL_EXPONENT_LIMIT), address);
            case DOUBLE ->
                writeText(formatFloat(Double.toString(column.getDouble(row)), DOUBLE_EXPONENT_LIMIT), address);
            case VARCHAR -> BinaryFormat.writeString(column, row, address);
            case VARBINARY -> writeBytea(column.getStringAddress(row), column.getStringLength(row), address);
            case DATE -> writeDate(column, row, address);
            case TIMESTAMP, TIMESTAMPTZ -> writeTimestamp(column, row, address);
        };
    }

    private static long writeBytea(long sourceAddress, int length, long address) {
        long endAddress = writeText("\\x", address);
        for (int offset = 0; offset < length; offset += HEX_CHUNK_BYTE_COUNT) {
            byte[] chunk =
                    NativeMemory.toArray(sourceAddress + offset, Math.min(HEX_CHUNK_BYTE_COUNT, length - offset));
            endAddress = writeText(HexFormat.of().formatHex(chunk), endAddress);
        }
        return endAddress;
    }

    private long writeDate(Vector column, int row, long address) {
        long day = column.getLong(row);
        return hasIsoYear(day)
                ? scalars.writeValue(column, row, address)
                : writeText(TimeText.format(Math.max(day, -Integer.MAX_VALUE), Type.DATE, zone), address);
    }

    private long writeTimestamp(Vector column, int row, long address) {
        long micros = column.getLong(row);
        boolean isInstant = column.type().kind() == Type.Kind.TIMESTAMPTZ;
        int offset = isInstant ? zone.getOffsetAtInstant(micros) : 0;
        long localMicros = LongMath.saturatedAdd(micros, offset * Interval.MICROS_PER_SECOND);
        if (!hasIsoYear(Math.floorDiv(localMicros, BinaryFormat.MICROS_PER_DAY))) {
            return writeText(TimeText.format(Math.max(micros, -Long.MAX_VALUE), column.type(), zone), address);
        }
        long endAddress = scalars.writeTimestamp(localMicros, address);
        BinaryFormat.writeByte(' ', address + DATE_LENGTH);
        while (endAddress > address + TIMESTAMP_LENGTH && NativeMemory.getByte(endAddress - 1) == '0') {
            endAddress--;
        }
        return isInstant ? writeOffset(offset, endAddress) : endAddress;
    }

    private long writeOffset(int offset, long address) {
        if (offset != lastOffset) {
            lastOffset = offset;
            lastOffsetText = TimeZones.formatOffset(offset).getBytes(UTF_8);
        }
        return BinaryFormat.writeBytes(lastOffsetText, address);
    }

    private static boolean hasIsoYear(long epochDay) {
        return epochDay >= FIRST_ISO_DAY && epochDay <= LAST_ISO_DAY;
    }

    private static String formatFloat(String javaText, int exponentLimit) {
        if (javaText.indexOf('E') < 0 && javaText.indexOf('.') <= exponentLimit) {
            return javaText.endsWith(".0") ? javaText.substring(0, javaText.length() - 2) : javaText;
        }
        BigDecimal number = new BigDecimal(javaText).stripTrailingZeros();
        int exponent = number.precision() - number.scale() - 1;
        return exponent >= MIN_PLAIN_EXPONENT && exponent < exponentLimit
                ? number.toPlainString()
                : String.format(Locale.ROOT, "%se%+03d", number.scaleByPowerOfTen(-exponent), exponent);
    }

    private static long writeText(String text, long address) {
        return BinaryFormat.writeBytes(text.getBytes(UTF_8), address);
    }
}
