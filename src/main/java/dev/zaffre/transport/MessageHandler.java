package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;

/** Receives one-way messages on an event loop, which it must not block. An exception is logged. */
@FunctionalInterface
public interface MessageHandler<H> {
    /** {@code payload} is contiguous and direct, or empty. It is released on return: retain it to keep it. */
    void handleMessage(Connection connection, H header, ByteBuf payload);
}
