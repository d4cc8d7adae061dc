package dev.zaffre.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Directories whose files hold users' data. */
public final class PrivateDirectories {
    static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private PrivateDirectories() {}

    /** Creates {@code directory} if it is missing, denies other users access to it, and returns it. */
    public static Path createDirectory(Path directory) throws IOException {
        return Files.setPosixFilePermissions(Files.createDirectories(directory), OWNER_ONLY);
    }
}
