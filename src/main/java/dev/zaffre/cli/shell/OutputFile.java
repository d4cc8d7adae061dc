package dev.zaffre.cli.shell;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;
import java.util.UUID;

/** Writes to a temporary file, which creates or replaces the file at {@link #replaceFile}. Closing it earlier changes nothing. */
final class OutputFile extends FilterOutputStream {
    /** As in Linux. */
    private static final int MAX_LINK_COUNT = 40;

    private final Path file;
    private final Path temporaryFile;
    private final Set<PosixFilePermission> permissions;
    private final boolean isNew;
    private boolean isReplaced;

    private OutputFile(Path file, Path temporaryFile) throws IOException {
        super(Files.newOutputStream(temporaryFile));
        isNew = !Files.exists(file);
        permissions = Files.getPosixFilePermissions(isNew ? temporaryFile : file);
        this.file = file;
        this.temporaryFile = temporaryFile;
    }

    /** Returns a plain stream if {@code path} cannot be replaced: a device, a pipe or a descriptor. */
    static OutputStream openStream(Path path) throws IOException {
        boolean isDescriptor = Files.isSymbolicLink(path) && (path.startsWith("/dev") || path.startsWith("/proc"));
        Path file = resolveLinks(path);
        Path directory = file.resolveSibling("");
        // For a missing or read-only directory, the plain stream reports an error with the user's path.
        if (isDescriptor || !(Files.isRegularFile(path) || (Files.notExists(path) && Files.isWritable(directory)))) {
            return Files.newOutputStream(path);
        }
        Path temporaryFile = directory.resolve(".zaffre-" + UUID.randomUUID() + ".tmp");
        temporaryFile.toFile().deleteOnExit();
        if (Files.exists(file)) {
            if (!Files.isWritable(file)) {
                throw new AccessDeniedException(path.toString());
            }
            // The copy gets the owner and the group, as far as this user may assign them.
            Files.copy(file, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
        }
        return new OutputFile(file, temporaryFile);
    }

    /** Unlike {@link Path#toRealPath}, it accepts a link whose target does not exist yet. */
    private static Path resolveLinks(Path path) throws IOException {
        Path file = path.toAbsolutePath();
        for (int linkCount = 0; linkCount < MAX_LINK_COUNT && Files.isSymbolicLink(file); linkCount++) {
            file = file.resolveSibling(Files.readSymbolicLink(file));
        }
        return file;
    }

    boolean isNew() {
        return isNew;
    }

    /** Later writes are appended to the replaced file. */
    void replaceFile() throws IOException {
        if (!isReplaced) {
            Files.setPosixFilePermissions(temporaryFile, permissions);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            isReplaced = true;
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
        super.close();
        Files.deleteIfExists(temporaryFile);
    }
}
