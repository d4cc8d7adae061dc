package dev.zaffre.execution.aggregate;

/**
 * The arrays that one call of a {@link GroupTable} works in. The tables of a thread share them, since they would be half of
 * the garbage of a short query.
 */
final class GroupScratch {
    private static final ThreadLocal<GroupScratch> INSTANCE = ThreadLocal.withInitial(() -> new GroupScratch(0));

    final long[] groups;
    final long[] missedGroups;
    final long[] foundGroups;
    final long[] hashes;
    final long[] slotIndexes;
    final int[] entries;
    final int[] missedRows;
    final int[] newRows;
    final int[] foundRows;

    private GroupScratch(int batchSize) {
        groups = new long[batchSize];
        missedGroups = new long[batchSize];
        foundGroups = new long[batchSize];
        hashes = new long[batchSize];
        slotIndexes = new long[batchSize];
        entries = new int[batchSize];
        missedRows = new int[batchSize];
        newRows = new int[batchSize];
        foundRows = new int[batchSize];
    }

    static GroupScratch getForThread(int batchSize) {
        if (INSTANCE.get().groups.length < batchSize) {
            INSTANCE.set(new GroupScratch(batchSize));
        }
        return INSTANCE.get();
    }
}
