package dev.zaffre.table.load;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.io.ByteSource;
import dev.zaffre.common.StoredObject;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.lakehouse.Lakehouses;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.table.metadata.PartitionPaths;
import java.util.List;

/** Lists the sources that any worker can read, in S3 or in a table format, and gives local CSV files their format. Its methods block. */
record ObjectListing(
        ExternalFiles externalFiles, String tableName, SourceOptions options, List<String> tableColumnNames) {
    /** Returns the objects at or below the S3 {@code location}. See {@link PartitionPaths} for {@code partitionColumns}. */
    List<ListedFile> listObjects(String location, List<String> partitionColumns) {
        ObjectStore store = externalFiles.getStore();
        List<StoredObject> objects = store.listObjects(location);
        boolean isDirectory = !objects.isEmpty();
        if (!isDirectory) {
            objects = store.findObject(location).stream().toList();
        }
        new Lakehouses(externalFiles.getStore()).refuseTableFiles(location, objects);

        String directory = isDirectory ? location : Locations.getDirectory(location);
        List<StoredObject> dataObjects = isDirectory
                ? SourceDirectory.selectDataObjects(
                        directory,
                        objects,
                        object -> ByteSource.wrap(store.readRange(object, 0, Math.toIntExact(object.size()))))
                : objects;
        if (dataObjects.isEmpty()) {
            throw SourceDirectory.createEmptyPrefixError(location);
        }
        FileFormat format = chooseFormat(Lists.transform(dataObjects, StoredObject::location));
        return dataObjects.stream()
                .map(object -> {
                    String relativePath = Locations.getRelativePath(directory, object.location());
                    String name = tableName + "/"
                            + PartitionPaths.nameObject(Locations.getKey(directory), relativePath, partitionColumns);
                    return describeObject(
                            new ExternalFile(object, name, format, null),
                            relativePath,
                            ContentHash.compute(object + "\0" + name));
                })
                .toList();
    }

    /** Returns local {@code files}, with their format unless they are Parquet files of another load than a COPY, which their node serves. */
    List<ListedFile> addFormats(List<ListedFile> files, boolean isCopy) {
        FileFormat format = chooseFormat(Lists.transform(files, ListedFile::path));
        return format instanceof FileFormat.Parquet && !isCopy
                ? files
                : files.stream()
                        .map(file -> file.withExternal(new ExternalFile(
                                new StoredObject(file.realPath(), ExternalFile.UNKNOWN_SIZE, ""),
                                file.name(),
                                format,
                                null)))
                        .toList();
    }

    /** The {@link ListedFile#statusHash} of each file is from {@link SnapshotKeys#listKeys}. */
    List<ListedFile> listSnapshotFiles(SourceSnapshot snapshot) {
        var _ = options.isCsv(List.of());
        return Streams.zip(
                        snapshot.files().get().stream().map(SourceSnapshot.SnapshotFile::file),
                        SnapshotKeys.listKeys(snapshot).stream(),
                        (file, key) -> describeObject(
                                new ExternalFile(
                                        file.object(),
                                        tableName + "/" + file.name(),
                                        file.format(),
                                        externalFiles.getAddress()),
                                file.name(),
                                key))
                .toList();
    }

    private FileFormat chooseFormat(List<String> locations) {
        FileFormat copy = options.findCopyFormat();
        if (copy != null) {
            return copy;
        }
        return options.isCsv(locations)
                ? new FileFormat.Csv(options.getCsvOptions(), tableColumnNames)
                : new FileFormat.Parquet();
    }

    private static ListedFile describeObject(ExternalFile file, String relativePath, String statusHash) {
        String location = file.object().location();
        return new ListedFile(null, location, location, relativePath, file.name(), 0, statusHash, file);
    }
}
