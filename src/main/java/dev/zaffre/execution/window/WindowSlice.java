package dev.zaffre.execution.window;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.Expression.ColumnReference;
import org.jspecify.annotations.Nullable;

/**
 * The {@code count} rows from {@code firstRow} on for which functions are evaluated. The slices of one {@code rows}, which
 * holds whole partitions, are consecutive and start at 0.
 */
record WindowSlice(Batch rows, int firstRow, int count, RowRanges partitions, RowRanges peers, SpillableMemory memory) {
    Vector getColumn(@Nullable ColumnReference column) {
        return rows.getColumn(requireNonNull(column).index());
    }
}
