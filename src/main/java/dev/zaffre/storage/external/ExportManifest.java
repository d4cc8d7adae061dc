package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.io.ByteSource;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.object.Locations;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The last object of an export. Its files are in the order of a sorted result.
 *
 * @param writer {@code zaffre}, because other programs use the same name for their manifests
 */
public record ExportManifest(String writer, long rowCount, List<Entry> files) {
    public static final String NAME = "_manifest.json";

    /** Starts the name of an empty object that exists from the start of an export until its manifest does. */
    public static final String MARKER_PREFIX = "_incomplete-export-";

    /** Starts the name of each file, and is followed by the export's id. */
    public static final String FILE_PREFIX = "part-";

    /** The export's id, the task's UUID and the file's index. */
    private static final Pattern FILE_NAME = Pattern.compile(
            FILE_PREFIX + "\\p{XDigit}{8}-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}-\\d{5,}\\..+");

    private static final String WRITER = "zaffre";
    private static final Pattern OWN_MANIFEST = Pattern.compile("\\{\\s*\"writer\"\\s*:\\s*\"" + WRITER + "\"");

    /** {@code path} is relative to the manifest's directory. */
    public record Entry(String path, long size, long rowCount) {}

    public static ExportManifest of(List<Entry> files) {
        return new ExportManifest(
                WRITER, files.stream().mapToLong(Entry::rowCount).sum(), files);
    }

    /** Returns whether {@code location} has the name of an exported file, each of whose lines below any header is a row. */
    static boolean isExportedFile(String location) {
        return FILE_NAME.matcher(Locations.getFileName(location)).matches();
    }

    /**
     * Throws DATA_CORRUPT unless each export in one listing has ended, and has exactly its own of {@code dataObjects}.
     *
     * @param otherObjects the remainder of the listing, without hidden directories
     */
    public static void verifyExports(
            List<StoredObject> dataObjects,
            List<StoredObject> otherObjects,
            Function<StoredObject, ByteSource> openObject) {
        Set<String> locations =
                otherObjects.stream().map(StoredObject::location).collect(Collectors.toSet());
        NavigableMap<String, Long> sizesByLocation = new TreeMap<>();
        for (StoredObject object : otherObjects) {
            String directory = Locations.getDirectory(object.location());
            String name = Locations.getFileName(object.location());
            if (name.startsWith(MARKER_PREFIX) && !locations.contains(directory + NAME)) {
                throw createError(directory, "is incomplete: it has no " + NAME);
            }
            ExportManifest manifest = name.equals(NAME) ? readManifest(directory, openObject.apply(object)) : null;
            if (manifest != null) {
                if (sizesByLocation.isEmpty()) {
                    dataObjects.forEach(data -> sizesByLocation.put(data.location(), data.size()));
                }
                manifest.verifyFiles(directory, sizesByLocation.subMap(directory, directory + Character.MAX_VALUE));
            }
        }
    }

    /** Returns null for the manifest of another program. An interrupted copy may have left any prefix of {@code content}. */
    private static @Nullable ExportManifest readManifest(String directory, ByteSource content) {
        try {
            String text = content.asCharSource(UTF_8).read();
            boolean isOwn = OWN_MANIFEST.matcher(text).lookingAt()
                    || Json.formatText(of(List.of())).startsWith(text);
            return isOwn ? Json.TEXT.readValue(text, ExportManifest.class) : null;
        } catch (JacksonException _) {
            throw createError(directory, "is incomplete: " + NAME + " is truncated or malformed");
        } catch (IOException e) {
            throw DataFile.createReadError(directory + NAME, e);
        }
    }

    private void verifyFiles(String directory, Map<String, Long> sizesByLocation) {
        Map<String, Long> unlisted = new TreeMap<>(sizesByLocation);
        for (Entry file : files) {
            if (!unlisted.remove(directory + file.path(), file.size())) {
                throw createError(
                        directory,
                        "is incomplete: %s was changed or deleted. Restore it, or remove %s to load the other files"
                                .formatted(file.path(), NAME));
            }
        }
        if (!unlisted.isEmpty()) {
            throw createError(
                    directory,
                    "does not list %s. Remove that file, or %s to load all files"
                            .formatted(unlisted.keySet().iterator().next(), NAME));
        }
    }

    private static ZaffreException createError(String directory, String reason) {
        return new ZaffreException(ErrorCode.DATA_CORRUPT, "The export in " + directory + " " + reason);
    }
}
