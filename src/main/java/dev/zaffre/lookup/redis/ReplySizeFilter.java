package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.protocol.CommandHandler;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Replaces each bulk string above {@code maxByteCount} with its length, as an integer. The client would buffer all of it,
 * in a time that is quadratic in its length, while the replies to other queries wait.
 */
final class ReplySizeFilter extends ByteToMessageDecoder {
    /** The RESP types whose line holds the length of a payload that follows. Every other element is one line. */
    private static final String PAYLOAD_TYPES = "$=!";

    private static final int TERMINATOR_LENGTH = 2;

    private final int maxByteCount;
    private long remainingPayloadLength;
    private boolean discardsPayload;

    ReplySizeFilter(int maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    /** Returns resources whose connections have this filter. The caller shuts them down. */
    static ClientResources createClientResources() {
        return ClientResources.builder()
                .nettyCustomizer(new NettyCustomizer() {
                    @Override
                    public void afterChannelInitialized(Channel channel) {
                        ChannelPipeline pipeline = channel.pipeline();
                        pipeline.addBefore(
                                pipeline.context(CommandHandler.class).name(),
                                null,
                                new ReplySizeFilter(ReplyBudget.TOTAL_BYTE_COUNT));
                    }
                })
                .build();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (discardsPayload) {
            skipPayload(input);
            discardsPayload = remainingPayloadLength > 0;
            return;
        }
        int startIndex = input.readerIndex();
        do {
            skipPayload(input);
        } while (tryReadLine(input) && !discardsPayload);
        if (input.readerIndex() > startIndex) {
            output.add(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
        }
    }

    private void skipPayload(ByteBuf input) {
        int byteCount = (int) Math.min(remainingPayloadLength, input.readableBytes());
        input.skipBytes(byteCount);
        remainingPayloadLength -= byteCount;
    }

    /** Returns false if {@code input} has no complete line. */
    private boolean tryReadLine(ByteBuf input) {
        int lineLength = input.bytesBefore((byte) '\n') + 1;
        if (lineLength == 0) {
            return false;
        }
        int typeIndex = input.readerIndex();
        byte type = input.getByte(typeIndex);
        input.skipBytes(lineLength);
        if (PAYLOAD_TYPES.indexOf(type) >= 0) {
            long length = Long.parseLong(input.toString(typeIndex + 1, lineLength - 1 - TERMINATOR_LENGTH, US_ASCII));
            remainingPayloadLength = length < 0 ? 0 : length + TERMINATOR_LENGTH;
            discardsPayload = type == '$' && length > maxByteCount;
            if (discardsPayload) {
                input.setByte(typeIndex, ':');
            }
        }
        return true;
    }
}
