package dev.zaffre.table.load;

import static java.util.Objects.requireNonNull;

import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.table.metadata.PartitionPaths;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists and describes the source files on the machine of this node. Its methods block. */
public final class SourceScanner {
    public static final RequestType<ListRequest, FileList> LIST_FILES =
            new RequestType<>("load.list_files", ListRequest.class, FileList.class);

    static final RequestType<FileList, Contents> DESCRIBE_FILES =
            new RequestType<>("load.describe_files", FileList.class, Contents.class);

    /** Exceeds a tick of the kernel's clock, within which two changes of a file may get the same change time. */
    private static final Duration FINE_TIME_RESOLUTION = Duration.ofMillis(20);

    /** The same for file systems that store whole seconds. */
    private static final Duration COARSE_TIME_RESOLUTION = Duration.ofSeconds(2);

    /**
     * Asks for the files of a source.
     *
     * @param source absolute, or relative to the node's directory
     * @param partitionColumns see {@link PartitionPaths}
     */
    record ListRequest(@Nullable String workerId, String tableName, String source, List<String> partitionColumns) {}

    record FileList(List<ListedFile> files) {}

    record Contents(List<DescribedFile.Content> contents) {}

    private SourceScanner() {}

    /** Registers the handlers of a worker. */
    public static void registerHandlers(BlockingHandlers handlers, Path nodeDirectory) {
        handlers.register(LIST_FILES, (_, request) -> listFiles(request, nodeDirectory, Instant.now()));
        handlers.register(DESCRIBE_FILES, (_, request) -> describeFiles(request));
    }

    /** Returns at least one file, in table order. Several links to one file count once, unless they give it different values. */
    static FileList listFiles(ListRequest request, Path nodeDirectory, Instant now) {
        Path source = nodeDirectory.resolve(request.source()).toAbsolutePath();
        List<Path> paths = SourceDirectory.listFiles(source);
        if (paths.isEmpty()) {
            throw SourceDirectory.createEmptySourceError(source);
        }
        Path directory = SourceDirectory.getDirectory(source);
        List<ListedFile> files = new ArrayList<>();
        try {
            PartitionPaths partitions = new PartitionPaths(directory, request.partitionColumns());
            for (Path path : paths) {
                Path relativePath = path.subpath(directory.getNameCount(), path.getNameCount());
                files.add(readStatus(request, path, relativePath, partitions.nameFile(relativePath), now));
            }
        } catch (IOException e) {
            throw DataFile.createReadError(paths.get(files.size()).toString(), e);
        }
        Set<ListedFile> distinctFiles =
                files.stream().collect(Collectors.groupingBy(ListedFile::realPath)).values().stream()
                        .flatMap(SourceScanner::selectDistinctLinks)
                        .collect(Collectors.toSet());
        return new FileList(files.stream().filter(distinctFiles::contains).toList());
    }

    static Contents describeFiles(FileList request) {
        return new Contents(request.files().parallelStream()
                .map(SourceScanner::describeFile)
                .toList());
    }

    static DescribedFile.Content describeFile(ListedFile file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(SourceLocation.parsePath(file.realPath()), arena);
            ParquetFile.Summary summary = ParquetFile.readSummary(content);
            String hash = SourceFile.formatHash(SourceFile.hashContent(content));
            return new DescribedFile.Content(
                    content.byteSize(), hash, summary.rowCount(), summary.columnNames(), null, hash);
        } catch (IOException | RuntimeException | InternalError e) {
            throw DataFile.createReadError(file.name(), e);
        }
    }

    private static ListedFile readStatus(ListRequest request, Path path, Path relativePath, String name, Instant now)
            throws IOException {
        Path realPath = path.toRealPath();
        Map<String, Object> status =
                new TreeMap<>(Files.readAttributes(realPath, "unix:ino,size,ctime,lastModifiedTime,creationTime"));
        // The hash of the status is stored, and has no creation time.
        FileTime creationTime = (FileTime) requireNonNull(status.remove("creationTime"));
        Instant changeTime = ((FileTime) requireNonNull(status.get("ctime"))).toInstant();
        Duration resolution = changeTime.equals(changeTime.truncatedTo(ChronoUnit.SECONDS))
                ? COARSE_TIME_RESOLUTION
                : FINE_TIME_RESOLUTION;
        return new ListedFile(
                request.workerId(),
                path.normalize().toString(),
                SourceLocation.formatPath(realPath),
                relativePath.toString(),
                request.tableName() + "/" + name,
                Math.min(
                        ((FileTime) requireNonNull(status.get("lastModifiedTime"))).toMillis(),
                        creationTime.toMillis()),
                changeTime.plus(resolution).isBefore(now)
                        ? ContentHash.compute(realPath + "\0" + name + "\0" + status)
                        : null);
    }

    /** Returns one of {@code links}, which lead to one file, for each set of partition values that no other one extends. */
    private static Stream<ListedFile> selectDistinctLinks(List<ListedFile> links) {
        if (links.size() == 1) {
            return links.stream();
        }
        Map<Set<?>, ListedFile> linksByValues = new HashMap<>();
        links.forEach(link ->
                linksByValues.putIfAbsent(Partitions.parseValues(link.name()).entrySet(), link));
        List<Set<?>> largestFirst = linksByValues.keySet().stream()
                .sorted(Comparator.comparingInt(values -> -values.size()))
                .toList();
        return linksByValues.entrySet().stream()
                .filter(link -> largestFirst.stream()
                        .takeWhile(values -> values.size() > link.getKey().size())
                        .noneMatch(values -> values.containsAll(link.getKey())))
                .map(Map.Entry::getValue);
    }
}
