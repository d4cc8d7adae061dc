package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Receives requests on an event loop, which it must not block. */
@FunctionalInterface
public interface RequestHandler<H, R> {
    /**
     * Returns the response, which travels at the priority of the request. The code and message of an exception, thrown
     * or in the future, reach the caller. {@code payload} is released on return: retain it to keep it.
     */
    CompletableFuture<Response<R>> handleRequest(Connection connection, H header, ByteBuf payload);
}
