package dev.zaffre.storage.manifest;

import dev.zaffre.common.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The file format of catalogs, manifests and file indexes: a format version, a CRC32C and a record in Smile. */
public final class MetadataCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_SIZE = 8;

    private MetadataCodec() {}

    public static byte[] encode(Record value) throws IOException {
        byte[] body = Json.BINARY.writeValueAsBytes(value);
        return ByteBuffer.allocate(HEADER_SIZE + body.length)
                .putInt(FORMAT_VERSION)
                .putInt(computeChecksum(body, 0))
                .put(body)
                .array();
    }

    public static <T extends Record> T decode(byte[] bytes, Class<T> recordClass) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_SIZE || header.getInt(4) != computeChecksum(bytes, HEADER_SIZE)) {
            throw new IOException("the " + bytes.length + " bytes do not match their checksum");
        }
        if (header.getInt(0) != FORMAT_VERSION) {
            throw new IOException("the format version is " + header.getInt(0) + ", expected " + FORMAT_VERSION);
        }
        return Json.BINARY.readValue(bytes, HEADER_SIZE, bytes.length - HEADER_SIZE, recordClass);
    }

    private static int computeChecksum(byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
