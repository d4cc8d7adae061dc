package dev.zaffre.table.transaction;

import dev.zaffre.storage.file.StorageDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells when the directory of a coordinator was copied from another one, which may still be in use. Its methods block. */
public record CopyMarker(StorageDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyMarker.class);
    private static final String NAME = "catalog.copied";

    /** A stored format. */
    private record Content(String identity, long copyMillis) {}

    /** Returns a time since 1970 after which the directory was not copied; 0 if a coordinator has started with it empty. */
    public long readCopyMillis() throws IOException {
        Content content = findValidContent();
        return content != null
                ? content.copyMillis()
                : Files.readAttributes(directory.getRoot(), BasicFileAttributes.class)
                        .creationTime()
                        .toMillis();
    }

    /** Call it before the node can store a catalog. A failure leaves the directory's creation time in effect. */
    void recordStart() {
        try {
            if (findValidContent() == null) {
                long copyMillis = Files.exists(directory.resolve(StorageDirectory.CATALOG_NAME)) ? readCopyMillis() : 0;
                FileIdentity.writeMarker(directory.resolve(NAME), identity -> new Content(identity, copyMillis));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", NAME, e);
        }
    }

    private @Nullable Content findValidContent() throws IOException {
        Content content = directory.readRecord(NAME, Content.class);
        return content != null && content.identity().equals(FileIdentity.readIdentity(directory.resolve(NAME)))
                ? content
                : null;
    }
}
