package dev.zaffre.table.load;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.table.metadata.DurationUnits;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestEntries;
import dev.zaffre.table.metadata.MergedSchema;
import dev.zaffre.table.metadata.SchemaMerger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A directory of Parquet files that form one table, read outside any query. Thread-safe. */
public final class SourceTable {

    private record SourceSplit(SourceFile file, int indexInFile, int rowCount) {}

    private final String name;

    private final List<SourceFile> files;
    private final List<ColumnUnit> durationUnits;
    private final Map<String, Type> partitionTypes;

    /** The keys are the types by column name. */
    private final Map<Map<String, @Nullable Type>, List<SourceFile>> filesBySchema = new LinkedHashMap<>();

    private final Supplier<Map<String, @Nullable Type>> mergedTypes;

    private final List<SourceSplit> splits = new ArrayList<>();

    private SourceTable(String name, List<Column> knownColumns, List<SourceFile> files) {
        this.name = name;

        this.files = files;
        durationUnits = DurationUnits.mergeUnits(Lists.transform(files, SourceFile::durationUnits));
        partitionTypes =
                Partitions.inferTypes(Lists.transform(files, file -> file.file().name()), knownColumns);
        mergedTypes = Suppliers.memoize(this::mergeSchemas);
        for (SourceFile file : files) {
            filesBySchema
                    .computeIfAbsent(file.describeSchema(partitionTypes).typesByName(), _ -> new ArrayList<>())
                    .add(file);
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
        SourceScanner.ListRequest request = new SourceScanner.ListRequest(null, name, source.toString(), List.of());
        List<SourceLocation> locations =
                SourceScanner.listFiles(request, Path.of(""), Instant.now()).files().parallelStream()
                        .map(file -> new DescribedFile(file, SourceScanner.describeFile(file)).toLocation())
                        .toList();
        SourceTable table = open(name, locations, List.of());
        var _ = table.getTypesByName();
        return table;
    }

    /**
     * Opens files on the machine of this node, and throws DATA_CORRUPT if one differs from its content hash.
     *
     * @param knownColumns see {@link ImportTarget#listKnownColumns}
     */
    public static SourceTable open(String name, List<SourceLocation> locations, List<Column> knownColumns) {
        List<SourceFile> files = IntStream.range(0, locations.size())
                .parallel()
                .mapToObj(index -> SourceFile.open(locations.get(index), index))
                .toList();
        return new SourceTable(name, knownColumns, files);
    }

    /** Returns all columns in table order; an unsupported one has no type. A conflict between files is DATA_CORRUPT. */
    public Map<String, @Nullable Type> getTypesByName() {
        return mergedTypes.get();
    }

    /** Returns the columns of the files, without those of a file that has neither other names nor another type than earlier ones. */
    public List<Map<String, @Nullable Type>> listDistinctSchemas() {
        Set<Set<String>> nameSets = new HashSet<>();
        Set<Map.Entry<String, @Nullable Type>> columns = new HashSet<>();
        List<Map<String, @Nullable Type>> distinctSchemas = new ArrayList<>();
        for (Map<String, @Nullable Type> schema : filesBySchema.keySet()) {
            boolean hasNewColumn = columns.addAll(schema.entrySet());
            if (nameSets.add(schema.keySet()) || hasNewColumn) {
                distinctSchemas.add(schema);
            }
        }
        return distinctSchemas;
    }

    /** Returns the files that have a column or a partition directory with exactly this {@code columnName} and {@code type}. */
    public List<SourceFile> selectFiles(String columnName, @Nullable Type type) {
        return filesBySchema.entrySet().stream()
                .filter(group -> group.getKey().containsKey(columnName)
                        && Objects.equals(group.getKey().get(columnName), type))
                .flatMap(group -> group.getValue().stream())
                .toList();
    }

    public List<ColumnUnit> getDurationUnits() {
        return durationUnits;
    }

    /** Returns the columns of a supported type. */
    public List<Column> getColumns() {
        return MergedSchema.listColumns(getTypesByName());
    }

    public List<SourceFile> getFiles() {
        return files;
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
        Map<String, @Nullable Type> typesByName = getTypesByName();
        List<Manifest.Entry> entries = files.stream()
                .map(file -> ManifestEntries.createEntry(file.index(), getColumns()))
                .toList();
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

    private Map<String, @Nullable Type> mergeSchemas() {
        return SchemaMerger.mergeSchemas(Lists.transform(files, file -> file.describeSchema(partitionTypes)));
    }

    private static <T> T withMemory(Function<MemoryContext, T> operation) {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            return operation.apply(memory);
        }
    }
}
