package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The last object of an export. Its files are in the order of a sorted result.
 *
 * @param writer {@code zaffre}, because other programs use the same name for their manifests
 */
public record ExportManifest(String writer, long rowCount, List<Entry> files) {
    public static final String NAME = "_manifest.json";

    /** Starts the name of an empty object that exists from the start of an export until its manifest does. */
    public static final String MARKER_PREFIX = "_incomplete-export-";

    private static final String WRITER = "zaffre";
    private static final Pattern OWN_MANIFEST = Pattern.compile("\\{\\s*\"writer\"\\s*:\\s*\"" + WRITER + "\"");

    /** {@code path} is relative to the manifest's directory. */
    public record Entry(String path, long size, long rowCount) {}

    public static ExportManifest of(List<Entry> files) {
        return new ExportManifest(
                WRITER, files.stream().mapToLong(Entry::rowCount).sum(), files);
    }

    /** Throws DATA_CORRUPT unless each export among {@code objects} has ended, and has exactly its own of {@code dataObjects}. */
    public static void verifyExports(ObjectStore store, List<StoredObject> objects, List<StoredObject> dataObjects) {
        Set<String> locations = objects.stream().map(StoredObject::location).collect(Collectors.toSet());
        NavigableMap<String, Long> sizesByLocation = new TreeMap<>();
        dataObjects.forEach(object -> sizesByLocation.put(object.location(), object.size()));
        for (StoredObject object : objects) {
            String directory = Locations.getDirectory(object.location());
            String name = Locations.getFileName(object.location());
            if (name.startsWith(MARKER_PREFIX) && !locations.contains(directory + NAME)) {
                throw createError(directory, "is incomplete: it has no " + NAME);
            }
            if (name.equals(NAME)) {
                String text = new String(store.readRange(object, 0, Math.toIntExact(object.size())), UTF_8);
                if (OWN_MANIFEST.matcher(text).lookingAt()) {
                    Json.parseText(text, ExportManifest.class)
                            .verifyFiles(directory, sizesByLocation.subMap(directory, directory + Character.MAX_VALUE));
                }
            }
        }
    }

    private void verifyFiles(String directory, Map<String, Long> sizesByLocation) {
        Map<String, Long> unlisted = new TreeMap<>(sizesByLocation);
        for (Entry file : files) {
            if (!unlisted.remove(directory + file.path(), file.size())) {
                throw createError(directory, "is incomplete: " + file.path() + " was changed or deleted");
            }
        }
        if (!unlisted.isEmpty()) {
            throw createError(
                    directory,
                    "does not list %s. Remove that object, or %s to load all objects"
                            .formatted(unlisted.keySet().iterator().next(), NAME));
        }
    }

    private static ZaffreException createError(String directory, String reason) {
        return new ZaffreException(ErrorCode.DATA_CORRUPT, "The export to " + directory + " " + reason);
    }
}
