package dev.zaffre.table.write;

import java.util.IdentityHashMap;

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

    /** By the identity of a running plan: the rows that it has in effect completed. */
    private final IdentityHashMap<Object, Long> rowCountsByPlan = new IdentityHashMap<>();

    private double reportedFraction;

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
        fraction = computeFraction(count);
        completedRowCount += count;
    }

    /** Counts the rows of {@link #updatePlan} toward the fraction, until {@link #endPlan}. */
    synchronized void beginPlan(Object plan) {
        rowCountsByPlan.put(plan, 0L);
    }

    synchronized void updatePlan(Object plan, long count) {
        rowCountsByPlan.replace(plan, count);
    }

    synchronized void endPlan(Object plan) {
        rowCountsByPlan.remove(plan);
    }

    synchronized WriteProgress getProgress() {
        long runningCount =
                rowCountsByPlan.values().stream().mapToLong(Long::longValue).sum();
        reportedFraction = Math.max(reportedFraction, computeFraction(runningCount));
        return new WriteProgress(completedRowCount, rowCount, reportedFraction);
    }

    /** Returns the fraction after {@code count} more rows. */
    private double computeFraction(long count) {
        return count <= 0
                ? fraction
                : fraction + (1 - fraction) * (double) count / (double) Math.max(count, rowCount - completedRowCount);
    }
}
