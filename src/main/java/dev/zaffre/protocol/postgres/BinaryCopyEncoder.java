package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Vector;
import dev.zaffre.storage.postgres.BinaryCopyDecoder;
import dev.zaffre.storage.postgres.BinaryFormat;

/** Writes CopyData messages in COPY's binary format. Drivers expect the header in the message of the first row. */
final class BinaryCopyEncoder implements RowEncoder {
    private final DataRowEncoder rows;
    private boolean hasHeader;

    /** A row has the body of the DataRow message of {@code rows}. */
    BinaryCopyEncoder(DataRowEncoder rows) {
        this.rows = rows;
    }

    @Override
    public long encodeRow(Vector[] columns, int row, long address) {
        long endAddress = rows.encodeRow(columns, row, hasHeader ? address : address + BinaryCopyDecoder.HEADER.length);
        if (!hasHeader) {
            hasHeader = true;
            BinaryFormat.writeBytes(BinaryCopyDecoder.HEADER, address + HEADER_SIZE);
        }
        return RowEncoder.finishMessage('d', address, endAddress);
    }
}
