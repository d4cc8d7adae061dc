package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.external.ExportManifest;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.storage.lakehouse.Lakehouses;
import dev.zaffre.storage.object.Locations;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the data files of a table in a directory that another program wrote. */
public final class SourceDirectory {
    private static final String MISSING_SUFFIX = " is not a directory or a file";
    private static final String EMPTY_SUFFIX = " has no Parquet files";

    /** The names under which Hadoop, Flume, rclone, gsutil, WinSCP and browsers write a file before they rename it. */
    private static final Pattern INCOMPLETE_NAME =
            Pattern.compile("(?s).*\\.(_COPYING_|inprogress|partial|gstmp|filepart|crdownload|parquet\\.part)");

    /** Skipped only in a directory, because a program may also pass its own complete temporary file as the source. */
    private static final Pattern TEMPORARY_NAME = Pattern.compile("(?is).*\\.te?mp");

    /** Amazon EMR writes an empty object with this suffix for each directory. */
    private static final String DIRECTORY_MARKER_SUFFIX = "_$folder$";

    private SourceDirectory() {}

    /** Returns the data files below {@code source} in table order, or that path if it is a file. */
    public static List<Path> listFiles(Path source) {
        if (!Files.isDirectory(source) && !Files.isRegularFile(source)) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, source + MISSING_SUFFIX);
        }
        FileCollector collector = new FileCollector(source);
        try {
            Files.walkFileTree(source, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, collector);
        } catch (IOException e) {
            throw createListError(source, e);
        }
        if (!Files.isDirectory(source)) {
            return List.copyOf(collector.paths.values());
        }
        return selectDataObjects(
                        source.toString(),
                        List.copyOf(collector.paths.keySet()),
                        object -> MoreFiles.asByteSource(requireNonNull(collector.paths.get(object))))
                .stream()
                .map(collector.paths::get)
                .sorted()
                .toList();
    }

    /**
     * Returns the data files among {@code objects}, which are one listing of {@code directory} in any store. Throws DATA_CORRUPT if
     * they are only a part of an export.
     */
    static List<StoredObject> selectDataObjects(
            String directory, List<StoredObject> objects, Function<StoredObject, ByteSource> openObject) {
        List<StoredObject> dataObjects = new ArrayList<>();
        List<StoredObject> otherObjects = new ArrayList<>();
        for (StoredObject object : objects) {
            String relativePath = Locations.getRelativePath(directory, object.location());
            if (!Iterables.any(Path.of("/" + Locations.getDirectory(relativePath)), SourceDirectory::isHidden)) {
                (isDataName(Locations.getFileName(relativePath)) ? dataObjects : otherObjects).add(object);
            }
        }
        ExportManifest.verifyExports(dataObjects, otherObjects, openObject);
        return dataObjects;
    }

    /** Returns {@code source}, or its parent if it is a file. */
    public static Path getDirectory(Path source) {
        return Files.isDirectory(source) ? source : source.resolveSibling("");
    }

    /** Returns false unless {@code source} may be a Delta or Iceberg table, or the metadata file of one. */
    static boolean mayBeTableFormat(Path source) {
        try {
            return String.valueOf(source.getFileName()).contains(".metadata.json") || findTableFormat(source) != null;
        } catch (IOException e) {
            throw createListError(source, e);
        }
    }

    /** Returns whether the last component of {@code path} is hidden or a writer's marker, such as _SUCCESS. */
    static boolean isHidden(Path path) {
        String fileName = String.valueOf(path.getFileName());
        return fileName.startsWith(".") || (fileName.startsWith("_") && !fileName.contains("="));
    }

    private static boolean isDataName(String name) {
        return !name.startsWith(".")
                && !name.startsWith("_")
                && !name.endsWith(DIRECTORY_MARKER_SUFFIX)
                && !INCOMPLETE_NAME.matcher(name).matches()
                && !TEMPORARY_NAME.matcher(name).matches();
    }

    static ZaffreException createEmptyPrefixError(String location) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST, location + " is no object, and as a prefix" + EMPTY_SUFFIX);
    }

    static ZaffreException createEmptySourceError(Path source) {
        return new ZaffreException(
                ErrorCode.DATA_CORRUPT,
                (Files.isDirectory(source) ? "Directory " + source : source + " is a temporary file, so the source")
                        + EMPTY_SUFFIX);
    }

    /** Returns whether {@code error}, which may come from another node, says that a source is missing or has no files. */
    static boolean isAbsentSourceError(ZaffreException error) {
        return Stream.of(MISSING_SUFFIX, EMPTY_SUFFIX).anyMatch(String.valueOf(error.getMessage())::endsWith);
    }

    private static void refuseEnclosingTableFormat(Path path, Set<Path> checkedAncestors) throws IOException {
        for (Path parent = path.toRealPath().getParent();
                parent != null && checkedAncestors.add(parent);
                parent = parent.getParent()) {
            refuseTableFormat(parent);
        }
    }

    private static void refuseTableFormat(Path directory) throws IOException {
        String format = findTableFormat(directory);
        if (format != null) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    directory + " is " + format + " table, whose Parquet files include deleted and superseded rows. "
                            + Lakehouses.ADVICE);
        }
    }

    /** Returns the name, with its article, of the table format that has its root in {@code directory}. */
    private static @Nullable String findTableFormat(Path directory) throws IOException {
        if (Files.isDirectory(directory.resolve("_delta_log"))) {
            return "a Delta Lake";
        }
        if (Files.isDirectory(directory.resolve(".hoodie"))) {
            return "an Apache Hudi";
        }
        Path metadata = directory.resolve("metadata");
        if (!Files.isDirectory(metadata) || !Files.isReadable(metadata)) {
            return null;
        }
        try (DirectoryStream<Path> snapshots = Files.newDirectoryStream(metadata, "*.metadata.json{,.gz}")) {
            return snapshots.iterator().hasNext() ? "an Apache Iceberg" : null;
        }
    }

    private static ZaffreException createListError(Path source, IOException cause) {
        return new ZaffreException(
                ErrorCode.DATA_CORRUPT, "Cannot list " + source + ": " + IoErrors.describeError(cause), cause);
    }

    private static final class FileCollector extends SimpleFileVisitor<Path> {
        /** Compares by identity, because two names that are not UTF-8 may have one location. */
        private final IdentityHashMap<StoredObject, Path> paths = new IdentityHashMap<>();

        private final Set<Path> checkedAncestors = new HashSet<>();
        private final Path source;

        FileCollector(Path source) {
            this.source = source;
        }

        @Override
        public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) throws IOException {
            if (isHidden(directory) && !directory.equals(source)) {
                return FileVisitResult.SKIP_SUBTREE;
            }
            checkAncestors(directory);
            refuseTableFormat(directory);
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
            if (isDataFile(file)) {
                checkAncestors(file);
            } else if (file.equals(source) || !attributes.isRegularFile()) {
                return FileVisitResult.CONTINUE;
            }
            paths.put(new StoredObject(file.toString(), attributes.size(), ""), file);
            return FileVisitResult.CONTINUE;
        }

        /** A writer may rename or delete its temporary files during the walk. */
        @Override
        public FileVisitResult visitFileFailed(Path path, IOException error) throws IOException {
            if (path.equals(source) || (Files.isDirectory(path) ? !isHidden(path) : isDataFile(path))) {
                throw error;
            }
            return FileVisitResult.CONTINUE;
        }

        private void checkAncestors(Path path) throws IOException {
            if (path.equals(source) || Files.isSymbolicLink(path)) {
                refuseEnclosingTableFormat(path, checkedAncestors);
            }
        }

        private boolean isDataFile(Path file) {
            String name = String.valueOf(file.getFileName());
            return file.equals(source) ? !INCOMPLETE_NAME.matcher(name).matches() : isDataName(name);
        }
    }
}
