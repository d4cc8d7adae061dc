package dev.zaffre.common;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Deflated Smile, for records that stay compressed on the heap. The checksum of their file or message covers them. */
public final class CompressedRecords {
    private CompressedRecords() {}

    public static byte[] compressRecord(Record value) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            Json.BINARY.writeValue(new DeflaterOutputStream(output, deflater), value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    public static <T extends Record> T decompressRecord(byte[] bytes, Class<T> recordClass) {
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            return Json.BINARY.readValue(input, recordClass);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
