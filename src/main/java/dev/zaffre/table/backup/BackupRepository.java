package dev.zaffre.table.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.table.metadata.AssignedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The objects of the backups at one location. Blobs and files are named by their content, so backups share them. A backup exists
 * once its root does, which is written last. Its methods block. Thread-safe.
 */
record BackupRepository(ObjectStore store, String location) {
    static final String LOCK_DIRECTORY = "locks/";

    private static final String MARKER_NAME = "zaffre-backups";
    private static final String ROOT_DIRECTORY = "backups/";
    private static final String BLOB_DIRECTORY = "blobs/";
    private static final String FILE_DIRECTORY = "files/";

    /** Marks an empty location as a repository. Any other is refused, because old backups are deleted from it. */
    void initializeRepository() {
        if (hasObject(MARKER_NAME)) {
            return;
        }
        if (store.hasObjects(location) && !hasObject(MARKER_NAME)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    location + " has other files. Expected an empty location, or one with backups");
        }
        writeObject(
                MARKER_NAME,
                "Written by 'zaffre cluster backup'. The backups share blobs/ and files/.\n".getBytes(UTF_8));
    }

    /** Throws unless this node sees the repository, and its lock {@code lockName} if that is given. */
    void requireVisible(String nodeId, @Nullable String lockName) {
        if (!hasObject(lockName == null ? MARKER_NAME : LOCK_DIRECTORY + lockName)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "%s finds no backups at %s. All nodes must see the same location: an S3 prefix, or a directory of a shared file system"
                            .formatted(nodeId, location));
        }
    }

    /** Returns the names of the backups, oldest first. */
    List<String> listBackupNames() {
        return listSizes(ROOT_DIRECTORY).keySet().stream()
                .filter(name -> !name.startsWith("."))
                .sorted()
                .toList();
    }

    /** A name that Zaffre gave begins with its time. A root that was copied or renamed has its original name inside. */
    List<String> sortByCreationTime(List<String> names) {
        Map<String, String> originalNames = Maps.toMap(
                names,
                name -> name.matches("\\d{8}T.*")
                        ? name
                        : readRoot(name).summary().name());
        return names.stream().sorted(Comparator.comparing(originalNames::get)).toList();
    }

    BackupRoot readRoot(String name) {
        try {
            return MetadataCodec.decode(readObject(ROOT_DIRECTORY + name), BackupRoot.class);
        } catch (IOException e) {
            throw createDamageError(ROOT_DIRECTORY + name, e.getMessage());
        }
    }

    /** Passes each readable root to {@code consumer}, oldest first. Returns a message for each other one. */
    List<String> visitRoots(Consumer<BackupRoot> consumer) {
        List<String> failures = new ArrayList<>();
        for (String name : listBackupNames()) {
            try {
                consumer.accept(readRoot(name));
            } catch (ZaffreException e) {
                if (listBackupNames().contains(name)) {
                    failures.add("Cannot read backup " + name + ". " + e.getMessage());
                }
            }
        }
        return failures;
    }

    boolean hasRoot(String name) {
        return hasObject(ROOT_DIRECTORY + name);
    }

    void writeRoot(BackupRoot root) throws IOException {
        writeObject(ROOT_DIRECTORY + root.summary().name(), MetadataCodec.encode(root));
    }

    void deleteRoot(String name) {
        store.deleteObject(resolvePath(ROOT_DIRECTORY + name));
    }

    Set<String> listBlobIds() {
        return listSizes(BLOB_DIRECTORY).keySet();
    }

    /** Returns whether the listed blob {@code blobId} can be restored. */
    boolean isBlobIntact(String blobId) {
        try {
            var _ = readBlob(blobId);
            return true;
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.DATA_CORRUPT) {
                throw e;
            }
            return false;
        }
    }

    byte[] readBlob(String blobId) {
        byte[] bytes = readObject(BLOB_DIRECTORY + blobId);
        if (!ContentHash.compute(bytes).equals(blobId)) {
            throw createDamageError(BLOB_DIRECTORY + blobId, "it does not match its hash");
        }
        return bytes;
    }

    void writeBlob(String blobId, byte[] bytes) {
        writeObject(BLOB_DIRECTORY + blobId, bytes);
    }

    /** Returns those of {@code files} that lack an object, or whose data has another size. */
    List<AssignedFile> findMissingFiles(Collection<AssignedFile> files) {
        Map<String, Long> sizesByName = listSizes(FILE_DIRECTORY);
        return files.stream()
                .filter(file -> sizesByName.getOrDefault(getDataName(file.fileId()), -1L) != file.size()
                        || sizesByName.getOrDefault(getIndexName(file.fileId()), 0L) == 0)
                .toList();
    }

    static String getDataPath(long fileId) {
        return FILE_DIRECTORY + getDataName(fileId);
    }

    static String getIndexPath(long fileId) {
        return FILE_DIRECTORY + getIndexName(fileId);
    }

    /** Returns the paths of all blobs and files, and of interrupted uploads. */
    Set<String> listSharedPaths() {
        Set<String> paths = new HashSet<>();
        for (String directory : List.of(BLOB_DIRECTORY, FILE_DIRECTORY)) {
            listSizes(directory).keySet().forEach(name -> paths.add(directory + name));
        }
        return paths;
    }

    static String getBlobPath(String blobId) {
        return BLOB_DIRECTORY + blobId;
    }

    String resolvePath(String path) {
        return Locations.resolvePath(location, path);
    }

    /** Returns any version of the object, because another backup may write the same content again. Its reader verifies it. */
    StoredObject getObject(String path) {
        StoredObject object =
                store.findObject(resolvePath(path)).orElseThrow(() -> createDamageError(path, "it is missing"));
        return new StoredObject(object.location(), object.size(), "");
    }

    byte[] readObject(String path) {
        StoredObject object = getObject(path);
        return store.readRange(object, 0, Math.toIntExact(object.size()));
    }

    void writeObject(String path, byte[] bytes) {
        var _ = store.writeObject(resolvePath(path), bytes);
    }

    /** Returns the size of each object below {@code directory}, by its path there. */
    Map<String, Long> listSizes(String directory) {
        String parent = resolvePath(directory);
        return store.listObjects(parent).stream()
                .collect(Collectors.toMap(
                        object -> Locations.getRelativePath(parent, object.location()), StoredObject::size));
    }

    ZaffreException createDamageError(String path, @Nullable String reason) {
        return new ZaffreException(
                ErrorCode.DATA_CORRUPT, "The backup's " + resolvePath(path) + " is damaged: " + reason);
    }

    boolean hasObject(String path) {
        return store.findObject(resolvePath(path)).isPresent();
    }

    private static String getDataName(long fileId) {
        return HexFormat.of().toHexDigits(fileId) + ".data";
    }

    private static String getIndexName(long fileId) {
        return HexFormat.of().toHexDigits(fileId) + ".index";
    }
}
