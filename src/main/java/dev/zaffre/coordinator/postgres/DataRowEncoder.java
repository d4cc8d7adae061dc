package dev.zaffre.coordinator.postgres;

import dev.zaffre.columnar.Vector;

/** Writes DataRow messages. */
final class DataRowEncoder implements RowEncoder {
    private static final int NULL_LENGTH = -1;

    private final TextFormat textFormat = new TextFormat();
    private final boolean[] isBinary;

    DataRowEncoder(Formats formats, int columnCount) {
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

    private long writeField(Vector column, int row, boolean isBinaryField, long address) {
        if (column.isNull(row)) {
            return BinaryFormat.writeInt(NULL_LENGTH, address);
        }
        long valueAddress = address + Integer.BYTES;
        long endAddress = isBinaryField
                ? BinaryFormat.writeValue(column, row, valueAddress)
                : textFormat.writeValue(column, row, valueAddress);
        BinaryFormat.writeInt((int) (endAddress - valueAddress), address);
        return endAddress;
    }
}
