package dev.zaffre.execution.aggregate;

import dev.zaffre.execution.rows.RowCursor;

/** The storage of a {@link PackedTable}. */
interface PackedGroups {
    /** Returns the number of hashed groups. It may count a row that is not yet grouped as a group. */
    int getGroupCount();

    /** Like {@link #getGroupCount}, but it also counts the groups of an array, which takes a pass over it. */
    int countGroups();

    int countCarriedGroups();

    long countCarries();

    /** See {@link AggregateTable#needsGrowth}. If the result is true, {@link #getGroupCount} is exact. */
    boolean needsGrowth(int addedRowCount);

    /** Returns the bytes that adding {@code addedRowCount} rows has yet to allocate. */
    long getGrowthByteCount(int addedRowCount);

    /** Returns whether {@link #createCursor} may be called. */
    boolean isReadable();

    /**
     * Adds the first {@code rowCount} rows of {@link PackedFormat#getScratchWords}. Or it does a part of other work, which may
     * overwrite those words, and returns false.
     */
    boolean tryAdd(int rowCount);

    RowCursor createCursor();
}
