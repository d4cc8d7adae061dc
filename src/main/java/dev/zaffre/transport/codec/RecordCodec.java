package dev.zaffre.transport.codec;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes message headers by position, without names. It covers records, sealed interfaces, enums, lists, sets, maps,
 * strings, byte arrays and numbers; any other value is embedded as Smile. Not for data that cannot be recomputed. Thread-safe.
 *
 * <p>A later release may append record components, enum constants and subtypes. A component that the writer lacks is read
 * as its default value: 0, false, an empty collection or null. One that the reader lacks is skipped if it has that value or
 * is {@link Ignorable}; otherwise the reader refuses the header, as it does an unknown constant or subtype, because
 * dropping a part of a plan would give a wrong answer.
 */
public final class RecordCodec {
    private static final ClassValue<ValueCodec> CODECS = new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
            try {
                return new CodecBuilder().buildCodec(Json.BINARY.constructType(type));
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("Cannot derive a codec for " + type.getName(), e);
            }
        }
    };

    private RecordCodec() {}

    /** Builds the codec of {@code type} now, instead of at its first use. */
    public static void prepareCodec(Class<?> type) {
        var _ = CODECS.get(type);
    }

    /** Returns {@code value} followed by a CRC32C, for a payload: the transport verifies only headers. */
    public static byte[] encodeValue(Object value) {
        WireOutput output = new WireOutput();
        writeValue(output, value);
        byte[] content = output.toByteArray();
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(computeChecksum(content, content.length))
                .array();
    }

    /** Returns about the size of the encoding of {@code value}. It stops counting once that exceeds {@code maxByteCount}. */
    public static long measureValue(Object value, long maxByteCount) {
        return SizeCounter.countBytes(value, maxByteCount);
    }

    /** Throws WORKER_LOST if {@code bytes} are damaged, and INTERNAL_ERROR if they are not an instance of {@code type}. */
    public static <T> T decodeValue(byte[] bytes, Class<T> type) {
        return decodeValue(bytes, type, null);
    }

    /** Like the other overload. The result may share records with other results of {@code cache}. */
    public static <T> T decodeValue(byte[] bytes, Class<T> type, @Nullable RecordCache cache) {
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST,
                    "A " + type.getSimpleName() + " of " + bytes.length + " bytes arrived damaged");
        }
        try {
            return readValue(new WireInput(bytes, cache), type);
        } catch (IOException e) {
            throw ZaffreException.from(e);
        }
    }

    public static void writeValue(WireOutput output, Object value) {
        Class<?> type = value.getClass();

        try {
            CODECS.get(type).writer().write(output, value);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalArgumentException("Cannot encode a " + type.getName(), e);
        }
    }

    public static <T> T readValue(WireInput input, Class<T> type) throws IOException {

        try {
            return type.cast(CODECS.get(type).reader().read(input));
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            throw new IOException("Cannot decode a " + type.getName() + ": " + requireNonNullElse(e.getCause(), e), e);
        } catch (StackOverflowError _) {
            // A fixed limit that is safe on every thread would refuse valid plans. Decoding changes no shared state.
            throw new IOException("Cannot decode a " + type.getName() + ": it is nested too deeply");
        }
    }

    /** Returns the CRC32C of the first {@code length} bytes. */
    public static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
