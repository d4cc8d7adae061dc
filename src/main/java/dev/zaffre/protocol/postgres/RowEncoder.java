package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.protocol.http.ScalarWriter;
import dev.zaffre.storage.postgres.BinaryCopyDecoder;
import dev.zaffre.storage.postgres.BinaryFormat;

/** Writes each row as one message. */
interface RowEncoder {
    /** The type and the length of a message. */
    int HEADER_SIZE = 5;

    /** Writes at {@code address}, and returns the end address. */
    long encodeRow(Vector[] columns, int row, long address);

    /** Bounds the bytes that any encoder writes: a string's byte takes up to two, and a value's framing eight. */
    static long getMaxEncodedSize(Batch rows) {
        // In binary, an element of two characters takes up to 14 bytes, and an array's header 20.
        long arrayByteCount = 0;
        for (Vector column : rows.columns()) {
            arrayByteCount +=
                    column.type().isArray() ? 8 * column.sumStringLengths(rows.rowCount()) + 20L * rows.rowCount() : 0;
        }
        return arrayByteCount
                + ScalarWriter.getMaxTextSize(rows, 2)
                + 8L * rows.rowCount() * (rows.columns().size() + 1)
                + BinaryCopyDecoder.HEADER.length;
    }

    /** Fills in the header of the message at {@code address}, and returns {@code endAddress}. */
    static long finishMessage(char type, long address, long endAddress) {
        BinaryFormat.writeInt((int) (endAddress - address - 1), BinaryFormat.writeByte(type, address));
        return endAddress;
    }
}
