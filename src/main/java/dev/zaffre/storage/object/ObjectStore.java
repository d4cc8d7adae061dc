package dev.zaffre.storage.object;

import com.google.common.io.ByteStreams;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.DataFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * Objects outside the cluster, by their {@link StoredObject#location}. Its methods block, and repeat requests that fail for a
 * transient reason. A store that stays unavailable is DATA_UNAVAILABLE, a refused request INVALID_REQUEST, and an object that has
 * changed DATA_CORRUPT, each as a ZaffreException. Thread-safe.
 */
public interface ObjectStore {
    /** Returns all objects below {@code directory}, at any depth, in the order of their locations. */
    default List<StoredObject> listObjects(String directory) {
        return listObjects(directory, "");
    }

    /** Returns those of {@link #listObjects(String)} whose path below {@code directory} sorts after {@code startAfter}. */
    List<StoredObject> listObjects(String directory, String startAfter);

    /** Returns whether any object is below {@code directory}. */
    boolean hasObjects(String directory);

    Optional<StoredObject> findObject(String location);

    /** Returns a stream of {@code length} bytes of exactly the version {@code object}. */
    InputStream openRange(StoredObject object, long offset, long length);

    /** Starts to write an object, which replaces any other at {@code location} once it is committed. */
    ObjectUpload createUpload(String location);

    /** Does nothing if there is no such object. */
    void deleteObject(String location);

    /** Returns whether an attempt of {@link #deleteObject} has had no definite response. The server may still apply it, even after a successful repetition. */
    default boolean hasUnconfirmedDeletion() {
        return false;
    }

    default StoredObject getObject(String location) {
        return findObject(location)
                .orElseThrow(() -> new ZaffreException(ErrorCode.DATA_CORRUPT, location + " does not exist"));
    }

    default InputStream openObject(StoredObject object) {
        return openRange(object, 0, object.size());
    }

    default byte[] readRange(StoredObject object, long offset, int length) {
        try (InputStream input = openRange(object, offset, length)) {
            byte[] bytes = new byte[length];
            ByteStreams.readFully(input, bytes);
            return bytes;
        } catch (IOException e) {
            throw DataFile.createReadError(object.location(), e);
        }
    }

    default StoredObject writeObject(String location, byte[] content) {
        try (ObjectUpload upload = createUpload(location)) {
            upload.write(content, 0, content.length);
            return upload.commit();
        }
    }
}
