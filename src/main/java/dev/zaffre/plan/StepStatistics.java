package dev.zaffre.plan;

import static dev.zaffre.common.Units.formatSize;

import dev.zaffre.transport.codec.Ignorable;
import java.util.Locale;

/**
 * What the operators of one step have done, summed over its tasks. Only EXPLAIN ANALYZE measures more than the tasks and
 * the rows.
 *
 * @param byteCount the size of the emitted rows: in memory, or encoded for the output of a fragment
 * @param runNanos the time in the operators' own methods
 * @param waitNanos the time from when an operator had to wait until its task ran it again
 * @param peakMemoryBytes the most memory that one of the operators held
 * @param removedRowCount the rows that a runtime filter has removed inside a scan
 */
public record StepStatistics(
        long taskCount,
        long rowCount,
        long byteCount,
        long runNanos,
        long waitNanos,
        long peakMemoryBytes,
        @Ignorable long removedRowCount) {
    /** Returns the statistics of a runtime filter that is a part of a scan's operator. */
    public static StepStatistics ofRemovedRows(long removedRowCount) {
        return new StepStatistics(0, 0, 0, 0, 0, 0, removedRowCount);
    }

    public StepStatistics merge(StepStatistics other) {
        return new StepStatistics(
                taskCount + other.taskCount,
                rowCount + other.rowCount,
                byteCount + other.byteCount,
                runNanos + other.runNanos,
                waitNanos + other.waitNanos,
                Math.max(peakMemoryBytes, other.peakMemoryBytes),
                removedRowCount + other.removedRowCount);
    }

    String formatText() {
        String removedRows = "removed_rows=" + removedRowCount;
        if (taskCount == 0) {
            return removedRows;
        }
        return String.format(
                        Locale.ROOT,
                        "rows=%d bytes=%s time=%.2fms wait=%.2fms peak_memory=%s tasks=%d",
                        rowCount,
                        formatSize(byteCount),
                        runNanos / 1e6,
                        waitNanos / 1e6,
                        formatSize(peakMemoryBytes),
                        taskCount)
                + (removedRowCount == 0 ? "" : " " + removedRows);
    }
}
