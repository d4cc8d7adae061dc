package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.object.Locations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the {@code column=value} directories of the files of one source. The first value of a column counts, in this order:
 *
 * <ol>
 *   <li>the directories below the source, and those at its end;
 *   <li>for a partition column of the table, any directory of the path;
 *   <li>the same, after each symbolic link of the path has been resolved in turn. A plainly named link below the source also
 *       gives the directories at the end of its target.
 * </ol>
 *
 * Not thread-safe.
 */
public final class PartitionPaths {
    /** The limit of Linux for the symbolic links of one path. */
    private static final int MAX_LINK_COUNT = 40;

    private final Path directory;
    private final List<String> partitionColumns;
    private final List<Path> sourcePartitions;
    private final Map<Path, Boolean> isLinkByDirectory = new HashMap<>();

    /** {@code partitionColumns} are the names of {@link #listPartitionColumns} in an append, and otherwise none. */
    public PartitionPaths(Path directory, List<String> partitionColumns) throws IOException {
        this.directory = directory.toAbsolutePath();
        this.partitionColumns = partitionColumns;
        sourcePartitions = listTrailingPartitions(resolvePartitionLinks(this.directory));
    }

    /**
     * Returns the names for which {@code table} has had a file below a partition directory, and the column of its {@code partition_by};
     * all of its columns if it is empty. The former name of a renamed column stays, so that its directories are not ignored.
     */
    public static List<String> listPartitionColumns(Manifest table) {
        TableProperties.Partitioning partitioning = table.properties().partitioning();
        Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        columnNames.addAll(table.loadHistory().partitionColumns());
        Manifest.listStoredColumns(table.schema().columns()).stream()
                .map(Column::name)
                .filter(name -> table.schema().rowCount() == 0
                        || (partitioning != null && partitioning.column().equals(name)))
                .forEach(columnNames::add);
        return List.copyOf(columnNames);
    }

    /** Returns {@code relativePath}, which is below the source, preceded by the file's other partition directories. */
    public String nameFile(Path relativePath) throws IOException {
        relativePath.resolveSibling("").forEach(PartitionPaths::requireUtf8);
        String name = prependPartitions(sourcePartitions, relativePath.toString());
        Path path = directory.resolve(relativePath);
        for (int linkCount = 0; linkCount <= MAX_LINK_COUNT; linkCount++) {
            name = prependPartitions(listTablePartitions(path.normalize().resolveSibling(""), partitionColumns), name);
            int linkEnd = findFirstLinkEnd(path);
            if (linkEnd < 0) {
                break;
            }
            Path link = getPrefix(path, linkEnd);
            Path target = link.resolveSibling(Files.readSymbolicLink(link)).normalize();
            int remainingCount = path.getNameCount() - linkEnd;
            if (remainingCount == 0 && listColumnNames(name).isEmpty()) {
                name = prependPartitions(listTrailingPartitions(target.resolveSibling("")), name);
            } else if (remainingCount > 0
                    && remainingCount < relativePath.getNameCount()
                    && !isPartition(path.getName(linkEnd - 1))) {
                name = prependPartitions(listTrailingPartitions(target), name);
            }
            path = remainingCount == 0 ? target : target.resolve(path.subpath(linkEnd, path.getNameCount()));
        }
        return name;
    }

    /** Like {@link #nameFile}, for an object below the key prefix {@code directory}. */
    public static String nameObject(String directory, String relativePath, List<String> partitionColumns) {
        Path parent = Path.of("/" + directory);
        Splitter.on('/').split(Locations.getDirectory(relativePath)).forEach(name -> requireUtf8(Path.of(name)));
        return prependPartitions(
                listTablePartitions(parent, partitionColumns),
                prependPartitions(listTrailingPartitions(parent), relativePath));
    }

    /** Returns the number of components up to and including the first symbolic link of {@code path}, or -1. */
    private int findFirstLinkEnd(Path path) {
        for (int end = 1; end < path.getNameCount(); end++) {
            if (isLinkByDirectory.computeIfAbsent(getPrefix(path, end), Files::isSymbolicLink)) {
                return end;
            }
        }
        return Files.isSymbolicLink(path) ? path.getNameCount() : -1;
    }

    private static Path getPrefix(Path path, int end) {
        return requireNonNull(path.getRoot()).resolve(path.subpath(0, end));
    }

    /** Returns {@code name} below those of {@code partitions} whose columns it lacks. */
    private static String prependPartitions(List<Path> partitions, String name) {
        String completed = name;
        for (Path partition : partitions.reversed()) {
            if (!namesAnyColumn(partition, listColumnNames(completed))) {
                requireUtf8(partition);
                completed = partition + "/" + completed;
            }
        }
        return completed;
    }

    private static List<Path> listTablePartitions(Path parent, List<String> partitionColumns) {
        return Lists.newArrayList(parent).stream()
                .filter(component -> namesAnyColumn(component, partitionColumns))
                .toList();
    }

    private static List<Path> listTrailingPartitions(Path parent) {
        return Lists.newArrayList(parent).reversed().stream()
                .takeWhile(PartitionPaths::isPartition)
                .toList()
                .reversed();
    }

    /** Follows the symbolic links in the absolute {@code path} that have a plain name and lead to a partition directory. */
    private static Path resolvePartitionLinks(Path path) throws IOException {
        Path resolved = requireNonNull(path.getRoot());
        for (Path component : path) {
            resolved = resolved.resolve(component);
            if (component.toString().equals("..")
                    || (!isPartition(component)
                            && Files.isSymbolicLink(resolved)
                            && !listTrailingPartitions(resolved.toRealPath()).isEmpty())) {
                resolved = resolved.toRealPath();
            }
        }
        return resolved.normalize();
    }

    /** Distinct values that are not UTF-8, as bytes or as percent escapes, would be decoded to the same text. */
    private static void requireUtf8(Path component) {
        String name = component.toString();
        if (isPartition(component) && !(component.equals(Path.of(name)) && Partitions.hasUtf8Escapes(name))) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT, "The name of the partition directory " + name + " is not UTF-8");
        }
    }

    private static boolean namesAnyColumn(Path component, Collection<String> columnNames) {
        return isPartition(component)
                && listColumnNames(component + "/").stream()
                        .anyMatch(
                                name -> ColumnNames.findName(columnNames, name).isPresent());
    }

    private static boolean isPartition(Path component) {
        return component.toString().indexOf('=') > 0;
    }

    private static Set<String> listColumnNames(String relativeName) {
        return Partitions.parseValues("/" + relativeName).keySet();
    }
}
