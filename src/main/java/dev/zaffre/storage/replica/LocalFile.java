package dev.zaffre.storage.replica;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.manifest.IoErrors;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** A worker's copy of a data file. Thread-safe. */
public final class LocalFile {
    private static final int VERIFICATION_BUFFER_SIZE = 4 * DataFile.BLOCK_SIZE;

    private final FileIndex index;
    private final Path path;
    private final BiConsumer<LocalFile, IOException> failureListener;

    LocalFile(FileIndex index, Path path, BiConsumer<LocalFile, IOException> failureListener) {
        this.index = index;
        this.path = path;
        this.failureListener = failureListener;
    }

    public DataFile getFile() {
        return index.file();
    }

    public FileIndex getIndex() {
        return index;
    }

    public Path getPath() {
        return path;
    }

    /** Runs {@code reader}, which verifies what it reads. A copy that is missing or damaged is withdrawn before this throws. */
    public <T> T read(ByteSource.Reader<T> reader) {
        try {
            return ByteSource.readFile(path, reader);
        } catch (IOException e) {
            if (IoErrors.isTransient(e)) {
                throw new ZaffreException(ErrorCode.DISK_FULL, IoErrors.describeError(e), e);
            }
            failureListener.accept(this, e);
            throw e instanceof NoSuchFileException
                    ? new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "the copy " + path + " is missing", e)
                    : new ZaffreException(ErrorCode.DATA_CORRUPT, "in the copy " + path + ", " + e.getMessage(), e);
        }
    }

    /** Reads and verifies the whole copy. */
    void verify() throws IOException {
        try (FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(VERIFICATION_BUFFER_SIZE);
            long size = getFile().size();
            for (long offset = 0; offset < size; offset += buffer.byteSize()) {
                readBlocks(channel, offset, buffer.asSlice(0, Math.min(buffer.byteSize(), size - offset)));
            }
        }
    }

    private void readBlocks(FileChannel channel, long offset, MemorySegment blocks) throws IOException {
        FileChannels.readFully(channel, offset, blocks.asByteBuffer());
        getFile().verifyBlocks(offset, blocks);
    }
}
