package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * The list of the files of an export, which is written after all of them.
 *
 * @param writer {@link #WRITER}, because other programs use the same name for their manifests
 */
public record ExportManifest(String writer, long rowCount, List<Entry> files) {
    public static final String NAME = "_manifest.json";

    /** An empty object that exists from the start of an export until its manifest does. */
    public static final String INCOMPLETE_NAME = "_zaffre_incomplete";

    public static final String WRITER = "zaffre";

    /** {@code path} is relative to the manifest's directory. */
    public record Entry(String path, long size, long rowCount) {}

    /** Returns {@code objects} without the files of failed attempts of an export, and throws for an incomplete export. */
    public static List<StoredObject> selectCompleteFiles(ObjectStore store, List<StoredObject> objects) {
        Set<StoredObject> selected = new LinkedHashSet<>();
        Multimaps.asMap(Multimaps.index(objects, object -> Locations.getDirectory(object.location())))
                .forEach((directory, siblings) -> selected.addAll(selectInDirectory(store, directory, siblings)));
        return objects.stream().filter(selected::contains).toList();
    }

    private static List<StoredObject> selectInDirectory(
            ObjectStore store, String directory, List<StoredObject> objects) {
        Map<String, StoredObject> objectsByName =
                Maps.uniqueIndex(objects, object -> Locations.getFileName(object.location()));
        ExportManifest manifest = Optional.ofNullable(objectsByName.get(NAME))
                .flatMap(object -> readManifest(store, object))
                .orElse(null);
        if (manifest == null && objectsByName.containsKey(INCOMPLETE_NAME)) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT, "The export to " + directory + " is incomplete: it has no " + NAME);
        }
        if (manifest == null) {
            return objects;
        }
        List<StoredObject> files = new ArrayList<>();
        for (Entry entry : manifest.files()) {
            StoredObject object = objectsByName.get(entry.path());
            if (object == null || object.size() != entry.size()) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "The export to " + directory + " is incomplete: " + entry.path() + " was changed or deleted");
            }
            files.add(object);
        }
        objects.stream()
                .filter(object -> !isExportedName(Locations.getFileName(object.location())))
                .forEach(files::add);
        return files;
    }

    /** Returns a name that no other file of any export has. */
    public static String createFileName() {
        return "zaffre-" + UUID.randomUUID() + ".parquet";
    }

    public static boolean isExportedName(String fileName) {
        return fileName.matches("zaffre-[0-9a-f-]{36}\\.parquet");
    }

    private static Optional<ExportManifest> readManifest(ObjectStore store, StoredObject object) {
        String text = new String(store.readRange(object, 0, Math.toIntExact(object.size())), UTF_8);
        return text.startsWith("{\"writer\":\"" + WRITER + "\"")
                ? Optional.of(Json.parseText(text, ExportManifest.class))
                : Optional.empty();
    }
}
