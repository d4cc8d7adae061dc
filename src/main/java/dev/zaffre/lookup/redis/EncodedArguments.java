package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.protocol.CommandArgs;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** The arguments of a command for one known server, which are encoded on the heap and copied at once. The client writes each in five steps. */
final class EncodedArguments extends CommandArgs<byte[], byte[]> {
    private static final int MAX_FRAMING_LENGTH = 16;
    private static final List<byte[]> SHORT_HEADERS =
            IntStream.range(0, 256).mapToObj(EncodedArguments::encodeHeader).toList();

    private final int count;
    private final ByteBuffer encoded;

    EncodedArguments(List<byte[]> arguments) {
        super(ByteArrayCodec.INSTANCE);
        count = arguments.size();
        int capacity = 0;
        for (byte[] argument : arguments) {
            capacity = Math.addExact(capacity, MAX_FRAMING_LENGTH + argument.length);
        }
        encoded = ByteBuffer.allocate(capacity);
        for (byte[] argument : arguments) {
            int length = argument.length;
            encoded.put(length < SHORT_HEADERS.size() ? SHORT_HEADERS.get(length) : encodeHeader(length))
                    .put(argument)
                    .put((byte) '\r')
                    .put((byte) '\n');
        }
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public void encode(ByteBuf output) {
        output.writeBytes(encoded.array(), 0, encoded.position());
    }

    private static byte[] encodeHeader(int length) {
        return ("$" + length + "\r\n").getBytes(US_ASCII);
    }
}
