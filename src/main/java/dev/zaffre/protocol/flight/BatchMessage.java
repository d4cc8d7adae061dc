package dev.zaffre.protocol.flight;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.Buffer;
import dev.zaffre.protocol.arrow.ArrowBodyEncoder;
import io.grpc.Drainable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.arrow.flight.grpc.AddWritableBuffer;
import org.apache.arrow.flight.impl.Flight.FlightData;

/**
 * A serialized FlightData message in one direct buffer, which gRPC hands to the socket without a copy. Arrow's own message
 * includes a heap buffer, for which Netty copies every HTTP/2 frame. gRPC would copy a KnownLength stream.
 * Closing it releases the buffer.
 */
final class BatchMessage extends ByteBufInputStream implements Drainable {
    /** Bounds the tags and lengths of two fields. */
    private static final int MAX_FRAMING_SIZE = 16;

    private final ByteBuf bytes;

    BatchMessage(ByteBuf bytes) {
        super(bytes, /* releaseOnClose= */ true);
        this.bytes = bytes;
    }

    /** Returns the bytes that {@link #encodeBatch} needs in addition to the body of {@code batch}. */
    static int getMaxPrefixSize(Batch batch) {
        return MAX_FRAMING_SIZE
                + ArrowBodyEncoder.getMaxMetadataSize(batch.columns().size());
    }

    /** Returns the range of {@code target} that holds the message of {@code batch}. */
    static Buffer encodeBatch(Batch batch, ArrowBodyEncoder encoder, Buffer target) {
        int bodyOffset = getMaxPrefixSize(batch);
        long bodyAddress = target.address() + bodyOffset;
        int bodySize = Math.toIntExact(encoder.encodeBatch(batch, bodyAddress) - bodyAddress);
        ByteBuffer metadata = encoder.buildMetadata();
        int prefixSize = CodedOutputStream.computeByteBufferSize(FlightData.DATA_HEADER_FIELD_NUMBER, metadata.slice())
                + CodedOutputStream.computeTagSize(FlightData.DATA_BODY_FIELD_NUMBER)
                + CodedOutputStream.computeUInt32SizeNoTag(bodySize);
        Buffer message = target.slice(bodyOffset - prefixSize, (long) prefixSize + bodySize);
        try {
            CodedOutputStream prefix = CodedOutputStream.newInstance(message.asByteBuffer());
            prefix.writeByteBuffer(FlightData.DATA_HEADER_FIELD_NUMBER, metadata.slice());
            prefix.writeTag(FlightData.DATA_BODY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            prefix.writeUInt32NoTag(bodySize);
            prefix.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return message;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
        int size = bytes.readableBytes();
        AddWritableBuffer.add(bytes, target, /* tryZeroCopy= */ true);
        return size;
    }

    @Override
    public void close() {
        try {
            super.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
