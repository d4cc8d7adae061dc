package dev.zaffre.execution.rows;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import java.util.List;

/** Reads rows that an operator holds in memory. */
public interface RowCursor {
    /** The size that a batch of several rows should not exceed. A merge holds a few such batches of each run. */
    int MAX_BYTE_COUNT = Batch.MAX_BYTE_COUNT / 2;

    boolean hasRemaining();

    /** Copies the next 1 to {@code maxRowCount} rows into {@code columns}. The batch does not refer to the rows. */
    Batch read(List<ScratchVector> columns, int maxRowCount);
}
