package dev.zaffre.storage.lakehouse;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the current metadata file of an Iceberg table that no catalog names. */
final class IcebergMetadata {
    private static final Pattern FILE_NAME =
            Pattern.compile("v?(\\d{1,18})(-[^/]*)?(\\.gz)?\\.metadata\\.json(\\.gz)?");

    private IcebergMetadata() {}

    /** Returns {@code location} if it is a metadata file, or else the one with the highest version in the table at {@code location}. */
    static Optional<StoredObject> findCurrentFile(ObjectStore store, String location) {
        if (location.matches("(?s).*\\.metadata\\.json(\\.gz)?")) {
            return Optional.of(store.getObject(location));
        }
        NavigableMap<Long, List<StoredObject>> filesByVersion = listFiles(store, location);
        if (filesByVersion.isEmpty()) {
            return Optional.empty();
        }
        // A failed commit repeats the last version, and a table that was created again repeats the first.
        for (List<StoredObject> files :
                List.of(filesByVersion.lastEntry().getValue(), filesByVersion.getOrDefault(0L, List.of()))) {
            if (files.size() > 1) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "The current version of the Iceberg table %s is ambiguous: %s and %s have the same number. Pass --iceberg-table, or the current metadata file as --data"
                                .formatted(
                                        location,
                                        files.getFirst().location(),
                                        files.getLast().location()));
            }
        }
        return Optional.of(filesByVersion.lastEntry().getValue().getFirst());
    }

    /** Returns the metadata files of the table at {@code root} by version. */
    static NavigableMap<Long, List<StoredObject>> listFiles(ObjectStore store, String root) {
        String directory = Locations.resolvePath(root, "metadata");
        NavigableMap<Long, List<StoredObject>> filesByVersion = new TreeMap<>();
        for (StoredObject object : store.listObjects(directory)) {
            Matcher name = FILE_NAME.matcher(Locations.getRelativePath(directory, object.location()));
            if (name.matches()) {
                filesByVersion
                        .computeIfAbsent(Long.valueOf(name.group(1)), _ -> new ArrayList<>())
                        .add(object);
            }
        }
        return filesByVersion;
    }
}
