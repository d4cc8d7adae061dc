package dev.zaffre.table.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.object.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** One table that Spark wrote (see lakehouse/make_tables.py), whose versions are published one by one at {@code location}. */
record LakehouseTable(String name, ObjectStore store, String location) {
    private static final Map<String, byte[]> FILES = readArchive();
    private static final Pattern VERSIONED_FILE = Pattern.compile("(?:metadata/v|_delta_log/)(\\d+)\\..*");

    List<Integer> listVersions() {
        return selectFiles("expected/" + name).keySet().stream()
                .map(path -> Integer.valueOf(path.replace(".txt", "")))
                .sorted()
                .toList();
    }

    /** Returns the column names, followed by the sorted rows. */
    List<String> readExpectedRows(int version) {
        return new String(FILES.get("expected/" + name + "/" + version + ".txt"), UTF_8)
                .lines()
                .toList();
    }

    /** Writes the data files, and the metadata of the versions up to {@code version}. */
    void publishVersion(int version) {
        Set<String> existing =
                store.listObjects(location).stream().map(StoredObject::location).collect(Collectors.toSet());
        selectFiles(name).forEach((path, content) -> {
            Matcher versioned = VERSIONED_FILE.matcher(path);
            boolean isVisible = versioned.matches()
                    ? Integer.parseInt(versioned.group(1)) <= version
                    : !path.endsWith("_last_checkpoint")
                            || version == listVersions().getLast();
            if (isVisible && !existing.contains(location + "/" + path)) {
                store.writeObject(location + "/" + path, content);
            }
        });
    }

    /** Returns the files below {@code directory} of the archive, by relative path. */
    static Map<String, byte[]> selectFiles(String directory) {
        return FILES.entrySet().stream()
                .filter(file -> file.getKey().startsWith(directory + "/"))
                .collect(Collectors.toMap(
                        file -> file.getKey().substring(directory.length() + 1),
                        Map.Entry::getValue,
                        (first, _) -> first,
                        TreeMap::new));
    }

    private static Map<String, byte[]> readArchive() {
        Map<String, byte[]> files = new HashMap<>();
        try (ZipInputStream archive =
                new ZipInputStream(LakehouseTable.class.getResourceAsStream("/lakehouse/tables.zip"))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                files.put(entry.getName(), archive.readAllBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }
}
