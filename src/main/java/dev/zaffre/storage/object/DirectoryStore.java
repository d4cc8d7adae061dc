package dev.zaffre.storage.object;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.IoErrors;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** The files of this machine. The version of one is the status of its inode. */
final class DirectoryStore implements ObjectStore {
    private static final String PARTIAL_SUFFIX = ".partial";

    @Override
    public List<StoredObject> listObjects(String directory, String startAfter) {
        List<String> paths = new ArrayList<>();
        visitFiles(directory, paths::add);
        return paths.stream()
                .filter(path -> path.compareTo(startAfter) > 0)
                .sorted()
                .flatMap(path -> findObject(Locations.resolvePath(directory, path)).stream())
                .toList();
    }

    /** Another process's upload does not count before its commit. */
    @Override
    public boolean hasObjects(String directory) {
        AtomicBoolean isFound = new AtomicBoolean();
        visitFiles(directory, path -> {
            String name = String.valueOf(Path.of(path).getFileName());
            isFound.set(!(name.startsWith(".") && name.endsWith(PARTIAL_SUFFIX)));
            return !isFound.get();
        });
        return isFound.get();
    }

    /** Passes the path of each file below {@code directory} until {@code visitor} returns false. Only a file that is gone is skipped. */
    private static void visitFiles(String directory, Predicate<String> visitor) {
        Path root = Path.of(directory);
        try {
            Files.walkFileTree(
                    root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                            return file.equals(root)
                                            || !attributes.isRegularFile()
                                            || visitor.test(
                                                    root.relativize(file).toString())
                                    ? FileVisitResult.CONTINUE
                                    : FileVisitResult.TERMINATE;
                        }

                        @Override
                        public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                            return failure instanceof NoSuchFileException
                                    ? FileVisitResult.CONTINUE
                                    : super.visitFileFailed(file, failure);
                        }
                    });
        } catch (IOException e) {
            throw createError("list", directory, e);
        }
    }

    @Override
    public Optional<StoredObject> findObject(String location) {
        Path path = Path.of(location);
        try {
            if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
                return Optional.empty();
            }
            Map<String, Object> status =
                    new TreeMap<>(Files.readAttributes(path, "unix:ino,size,ctime,lastModifiedTime"));
            return Optional.of(new StoredObject(
                    location, (Long) requireNonNull(status.get("size")), ContentHash.compute(status.toString())));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw createError("read", location, e);
        }
    }

    @Override
    public InputStream openRange(StoredObject object, long offset, long length) {
        try {
            FileChannel channel = FileChannel.open(Path.of(object.location()));
            return new FilterInputStream(ByteStreams.limit(Channels.newInputStream(channel.position(offset)), length)) {
                @Override
                public int read() throws IOException {
                    byte[] bytes = new byte[1];
                    return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
                }

                @Override
                public int read(byte[] bytes, int start, int count) throws IOException {
                    int readCount = super.read(bytes, start, count);
                    requireUnchanged(object);
                    return readCount;
                }
            };
        } catch (NoSuchFileException _) {
            throw Locations.createChangeError(object.location());
        } catch (IOException e) {
            throw createError("read", object.location(), e);
        }
    }

    @Override
    public ObjectUpload createUpload(String location) {
        try {
            return new FileUpload(Path.of(location));
        } catch (IOException e) {
            throw createError("write", location, e);
        }
    }

    @Override
    public void deleteObject(String location) {
        try {
            Files.deleteIfExists(Path.of(location));
        } catch (IOException e) {
            throw createError("delete", location, e);
        }
    }

    private void requireUnchanged(StoredObject object) {
        if (!object.version().isEmpty() && !findObject(object.location()).equals(Optional.of(object))) {
            throw Locations.createChangeError(object.location());
        }
    }

    private static ZaffreException createError(String action, Object location, IOException cause) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "Cannot " + action + " " + location + ": " + IoErrors.describeError(cause),
                cause);
    }

    /** Writes a hidden sibling of its target, and renames it. */
    private final class FileUpload extends ObjectUpload {
        private final Path target;
        private final Path partial;
        private final FileChannel channel;

        FileUpload(Path target) throws IOException {
            this.target = target;
            Files.createDirectories(target.resolveSibling(""));
            partial = target.resolveSibling("." + UUID.randomUUID() + PARTIAL_SUFFIX);
            channel = FileChannel.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            try {
                Channels.newOutputStream(channel).write(bytes, offset, length);
            } catch (IOException e) {
                throw createError("write", target, e);
            }
        }

        @Override
        public StoredObject commit() {
            try (FileChannel directory = FileChannel.open(target.resolveSibling(""))) {
                channel.force(true);
                Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
                directory.force(true);
            } catch (IOException e) {
                throw createError("write", target, e);
            }
            return getObject(target.toString());
        }

        @Override
        public void close() {
            try (channel) {
                Files.deleteIfExists(partial);
            } catch (IOException e) {
                throw createError("delete", partial, e);
            }
        }
    }
}
