package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression.Literal;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Computes constant rows on demand, because they may be too many for the heap. The rows come in groups, such as the columns of one
 * table, which are selected by the values that all their rows share.
 */
public interface RowGenerator {
    int getGroupCount();

    /** Returns whether the rows of each group have one value in the column. */
    boolean isGroupColumn(int columnIndex);

    Literal getGroupValue(int groupIndex, int columnIndex);

    long estimateRowCount(int groupIndex);

    /** Returns each row as a function of the column's index. Every call gives the same rows. */
    Stream<IntFunction<Literal>> streamRows(int groupIndex);
}
