package dev.zaffre.table.catalog;

import dev.zaffre.storage.file.StorageDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells when the directory of a coordinator was copied from another one, which may still be in use. Its methods block. */
public record CopyMarker(StorageDirectory directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyMarker.class);
    private static final String NAME = "catalog.copied";
    private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");

    /** A stored format. {@code mount} is that of the coordinator's latest start. */
    private record Content(
            String identity, long copyMillis, @Nullable Mount mount) {}

    /** A clone of a file system keeps each {@link FileIdentity}, but differs in this. {@code device} is unique among running machines. */
    private record Mount(String hostName, String path, String device) {}

    /** Returns a time since 1970 after which the directory was not copied; 0 if a coordinator has started with it empty. */
    public long readCopyMillis() throws IOException {
        Content content = findValidContent();
        if (content == null) {
            return Files.readAttributes(directory.getRoot(), BasicFileAttributes.class)
                    .creationTime()
                    .toMillis();
        }
        return mayBeClone(content) ? System.currentTimeMillis() : content.copyMillis();
    }

    /** Call it before the node can store a catalog. After a failure, {@link #readCopyMillis} derives its result at each call. */
    public void recordStart() {
        try {
            Content content = findValidContent();
            Mount mount = readMount();
            if (content == null || !mount.equals(content.mount())) {
                long copyMillis = Files.exists(directory.resolve(StorageDirectory.CATALOG_NAME)) ? readCopyMillis() : 0;
                FileIdentity.writeMarker(directory.resolve(NAME), identity -> new Content(identity, copyMillis, mount));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", NAME, e);
        }
    }

    /** With another host name or path, the directory is the same only if it is on the same device and has left its former path. */
    private boolean mayBeClone(Content content) throws IOException {
        Mount former = content.mount();
        Mount current = readMount();
        if (former == null) {
            return false;
        }
        if (former.path().equals(current.path())) {
            return !former.hostName().equals(current.hostName())
                    && !former.device().equals(current.device());
        }
        Path formerMarker = Path.of(former.path(), NAME);
        return !former.device().equals(current.device())
                || (Files.exists(formerMarker)
                        && !formerMarker.toRealPath().startsWith(current.path())
                        && FileIdentity.readIdentity(formerMarker).equals(content.identity()));
    }

    private Mount readMount() throws IOException {
        Path root = directory.getRoot().toRealPath();
        return new Mount(
                FileIdentity.readHostName(),
                root.toString(),
                FileIdentity.readKernelValue(BOOT_ID_PATH) + " " + Files.getAttribute(root, "unix:dev"));
    }

    private @Nullable Content findValidContent() throws IOException {
        Content content = directory.readRecord(NAME, Content.class);
        return content != null && content.identity().equals(FileIdentity.readIdentity(directory.resolve(NAME)))
                ? content
                : null;
    }
}
