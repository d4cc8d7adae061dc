package dev.zaffre.table.transaction;

import dev.zaffre.consensus.DiskOrigin;
import dev.zaffre.consensus.GroupId;
import dev.zaffre.storage.file.MetadataCodec;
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

    /** A stored format. */
    private record Content(String identity, GroupId firstGroupId) {}

    DiskOrigin readOrigin() {
        Content content = directory.readRecord(NAME, Content.class);
        try {
            if (content == null) {
                return DiskOrigin.UNKNOWN;
            }
            return content.identity().equals(readIdentity(directory.resolve(NAME)))
                    ? DiskOrigin.ofOriginal(content.firstGroupId())
                    : DiskOrigin.COPIED;
        } catch (IOException e) {
            LOGGER.debug("Cannot read the attributes of {}", NAME, e);
            return DiskOrigin.UNKNOWN;
        }
    }

    void markAsOriginal(GroupId firstGroupId) {
        Path path = directory.resolve(NAME);
        try {
            Files.deleteIfExists(path);
            Files.write(path, MetadataCodec.encode(new Content(readIdentity(Files.createFile(path)), firstGroupId)));
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", path, e);
        }
    }

    private static String readIdentity(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
    }
}
