package dev.zaffre.table.catalog;

import dev.zaffre.storage.file.MetadataCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.function.Function;

/** The inode number and the creation time of a file, which a copy of it does not keep. A snapshot of its file system does. */
final class FileIdentity {
    private static final Path HOST_NAME_PATH = Path.of("/proc/sys/kernel/hostname");

    private FileIdentity() {}

    /** Only Linux gives the name without a lookup in the DNS. */
    static String readHostName() throws IOException {
        return readKernelValue(HOST_NAME_PATH);
    }

    /** Returns an empty string on a system without {@code path}. */
    static String readKernelValue(Path path) throws IOException {
        return Files.exists(path) ? Files.readString(path).strip() : "";
    }

    static String readIdentity(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
    }

    /** Replaces {@code path} by a new file, with the record that {@code createContent} returns for its identity. */
    static void writeMarker(Path path, Function<String, Record> createContent) throws IOException {
        Files.deleteIfExists(path);
        FileTime modificationTime = Files.getLastModifiedTime(Files.createFile(path));
        Files.write(path, MetadataCodec.encode(createContent.apply(readIdentity(path))));
        // It stands for the creation time if the file system has none.
        Files.setLastModifiedTime(path, modificationTime);
    }
}
