package dev.zaffre.storage.manifest;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.manifest.Manifest.SampledSplit;
import dev.zaffre.storage.manifest.Manifest.SplitKey;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a worker stores beside each copy: all that it needs to verify, prune and scan the file.
 *
 * @param statistics by split, then by column of {@code layout}; absent if the stored format is below 3
 */
public record FileIndex(
        DataFile file, ParquetLayout layout, @Nullable List<List<ChunkStatistics>> statistics) {
    /** Returns the file's entry in a table with {@code columns}, assigned to no worker. */
    public Manifest.Entry createEntry(List<Column> columns) {
        Map<String, ChunkStatistics> unions = new LinkedHashMap<>();
        for (Column column : columns) {
            List<ChunkStatistics> splits = IntStream.range(0, layout.splits().size())
                    .mapToObj(splitIndex -> getStatistics(splitIndex, column))
                    .toList();
            unions.put(column.name(), StatisticsUnion.compute(column.type(), splits));
        }
        List<Integer> rowCounts =
                layout.splits().stream().map(SplitLayout::rowCount).toList();
        return new Manifest.Entry(file.id(), file.name(), file.size(), List.of(), rowCounts, unions);
    }

    /** Returns the statistics of {@code columns} in a split of this file. */
    public SampledSplit sampleSplit(SplitKey key, List<Column> columns) {
        Map<String, ChunkStatistics> values = new LinkedHashMap<>();
        columns.forEach(column -> values.put(column.name(), getStatistics(key.indexInFile(), column)));
        return new SampledSplit(key, values);
    }

    /** Returns the statistics of a stored column or a partition column in one split. */
    public ChunkStatistics getStatistics(int splitIndex, Column column) {
        int columnIndex = layout.findColumn(column.name());
        if (columnIndex >= 0) {
            return statistics == null
                    ? ChunkStatistics.UNKNOWN
                    : statistics.get(splitIndex).get(columnIndex);
        }
        Object value = Partitions.getValue(file.name(), column);
        return ChunkStatistics.ofConstant(
                value instanceof String
                        ? Literal.of(Type.VARBINARY, ValueOrder.toBytes(value))
                        : Literal.of(column.type(), value));
    }
}
