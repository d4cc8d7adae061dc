package dev.zaffre.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Where a node's components register the handlers of their messages. */
public interface HandlerRegistry {
    <H> void registerHandler(MessageType<H> type, MessageHandler<H> handler);

    <H, R> void registerHandler(RequestType<H, R> type, RequestHandler<H, R> handler);

    /** Registers a handler that answers at once, without payloads. */
    default <H, R> void registerSyncHandler(RequestType<H, R> type, BiFunction<Connection, H, R> handler) {
        registerHandler(
                type,
                (connection, header, _) ->
                        CompletableFuture.completedFuture(Response.of(handler.apply(connection, header))));
    }
}
