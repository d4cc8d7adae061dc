package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.InetAddresses;
import io.lettuce.core.protocol.CommandHandler;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reports the arriving bytes to the {@link MonitoredOutput} that awaits them, and rewrites the replies that the client cannot handle.
 *
 * <ul>
 *   <li>A bulk string above {@code maxByteCount} becomes its length, as an integer. The client would buffer all of it, in a time
 *       that is quadratic in its length, while the replies to other queries wait.
 *   <li>A redirection without a host, which the client rejects, gets the host of the connection, as Redis Cluster specifies.
 * </ul>
 */
final class ReplyFilter extends ByteToMessageDecoder {
    /** The RESP types whose line holds the length of a payload that follows. Every other element is one line. */
    private static final String PAYLOAD_TYPES = "$=!";

    private static final Pattern REDIRECTION_WITHOUT_HOST = Pattern.compile("(-(?:ASK|MOVED) \\d+ )(:\\d+\r\n)");

    private static final int TERMINATOR_LENGTH = 2;

    private final int maxByteCount;
    private long remainingPayloadLength;
    private boolean discardsPayload;

    ReplyFilter(int maxByteCount) {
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
                                new ReplyFilter(ReplyBudget.TOTAL_BYTE_COUNT));
                    }
                })
                .build();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        CommandHandler client = context.pipeline().get(CommandHandler.class);
        RedisCommand<?, ?, ?> command =
                client == null ? null : client.getStack().peek();
        if (command != null && command.getOutput() instanceof MonitoredOutput output) {
            output.reportProgress();
        }
        super.channelRead(context, message);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (discardsPayload) {
            skipPayload(input);
            discardsPayload = remainingPayloadLength > 0;
            return;
        }
        if (startsWithError(input)) {
            readError(context, input, output);
            return;
        }
        int startIndex = input.readerIndex();
        do {
            skipPayload(input);
        } while (!startsWithError(input) && tryReadLine(input) && !discardsPayload);
        if (input.readerIndex() > startIndex) {
            output.add(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
        }
    }

    private boolean startsWithError(ByteBuf input) {
        return remainingPayloadLength == 0 && input.isReadable() && input.getByte(input.readerIndex()) == '-';
    }

    private static void readError(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int lineLength = input.bytesBefore((byte) '\n') + 1;
        if (lineLength == 0) {
            return;
        }
        String line = input.readCharSequence(lineLength, ISO_8859_1).toString();
        Matcher redirection = REDIRECTION_WITHOUT_HOST.matcher(line);
        if (redirection.matches() && context.channel().remoteAddress() instanceof InetSocketAddress server) {
            line = redirection.group(1) + InetAddresses.toAddrString(server.getAddress()) + redirection.group(2);
        }
        output.add(Unpooled.copiedBuffer(line, ISO_8859_1));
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
