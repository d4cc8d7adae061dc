package dev.zaffre.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Returns the body of a page as it is. */
public record BytesDecoder(PageFormat format) implements PageDecoder<byte[]> {
    private static final int INITIAL_CAPACITY = 64 << 10;

    @Override
    public PageFormat getFormat() {
        return format;
    }

    /** InputStream.readAllBytes would make a system call for every 16KB. */
    @Override
    public byte[] decode(InputStream body) throws IOException {
        byte[] bytes = new byte[INITIAL_CAPACITY];
        int length = body.readNBytes(bytes, 0, bytes.length);
        while (length == bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.multiplyExact(length, 3));
            length += body.readNBytes(bytes, length, bytes.length - length);
        }
        return Arrays.copyOf(bytes, length);
    }
}
