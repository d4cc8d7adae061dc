package dev.zaffre.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The header of a message: kind (1 byte), call id (8), name length (1), type name, and the header record as Smile. */
record Envelope(Kind kind, long callId, String typeName, ByteBuffer body) {
    enum Kind {
        HANDSHAKE,
        ONE_WAY,
        REQUEST,
        RESPONSE,
        ERROR
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int FIXED_BYTE_COUNT = 10;

    @SuppressWarnings("EnumOrdinal") // The handshake checks the protocol version.
    static byte[] encode(Kind kind, long callId, String typeName, Object header) {
        byte[] name = typeName.getBytes(UTF_8);
        if (name.length > Byte.MAX_VALUE) {
            throw new IllegalArgumentException("Message type name is longer than 127 bytes: " + typeName);
        }
        try {
            byte[] body = Json.BINARY.writeValueAsBytes(header);
            return ByteBuffer.allocate(FIXED_BYTE_COUNT + name.length + body.length)
                    .put((byte) kind.ordinal())
                    .putLong(callId)
                    .put((byte) name.length)
                    .put(name)
                    .put(body)
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Envelope decode(byte[] bytes) throws IOException {
        int nameLength = bytes.length < FIXED_BYTE_COUNT ? -1 : bytes[FIXED_BYTE_COUNT - 1];
        int bodyOffset = FIXED_BYTE_COUNT + nameLength;
        if (nameLength < 0 || bodyOffset > bytes.length || bytes[0] < 0 || bytes[0] >= KINDS.length) {
            throw new IOException("Malformed message header of " + bytes.length + " bytes");
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        String typeName = new String(bytes, FIXED_BYTE_COUNT, nameLength, UTF_8);
        return new Envelope(KINDS[bytes[0]], buffer.getLong(1), typeName, buffer.position(bodyOffset));
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
    <T> T readBody(Class<T> bodyClass) throws IOException {
        return Json.BINARY.readValue(body.array(), body.position(), body.remaining(), bodyClass);
    }
}
