package dev.zaffre.table.write;

/**
 * Estimates the completed fraction of a write from the rows of its passes. Work that is found later shares the remaining fraction, so
 * the estimate never falls. Thread-safe.
 */
final class ProgressMeter {
    private long rowCount;
    private long completedRowCount;

    /** The part of {@link #rowCount} that {@link #addReservedRows} has yet to announce. */
    private long reservedRowCount;

    private double fraction;

    /** Counts rows that a later call of {@link #addReservedRows} is expected to add. */
    synchronized void reserveRows(long count) {
        reservedRowCount += count;
        rowCount += count;
    }

    synchronized void addPendingRows(long count) {
        rowCount += count;
    }

    /** Like {@link #addPendingRows}, for rows that may have been reserved. */
    synchronized void addReservedRows(long count) {
        long knownCount = Math.min(count, reservedRowCount);
        reservedRowCount -= knownCount;
        rowCount += count - knownCount;
    }

    /** A negative {@code count} takes rows back, which must be processed again. */
    synchronized void addCompletedRows(long count) {
        if (count > 0) {
            fraction += (1 - fraction) * (double) count / (double) Math.max(count, rowCount - completedRowCount);
        }
        completedRowCount += count;
    }

    synchronized WriteProgress getProgress() {
        return new WriteProgress(completedRowCount, rowCount, fraction);
    }
}
