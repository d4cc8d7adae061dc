package dev.zaffre.spool;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import dev.zaffre.common.FileChannels;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.memory.Buffer;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One file for each segment. No file stays open, and only those of persisted results are synced. */
final class FileSegmentStore implements SegmentStore {
    private static final String SUFFIX = ".segment";
    private static final String INDEX_SUFFIX = ".index";
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private final Path directory;

    /** Creates {@code directory}, and deletes the incomplete indexes that an earlier process left in it. */
    FileSegmentStore(Path directory) {
        this.directory = ScratchDirectories.prepareDirectory(directory, "*" + TEMPORARY_SUFFIX);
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

    @Override
    public Set<Long> listSegmentIds() throws IOException {
        return listNames(SUFFIX).stream()
                .map(Longs::tryParse)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    @Override
    public void syncSegment(long segmentId) throws IOException {
        syncFile(getPath(segmentId));
    }

    @Override
    public void writeIndex(String name, byte[] bytes) throws IOException {
        syncFile(ScratchDirectories.restoreDirectory(directory));
        Path temporaryFile = directory.resolve(name + TEMPORARY_SUFFIX);
        try {
            syncFile(Files.write(temporaryFile, bytes));
            Files.move(temporaryFile, directory.resolve(name + INDEX_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncFile(directory);
        // This process may have created the directory.
        syncFile(directory.resolve(".."));
    }

    @Override
    public Map<String, byte[]> readIndexes() throws IOException {
        Map<String, byte[]> bytesByName = new TreeMap<>();
        for (String name : listNames(INDEX_SUFFIX)) {
            bytesByName.put(name, Files.readAllBytes(directory.resolve(name + INDEX_SUFFIX)));
        }
        return bytesByName;
    }

    @Override
    public void deleteIndex(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name + INDEX_SUFFIX));
    }

    private List<String> listNames(String suffix) throws IOException {
        return MoreFiles.listFiles(directory).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .map(MoreFiles::getNameWithoutExtension)
                .toList();
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            try {
                file.force(true);
            } catch (IOException e) {
                throw new SyncFailedException(path + ": " + e.getMessage());
            }
        }
    }

    private Path getPath(long segmentId) {
        return directory.resolve(segmentId + SUFFIX);
    }
}
