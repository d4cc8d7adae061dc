package dev.zaffre.storage.lakehouse;

import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets Iceberg read the metadata of a table that it believes to be at {@code recordedRoot}, and that is at {@code actualRoot}. */
record IcebergFiles(ObjectStore store, String recordedRoot, String actualRoot) implements FileIO {
    /** Returns where the file is that the metadata calls {@code path}. A copy of a table reads its own files. */
    String locateFile(String path) {
        String location = Locations.normalizeLocation(path);
        return !recordedRoot.isEmpty() && location.startsWith(Locations.resolvePath(recordedRoot, ""))
                ? Locations.resolvePath(actualRoot, Locations.getRelativePath(recordedRoot, location))
                : Locations.parseLocation(path);
    }

    @Override
    public InputFile newInputFile(String path) {
        return readFile(path, store.getObject(locateFile(path)));
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return readFile(path, new StoredObject(locateFile(path), length, ""));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("Zaffre does not write " + path);
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException("Zaffre does not delete " + path);
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private InputFile readFile(String path, StoredObject object) {
        return new InMemoryInputFile(path, store.readRange(object, 0, Math.toIntExact(object.size())));
    }
}
