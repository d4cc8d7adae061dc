package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.manifest.FileSample;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.Partitions;
import dev.zaffre.storage.manifest.StagingDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A directory of Parquet files that form one table, read outside any query. Thread-safe. */
public final class SourceTable {
    private record SourceSplit(SourceFile file, int indexInFile, int rowCount) {}

    private final String name;
    private final List<SourceFile> files;
    /** In table order; an unsupported column has no type. */
    private final Map<String, @Nullable Type> typesByName;

    private final List<SourceSplit> splits = new ArrayList<>();

    private SourceTable(String name, List<SourceFile> files) {
        this.name = name;
        this.files = files;
        List<String> fileNames = files.stream().map(file -> file.file().name()).toList();
        Map<String, Type> partitionTypes = new LinkedHashMap<>();
        Function<String, Type> getPartitionType = columnName ->
                partitionTypes.computeIfAbsent(columnName, _ -> Partitions.inferType(columnName, fileNames));
        typesByName = collectTypes(files.getFirst(), getPartitionType);
        for (SourceFile file : files) {
            checkSameColumns(
                    fileNames.getFirst(), typesByName, file.file().name(), collectTypes(file, getPartitionType));
            for (int index = 0; index < file.index().getSplitCount(); index++) {
                splits.add(new SourceSplit(file, index, file.index().getRowCount(index)));
            }
        }
    }

    /** Opens the table that is named after {@code directory}. Throws DATA_CORRUPT with the name of a bad file. */
    public static SourceTable open(Path directory) {
        return open(String.valueOf(directory.toAbsolutePath().normalize().getFileName()), directory);
    }

    /** {@code source} is a directory or one file. */
    public static SourceTable open(String name, Path source) {
        List<Path> paths = SourceDirectory.listFiles(source);
        Path directory = Files.isDirectory(source) ? source : source.resolveSibling("");
        if (paths.isEmpty()) {
            throw new ZaffreException(ErrorCode.DATA_CORRUPT, "Directory " + directory + " has no Parquet files");
        }
        List<SourceFile> files = paths.parallelStream()
                .map(path -> SourceFile.open(path, name + "/" + directory.relativize(path)))
                .toList();
        return new SourceTable(name, files);
    }

    /** Returns this table as segment files in {@code staging}, which are what a cluster stores. */
    SourceTable convert(List<String> clusteringKey, StagingDirectory staging) throws IOException {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<Future<SourceFile>> conversions = files.stream()
                    .map(file -> executor.submit(() -> file.convert(clusteringKey, staging.createFilePath())))
                    .toList();
            try {
                List<SourceFile> segmentFiles = new ArrayList<>();
                for (Future<SourceFile> conversion : conversions) {
                    segmentFiles.add(Uninterruptibles.getUninterruptibly(conversion));
                }
                return new SourceTable(name, segmentFiles);
            } catch (ExecutionException e) {
                conversions.forEach(conversion -> conversion.cancel(false));
                Throwables.throwIfInstanceOf(requireNonNull(e.getCause()), IOException.class);
                throw ZaffreException.from(e);
            }
        }
    }

    /** Returns the columns of a supported type. */
    public List<Column> getColumns() {
        List<Column> columns = new ArrayList<>();
        typesByName.forEach((columnName, type) -> {
            if (type != null) {
                columns.add(new Column(columnName, type));
            }
        });
        return columns;
    }

    public int getSplitCount() {
        return splits.size();
    }

    public long getRowCount() {
        return splits.stream().mapToLong(SourceSplit::rowCount).sum();
    }

    /** Returns the rows of one split in flat vectors, which {@code memory} owns. */
    public Batch readSplit(int splitIndex, List<Column> columns, MemoryContext memory) {
        SourceSplit split = splits.get(splitIndex);
        return new Batch(split.rowCount(), split.file().readSplit(split.indexInFile(), columns, memory), splitIndex);
    }

    /** Returns the schema, with estimates from a sample of the rows. */
    public TableSchema computeSchema() {
        return computeSchema(createEntries());
    }

    /** Returns the manifest, with an entry for each of {@link #getFiles} that is assigned to no worker. */
    Manifest createManifest() {
        List<Column> columns = getColumns();
        List<Manifest.Entry> entries = createEntries();
        Map<Long, FileIndex> indexesByFileId =
                files.stream().collect(Collectors.toMap(file -> file.file().id(), SourceFile::index));
        double rate = FileSample.computeRate(splits.size());
        return Manifest.of(
                computeSchema(entries),
                1,
                Lists.transform(
                        entries,
                        entry -> FileSample.addSample(
                                entry,
                                rate,
                                key -> requireNonNull(indexesByFileId.get(key.fileId()))
                                        .sampleSplit(key, columns))));
    }

    List<SourceFile> getFiles() {
        return files;
    }

    /** Throws DATA_CORRUPT, naming both files, unless they have the same columns in any order. */
    static void checkSameColumns(
            String fileName,
            Map<String, @Nullable Type> types,
            String otherFileName,
            Map<String, @Nullable Type> otherTypes) {
        Set<String> columnNames = new LinkedHashSet<>(types.keySet());
        columnNames.addAll(otherTypes.keySet());
        for (String columnName : columnNames) {
            String description = describeColumn(types, columnName);
            String otherDescription = describeColumn(otherTypes, columnName);
            if (!description.equals(otherDescription)) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Conflicting schemas: column %s is %s in %s, but %s in %s"
                                .formatted(columnName, description, fileName, otherDescription, otherFileName));
            }
        }
    }

    private List<Manifest.Entry> createEntries() {
        List<Column> columns = getColumns();
        return files.stream().map(file -> file.index().createEntry(columns)).toList();
    }

    private TableSchema computeSchema(List<Manifest.Entry> entries) {
        List<TableColumn> columns = List.copyOf(typesByName.keySet()).parallelStream()
                .map(columnName -> {
                    Type type = typesByName.get(columnName);
                    return type == null
                            ? new TableColumn(columnName, null, 0, 0, null, null)
                            : withMemory(memory ->
                                    ColumnEstimator.estimate(this, entries, new Column(columnName, type), memory));
                })
                .toList();
        return new TableSchema(name, Manifest.computeVersion(entries), columns, getRowCount(), null);
    }

    private static String describeColumn(Map<String, @Nullable Type> types, String columnName) {
        return types.containsKey(columnName) ? Objects.toString(types.get(columnName), "unsupported") : "missing";
    }

    private static Map<String, @Nullable Type> collectTypes(SourceFile file, Function<String, Type> getPartitionType) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        file.columnNames().forEach(columnName -> types.put(columnName, null));
        file.index().listColumns().forEach(column -> types.put(column.name(), column.type()));
        for (String columnName : Partitions.parseValues(file.file().name()).keySet()) {
            if (!types.containsKey(columnName)) {
                types.put(columnName, getPartitionType.apply(columnName));
            }
        }
        return types;
    }

    private static <T> T withMemory(Function<MemoryContext, T> operation) {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            return operation.apply(memory);
        }
    }
}
