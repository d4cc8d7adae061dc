package dev.zaffre.protocol.http;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.protocol.arrow.ArrowBodyEncoder;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import java.util.List;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** Writes a page as an Arrow IPC stream. Arrow's library builds the metadata; the bodies are written in place. */
final class ArrowPageEncoder implements PageEncoder {
    static final String CONTENT_TYPE = "application/vnd.apache.arrow.stream";

    private static final byte[] END_OF_STREAM = {-1, -1, -1, -1, 0, 0, 0, 0};
    /** The continuation marker and the metadata size. */
    private static final int MESSAGE_PREFIX_SIZE = 8;

    private final List<Column> columns;
    private final int metadataSize;
    private final ArrowBodyEncoder body = new ArrowBodyEncoder();

    ArrowPageEncoder(List<Column> columns) {
        this.columns = columns;
        metadataSize = ArrowBodyEncoder.getMaxMetadataSize(columns.size());
    }

    @Override
    public String getContentType() {
        return CONTENT_TYPE;
    }

    @Override
    public byte[] encodeHeader() {
        return ArrowSchemas.serializeSchema(ArrowSchemas.createSchema(columns));
    }

    @Override
    public long getMaxEncodedSize(Batch batch) {
        return MESSAGE_PREFIX_SIZE + metadataSize + ArrowBodyEncoder.getMaxEncodedSize(batch);
    }

    @Override
    public long encodeBatch(Batch batch, long address) {
        long bodyAddress = address + MESSAGE_PREFIX_SIZE + metadataSize;
        long endAddress = body.encodeBatch(batch, bodyAddress);
        NativeMemory.setInt(address, MessageSerializer.IPC_CONTINUATION_TOKEN);
        NativeMemory.setInt(address + 4, metadataSize);
        Buffer metadata = new Buffer(address + MESSAGE_PREFIX_SIZE, metadataSize);
        metadata.fill((byte) 0);
        metadata.asByteBuffer().put(body.buildMetadata());
        return endAddress;
    }

    @Override
    public byte[] encodeTrailer() {
        return END_OF_STREAM.clone();
    }
}
