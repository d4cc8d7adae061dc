package dev.zaffre.storage.file;

import dev.zaffre.common.Units;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The part of a disk that data files leave free for the catalog. Files are deleted only after a commit, so voters that cannot
 * write their logs would never regain space.
 */
public final class DiskReserve {
    private static final long MAX_RESERVED_BYTES = 256 << 20;
    private static final int DISK_SIZE_DIVISOR = 16;

    /** A write was refused because it would use the reserve. */
    public static final class DiskFullException extends IOException {
        private static final long serialVersionUID = 1;

        DiskFullException(String message) {
            super(message);
        }
    }

    private DiskReserve() {}

    static long computeReservedBytes(Path path) {
        return Math.min(MAX_RESERVED_BYTES, path.toFile().getTotalSpace() / DISK_SIZE_DIVISOR);
    }

    /** Throws if {@code byteCount} more bytes on the disk of the existing {@code path} would use the reserve. */
    public static void requireSpace(Path path, long byteCount) throws IOException {
        long reservedBytes = computeReservedBytes(path);
        long freeBytes = path.toFile().getUsableSpace();
        if (freeBytes - byteCount < reservedBytes) {
            throw new DiskFullException(
                    "No space left on device for %s of table files: %s is free, and %s is reserved for the catalog"
                            .formatted(
                                    Units.formatSize(byteCount),
                                    Units.formatSize(freeBytes),
                                    Units.formatSize(reservedBytes)));
        }
    }
}
