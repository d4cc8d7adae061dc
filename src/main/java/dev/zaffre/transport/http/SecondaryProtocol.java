package dev.zaffre.transport.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A protocol that shares an HTTP server's port, TLS identity and limits. The first byte of a connection selects it. */
public interface SecondaryProtocol {
    /** It must be false for the first byte of an HTTP request and of a TLS handshake. */
    boolean matchesFirstByte(byte firstByte);

    /**
     * Fills the pipeline of {@code channel}, which then receives all of the connection's bytes.
     *
     * @param bufferListener takes, on the event loop, each change of the bytes that the connection holds
     */
    void initializeChannel(Channel channel, @Nullable SslContext sslContext, LongConsumer bufferListener);
}
