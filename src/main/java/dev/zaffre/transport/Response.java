package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The response to a request. Whoever receives this object owns one reference to {@code payload}. */
public record Response<R>(R header, ByteBuf payload) {
    public static <R> Response<R> of(R header) {
        return new Response<>(header, Unpooled.EMPTY_BUFFER);
    }
}
