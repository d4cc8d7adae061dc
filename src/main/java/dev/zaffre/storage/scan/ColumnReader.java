package dev.zaffre.storage.scan;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;

/** One column of one split. Results are valid until {@code scratch} is reused. */
interface ColumnReader {
    /** Returns {@code count} rows from {@code firstRow} on. */
    Vector readRange(int firstRow, int count, ScratchVector scratch);

    /** Returns the first {@code count} of {@code rows}, which ascend. */
    Vector readRows(int[] rows, int count, ScratchVector scratch);
}
