package dev.zaffre.dispatch.layout;

import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;

/**
 * The numbers of tasks and streams that the estimated rows of one shuffle are worth; journal/wide-shuffles.md.
 *
 * @param output that of the producers
 * @param consumer the PARTITIONED fragment
 */
record ShuffleSize(LayoutSpec.Limits limits, Output output, int producerTaskCount, Fragment consumer) {
    /** Up to this many streams of a task cost little, however few rows they have. */
    static final int CHEAP_STREAM_COUNT = 64;

    /** Each further stream needs this fraction of the rows of a task, so that messages follow the rows and not the pairs of tasks. */
    private static final int STREAMS_PER_USEFUL_TASK = 100;

    /** The root reads sorted ranges one after the other, and waits a round trip for each. So many ranges must be larger. */
    private static final int RANGE_SIZE_FACTOR = 4;

    /** Returns the rows that the producers send. Each producer of a partial aggregation may emit every group. */
    long estimateRowCount() {
        return estimateRowCount(producerTaskCount);
    }

    /** Returns the rows that {@code taskCount} tasks send after they have combined them. */
    long estimateRowCount(int taskCount) {
        long rowCount = consumer.estimatedInputRowCount();
        return output instanceof Output.Hash hash
                ? (long) Math.min((double) hash.uncombinedRowCount(), (double) rowCount * taskCount)
                : rowCount;
    }

    boolean hasCombiner() {
        return output instanceof Output.Hash hash && hash.combiner() != null;
    }

    int countUsefulTasks(long rowCount, int maxCount) {
        return Math.clamp(rowCount / limits.rowsPerTask(), 1, Math.max(1, maxCount));
    }

    int computeMaxReducerCount() {
        if (!limits.sizesByCores()) {
            return limits.maxPartitionCount();
        }
        return output instanceof Output.Range
                ? Math.max(
                        CHEAP_STREAM_COUNT, countUsefulTasks(estimateRowCount() / RANGE_SIZE_FACTOR, Integer.MAX_VALUE))
                : Integer.MAX_VALUE;
    }

    /** Returns the most streams of one producer task that its rows justify. */
    int countUsefulStreams() {
        return Math.clamp(
                countStreams(estimateRowCount() / producerTaskCount, limits), CHEAP_STREAM_COUNT, Integer.MAX_VALUE);
    }

    /** Returns how many streams {@code rowCount} rows fill. */
    static long countStreams(long rowCount, LayoutSpec.Limits limits) {
        return rowCount / Math.max(1, limits.rowsPerTask() / STREAMS_PER_USEFUL_TASK);
    }

    /** Returns whether a producer task may collect a frame for each of {@code reducerCount} tasks. */
    boolean canPartitionAtOnce(int reducerCount) {
        return !limits.sizesByCores() || reducerCount <= Math.min(limits.maxStreamCount(), countUsefulStreams());
    }
}
