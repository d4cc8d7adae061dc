package dev.zaffre.common;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Directories whose files are of no use once their process has ended. */
public final class ScratchDirectories {
    private static final Map<Path, BooleanSupplier> STALL_CONDITIONS = new ConcurrentHashMap<>();

    private ScratchDirectories() {}

    /** {@code isStalled} tells whether writes below {@code nodeDirectory} would block. */
    public static void addStallCondition(Path nodeDirectory, BooleanSupplier isStalled) {
        STALL_CONDITIONS.put(nodeDirectory, isStalled);
    }

    public static void removeStallCondition(Path nodeDirectory) {
        STALL_CONDITIONS.remove(nodeDirectory);
    }

    /** Returns whether a write to {@code directory} is known to block. */
    public static boolean isStalled(Path directory) {
        return STALL_CONDITIONS.entrySet().stream()
                .anyMatch(entry -> entry.getValue().getAsBoolean()
                        && directory.toAbsolutePath().startsWith(entry.getKey()));
    }

    /** Throws if {@code directory} {@link #isStalled}. */
    public static void requireResponsiveDisk(Path directory) throws IOException {
        if (isStalled(directory)) {
            throw new IOException("the disk has stalled");
        }
    }

    /** Creates {@code directory} again if it was deleted, as to free disk space, and returns it. */
    public static Path restoreDirectory(Path directory) {
        if (Files.notExists(directory)) {
            try {
                Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(PrivateDirectories.OWNER_ONLY));
            } catch (IOException _) {
                // Another thread has created it, or the caller's file operation reports the cause.
            }
        }
        return directory;
    }

    /** Creates {@code directory}, deletes the files matching {@code glob} that an earlier process left, and returns it. */
    public static Path prepareDirectory(Path directory, String glob) {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(PrivateDirectories.createDirectory(directory), glob)) {
            for (Path file : files) {
                Files.delete(file);
            }
            return directory;
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot prepare the directory " + directory + ": " + e, e);
        }
    }
}
