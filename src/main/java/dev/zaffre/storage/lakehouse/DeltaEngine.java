package dev.zaffre.storage.lakehouse;

import com.google.common.io.ByteStreams;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.engine.MetricsReporter;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** Lets the Delta Kernel read a log from an object store, without Hadoop. */
final class DeltaEngine extends DefaultEngine {
    private final ObjectStore store;

    DeltaEngine(ObjectStore store) {
        super(new LogFiles(store));
        this.store = store;
    }

    @Override
    public ParquetHandler getParquetHandler() {
        return new DeltaCheckpoints(store);
    }

    @Override
    public List<MetricsReporter> getMetricsReporters() {
        return List.of();
    }

    static UnsupportedOperationException createWriteError() {
        return new UnsupportedOperationException("Zaffre does not write Delta tables");
    }

    private record LogFiles(ObjectStore store) implements FileIO {
        @Override
        public CloseableIterator<FileStatus> listFrom(String path) {
            String location = Locations.parseLocation(path);
            String directory = Locations.getDirectory(location);
            String firstName = Locations.getFileName(location);
            return Utils.toCloseableIterator(
                    store.listObjects(directory, firstName.substring(0, firstName.length() - 1)).stream()
                            .filter(object ->
                                    Locations.getDirectory(object.location()).equals(directory)
                                            && object.location().compareTo(location) >= 0)
                            .map(object -> FileStatus.of(resolvePath(object.location()), object.size(), 0))
                            .iterator());
        }

        @Override
        public FileStatus getFileStatus(String path) throws FileNotFoundException {
            return FileStatus.of(path, findObject(path).size(), 0);
        }

        @Override
        public String resolvePath(String path) {
            return Locations.isUrl(path) ? path : "file:" + path;
        }

        @Override
        public InputFile newInputFile(String path, long size) {
            return new InputFile() {
                @Override
                public long length() throws FileNotFoundException {
                    return size > 0 ? size : findObject(path).size();
                }

                @Override
                public String path() {
                    return path;
                }

                @Override
                public SeekableInputStream newStream() throws FileNotFoundException {
                    // The Kernel passes no size for the pointer to the last checkpoint, the one file that is
                    // overwritten.
                    return new ObjectStream(
                            store,
                            size > 0 ? new StoredObject(Locations.parseLocation(path), size, "") : findObject(path));
                }
            };
        }

        @Override
        public Optional<String> getConf(String key) {
            return Optional.empty();
        }

        @Override
        public boolean mkdirs(String path) {
            throw createWriteError();
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw createWriteError();
        }

        @Override
        public boolean delete(String path) {
            throw createWriteError();
        }

        @Override
        public void copyFileAtomically(String source, String target, boolean overwrites) {
            throw createWriteError();
        }

        private StoredObject findObject(String path) throws FileNotFoundException {
            return store.findObject(Locations.parseLocation(path)).orElseThrow(() -> new FileNotFoundException(path));
        }
    }

    private static final class ObjectStream extends SeekableInputStream {
        private final ObjectStore store;
        private final StoredObject object;
        private InputStream input;
        private long position;

        ObjectStream(ObjectStore store, StoredObject object) {
            this.store = store;
            this.object = object;
            input = store.openObject(object);
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void seek(long newPosition) throws IOException {
            input.close();
            input = store.openRange(object, newPosition, object.size() - newPosition);
            position = newPosition;
        }

        @Override
        public void readFully(byte[] bytes, int offset, int length) throws IOException {
            ByteStreams.readFully(this, bytes, offset, length);
        }

        @Override
        public int read() throws IOException {
            int value = input.read();
            position += value < 0 ? 0 : 1;
            return value;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int count = input.read(bytes, offset, length);
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
