package dev.zaffre.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reserves a directory for one node id and one process, because a starting node deletes the scratch files and the replicas
 * that are not its own. The id is in the name of an empty file, which a crash cannot leave half written.
 */
final class NodeDirectoryLock {
    private static final String FILE_SUFFIX = ".node-lock";

    private NodeDirectoryLock() {}

    /** Closing the result, or the end of the process, lets another process with the same {@code nodeId} start. */
    static Closeable lockDirectory(Path directory, String nodeId) throws IOException {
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
        FileChannel channel =
                FileChannel.open(directory.resolve(URLEncoder.encode(nodeId, UTF_8) + FILE_SUFFIX), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw Arguments.createError("Another process already runs " + nodeId + " in --directory " + directory);
        }
        return channel;
    }
}
