package dev.zaffre.spool;

import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.memory.Buffer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** One file for each segment. No file stays open, and none is synced, because a restart discards the spool. */
final class FileSegmentStore implements SegmentStore {
    private static final String SUFFIX = ".segment";

    private final Path directory;

    /** Creates {@code directory}, and deletes the segments that an earlier process left in it. */
    FileSegmentStore(Path directory) {
        this.directory = ScratchDirectories.prepareDirectory(directory, "*" + SUFFIX);
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public boolean isStalled() {
        return ScratchDirectories.isStalled(directory);
    }

    @Override
    public void writeSegment(long segmentId, Buffer bytes) throws IOException {
        var _ = ScratchDirectories.restoreDirectory(directory);
        try (FileChannel file =
                FileChannel.open(getPath(segmentId), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            FileChannels.writeFully(file, bytes.asByteBuffer());
        } catch (IOException e) {
            deleteSegment(segmentId);
            throw e;
        }
    }

    @Override
    public void readSegment(long segmentId, long offset, Buffer target) throws IOException {
        try (FileChannel file = FileChannel.open(getPath(segmentId))) {
            FileChannels.readFully(file, offset, target.asByteBuffer());
        }
    }

    @Override
    public void deleteSegment(long segmentId) throws IOException {
        Files.deleteIfExists(getPath(segmentId));
    }

    private Path getPath(long segmentId) {
        return directory.resolve(segmentId + SUFFIX);
    }
}
