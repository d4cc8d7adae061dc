package dev.zaffre.table.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.Boundary;
import dev.zaffre.storage.statistics.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns, with their estimates, of a table that has the files of several manifests. Immutable. */
public final class MergedSchema {
    /** A column with more distinct values for each row gains values with its rows. */
    private static final double UNIQUENESS_THRESHOLD = 0.5;

    private record SourceColumn(TableColumn column, long rowCount) {}

    private final List<TableSchema> sources;
    private final Map<String, @Nullable Type> typesByName;

    /** In an error message, the one of {@code locations} with the index of a manifest follows the name of its file. */
    public MergedSchema(List<Manifest> manifests, List<String> locations) {
        sources = manifests.stream().map(Manifest::schema).toList();
        typesByName = SchemaMerger.mergeSchemas(
                Streams.zip(manifests.stream(), locations.stream(), SchemaMerger.FileSchema::of)
                        .toList());
    }

    /** Returns those of {@code typesByName} that have a supported type. */
    public static List<Column> listColumns(Map<String, @Nullable Type> typesByName) {
        return typesByName.entrySet().stream()
                .filter(column -> column.getValue() != null)
                .map(column -> new Column(column.getKey(), requireNonNull(column.getValue())))
                .toList();
    }

    public List<Column> getColumns() {
        return listColumns(typesByName);
    }

    /** Returns {@code entry} with its statistics under the merged spellings. */
    public Manifest.Entry renameColumns(Manifest.Entry entry) {
        if (typesByName.keySet().containsAll(entry.statistics().keySet())) {
            return entry;
        }
        List<Manifest.SampledSplit> splits = entry.sample().splits().stream()
                .map(split -> new Manifest.SampledSplit(split.key(), renameKeys(split.statistics())))
                .toList();
        return entry.withStatistics(
                renameKeys(entry.statistics()), new FileSample(entry.sample().rate(), splits));
    }

    /** Returns the schema of a table with {@code rowCount} rows in {@code parts}. */
    public TableSchema createSchema(String version, List<ManifestPart> parts, long rowCount) {
        Map<String, List<SourceColumn>> sourcesByName = new HashMap<>();
        for (TableSchema source : sources) {
            source.columns()
                    .forEach(column -> sourcesByName
                            .computeIfAbsent(resolveName(column.name()), _ -> new ArrayList<>())
                            .add(new SourceColumn(column, source.rowCount())));
        }
        List<TableColumn> columns = new ArrayList<>();
        typesByName.forEach((name, type) -> columns.add(
                type == null
                        ? new TableColumn(name, null, 0, 0, null, null)
                        : mergeEstimates(
                                new Column(name, type), requireNonNull(sourcesByName.get(name)), parts, rowCount)));
        return new TableSchema(sources.getFirst().name(), version, columns, rowCount, null);
    }

    /** Returns {@code column} with the bounds of {@code statistics}, unless it has strings, and no more values than fit. */
    public static TableColumn createColumn(
            Column column, ChunkStatistics statistics, long distinctCount, int averageSize) {
        Literal minimum = createBound(column.type(), statistics.minimum());
        Literal maximum = createBound(column.type(), statistics.maximum());
        long boundedCount = Math.min(distinctCount, countValuesBetween(minimum, maximum));
        return new TableColumn(column.name(), column.type(), boundedCount, averageSize, minimum, maximum);
    }

    private static TableColumn mergeEstimates(
            Column column, List<SourceColumn> sources, List<ManifestPart> parts, long rowCount) {
        long sourceRowCount =
                Math.max(1, sources.stream().mapToLong(SourceColumn::rowCount).sum());
        long byteCount = sources.stream()
                .mapToLong(source -> source.rowCount() * source.column().averageSize())
                .sum();
        LongSummaryStatistics counts = sources.stream()
                .mapToLong(source -> source.column().distinctCount())
                .summaryStatistics();
        double uniqueness = (double) counts.getSum() / (double) sourceRowCount;
        long distinctCount = haveAscendingRanges(sources, column.type()) ? counts.getSum() : counts.getMax();
        return createColumn(
                column,
                ManifestPart.computeUnion(parts, column),
                uniqueness > UNIQUENESS_THRESHOLD
                        ? Math.round(uniqueness * (double) rowCount)
                        : Math.min(distinctCount, rowCount),
                (int) Math.round((double) byteCount / (double) sourceRowCount));
    }

    /** Returns whether each source starts above the previous one, as the dates of daily loads do. */
    private static boolean haveAscendingRanges(List<SourceColumn> sources, Type type) {
        return IntStream.range(1, sources.size()).allMatch(index -> {
            Literal end = sources.get(index - 1).column().maximum();
            Literal start = sources.get(index).column().minimum();
            return end != null
                    && start != null
                    && end.type().equals(type)
                    && start.type().equals(type)
                    && ValueOrder.compare(requireNonNull(end.getValue()), requireNonNull(start.getValue())) < 0;
        });
    }

    /** Returns the most distinct values that a column with these bounds can have. */
    private static long countValuesBetween(@Nullable Literal minimum, @Nullable Literal maximum) {
        if (minimum == null || maximum == null || minimum.type().getLayout() != Layout.LONG) {
            return Long.MAX_VALUE;
        }
        double first = (double) JavaValues.toLong(minimum.type(), requireNonNull(minimum.getValue()));
        double last = (double) JavaValues.toLong(maximum.type(), requireNonNull(maximum.getValue()));
        return (long) Math.max(1, last - first + 1);
    }

    private static @Nullable Literal createBound(Type type, @Nullable String text) {
        return text == null || type.getLayout() == Layout.STRING ? null : new Literal(type, text);
    }

    private Map<String, ChunkStatistics> renameKeys(Map<String, ChunkStatistics> statistics) {
        Map<String, ChunkStatistics> renamed = new LinkedHashMap<>();
        statistics.forEach(
                (name, value) -> renamed.put(Boundary.isBoundaryColumn(name) ? name : resolveName(name), value));
        return renamed;
    }

    private String resolveName(String name) {
        return ColumnNames.findName(typesByName.keySet(), name).orElseThrow();
    }
}
