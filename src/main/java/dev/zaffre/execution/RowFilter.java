package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;

/** One task's test of keys, which removes only rows that a later join would drop. */
public interface RowFilter {
    /** Returns whether the next batch is worth testing. If not, the caller keeps all its rows. */
    boolean shouldTestBatch();

    /** Stores the indexes of the rows of {@code keys} that pass in {@link #getRows}, ascending, and returns their number. */
    int selectRows(Batch keys);

    int[] getRows();

    /**
     * Returns whether it removes all of {@code rowCount} rows whose only key is NULL, or an integer from {@code minimum} to {@code
     * maximum}.
     */
    boolean removesRange(long minimum, long maximum, int rowCount);
}
