package dev.zaffre.storage.file;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The file format of catalogs, manifests and file indexes: a CRC32C of the rest, a format version and a deflated record in
 * Smile.
 */
public final class MetadataCodec {
    public static final int FORMAT_VERSION = 5;

    private static final int MIN_FORMAT_VERSION = 3;
    private static final int CHECKSUM_SIZE = 4;
    private static final int HEADER_SIZE = 8;
    /** A decoded record is several times larger than its Smile encoding, so a larger one may exhaust the heap. */
    private static final long MAX_INFLATED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** Up to this ratio, a record may exceed that limit, because earlier releases stored any index that fit in the heap. */
    private static final long MAX_COMPRESSION_RATIO = 128;

    private MetadataCodec() {}

    public static byte[] encode(Record value) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(new byte[HEADER_SIZE]);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            Json.BINARY.writeValue(new DeflaterOutputStream(output, deflater), value);
        }
        ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray()).putInt(CHECKSUM_SIZE, FORMAT_VERSION);
        return bytes.putInt(0, computeChecksum(bytes.array())).array();
    }

    /**
     * Throws IOException if {@code bytes} are damaged, so that a replica can replace them. Intact bytes that another release
     * wrote may be the only record of a table, so they are INVALID_CONFIGURATION, which stops a starting node.
     */
    public static <T extends Record> T decode(byte[] bytes, Class<T> recordClass) throws IOException {
        return decodeWithin(bytes, recordClass, MAX_INFLATED_BYTES);
    }

    /** Like {@link #decode(byte[], Class)}, followed by {@code conversion}, which throws if a component is missing or invalid. */
    public static <T extends Record, R> R decode(byte[] bytes, Class<T> recordClass, Function<T, R> conversion)
            throws IOException {
        T value = decode(bytes, recordClass);
        try {
            return conversion.apply(value);
        } catch (RuntimeException e) {
            ZaffreException error = createFormatError(recordClass, "a component is missing or invalid");
            error.addSuppressed(e);
            throw error;
        }
    }

    public static <T extends Record> T decodeWithin(byte[] bytes, Class<T> recordClass, long baseLimitBytes)
            throws IOException {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        if (!matchesChecksum(bytes)) {
            throw new IOException("the " + bytes.length + " bytes do not match their checksum");
        }
        int version = header.getInt(CHECKSUM_SIZE);
        if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw createFormatError(
                    recordClass,
                    "the format version is " + version + ", expected " + MIN_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        long maxInflatedBytes = Math.max(baseLimitBytes, MAX_COMPRESSION_RATIO * bytes.length);
        InputStream body = new ByteArrayInputStream(bytes, HEADER_SIZE, bytes.length - HEADER_SIZE);
        CountingInputStream content =
                new CountingInputStream(ByteStreams.limit(new InflaterInputStream(body), maxInflatedBytes));
        try {
            T value = Json.BINARY.readValue(content, recordClass);
            if (value == null) {
                throw createFormatError(recordClass, "it is null");
            }
            return value;
        } catch (JacksonException e) {
            if (content.getCount() == maxInflatedBytes) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "A stored %s inflates to more than %s, which is the limit for this Java heap"
                                .formatted(recordClass.getSimpleName(), Units.formatSize(maxInflatedBytes)),
                        e);
            }
            throw createFormatError(recordClass, e.getOriginalMessage());
        }
    }

    static boolean matchesChecksum(byte[] bytes) {
        return bytes.length >= HEADER_SIZE && ByteBuffer.wrap(bytes).getInt(0) == computeChecksum(bytes);
    }

    /** Returns the format version of an encoded record, or 0 if {@code bytes} are too short to have one. */
    public static int readVersion(byte[] bytes) {
        return bytes.length >= HEADER_SIZE ? ByteBuffer.wrap(bytes).getInt(CHECKSUM_SIZE) : 0;
    }

    public static boolean hasEarlierFormat(byte[] bytes) {
        return readVersion(bytes) < FORMAT_VERSION;
    }

    public static boolean isFormat3(byte[] bytes) {
        return readVersion(bytes) == 3;
    }

    private static ZaffreException createFormatError(Class<?> recordClass, String reason) {
        return new ZaffreException(
                ErrorCode.INVALID_CONFIGURATION,
                "A stored " + recordClass.getSimpleName() + " was written by another release of Zaffre: " + reason);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, CHECKSUM_SIZE, bytes.length - CHECKSUM_SIZE);
        return (int) checksum.getValue();
    }
}
