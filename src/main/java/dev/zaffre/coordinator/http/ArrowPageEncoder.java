package dev.zaffre.coordinator.http;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Packing;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.FBSerializables;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Writes a page as an Arrow IPC stream. Arrow's library builds the metadata; the bodies are written in place. */
final class ArrowPageEncoder implements PageEncoder {
    static final String CONTENT_TYPE = "application/vnd.apache.arrow.stream";

    private static final byte[] END_OF_STREAM = {-1, -1, -1, -1, 0, 0, 0, 0};
    /** The continuation marker and the metadata size. */
    private static final int MESSAGE_PREFIX_SIZE = 8;

    private static final int MAX_FIXED_METADATA_SIZE = 128;
    /** A field node and up to three buffers. */
    private static final int MAX_COLUMN_METADATA_SIZE = 4 * 16;
    /** The last string offset, and the alignment of three buffers. */
    private static final int MAX_COLUMN_OVERHEAD = 32;

    private final List<Column> columns;
    private final int metadataSize;
    private final FlatBufferBuilder metadataBuilder;
    private final List<ArrowFieldNode> nodes = new ArrayList<>();
    private final List<ArrowBuffer> buffers = new ArrayList<>();
    private long bodyAddress;

    ArrowPageEncoder(List<Column> columns) {
        this.columns = columns;
        metadataSize = MAX_FIXED_METADATA_SIZE + MAX_COLUMN_METADATA_SIZE * columns.size();
        metadataBuilder = new FlatBufferBuilder(metadataSize);
    }

    @Override
    public String getContentType() {
        return CONTENT_TYPE;
    }

    @Override
    public byte[] encodeHeader() {
        Schema schema = new Schema(columns.stream()
                .map(column -> Field.nullable(column.name(), toArrowType(column.type())))
                .toList());
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            MessageSerializer.serialize(new WriteChannel(Channels.newChannel(bytes)), schema);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    @Override
    public long getMaxEncodedSize(Batch batch) {
        int rowCount = batch.rowCount();
        long size = (long) MESSAGE_PREFIX_SIZE + metadataSize + Strings.READ_AHEAD;
        for (Vector column : batch.columns()) {
            size += MAX_COLUMN_OVERHEAD + rowCount / 8;
            size += column.getLayout() == Layout.STRING
                    ? 4L * rowCount + column.sumStringLengths(rowCount)
                    : (column.type().kind() == Type.Kind.DECIMAL ? 16L : 8L) * rowCount;
        }
        return size;
    }

    @Override
    public long encodeBatch(Batch batch, long address) {
        nodes.clear();
        buffers.clear();
        bodyAddress = address + MESSAGE_PREFIX_SIZE + metadataSize;
        long endAddress = bodyAddress;
        for (Vector column : batch.columns()) {
            endAddress = encodeValues(column, batch.rowCount(), encodeValidity(column, batch.rowCount(), endAddress));
        }
        NativeMemory.setInt(address, MessageSerializer.IPC_CONTINUATION_TOKEN);
        NativeMemory.setInt(address + 4, metadataSize);
        Buffer metadata = new Buffer(address + MESSAGE_PREFIX_SIZE, metadataSize);
        metadata.fill((byte) 0);
        metadata.asByteBuffer().put(buildMetadata(batch.rowCount(), endAddress - bodyAddress));
        return endAddress;
    }

    @Override
    public byte[] encodeTrailer() {
        return END_OF_STREAM.clone();
    }

    private ByteBuffer buildMetadata(int rowCount, long bodySize) {
        FlatBufferBuilder builder = metadataBuilder;
        builder.clear();
        RecordBatch.startNodesVector(builder, nodes.size());
        int nodesOffset = FBSerializables.writeAllStructsToVector(builder, nodes);
        RecordBatch.startBuffersVector(builder, buffers.size());
        int buffersOffset = FBSerializables.writeAllStructsToVector(builder, buffers);
        int batchOffset = RecordBatch.createRecordBatch(builder, rowCount, nodesOffset, buffersOffset, 0, 0);
        return MessageSerializer.serializeMessage(
                builder, MessageHeader.RecordBatch, batchOffset, bodySize, IpcOption.DEFAULT);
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
            boolean isContiguous = ArrowValues.writeOffsets(values, rowCount, address);
            int byteCount = NativeMemory.getInt(address + 4L * rowCount);
            long bytesAddress = addBuffer(address, 4L * (rowCount + 1));
            if (isContiguous) {
                NativeMemory.copy(column.getStringAddress(0), bytesAddress, byteCount);
            } else {
                Strings.concatenate(values, rowCount, bytesAddress);
            }
            return addBuffer(bytesAddress, byteCount);
        }
        long size = switch (column.type().kind()) {
            case BOOLEAN -> ArrowValues.writeBits(values, rowCount, address);
            case TINYINT -> ArrowValues.writeIntegers(values, rowCount, 1, address);
            case SMALLINT -> ArrowValues.writeIntegers(values, rowCount, 2, address);
            case INTEGER, DATE -> ArrowValues.writeIntegers(values, rowCount, 4, address);
            case REAL -> ArrowValues.writeFloats(values, rowCount, address);
            case DECIMAL ->
                column.getLayout() == Layout.LONG
                        ? ArrowValues.writeSignExtended(values, rowCount, address)
                        : ArrowValues.copyWords(values, 2 * rowCount, address);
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

    private static ArrowType toArrowType(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> ArrowType.Bool.INSTANCE;
            case TINYINT -> new ArrowType.Int(8, true);
            case SMALLINT -> new ArrowType.Int(16, true);
            case INTEGER -> new ArrowType.Int(32, true);
            case BIGINT -> new ArrowType.Int(64, true);
            case REAL -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
            case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
            case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
            case VARCHAR -> ArrowType.Utf8.INSTANCE;
            case VARBINARY -> ArrowType.Binary.INSTANCE;
            case DATE -> new ArrowType.Date(DateUnit.DAY);
            case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
        };
    }
}
