package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.sort.RowOrder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import java.util.ArrayList;
import java.util.List;

/** Adds a column to sorted rows that tells where partitions and groups of peers start. */
final class BoundaryMarker {
    /** The bit of a row that differs from the previous one in any key. */
    static final long STARTS_PEERS = 1;

    /** The bit of a row that differs from the previous one in a partition key. */
    static final long STARTS_PARTITION = 2;

    private final List<SortKey> partitionKeys;
    private final List<SortKey> order;
    private final ScratchVector scratch;
    private final BufferedValueOrder valueOrder;

    BoundaryMarker(PlanNode.Window node, MemoryContext memory, BufferedValueOrder valueOrder) {
        this.valueOrder = valueOrder;
        partitionKeys = SortKey.listAscending(node.partitionKeys());
        order = readsPeers(node) ? node.order() : List.of();
        scratch = new ScratchVector(Type.BIGINT, memory);
    }

    /** Returns whether a call of {@code node} depends on groups of peers. Otherwise they are not marked. */
    static boolean readsPeers(PlanNode.Window node) {
        return node.calls().stream()
                .anyMatch(call -> call.function() == WindowCall.Function.RANK
                        || call.function() == WindowCall.Function.DENSE_RANK
                        || call.frame().start().kind() == WindowFrame.Kind.PEERS
                        || call.frame().end().kind() == WindowFrame.Kind.PEERS);
    }

    /** Returns {@code batch}, which follows {@code earlierRows}, with the bits of each row as its last column. */
    Batch markBoundaries(Batch batch, Batch earlierRows) {
        Buffer marks = scratch.prepareValues(batch.rowCount());
        marks.slice(0, (long) Long.BYTES * batch.rowCount()).fill((byte) 0);
        order.forEach(key -> markChanges(key, batch, earlierRows, STARTS_PEERS, marks));
        partitionKeys.forEach(key -> markChanges(key, batch, earlierRows, STARTS_PEERS | STARTS_PARTITION, marks));
        List<Vector> columns = new ArrayList<>(batch.columns());
        columns.add(new Vector(Type.BIGINT, marks, null, null));
        return new Batch(batch.rowCount(), columns);
    }

    /** Returns the last of {@code markedRows} that is in another partition than its predecessor, or -1. */
    static int findLastPartitionStart(Batch markedRows) {
        Vector marks = markedRows.columns().getLast();
        int row = markedRows.rowCount() - 1;
        while (row >= 0 && (marks.getLong(row) & STARTS_PARTITION) == 0) {
            row--;
        }
        return row;
    }

    private void markChanges(SortKey key, Batch batch, Batch earlierRows, long bits, Buffer marks) {
        Vector column = batch.getColumn(key.columnIndex());
        int previousRow = earlierRows.rowCount() - 1;
        if (previousRow >= 0
                && valueOrder.compareKeys(key, earlierRows.getColumn(key.columnIndex()), previousRow, column, 0) != 0) {
            marks.setLong(0, bits);
        }
        if (column.getLayout() == Layout.LONG && column.nulls() == null) {
            markChangedWords(column.values(), batch.rowCount(), bits, marks);
            return;
        }
        boolean hasCodes = column.dictionary() != null && column.nulls() == null;
        for (int row = 1; row < batch.rowCount(); row++) {
            boolean isKnown =
                    marks.getLong(row) == bits || (hasCodes && column.getLong(row - 1) == column.getLong(row));
            if (!isKnown && RowOrder.compareKeys(key, column, row - 1, column, row) != 0) {
                marks.setLong(row, bits);
            }
        }
    }

    private static void markChangedWords(Buffer words, int rowCount, long bits, Buffer marks) {
        for (int row = 1; row < rowCount; row++) {
            long difference = words.getLong(row - 1) ^ words.getLong(row);
            marks.setLong(row, marks.getLong(row) | (bits & (difference | -difference) >> 63));
        }
    }
}
