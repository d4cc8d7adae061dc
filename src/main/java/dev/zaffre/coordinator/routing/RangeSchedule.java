package dev.zaffre.coordinator.routing;

import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.result.SpoolTarget;
import dev.zaffre.spool.ResultProgress;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of the {@link SortRanges} of a result starts: as soon as its client is about to need it, and otherwise in its turn
 * of the budget that all results share. Not thread-safe.
 */
public final class RangeSchedule implements AutoCloseable {
    /** A range is needed this long before its client would reach it at its average pace. */
    private static final Duration LEAD_TIME = Duration.ofSeconds(10);

    /** The first page says little about the pace. */
    private static final Duration MIN_OBSERVATION_TIME = Duration.ofSeconds(1);

    private final SortRanges ranges;
    private final SpoolTarget target;
    private final BandwidthBudget budget;
    private final QueryOwner owner;
    private final LongSupplier clock;
    private SortRanges.Range range;

    /** When the first range was complete. */
    private @Nullable Long firstEndNanos;

    private BandwidthBudget.@Nullable Request request;

    /** The size that the result was estimated to have after the current range, if the budget has admitted that range. */
    private @Nullable Long chargedByteCount;

    /** Begins the first range. {@code clock} gives System.nanoTime. */
    public RangeSchedule(
            SortRanges ranges, SpoolTarget target, BandwidthBudget budget, QueryOwner owner, LongSupplier clock) {
        this.ranges = ranges;
        this.target = target;
        this.budget = budget;
        this.owner = owner;
        this.clock = clock;
        range = ranges.planNextRange(0, 0);
        target.beginRange(range.isLast());
    }

    /** Returns the range that attempts must produce. */
    public SortRanges.Range getRange() {
        return range;
    }

    /** Moves on from a range that is complete and is not the last. */
    public void beginNextRange() {
        close();
        ResultProgress progress = target.getProgress();
        if (chargedByteCount != null) {
            budget.chargeBytes(progress.byteCount() - chargedByteCount);
            chargedByteCount = null;
        }
        firstEndNanos = firstEndNanos == null ? clock.getAsLong() : firstEndNanos;
        range = ranges.planNextRange(progress.rowCount(), progress.byteCount());
        target.beginRange(range.isLast());
    }

    /** Returns whether the range after {@link #beginNextRange} may start now. Call it periodically until then. */
    public boolean tryStartRange() {
        boolean hasSpace = target.hasSpace();
        ResultProgress progress = target.getProgress();
        long elapsedNanos = firstEndNanos == null ? 0 : clock.getAsLong() - firstEndNanos;
        boolean isNeeded = target.isAwaited() || (hasSpace && isNeededSoon(progress, elapsedNanos));
        if (isNeeded || !hasSpace) {
            close();
            return isNeeded;
        }
        request = request == null ? budget.requestTransfer(owner, range.estimatedByteCount()) : request;
        if (!request.isAdmitted()) {
            return false;
        }
        chargedByteCount = progress.byteCount() + range.estimatedByteCount();
        return true;
    }

    /** Withdraws the request for the budget, or ends the range that it has admitted. */
    @Override
    public void close() {
        if (request != null) {
            request.close();
            request = null;
        }
    }

    /** Returns whether a client that has made its {@code progress} in {@code elapsedNanos} will soon have fetched every row. */
    static boolean isNeededSoon(ResultProgress progress, long elapsedNanos) {
        double rowsPerNanosecond =
                (double) progress.fetchedRowCount() / (double) Math.max(elapsedNanos, MIN_OBSERVATION_TIME.toNanos());
        return (double) (progress.rowCount() - progress.fetchedRowCount())
                <= rowsPerNanosecond * (double) LEAD_TIME.toNanos();
    }
}
