package dev.zaffre.transport;

import static dev.zaffre.transport.codec.RecordCodec.computeChecksum;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.nio.ByteBuffer;

/**
 * Precedes each frame. A message (header, then payload) is split into frames, and frames of different priorities
 * interleave, so that a large message does not delay an urgent one.
 *
 * @param frameLength bytes of the message that follow this prefix
 * @param headerChecksum CRC32C of the message's whole header; the prefix ends with a CRC32C of its own
 */
record FramePrefix(Priority priority, int frameLength, int headerLength, int payloadLength, int headerChecksum) {
    static final int BYTE_COUNT = 21;

    private static final int CHECKSUM_OFFSET = BYTE_COUNT - Integer.BYTES;
    private static final Priority[] PRIORITIES = Priority.values();

    static FramePrefix decode(byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (buffer.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes, CHECKSUM_OFFSET)) {
            throw new StreamCorruptedException("Frame prefix checksum mismatch");
        }
        int priorityIndex = buffer.get();
        if (priorityIndex < 0 || priorityIndex >= PRIORITIES.length) {
            throw new IOException("Invalid frame priority " + priorityIndex);
        }
        return new FramePrefix(
                PRIORITIES[priorityIndex], buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getInt());
    }

    @SuppressWarnings("EnumOrdinal") // The handshake checks the protocol version.
    void writeTo(ByteBuf output) {
        byte[] bytes = new byte[BYTE_COUNT];
        ByteBuffer.wrap(bytes)
                .put((byte) priority.ordinal())
                .putInt(frameLength)
                .putInt(headerLength)
                .putInt(payloadLength)
                .putInt(headerChecksum)
                .putInt(computeChecksum(bytes, CHECKSUM_OFFSET));
        output.writeBytes(bytes);
    }
}
