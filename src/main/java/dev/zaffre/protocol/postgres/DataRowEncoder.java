package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.SqlState;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.protocol.http.TextValues;
import dev.zaffre.storage.postgres.BinaryFormat;
import dev.zaffre.storage.postgres.PostgresException;
import java.time.ZoneId;

/** Writes DataRow messages. */
final class DataRowEncoder implements RowEncoder {
    private static final int NULL_LENGTH = -1;

    private final TextFormat textFormat;
    private final boolean[] isBinary;

    DataRowEncoder(Formats formats, int columnCount, ZoneId zone) {
        textFormat = new TextFormat(zone);

        isBinary = new boolean[columnCount];
        for (int index = 0; index < columnCount; index++) {
            isBinary[index] = formats.isBinary(index);
        }
    }

    @Override
    public long encodeRow(Vector[] columns, int row, long address) {
        long endAddress = BinaryFormat.writeShort(columns.length, address + HEADER_SIZE);
        for (int index = 0; index < columns.length; index++) {
            endAddress = writeField(columns[index], row, isBinary[index], endAddress);
        }
        return RowEncoder.finishMessage('D', address, endAddress);
    }

    /** A client that treats values as C strings would cut the text at NUL. */
    private static void checkNoNul(long address, int length) {
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long matches = TextValues.findByte(NativeMemory.getLong(address + offset), '\0');
            if (matches != 0 && offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE < length) {
                throw new PostgresException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                        "A text value has the byte 0x00, which PostgreSQL's text format excludes; request binary results, or use COPY");
            }
        }
    }

    private long writeField(Vector column, int row, boolean isBinaryField, long address) {
        if (column.isNull(row)) {
            return BinaryFormat.writeInt(NULL_LENGTH, address);
        }
        if (!isBinaryField && column.type().kind() == Type.Kind.VARCHAR) {
            checkNoNul(column.getStringAddress(row), column.getStringLength(row));
        }
        long valueAddress = address + Integer.BYTES;
        long endAddress = isBinaryField
                ? BinaryFormat.writeValue(column, row, valueAddress)
                : textFormat.writeValue(column, row, valueAddress);
        BinaryFormat.writeInt((int) (endAddress - valueAddress), address);
        return endAddress;
    }
}
