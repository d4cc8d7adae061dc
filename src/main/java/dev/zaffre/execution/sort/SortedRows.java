package dev.zaffre.execution.sort;

import dev.zaffre.execution.rows.RowCursor;

/** Buffered rows that can be read once they are sorted. */
interface SortedRows extends RowCursor {
    /** Does a part of the sort, and returns whether the rows can be read. */
    boolean advance();
}
