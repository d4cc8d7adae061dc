package dev.zaffre.transport;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.codec.RecordCodec;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the connections of a node share: its handlers, by type name, and its traffic counters. */
final class Dispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

    private record MessageRoute<H>(MessageType<H> type, MessageHandler<H> handler) {
        void invoke(Connection connection, Envelope envelope, ByteBuf payload) throws IOException {
            H header = envelope.readBody(type.headerClass());
            try {
                handler.handleMessage(connection, header, payload);
            } catch (RuntimeException e) {
                LOGGER.error("The handler of {} from {} failed", type.name(), connection, e);
            }
        }
    }

    private record RequestRoute<H, R>(RequestType<H, R> type, RequestHandler<H, R> handler) {
        CompletableFuture<Response<R>> invoke(Connection connection, Envelope envelope, ByteBuf payload) {
            try {
                return handler.handleRequest(connection, envelope.readBody(type.headerClass()), payload);
            } catch (IOException | RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    private final Map<String, MessageRoute<?>> messageRoutes = new ConcurrentHashMap<>();
    private final Map<String, RequestRoute<?, ?>> requestRoutes = new ConcurrentHashMap<>();
    private final LongAdder sentBytes;
    private final LongAdder sentMessages;
    private final LongAdder receivedBytes;
    private final LongAdder receivedMessages;

    Dispatcher(Metrics metrics) {
        sentBytes = metrics.registerCounter(
                "zaffre_transport_sent_bytes_total", "Internal message bytes sent to other nodes.");
        sentMessages = metrics.registerCounter("zaffre_transport_sent_messages_total", "Internal messages sent.");
        receivedBytes = metrics.registerCounter(
                "zaffre_transport_received_bytes_total", "Internal message bytes received from other nodes.");
        receivedMessages =
                metrics.registerCounter("zaffre_transport_received_messages_total", "Internal messages received.");
    }

    <H> void registerHandler(MessageType<H> type, MessageHandler<H> handler) {
        addRoute(messageRoutes, type.name(), new MessageRoute<>(type, handler), type.headerClass());
    }

    <H, R> void registerHandler(RequestType<H, R> type, RequestHandler<H, R> handler) {
        addRoute(requestRoutes, type.name(), new RequestRoute<>(type, handler), type.headerClass());
    }

    void dispatchMessage(Connection connection, Envelope envelope, ByteBuf payload) throws IOException {
        MessageRoute<?> route = messageRoutes.get(envelope.typeName());
        if (route == null) {
            throw new IOException("No handler for message type " + envelope.typeName());
        }
        route.invoke(connection, envelope, payload);
    }

    CompletableFuture<? extends Response<?>> dispatchRequest(
            Connection connection, Envelope envelope, ByteBuf payload) {
        RequestRoute<?, ?> route = requestRoutes.get(envelope.typeName());
        if (route == null) {
            return CompletableFuture.failedFuture(
                    new ZaffreException(ErrorCode.UNSUPPORTED, "No handler for request type " + envelope.typeName()));
        }
        return route.invoke(connection, envelope, payload);
    }

    void countSent(Message message) {
        sentMessages.increment();
        sentBytes.add(message.getByteCount());
    }

    void countReceived(Message message) {
        receivedMessages.increment();
        receivedBytes.add(message.getByteCount());
    }

    private static <T> void addRoute(Map<String, T> routes, String typeName, T route, Class<?> headerClass) {
        if (routes.putIfAbsent(typeName, route) != null) {
            throw new IllegalStateException("A handler for " + typeName + " is already registered");
        }
        RecordCodec.prepareCodec(headerClass);
    }
}
