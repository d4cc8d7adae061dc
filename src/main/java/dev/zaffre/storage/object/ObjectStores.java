package dev.zaffre.storage.object;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes each call to S3 or to this machine's file system, by its location. The S3 client is created on first use. */
public final class ObjectStores implements ObjectStore, AutoCloseable {
    private final ObjectStore directories = new DirectoryStore();
    private final Configuration configuration;

    @GuardedBy("this")
    private @Nullable S3Store s3;

    public ObjectStores(Configuration configuration) {
        this.configuration = configuration;
    }

    public Configuration getConfiguration() {
        return configuration;
    }

    @Override
    public List<StoredObject> listObjects(String directory, String startAfter) {
        return selectStore(directory).listObjects(directory, startAfter);
    }

    @Override
    public boolean hasObjects(String directory) {
        return selectStore(directory).hasObjects(directory);
    }

    @Override
    public Optional<StoredObject> findObject(String location) {
        return selectStore(location).findObject(location);
    }

    @Override
    public InputStream openRange(StoredObject object, long offset, long length) {
        if (offset < 0 || length < 0 || length > object.size() - offset) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "%s has %d bytes, so it lacks the %d bytes at offset %d"
                            .formatted(object.location(), object.size(), length, offset));
        }
        return selectStore(object.location()).openRange(object, offset, length);
    }

    @Override
    public ObjectUpload createUpload(String location) {
        return selectStore(location).createUpload(location);
    }

    @Override
    public void deleteObject(String location) {
        selectStore(location).deleteObject(location);
    }

    @Override
    public synchronized boolean hasUnconfirmedDeletion() {
        return s3 != null && s3.hasUnconfirmedDeletion();
    }

    @Override
    public synchronized void close() {
        if (s3 != null) {
            s3.close();
        }
    }

    private ObjectStore selectStore(String location) {
        return Locations.isS3(location) ? getS3() : directories;
    }

    public synchronized S3Store getS3() {
        if (s3 == null) {
            s3 = new S3Store(new S3Requests(configuration));
        }
        return s3;
    }
}
