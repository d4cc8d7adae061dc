package dev.zaffre.common;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads and writes whole buffers, where one call of a channel may transfer only a part. */
public final class FileChannels {
    private FileChannels() {}

    /** Fills {@code target}, whose index 0 corresponds to {@code offset} in the file. */
    public static void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        while (target.hasRemaining()) {
            if (channel.read(target, offset + target.position()) < 0) {
                throw new EOFException("the file ends at offset " + channel.size());
            }
        }
    }

    public static void writeFully(FileChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }
}
