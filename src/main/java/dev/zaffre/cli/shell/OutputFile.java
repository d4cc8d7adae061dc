package dev.zaffre.cli.shell;

import static java.util.Objects.requireNonNull;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Set;

/** Writes to a temporary file, which replaces an existing file at {@link #replaceFile}. Closing it earlier changes nothing. */
final class OutputFile extends FilterOutputStream {
    private final Path file;
    private final Path temporaryFile;
    private final Set<PosixFilePermission> permissions;
    private boolean isReplaced;

    private OutputFile(Path file, Path temporaryFile) throws IOException {
        super(Files.newOutputStream(temporaryFile));
        permissions = Files.getPosixFilePermissions(file);
        this.file = file;
        this.temporaryFile = temporaryFile;
    }

    /** Returns a plain stream if {@code path} has no content to preserve: a new file, a device, a pipe or a descriptor. */
    static OutputStream openStream(Path path) throws IOException {
        boolean isDescriptor = Files.isSymbolicLink(path) && (path.startsWith("/dev") || path.startsWith("/proc"));
        if (isDescriptor || !Files.isRegularFile(path)) {
            return Files.newOutputStream(path);
        }
        if (!Files.isWritable(path)) {
            throw new AccessDeniedException(path.toString());
        }
        Path file = path.toRealPath();
        Path temporaryFile = Files.createTempFile(requireNonNull(file.getParent()), ".zaffre-", ".tmp");
        temporaryFile.toFile().deleteOnExit();
        // The copy gets the owner and the group, as far as this user may assign them.
        Files.copy(file, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
        return new OutputFile(file, temporaryFile);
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
