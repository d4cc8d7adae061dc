package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;

/** An encoded {@link Envelope} with its payload. The holder owns one reference to {@code payload}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Message(Priority priority, byte[] header, ByteBuf payload) {
    static final int MAX_HEADER_BYTE_COUNT = 64 << 20;

    int getByteCount() {
        return header.length + payload.readableBytes();
    }
}
