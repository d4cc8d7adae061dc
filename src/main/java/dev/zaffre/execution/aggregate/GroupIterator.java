package dev.zaffre.execution.aggregate;

/** Iterates over the addresses of groups, a batch at a time. */
interface GroupIterator {
    boolean hasNext();

    /** Stores the next 1 to {@code maxCount} addresses in {@code groups}, and returns how many. */
    int next(long[] groups, int maxCount);
}
