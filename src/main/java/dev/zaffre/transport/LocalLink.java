package dev.zaffre.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** One direction of a node's connection to itself, which uses no socket. */
final class LocalLink implements Link {
    private final Supplier<Connection> receiver;

    LocalLink(Supplier<Connection> receiver) {
        this.receiver = receiver;
    }

    @Override
    public void sendMessage(Message message) {
        Connection connection = receiver.get();
        try {
            connection.getEventLoop().execute(() -> connection.receiveMessage(copyMessage(message)));
        } catch (RejectedExecutionException _) {
            message.payload().release();
        }
    }

    @Override
    public void close() {
        receiver.get().close("closed by the peer");
    }

    /** The receiver gets a contiguous buffer of its own, as from a socket, and cannot pin the sender's memory. */
    private static Message copyMessage(Message message) {
        ByteBuf source = message.payload();
        try {
            int length = source.readableBytes();
            ByteBuf copy = length == 0
                    ? Unpooled.EMPTY_BUFFER
                    : Payloads.allocate(length).writeBytes(source, source.readerIndex(), length);
            return new Message(message.priority(), message.header(), copy);
        } finally {
            source.release();
        }
    }
}
