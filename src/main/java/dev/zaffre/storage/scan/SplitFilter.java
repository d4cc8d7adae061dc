package dev.zaffre.storage.scan;

/** Removes rows from the mask of a split. It belongs to one task. */
interface SplitFilter {
    /** Takes one step, and returns whether the whole split is filtered. */
    boolean filterRows(SplitLoad load);
}
