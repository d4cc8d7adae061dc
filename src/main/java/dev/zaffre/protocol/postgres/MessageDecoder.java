package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.zaffre.common.SqlState;
import dev.zaffre.protocol.postgres.FrontendMessage.Bind;
import dev.zaffre.protocol.postgres.FrontendMessage.CancelRequest;
import dev.zaffre.protocol.postgres.FrontendMessage.Close;
import dev.zaffre.protocol.postgres.FrontendMessage.Describe;
import dev.zaffre.protocol.postgres.FrontendMessage.EncryptionRequest;
import dev.zaffre.protocol.postgres.FrontendMessage.Execute;
import dev.zaffre.protocol.postgres.FrontendMessage.Flush;
import dev.zaffre.protocol.postgres.FrontendMessage.Parse;
import dev.zaffre.protocol.postgres.FrontendMessage.Password;
import dev.zaffre.protocol.postgres.FrontendMessage.SimpleQuery;
import dev.zaffre.protocol.postgres.FrontendMessage.Startup;
import dev.zaffre.protocol.postgres.FrontendMessage.Sync;
import dev.zaffre.protocol.postgres.FrontendMessage.Terminate;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.transport.http.HttpServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the messages of one client. After a malformed one, which throws, it discards all input. */
final class MessageDecoder extends ByteToMessageDecoder {
    private static final int MAX_HANDSHAKE_BYTE_COUNT = HttpServer.MAX_HEADER_BYTE_COUNT;
    private static final int MAJOR_VERSION = 3;
    private static final int CANCEL_REQUEST_CODE = 80_877_102;
    private static final int TLS_REQUEST_CODE = 80_877_103;
    private static final int GSS_REQUEST_CODE = 80_877_104;

    /** The boundaries of CopyData messages have no meaning, so a longer one is passed on in parts as it arrives. */
    private static final int MAX_COPY_PART_BYTE_COUNT = 64 << 10;

    /** A message and its size on the wire. */
    record Frame(FrontendMessage message, int byteCount) {}

    private final LongConsumer bufferListener;
    private int bufferedByteCount;
    private int maxByteCount = MAX_HANDSHAKE_BYTE_COUNT;
    private int remainingCopyByteCount;
    private boolean isStarted;
    private boolean hasFailed;

    /** {@code bufferListener} receives each change of the bytes of the incomplete message. */
    MessageDecoder(LongConsumer bufferListener) {
        this.bufferListener = bufferListener;
    }

    void allowLargeMessages() {
        maxByteCount = HttpServer.MAX_REQUEST_BYTE_COUNT;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
        super.channelRead(context, input);
        bufferListener.accept((long) actualReadableBytes() - bufferedByteCount);
        bufferedByteCount = actualReadableBytes();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        try {
            readFrame(input).ifPresent(output::add);
        } catch (PostgresException e) {
            hasFailed = true;
            throw e;
        }
    }

    private Optional<Frame> readFrame(ByteBuf input) {
        if (remainingCopyByteCount > 0) {
            return Optional.of(readCopyPart(input));
        }
        int typeSize = isStarted ? 1 : 0;
        if (input.readableBytes() < typeSize + Integer.BYTES) {
            return Optional.empty();
        }
        int length = input.getInt(input.readerIndex() + typeSize);
        if (length > MAX_COPY_PART_BYTE_COUNT
                && maxByteCount > MAX_HANDSHAKE_BYTE_COUNT
                && input.getByte(input.readerIndex()) == 'd') {
            input.skipBytes(typeSize + Integer.BYTES);
            remainingCopyByteCount = length - Integer.BYTES;
            return Optional.of(readCopyPart(input));
        }
        if (length < Integer.BYTES || length > maxByteCount) {
            throw createError("The message length is %d, expected 4 to %d".formatted(length, maxByteCount));
        }
        if (input.readableBytes() < typeSize + length) {
            return Optional.empty();
        }
        int type = isStarted ? input.readUnsignedByte() : 0;
        ByteBuf body = input.readSlice(length).skipBytes(Integer.BYTES);
        FrontendMessage message;
        try {
            message = isStarted ? readMessage(type, body) : readFirstMessage(body);
        } catch (IndexOutOfBoundsException _) {
            throw createError("A message of %d bytes ends within a field".formatted(length));
        }
        // Bytes that precede the TLS handshake must not count as encrypted.
        if (body.isReadable() || (message instanceof EncryptionRequest && input.isReadable())) {
            throw createError(
                    "Unexpected bytes follow the message " + message.getClass().getSimpleName());
        }
        isStarted |= message instanceof Startup;
        return Optional.of(new Frame(message, typeSize + length));
    }

