package dev.zaffre.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reserves a directory for one node id and one process, because a starting node deletes the scratch files and the replicas
 * that are not its own. The id is in the name of an empty file, which a crash cannot leave half written.
 */
public final class NodeDirectoryLock {
    private static final String FILE_SUFFIX = ".node-lock";

    /** The subdirectories in which a node deletes files. */
    private static final List<String> RESERVED_NAMES =
            List.of("derived", "images", "native-libraries", "spill", "spool", "tables", "warm-up");

    private NodeDirectoryLock() {}

    /** Closing the result, or the end of the process, lets another process with the same {@code nodeId} start. */
    public static Closeable lockDirectory(Path directory, String nodeId) throws IOException {
        Files.createDirectories(directory);
        try (DirectoryStream<Path> lockFiles = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
            for (Path file : lockFiles) {
                String ownerId = URLDecoder.decode(file.getFileName().toString().replace(FILE_SUFFIX, ""), UTF_8);
                if (!ownerId.equals(nodeId)) {
                    throw Arguments.createError(
                            "--directory %s belongs to node %s, but --id is %s".formatted(directory, ownerId, nodeId));
                }
            }
        }
        Path lockFile = getLockFile(directory, nodeId);
        if (!Files.exists(lockFile) && !hasCatalog(directory)) {
            for (String name : RESERVED_NAMES) {
                requireUnused(directory, name);
            }
        }
        FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw Arguments.createError("Another process already runs " + nodeId + " in --directory " + directory);
        }
        return channel;
    }

    public static Path getLockFile(Path directory, String nodeId) {
        return directory.resolve(URLEncoder.encode(nodeId, UTF_8) + FILE_SUFFIX);
    }

    private static boolean hasCatalog(Path directory) {
        return new CatalogFile(new StorageDirectory(directory)).hasCatalog();
    }

    /** The subdirectory may be the mount point of a new file system. */
    private static void requireUnused(Path directory, String subdirectoryName) throws IOException {
        Path subdirectory = directory.resolve(subdirectoryName);
        if (Files.isDirectory(subdirectory)
                && !MoreFiles.listFiles(subdirectory).stream().allMatch(path -> path.endsWith("lost+found"))) {
            throw Arguments.createError(
                    "No node has used --directory %s, and one would delete files in its %s/. Choose an empty directory."
                            .formatted(directory, subdirectoryName));
        }
    }
}
