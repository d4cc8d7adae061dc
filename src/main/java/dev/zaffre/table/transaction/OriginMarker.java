package dev.zaffre.table.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.consensus.DiskOrigin;
import dev.zaffre.storage.file.StorageDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that has its own inode number and creation time, which a copy of it does not keep. Its loss makes the origin unknown. */
record OriginMarker(StorageDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(OriginMarker.class);
    private static final String NAME = "catalog.origin";

    DiskOrigin readOrigin() {
        byte[] bytes = directory.readBytes(NAME);
        try {
            if (bytes == null || bytes.length == 0) {
                return DiskOrigin.UNKNOWN;
            }
            return new String(bytes, UTF_8).equals(readIdentity(directory.resolve(NAME)))
                    ? DiskOrigin.ORIGINAL
                    : DiskOrigin.COPIED;
        } catch (IOException e) {
            LOGGER.debug("Cannot read the attributes of {}", NAME, e);
            return DiskOrigin.UNKNOWN;
        }
    }

    void markAsOriginal() {
        Path path = directory.resolve(NAME);
        try {
            Files.deleteIfExists(path);
            Files.writeString(path, readIdentity(Files.createFile(path)));
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", path, e);
        }
    }

    private static String readIdentity(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
    }
}
