package dev.zaffre.storage.external;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The rows that a table has deleted from one data file, by position and by key. Immutable. */
record DeletedRows(List<Roaring64NavigableMap> positions, List<KeySet> keySets) {
    /** The rows of an equality delete file, as {@link #encodeKey} gives them. */
    record KeySet(List<TableField> fields, Set<ByteBuffer> keys) {}

    boolean isEmpty() {
        return positions.isEmpty() && keySets.isEmpty();
    }

    List<TableField> listKeyFields() {
        return keySets.stream().flatMap(set -> set.fields().stream()).distinct().toList();
    }

    /**
     * Returns the first {@code columnCount} columns of the remaining rows of {@code splits}, whose further columns are the
     * {@link #listKeyFields}.
     */
    SplitStream removeRows(SplitStream splits, long firstPosition, int columnCount) {
        AtomicLong nextPosition = new AtomicLong(firstPosition);
        return memory -> {
            SourceSplit split = splits.readNextSplit(memory);
            if (split == null) {
                return null;
            }
            long position = nextPosition.getAndAdd(split.getRowCount());
            IntStream rows = IntStream.range(0, split.getRowCount());
            for (Roaring64NavigableMap deleted : positions) {
                rows = rows.filter(row -> !deleted.contains(position + row));
            }
            return new SelectedRows(split, columnCount, removeKeys(split, columnCount, rows.toArray(), memory));
        };
    }

    /** Returns bytes that are equal exactly for equal values, among which NULL equals NULL. */
    static ByteBuffer encodeKey(List<Vector> columns, int row) {
        ByteArrayDataOutput key = ByteStreams.newDataOutput();
        for (Vector column : columns) {
            key.writeBoolean(column.isNull(row));
            if (column.isNull(row)) {
                continue;
            }
            switch (column.getLayout()) {
                case LONG -> key.writeLong(column.getLong(row));
                case DOUBLE -> key.writeDouble(column.getDouble(row));
                case INT128 -> {
                    key.writeLong(column.getLow(row));
                    key.writeLong(column.getHigh(row));
                }
                case STRING -> {
                    key.writeInt(column.getStringLength(row));
                    key.write(JavaValues.getBytes(column, row));
                }
            }
        }
        return ByteBuffer.wrap(key.toByteArray());
    }

    private int[] removeKeys(SourceSplit split, int firstKeyIndex, int[] rows, MemoryContext memory) {
        List<TableField> keyFields = listKeyFields();
        int[] remainingRows = rows;
        try (MemoryContext keyMemory = memory.createChild()) {
            List<Vector> keyColumns = IntStream.range(0, keyFields.size())
                    .mapToObj(index -> split.decodeColumn(firstKeyIndex + index, 0, split.getRowCount(), keyMemory))
                    .toList();
            for (Collection<KeySet> sets :
                    Multimaps.index(keySets, KeySet::fields).asMap().values()) {
                List<Vector> columns = sets.iterator().next().fields().stream()
                        .map(field -> keyColumns.get(keyFields.indexOf(field)))
                        .toList();
                remainingRows = IntStream.of(remainingRows)
                        .filter(row -> {
                            ByteBuffer key = encodeKey(columns, row);
                            return !Iterables.any(sets, set -> set.keys().contains(key));
                        })
                        .toArray();
            }
        }
        return remainingRows;
    }

    /** The ascending {@code rows} of {@code split}. */
    @SuppressWarnings("ArrayRecordComponent") // Splits are not compared.
    private record SelectedRows(SourceSplit split, int columnCount, int[] rows) implements SourceSplit {
        @Override
        public int getRowCount() {
            return rows.length;
        }

        @Override
        public int getColumnCount() {
            return columnCount;
        }

        @Override
        public long estimateDecodedSize() {
            return 2 * split.estimateDecodedSize();
        }

        @Override
        public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
            int start = rows[firstRow];
            int[] offsets = new int[rowCount];
            Arrays.setAll(offsets, index -> rows[firstRow + index] - start);
            Vector values = split.decodeColumn(columnIndex, start, offsets[rowCount - 1] + 1, memory);
            return new ScratchVector(values.type(), memory).gather(values, offsets, rowCount);
        }
    }
}
