package dev.zaffre.spool;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.RecordBatch;

/** Reads frames whose content is a ready-to-send Arrow message, for JSON and for the ends of a page. */
final class ArrowFrames {
    static final int PADDING = 32;

    private final List<ScratchVector> columns;

    ArrowFrames(List<Type> types, MemoryContext memory) {
        columns = types.stream().map(type -> new ScratchVector(type, memory)).toList();
    }

    static Buffer getMessage(Buffer frame) {
        return frame.slice(
                BatchDecoder.HEADER_SIZE, BatchDecoder.getFrameSize(frame) - BatchDecoder.HEADER_SIZE - PADDING);
    }

    Batch decodeRange(Buffer frame, int firstRow, int rowCount) {
        Buffer message = getMessage(frame);
        RecordBatch metadata = (RecordBatch)
                Message.getRootAsMessage(message.slice(8, message.getInt(1)).asByteBuffer())
                        .header(new RecordBatch());
        long body = message.address() + 8 + message.getInt(1);
        List<Vector> vectors = new ArrayList<>();
        int bufferIndex = 0;
        for (ScratchVector column : columns) {
            Buffer nulls = null;
            if (metadata.nodes(vectors.size()).nullCount() > 0) {
                nulls = column.prepareNulls(rowCount);
                long bitmap = body + metadata.buffers(bufferIndex).offset();
                for (int row = 0; row < rowCount; row++) {
                    nulls.setByte(row, (byte) (1 - getBit(bitmap, firstRow + row)));
                }
            }
            long source = body + metadata.buffers(bufferIndex + 1).offset();
            Buffer values = column.prepareValues(rowCount);
            bufferIndex += 2;
            if (column.getType().getLayout() == Layout.STRING) {
                readStrings(
                        source + 4L * firstRow,
                        body + metadata.buffers(bufferIndex++).offset(),
                        rowCount,
                        values);
            } else {
                readNumbers(column.getType(), source, firstRow, rowCount, values);
            }
            vectors.add(new Vector(column.getType(), values, nulls, null));
        }
        return new Batch(rowCount, vectors);
    }

    private static int getBit(long bitmap, int index) {
        return (NativeMemory.getByte(bitmap + (index >>> 3)) >>> (index & 7)) & 1;
    }

    private static void readStrings(long offsets, long bytes, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            int offset = NativeMemory.getInt(offsets + 4L * row);
            target.setLong(2L * row, bytes + offset);
            target.setLong(2L * row + 1, NativeMemory.getInt(offsets + 4L * row + 4) - offset);
        }
    }

    private static void readNumbers(Type type, long source, int firstRow, int rowCount, Buffer target) {
        if (type.getLayout() == Layout.INT128) {
            NativeMemory.copy(source + 16L * firstRow, target.address(), 16L * rowCount);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            target.setLong(row, readNumber(type.kind(), source, firstRow + row));
        }
    }

    private static long readNumber(Type.Kind kind, long source, int row) {
        return switch (kind) {
            case BOOLEAN -> getBit(source, row);
            case TINYINT -> NativeMemory.getByte(source + row);
            case SMALLINT -> NativeMemory.getShort(source + 2L * row);
            case INTEGER, DATE -> NativeMemory.getInt(source + 4L * row);
            case REAL -> Double.doubleToRawLongBits(Float.intBitsToFloat(NativeMemory.getInt(source + 4L * row)));
            case DECIMAL -> NativeMemory.getLong(source + 16L * row);
            default -> NativeMemory.getLong(source + 8L * row);
        };
    }
}
