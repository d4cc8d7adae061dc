package dev.zaffre.lookup.table;

/**
 * The low four bits of a packed row. A row of zeros is EMPTY, and all its columns are NULL. A PENDING row has no
 * columns: its first word refers to the row that a lookup in flight will deliver.
 */
public final class RowHeader {
    public static final int EMPTY = 0;
    public static final int PENDING = 1;
    public static final int ABSENT = 2;
    public static final int FOUND = 3;
    /** Set when a cached row is read, and cleared by eviction. */
    public static final int REFERENCED = 4;

    /** A PENDING entry without a group, which therefore counts as a miss. */
    public static final int INVALIDATED = PENDING;

    public static final int MAX_PENDING_ROW_COUNT = 1 << 16;

    static final int HAS_HEAP_STRINGS = 8;
    static final int BIT_COUNT = 4;

    private static final int STATE_MASK = 3;
    private static final int GROUP_SHIFT = BIT_COUNT + 16;

    private RowHeader() {}

    public static int getState(long header) {
        return (int) header & STATE_MASK;
    }

    /** Returns whether the row is ABSENT or FOUND. */
    public static boolean isResolved(long header) {
        return (header & ABSENT) != 0;
    }

    /** Returns 1 for a FOUND row, and otherwise 0: FOUND is the only state whose successor carries into the third bit. */
    static int countFound(long header) {
        return (getState(header) + 1) >> 2;
    }

    public static long createPending(long groupId, int keyIndex) {
        return (groupId << GROUP_SHIFT) | ((long) keyIndex << BIT_COUNT) | REFERENCED | PENDING;
    }

    public static long getGroupId(long pendingHeader) {
        return pendingHeader >>> GROUP_SHIFT;
    }

    public static int getKeyIndex(long pendingHeader) {
        return (int) (pendingHeader >>> BIT_COUNT) & (MAX_PENDING_ROW_COUNT - 1);
    }
}