    private Frame readCopyPart(ByteBuf input) {
        int byteCount = Ints.min(input.readableBytes(), remainingCopyByteCount, MAX_COPY_PART_BYTE_COUNT);
        remainingCopyByteCount -= byteCount;
        return new Frame(new FrontendMessage.CopyData(readBytes(input, byteCount)), byteCount);
    }

    private static FrontendMessage readFirstMessage(ByteBuf body) {
        int code = body.readInt();
        return switch (code) {
            case CANCEL_REQUEST_CODE -> new CancelRequest(body.readLong());
            case TLS_REQUEST_CODE, GSS_REQUEST_CODE -> new EncryptionRequest(code == TLS_REQUEST_CODE);
            default -> readStartup(code >>> 16, code & 0xffff, body);
        };
    }

    private static Startup readStartup(int majorVersion, int minorVersion, ByteBuf body) {
        if (majorVersion != MAJOR_VERSION) {
            throw createError("The protocol version is %d.%d, expected 3.0".formatted(majorVersion, minorVersion));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = readString(body); !name.isEmpty(); name = readString(body)) {
            parameters.put(name, readString(body));
        }
        return new Startup(minorVersion, parameters);
    }

    private static FrontendMessage readMessage(int type, ByteBuf body) {
        return switch (type) {
            case 'p' -> new Password(readString(body));
            case 'Q' -> new SimpleQuery(readTerminatedBytes(body));
            case 'P' -> new Parse(readString(body), readTerminatedBytes(body), readList(body, ByteBuf::readInt));
            case 'B' ->
                new Bind(readString(body), readString(body), readFormats(body), readValues(body), readFormats(body));
            case 'D' -> new Describe(readPortalFlag(body), readString(body));
            case 'E' -> new Execute(readString(body), readMaxRowCount(body));
            case 'C' -> new Close(readPortalFlag(body), readString(body));
            case 'd' -> new FrontendMessage.CopyData(readBytes(body, body.readableBytes()));
            case 'c' -> new FrontendMessage.CopyDone();
            case 'f' -> new FrontendMessage.CopyFail(readString(body));
            case 'H' -> new Flush();
            case 'S' -> new Sync();
            case 'X' -> new Terminate();
            default -> throw createError("The message type 0x%02x is not supported".formatted(type));
        };
    }

    private static long readMaxRowCount(ByteBuf body) {
        int count = body.readInt();
        return count > 0 ? count : Long.MAX_VALUE;
    }

    private static boolean readPortalFlag(ByteBuf body) {
        byte kind = body.readByte();
        if (kind != 'P' && kind != 'S') {
            throw createError("The object kind is 0x%02x, expected 'P' or 'S'".formatted(kind));
        }
        return kind == 'P';
    }

    private static Formats readFormats(ByteBuf body) {
        return new Formats(readList(body, MessageDecoder::readBinaryFlag));
    }

    private static boolean readBinaryFlag(ByteBuf body) {
        int code = body.readUnsignedShort();
        if (code > 1) {
            throw createError("The format code is " + code + ", expected 0 or 1");
        }
        return code == 1;
    }

    private static List<@Nullable ByteBuffer> readValues(ByteBuf body) {
        List<@Nullable ByteBuffer> values = new ArrayList<>();
        for (int count = body.readUnsignedShort(); count > 0; count--) {
            int length = body.readInt();
            if (length < -1) {
                throw createError("The length of a parameter value is " + length + ", expected -1 or more");
            }
            values.add(length == -1 ? null : readBytes(body, length));
        }
        return values;
    }

    private static <T> List<T> readList(ByteBuf body, Function<ByteBuf, T> elementReader) {
        return IntStream.range(0, body.readUnsignedShort())
                .mapToObj(_ -> elementReader.apply(body))
                .toList();
    }

    private static String readString(ByteBuf body) {
        return UTF_8.decode(readTerminatedBytes(body)).toString();
    }

    private static ByteBuffer readTerminatedBytes(ByteBuf body) {
        int length = body.bytesBefore((byte) 0);
        if (length < 0) {
            throw createError("A string in a message has no terminator");
        }
        ByteBuffer bytes = readBytes(body, length);
        body.skipBytes(1);
        return bytes;
    }

    private static ByteBuffer readBytes(ByteBuf body, int length) {
        return ByteBuffer.wrap(ByteBufUtil.getBytes(body.readSlice(length)));
    }

    private static PostgresException createError(String message) {
        return new PostgresException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
