package dev.zaffre.execution.aggregate;

/**
 * Decides whether a partial aggregation is effective. When a table is about to outgrow the cache, the share of recent rows that
 * hit an existing group tells whether to let it grow, to flush it, or to stop grouping for a while.
 */
final class ReductionPolicy {
    private static final int CACHED_GROUP_COUNT = 24 << 10;
    private static final double MIN_GROWTH_HIT_RATE = 0.3;
    private static final double MIN_GROUPING_HIT_RATE = 0.1;
    /** The rows that pass through before grouping is tried again, for each group that was not worth it. */
    private static final int PASS_THROUGH_FACTOR = 16;

    private long totalRowCount;
    private long windowStartRowCount;
    private int windowStartGroupCount;
    private long passThroughEndRowCount;

    void addRows(int rowCount) {
        totalRowCount += rowCount;
    }

    boolean shouldPassThrough() {
        return totalRowCount < passThroughEndRowCount;
    }

    /** Starts to observe an empty table. */
    void startTable() {
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = 0;
    }

    /** Returns whether the table may grow its index. If not, the caller flushes it. */
    boolean decideGrowth(int groupCount) {
        long windowRowCount = Math.max(1, totalRowCount - windowStartRowCount);
        double hitRate = 1 - (double) (groupCount - windowStartGroupCount) / windowRowCount;
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = groupCount;
        // Uniform keys have about groupCount / hitRate values. Assume that as many rows follow as have been seen.
        boolean expectsRepeats = groupCount < hitRate * totalRowCount;
        if (groupCount < CACHED_GROUP_COUNT || hitRate >= MIN_GROWTH_HIT_RATE || expectsRepeats) {
            return true;
        }
        if (hitRate < MIN_GROUPING_HIT_RATE) {
            passThroughEndRowCount = totalRowCount + (long) PASS_THROUGH_FACTOR * groupCount;
        }
        return false;
    }
}
