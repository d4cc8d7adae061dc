package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import java.util.stream.IntStream;

/**
 * Decides whether a partial aggregation is effective. When a table is about to outgrow the cache, the share of recent rows that
 * hit an existing group tells whether to let it grow, to flush it, or to stop grouping for a while.
 */
final class ReductionPolicy {
    private static final int CACHED_GROUP_COUNT = 24 << 10;

    /** Up to this size, a table costs less than exchanging the rows that it saves at {@link #MIN_MEDIUM_HIT_RATE}. */
    private static final int MEDIUM_GROUP_COUNT = 384 << 10;

    private static final double MIN_MEDIUM_HIT_RATE = 0.2;
    /** A {@link PackedTable} of any size costs about this fraction of exchanging a row. */
    private static final double MIN_PACKED_HIT_RATE = 0.1;

    private static final double MIN_GROWTH_HIT_RATE = 0.3;
    private static final double MIN_GROUPING_HIT_RATE = 0.1;
    private static final double MIN_HIT_RATE_RISE = 1.5;
    /** The rows that pass through before grouping is tried again, for each group that was not worth it. */
    private static final int PASS_THROUGH_FACTOR = 16;

    private static final int ESTIMATE_ERROR_FACTOR = 2;
    private static final int MIN_ASCENDING_ROW_COUNT = 64;

    private final boolean combinesStreams;
    private final long expectedGroupCount;
    private final long minGroupCount;
    private boolean isTablePacked;
    private long totalRowCount;
    private long windowStartRowCount;
    private int windowStartGroupCount;
    private double previousHitRate;
    private long passThroughEndRowCount;

    /**
     * An aggregation that {@code combinesStreams} sees each key once in each stream, perhaps in order, so its hit rate says
     * nothing until several streams have arrived. A table always grows to {@code expectedGroupCount} groups, and somewhat beyond.
     */
    ReductionPolicy(boolean combinesStreams, long expectedGroupCount) {
        this.expectedGroupCount = expectedGroupCount;
        minGroupCount = Math.max(
                ESTIMATE_ERROR_FACTOR * expectedGroupCount, combinesStreams ? MEDIUM_GROUP_COUNT : CACHED_GROUP_COUNT);
        this.combinesStreams = combinesStreams;
    }

    long getExpectedGroupCount() {
        return expectedGroupCount;
    }

    void addRows(int rowCount) {
        totalRowCount += rowCount;
    }

    boolean shouldPassThrough() {
        return totalRowCount < passThroughEndRowCount;
    }

    /** Starts to observe an empty table. */
    void startTable(boolean isPacked) {
        isTablePacked = isPacked;
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = 0;
    }

    /** Returns whether the table may grow its index. If not, the caller flushes it. */
    boolean decideGrowth(int groupCount, Batch nextKeys) {
        long windowRowCount = Math.max(1, totalRowCount - windowStartRowCount);
        double hitRate = 1 - (double) (groupCount - windowStartGroupCount) / windowRowCount;
        windowStartRowCount = totalRowCount;
        windowStartGroupCount = groupCount;
        // Uniform keys have about groupCount / hitRate values. Assume that as many rows follow as have been seen.
        // Their hit rate doubles with the table, whereas that of a few busy keys among rare ones hardly rises.
        boolean expectsRepeats = groupCount < hitRate * totalRowCount && hitRate >= MIN_HIT_RATE_RISE * previousHitRate;
        previousHitRate = hitRate;
        double minHitRate = isTablePacked
                ? MIN_PACKED_HIT_RATE
                : groupCount < MEDIUM_GROUP_COUNT ? MIN_MEDIUM_HIT_RATE : MIN_GROWTH_HIT_RATE;
        if (groupCount < minGroupCount
                || ((hitRate >= minHitRate || expectsRepeats) && (combinesStreams || !isAscending(nextKeys)))) {
            return true;
        }
        if (hitRate < MIN_GROUPING_HIT_RATE) {
            passThroughEndRowCount = totalRowCount + (long) PASS_THROUGH_FACTOR * groupCount;
        }
        return false;
    }

    /** Returns whether there is one integer key and it only rises, so that the groups in the table are unlikely to recur. */
    private static boolean isAscending(Batch keys) {
        Vector key = keys.getColumn(0);
        int lastRow = keys.rowCount() - 1;
        if (keys.columns().size() > 1 || key.getLayout() != Layout.LONG || lastRow < MIN_ASCENDING_ROW_COUNT) {
            return false;
        }
        return IntStream.range(0, lastRow).allMatch(row -> key.getLong(row) <= key.getLong(row + 1));
    }
}
