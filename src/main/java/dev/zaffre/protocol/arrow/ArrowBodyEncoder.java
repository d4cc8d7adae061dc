package dev.zaffre.protocol.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Packing;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.FBSerializables;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** Writes a batch with flat strings as the body of an Arrow record batch, and builds its metadata. One thread at a time uses it. */
public final class ArrowBodyEncoder {
    /** The last string offset, and the alignment of three buffers. */
    private static final int MAX_COLUMN_OVERHEAD = 32;

    private static final int MAX_FIXED_METADATA_SIZE = 128;
    /** A field node and up to three buffers. */
    private static final int MAX_COLUMN_METADATA_SIZE = 4 * 16;

    private final List<ArrowFieldNode> nodes = new ArrayList<>();
    private final List<ArrowBuffer> buffers = new ArrayList<>();
    private final FlatBufferBuilder builder = new FlatBufferBuilder();
    private long bodyAddress;
    private long bodySize;
    private int batchRowCount;

    /** Returns an upper bound of the size of {@link #buildMetadata}, which is a multiple of 8. */
    public static int getMaxMetadataSize(int columnCount) {
        return MAX_FIXED_METADATA_SIZE + MAX_COLUMN_METADATA_SIZE * columnCount;
    }

    /** Returns an upper bound of the bytes that {@link #encodeBatch} writes or overwrites. */
    public static long getMaxEncodedSize(Batch batch) {
        int rowCount = batch.rowCount();
        long size = Strings.READ_AHEAD;
        for (Vector column : batch.columns()) {
            size += MAX_COLUMN_OVERHEAD + rowCount / 8;
            size += column.getLayout() == Layout.STRING
                    ? 4L * rowCount + column.sumStringLengths(rowCount)
                    : getMaxValueSize(column.type()) * rowCount;
        }
        return size;
    }

    /** Writes {@code batch}, which has at least one row, at {@code address}, and returns the end address. */
    public long encodeBatch(Batch batch, long address) {
        nodes.clear();
        buffers.clear();
        bodyAddress = address;
        long endAddress = address;
        for (Vector column : batch.columns()) {
            endAddress = encodeValues(column, batch.rowCount(), encodeValidity(column, batch.rowCount(), endAddress));
        }
        batchRowCount = batch.rowCount();
        bodySize = endAddress - address;
        return endAddress;
    }

    /** Returns the IPC message header of the last batch, valid until the next call. */
    public ByteBuffer buildMetadata() {
        builder.clear();
        RecordBatch.startNodesVector(builder, nodes.size());
        int nodesOffset = FBSerializables.writeAllStructsToVector(builder, nodes);
        RecordBatch.startBuffersVector(builder, buffers.size());
        int buffersOffset = FBSerializables.writeAllStructsToVector(builder, buffers);
        int batchOffset = RecordBatch.createRecordBatch(builder, batchRowCount, nodesOffset, buffersOffset, 0, 0);
        return MessageSerializer.serializeMessage(
                builder, MessageHeader.RecordBatch, batchOffset, bodySize, IpcOption.DEFAULT);
    }

    private static long getMaxValueSize(Type type) {
        return switch (type.kind()) {
            case NUMERIC -> ArrowValues.NUMERIC_SIZE;
            case DECIMAL, INTERVAL -> 2 * Long.BYTES;
            default -> Long.BYTES;
        };
    }

    private long encodeValidity(Vector column, int rowCount, long address) {
        Buffer nulls = column.nulls();
        int nullCount = nulls == null ? 0 : Packing.packFlags(nulls.address(), rowCount, address);
        nodes.add(new ArrowFieldNode(rowCount, nullCount));
        return addBuffer(address, nullCount == 0 ? 0 : ArrowValues.invertBits(address, rowCount));
    }

    private long encodeValues(Vector column, int rowCount, long address) {
        long values = column.values().address();
        if (column.getLayout() == Layout.STRING) {
            long bytesAddress = addBuffer(address, 4L * (rowCount + 1));
            return addBuffer(bytesAddress, ArrowValues.writeStrings(values, rowCount, address, bytesAddress));
        }
        long size = switch (column.type().kind()) {
            case BOOLEAN -> ArrowValues.writeBits(values, rowCount, address);
            case TINYINT -> ArrowValues.writeIntegers(values, rowCount, 1, address);
            case SMALLINT -> ArrowValues.writeIntegers(values, rowCount, 2, address);
            case INTEGER, DATE -> ArrowValues.writeInts(column.values(), rowCount, new Buffer(address, 4L * rowCount));
            case REAL -> ArrowValues.writeFloats(values, rowCount, address);
            case DECIMAL ->
                column.getLayout() == Layout.LONG
                        ? ArrowValues.writeSignExtended(values, rowCount, address)
                        : ArrowValues.copyWords(values, 2 * rowCount, address);
            case NUMERIC -> ArrowValues.writeNumerics(column, rowCount, address);
            case INTERVAL -> ArrowValues.writeIntervals(column, rowCount, address);
            default -> ArrowValues.copyWords(values, rowCount, address);
        };
        return addBuffer(address, size);
    }

    /** Records a buffer, and returns the aligned address after it. Zero padding hides the memory's earlier content. */
    private long addBuffer(long address, long size) {
        buffers.add(new ArrowBuffer(address - bodyAddress, size));
        NativeMemory.setLong(address + size, 0);
        return address + ((size + 7) & -8);
    }
}
