package dev.zaffre.execution.aggregate;

/**
 * The arrays that one call of an {@link AggregateTable} works in. The tables of a thread share them, since they would be half of
 * the garbage of a short query.
 */
final class GroupScratch {
    private static final int MIN_BATCH_SIZE = 4096;
    private static final ThreadLocal<GroupScratch> INSTANCE =
            ThreadLocal.withInitial(() -> new GroupScratch(MIN_BATCH_SIZE));

    final long[] groups;
    final long[] missedGroups;
    final long[] foundGroups;
    final long[] hashes;
    final long[] slotIndexes;
    final int[] entries;
    final int[] missedRows;
    final int[] newRows;
    final int[] foundRows;
    final int[] nonNullRows;
    final long[] nonNullGroups;

    private long[][] words = {};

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
        nonNullRows = new int[batchSize];
        nonNullGroups = new long[batchSize];
    }

    /** Returns at least {@code wordCount} arrays for the words of a {@link PackedFormat}. */
    long[][] getWords(int wordCount) {
        if (words.length < wordCount) {
            words = new long[wordCount][groups.length];
        }
        return words;
    }

    static GroupScratch getForThread(int batchSize) {
        if (INSTANCE.get().groups.length < batchSize) {
            INSTANCE.set(new GroupScratch(Integer.highestOneBit(2 * batchSize - 1)));
        }
        return INSTANCE.get();
    }
}
