package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Gathers some rows of the columns that expressions reference, so that every kernel runs over consecutive rows and
 * never sees the others.
 */
final class RowSubset {
    private final int[] columnIndexes;
    private final MemoryContext memory;
    private final List<ScratchVector> gatheredColumns = new ArrayList<>();

    RowSubset(List<Expression> expressions, MemoryContext memory) {
        BitSet referencedColumns = new BitSet();
        expressions.forEach(expression -> referencedColumns.or(Expressions.findColumns(expression)));
        this.columnIndexes = referencedColumns.stream().toArray();
        this.memory = memory;
    }

    /** Returns a batch of {@code count} ascending {@code rows}, which are not read if that is the whole batch. */
    Batch gather(Batch batch, int[] rows, int count) {
        if (count == batch.rowCount()) {
            return batch;
        }
        List<Vector> columns = new ArrayList<>(batch.columns());
        for (int index = 0; index < columnIndexes.length; index++) {
            Vector column = batch.getColumn(columnIndexes[index]);
            if (index == gatheredColumns.size()) {
                gatheredColumns.add(new ScratchVector(column.type(), memory));
            }
            columns.set(columnIndexes[index], gatheredColumns.get(index).gather(column, rows, count));
        }
        return new Batch(count, columns, batch.sourceId());
    }
}
