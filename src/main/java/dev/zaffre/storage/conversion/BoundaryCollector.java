package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.Boundary;
import dev.zaffre.storage.statistics.StatisticsUnion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Computes the statistics of each range column of a file within each {@link Boundary} of the previous one. Not thread-safe. */
public final class BoundaryCollector {
    /** The statistics of a leading column in one split, and those of the next column within each boundary of that split. */
    private record SplitBounds(ChunkStatistics leading, Map<Boundary, ChunkStatistics> boundaries) {}

    private record ColumnPair(int leadingIndex, int nextIndex, List<SplitBounds> splits) {}

    private final List<Column> columns;
    private final List<ColumnPair> pairs;

    /** {@code rangeColumnIndexes} are indexes into {@code columns}. With fewer than two, no file has boundary statistics. */
    public BoundaryCollector(List<Column> columns, List<Integer> rangeColumnIndexes) {
        this.columns = columns;
        pairs = IntStream.range(1, rangeColumnIndexes.size())
                .mapToObj(index -> new ColumnPair(
                        rangeColumnIndexes.get(index - 1), rangeColumnIndexes.get(index), new ArrayList<>()))
                .toList();
    }

    /** Adds all rows of the next split of the current file. */
    public void addSplit(Batch rows, MemoryContext memory) {
        for (ColumnPair pair : pairs) {
            Vector leading = rows.getColumn(pair.leadingIndex());
            Vector next = rows.getColumn(pair.nextIndex());
            ChunkStatistics statistics = ColumnStatistics.compute(leading, rows.rowCount());
            Map<Boundary, ChunkStatistics> boundaries = new HashMap<>();
            for (Boundary boundary : Boundary.values()) {
                boundaries.put(
                        boundary,
                        isConstant(statistics)
                                ? ColumnStatistics.compute(next, rows.rowCount())
                                : computeWithin(boundary, leading, next, rows.rowCount(), memory));
            }
            pair.splits().add(new SplitBounds(statistics, boundaries));
        }
    }

    /** Ends the current file, and returns the statistics to add to those of its columns. */
    public Map<String, ChunkStatistics> finishFile() {
        Map<String, ChunkStatistics> statisticsByName = new HashMap<>();
        for (ColumnPair pair : pairs) {
            Column leading = columns.get(pair.leadingIndex());
            Column next = columns.get(pair.nextIndex());
            ChunkStatistics union = StatisticsUnion.compute(
                    leading.type(),
                    pair.splits().stream().map(SplitBounds::leading).toList());
            for (Boundary boundary : Boundary.values()) {
                if (!isConstant(union) && boundary.getBound(union) != null) {
                    // Equal values may have different texts, such as 0.0 and -0.0; no query uses those boundaries.
                    List<ChunkStatistics> splits = pair.splits().stream()
                            .filter(split ->
                                    Objects.equals(boundary.getBound(split.leading()), boundary.getBound(union)))
                            .map(split ->
                                    Objects.requireNonNull(split.boundaries().get(boundary)))
                            .toList();
                    statisticsByName.put(
                            boundary.createColumn(leading, next).name(), StatisticsUnion.compute(next.type(), splits));
                }
            }
            pair.splits().clear();
        }
        return statisticsByName;
    }

    private static boolean isConstant(ChunkStatistics statistics) {
        return Objects.equals(statistics.minimum(), statistics.maximum());
    }

    private static ChunkStatistics computeWithin(
            Boundary boundary, Vector leading, Vector next, int rowCount, MemoryContext memory) {
        int[] rows = new int[rowCount];
        int count = leading.getLayout() == Layout.LONG && leading.nulls() == null
                ? selectExtremeLongs(boundary, leading.values(), rowCount, rows)
                : selectExtremeValues(boundary, leading, rowCount, rows);
        try (MemoryContext scratch = memory.createChild()) {
            return ColumnStatistics.compute(new ScratchVector(next.type(), scratch).gather(next, rows, count), count);
        }
    }

    private static int selectExtremeLongs(Boundary boundary, Buffer values, int rowCount, int[] rows) {
        LongBounds bounds = LongBounds.compute(values, rowCount);
        long extreme = boundary == Boundary.MINIMUM ? bounds.minimum() : bounds.maximum();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            long difference = values.getLong(row) ^ extreme;
            count += (int) (~(difference | -difference) >>> 63);
        }
        return count;
    }

    /** Stores the rows that have the least or the greatest value in {@code rows}, and returns their number. */
    private static int selectExtremeValues(Boundary boundary, Vector values, int rowCount, int[] rows) {
        int direction = boundary == Boundary.MINIMUM ? 1 : -1;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (!values.isNull(row)) {
                int order = count == 0 ? 0 : direction * RowOrder.compareValues(values, row, values, rows[0]);
                if (order <= 0) {
                    count = order < 0 ? 0 : count;
                    rows[count++] = row;
                }
            }
        }
        return count;
    }
}
