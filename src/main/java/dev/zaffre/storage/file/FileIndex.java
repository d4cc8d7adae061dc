package dev.zaffre.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.RowIds;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.segment.SegmentLayout;
import dev.zaffre.storage.statistics.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker stores beside each copy: all that it needs to verify, prune and scan the file.
 *
 * @param layout present for a Parquet file: a source, or a copy in stored format 3
 * @param segment present for a segment file
 * @param statistics by split, then by column of the file; those of a Parquet file are its writer's, and absent for a source
 */
public record FileIndex(
        DataFile file,
        @Nullable ParquetLayout layout,
        @Nullable SegmentLayout segment,
        @Nullable List<List<ChunkStatistics>> statistics) {
    /** The heap of the objects that describe a column, a split or a chunk's location. */
    private static final long ENTRY_HEAP_BYTES = 112;

    /** Returns whether equal values of the two types have equal words in a vector. */
    public static boolean haveSameRepresentation(Type first, Type second) {
        return first.getLayout() == second.getLayout()
                && first.scale() == second.scale()
                && first.equals(Type.NUMERIC) == second.equals(Type.NUMERIC)
                && (first.kind() == Type.Kind.DATE) == (second.kind() == Type.Kind.DATE);
    }

    public List<Column> listColumns() {
        return segment != null
                ? segment.columns()
                : Lists.transform(requireNonNull(layout).columns(), column -> new Column(column.name(), column.type()));
    }

    public Type getType(int columnIndex) {
        return listColumns().get(columnIndex).type();
    }

    public int getSplitCount() {
        return segment != null
                ? segment.splits().size()
                : requireNonNull(layout).splits().size();
    }

    public int getRowCount(int splitIndex) {
        return segment != null
                ? segment.splits().get(splitIndex).rowCount()
                : requireNonNull(layout).splits().get(splitIndex).rowCount();
    }

    long estimateHeapBytes() {
        long statisticsBytes = statistics == null
                ? 0
                : statistics.stream()
                        .flatMap(List::stream)
                        .mapToLong(ChunkStatistics::estimateHeapBytes)
                        .sum();
        return ENTRY_HEAP_BYTES * (getSplitCount() + 1) * (listColumns().size() + 1) + statisticsBytes;
    }

    /** Returns the file's column that has the values of a table's {@code column} in a split, or -1 for {@link #getConstant}. */
    public int findStoredColumn(int splitIndex, Column column) {
        int columnIndex = findColumn(column.name());
        // A column of NULLs may have any type.
        boolean isAllNull = columnIndex >= 0
                && !getType(columnIndex).equals(column.type())
                && !getStoredStatistics(splitIndex, columnIndex).mayHaveValues();
        return isAllNull ? -1 : columnIndex;
    }

    /** Returns the value of a partition column or of {@link RowIds#FILE_ID}, as {@link JavaValues} describes it; NULL for any other column. */
    public @Nullable Object getConstant(Column column) {
        if (column.equals(RowIds.FILE_ID)) {
            return file.id();
        }
        return findColumn(column.name()) >= 0 ? null : Partitions.getValue(file.name(), column);
    }

    /** Returns the statistics of a table's {@code column} in one split. */
    public ChunkStatistics getStatistics(int splitIndex, Column column) {
        int columnIndex = findStoredColumn(splitIndex, column);
        if (columnIndex >= 0) {
            return getStoredStatistics(splitIndex, columnIndex);
        }
        if (column.equals(RowIds.ROW_INDEX)) {
            return ChunkStatistics.UNKNOWN;
        }
        Object value = getConstant(column);
        return ChunkStatistics.ofConstant(
                value instanceof String
                        ? Literal.of(Type.VARBINARY, ValueOrder.toBytes(value))
                        : Literal.of(column.type(), value));
    }

    /** The statistics of a Parquet file are its writer's, and may be incorrect. */
    private ChunkStatistics getStoredStatistics(int splitIndex, int columnIndex) {
        return segment == null || statistics == null
                ? ChunkStatistics.UNKNOWN
                : statistics.get(splitIndex).get(columnIndex);
    }

    /** Prefers the exact spelling to another letter case. In stored format 3, only the exact one hides a partition column. */
    private int findColumn(String name) {
        List<Column> columns = listColumns();
        int index = Iterables.indexOf(columns, column -> column.name().equals(name));
        boolean isFormat3 = layout != null && statistics != null;
        return index >= 0 || (isFormat3 && Partitions.parseValues(file.name()).containsKey(name))
                ? index
                : Iterables.indexOf(columns, column -> column.name().equalsIgnoreCase(name));
    }
}
