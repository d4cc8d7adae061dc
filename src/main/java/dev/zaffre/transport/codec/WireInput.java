package dev.zaffre.transport.codec;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link WireOutput} wrote. */
public final class WireInput {
    private final byte[] bytes;
    private final @Nullable RecordCache cache;
    private int offset;

    public WireInput(byte[] bytes) {
        this(bytes, null);
    }

    WireInput(byte[] bytes, @Nullable RecordCache cache) {
        this.cache = cache;
        this.bytes = bytes;
    }

    public long readLong() throws IOException {
        long bits = 0;
        for (int shift = 0; offset < bytes.length; shift += 7) {
            byte next = bytes[offset++];
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        throw new EOFException("The message header ends within an integer, after " + bytes.length + " bytes");
    }

    /** Reads an integer from 0 to {@code count - 1}. */
    public int readIndex(int count) throws IOException {
        long index = readLong();
        if (index < 0 || index >= count) {
            throw new IOException("The message header has the value " + index + ", expected 0 to " + (count - 1));
        }
        return (int) index;
    }

    public byte[] readBytes() throws IOException {
        int length = readLength();
        offset += length;
        return Arrays.copyOfRange(bytes, offset - length, offset);
    }

    byte[] getBytes() {
        return bytes;
    }

    int getOffset() {
        return offset;
    }

    @Nullable
    RecordCache getCache() {
        return cache;
    }

    /** Reads the length of a block, and returns the offset of its end. */
    int beginBlock() throws IOException {
        int length = readLength();
        return offset + length;
    }

    boolean isBefore(int endOffset) {
        return offset < endOffset;
    }

    /** Skips the rest of a block. */
    void endBlock(int endOffset) throws IOException {
        if (offset > endOffset) {
            throw new IOException("A value of the message header ends after its record, at offset " + offset);
        }
        offset = endOffset;
    }

    /** Reads an element count. Every element takes a byte or more, which bounds what a damaged count allocates. */
    int readLength() throws IOException {
        long length = readLong();
        if (length < 0 || length > bytes.length - offset) {
            throw new IOException("The message header has the length " + length + ", but " + (bytes.length - offset)
                    + " bytes remain");
        }
        return (int) length;
    }
}
