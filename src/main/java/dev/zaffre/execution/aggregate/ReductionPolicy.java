package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;

/**
 * Decides whether a partial aggregation is effective. When a table is about to outgrow the cache, the share of recent rows that
 * hit an existing group tells whether to let it grow, to flush it, or to stop grouping for a while.
 */
final class ReductionPolicy {
    private static final int CACHED_GROUP_COUNT = 24 << 10;

    /** Up to this size, a table costs less than exchanging the rows that it saves at {@link #MIN_MEDIUM_HIT_RATE}. */
    private static final int MEDIUM_GROUP_COUNT = 384 << 10;

    private static final double MIN_MEDIUM_HIT_RATE = 0.2;
    private static final double MIN_GROWTH_HIT_RATE = 0.3;
    private static final double MIN_GROUPING_HIT_RATE = 0.1;
    private static final double MIN_HIT_RATE_RISE = 1.5;
    /** The rows that pass through before grouping is tried again, for each group that was not worth it. */
    private static final int PASS_THROUGH_FACTOR = 16;

    private static final int ASCENDING_SAMPLE_STRIDE = 64;

    private final int minGroupCount;
    private long totalRowCount;
    private long windowStartRowCount;
    private int windowStartGroupCount;
    private double previousHitRate;
    private long passThroughEndRowCount;

    /** Whether the table has one integer key that has risen from batch to batch, so that its groups are unlikely to recur. */
    private boolean isAscending;

    private long lastKey;

    /**
     * An aggregation that {@code combinesStreams} sees each key once in each stream, so its hit rate says nothing until
     * several streams have arrived.
     */
    ReductionPolicy(boolean combinesStreams) {
        minGroupCount = combinesStreams ? MEDIUM_GROUP_COUNT : CACHED_GROUP_COUNT;
    }

    void addRows(Batch keys) {
        totalRowCount += keys.rowCount();
        isAscending &= keys.columns().size() == 1 && keys.getColumn(0).getLayout() == Layout.LONG;
        for (int row = 0; isAscending && row < keys.rowCount(); row += ASCENDING_SAMPLE_STRIDE) {
            isAscending = lastKey <= keys.getColumn(0).getLong(row);
            lastKey = keys.getColumn(0).getLong(row);
        }
    }

    boolean shouldPassThrough() {
        return totalRowCount < passThroughEndRowCount;
    }

    /** Starts to observe an empty table. */
    void startTable() {
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = 0;
        isAscending = true;
        lastKey = Long.MIN_VALUE;
    }

    /** Returns whether the table may grow its index. If not, the caller flushes it. */
    boolean decideGrowth(int groupCount) {
        long windowRowCount = Math.max(1, totalRowCount - windowStartRowCount);
        double hitRate = 1 - (double) (groupCount - windowStartGroupCount) / windowRowCount;
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = groupCount;
        // Uniform keys have about groupCount / hitRate values. Assume that as many rows follow as have been seen.
        // Their hit rate doubles with the table, whereas that of a few busy keys among rare ones hardly rises.
        boolean expectsRepeats = groupCount < hitRate * totalRowCount && hitRate >= MIN_HIT_RATE_RISE * previousHitRate;
        previousHitRate = hitRate;
        double minHitRate = groupCount < MEDIUM_GROUP_COUNT ? MIN_MEDIUM_HIT_RATE : MIN_GROWTH_HIT_RATE;
        if (groupCount < minGroupCount || ((hitRate >= minHitRate || expectsRepeats) && !isAscending)) {
            return true;
        }
        if (hitRate < MIN_GROUPING_HIT_RATE) {
            passThroughEndRowCount = totalRowCount + (long) PASS_THROUGH_FACTOR * groupCount;
        }
        return false;
    }
}
