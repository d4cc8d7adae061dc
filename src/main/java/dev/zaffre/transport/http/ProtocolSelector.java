package dev.zaffre.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Precedes the HTTP handlers until the first byte arrives, and replaces them if that belongs to another protocol. */
final class ProtocolSelector extends ByteToMessageDecoder {
    private final SecondaryProtocol protocol;
    private final @Nullable SslContext sslContext;
    private final ConnectionLimiter.Usage usage;

    ProtocolSelector(SecondaryProtocol protocol, @Nullable SslContext sslContext, ConnectionLimiter.Usage usage) {
        this.protocol = protocol;
        this.sslContext = sslContext;
        this.usage = usage;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        ChannelPipeline pipeline = context.pipeline();
        if (protocol.matchesFirstByte(input.getByte(input.readerIndex()))) {
            while (!equals(pipeline.last())) {
                pipeline.removeLast();
            }
            protocol.initializeChannel(context.channel(), sslContext, usage::addBytes);
        }
        pipeline.remove(this);
    }
}
