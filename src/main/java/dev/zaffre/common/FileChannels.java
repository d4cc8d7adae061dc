package dev.zaffre.common;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;

/** Reads and writes whole buffers, where one call of a channel may transfer only a part. */
public final class FileChannels {
    /** O_DIRECT. The compiler's warning for a reference to the JDK's extended options cannot be suppressed. */
    public static final OpenOption DIRECT = findExtendedOption("DIRECT");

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

    private static OpenOption findExtendedOption(String name) {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField(name)
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("The Java runtime lacks the module jdk.unsupported", e);
        }
    }
}
