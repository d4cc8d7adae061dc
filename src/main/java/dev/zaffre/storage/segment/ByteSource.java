package dev.zaffre.storage.segment;

import dev.zaffre.common.DiskOperations;
import dev.zaffre.common.FileChannels;
import dev.zaffre.memory.Buffer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file. */
@FunctionalInterface
public interface ByteSource {
    /** Reads something from a file. */
    @FunctionalInterface
    interface Reader<T> {
        T readFrom(ByteSource source) throws IOException;
    }

    /** Opens the file at {@code path} for one {@code reader}, which waits for the disk. */
    static <T> T readFile(Path path, Reader<T> reader) throws IOException {
        try (FileChannel channel = DiskOperations.READS.trackCall(path, () -> FileChannel.open(path))) {
            return reader.readFrom((offset, target) -> DiskOperations.READS.trackCall(path, () -> {
                FileChannels.readFully(channel, offset, target.asByteBuffer());
                DiskOperations.READS.recordProgress();
                return target;
            }));
        }
    }

    /** Fills {@code target} with the bytes from {@code offset} on. */
    void readFully(long offset, Buffer target) throws IOException;
}
