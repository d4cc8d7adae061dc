package dev.zaffre.table.catalog;

import dev.zaffre.consensus.DiskOrigin;
import dev.zaffre.consensus.GroupId;
import dev.zaffre.storage.file.StorageDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that has its own {@link FileIdentity}. Its loss makes the origin unknown. So does another location, where the files may be those
 * of a moved cluster or of a test.
 */
record OriginMarker(StorageDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(OriginMarker.class);
    private static final String NAME = "catalog.origin";

    /** A stored format. */
    private record Content(String identity, String location, GroupId firstGroupId) {}

    DiskOrigin readOrigin() {
        Content content = directory.readRecord(NAME, Content.class);
        try {
            if (content == null || !readLocation().equals(content.location())) {
                return DiskOrigin.UNKNOWN;
            }
            return content.identity().equals(FileIdentity.readIdentity(directory.resolve(NAME)))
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
            String location = readLocation();
            FileIdentity.writeMarker(path, identity -> new Content(identity, location, firstGroupId));
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", path, e);
        }
    }

    /** Returns the host's name and the directory's path. */
    private String readLocation() throws IOException {
        return FileIdentity.readHostName() + ":" + directory.getRoot().toRealPath();
    }
}
