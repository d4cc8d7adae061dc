package dev.zaffre.bench.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.math.LongMath;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.data.LiveState;
import dev.zaffre.bench.data.RowRange;
import dev.zaffre.bench.workload.ChangeKind;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The changes that a run of the live mix has sent. Times are epoch milliseconds.
 *
 * @param endMs the log does not describe the tables after this time
 */
public record ChangeLog(LivePlan plan, List<Change> changes, long endMs) {
    /**
     * One statement. The indexes of a serial kind count from 0.
     *
     * @param count the consecutive batches of an ingestion, and otherwise 1
     * @param confirmedMs {@link #UNCONFIRMED} after an error, when the change may or may not take effect
     */
    public record Change(ChangeKind kind, int index, int count, long sentMs, long confirmedMs) {
        public static final long UNCONFIRMED = Long.MAX_VALUE;
    }

    /** Returns the state with the changes that pass {@code isIncluded}, which must be the first ones of each serial kind. */
    public LiveState createState(DatasetSpec spec, Predicate<Change> isIncluded) {
        ListMultimap<ChangeKind, Change> included =
                Multimaps.index(changes.stream().filter(isIncluded).toList(), Change::kind);
        return new LiveState(
                plan,
                included.get(ChangeKind.PRODUCT).size(),
                included.get(ChangeKind.CORRECTION).size(),
                included.get(ChangeKind.ERASURE).size(),
                included.get(ChangeKind.INGESTION).stream()
                        .map(change -> getIngestedRows(spec, change))
                        .toList());
    }

    /** Returns this log for a client whose clock differs by up to {@code skew}. */
    public ChangeLog widenIntervals(Duration skew) {
        long skewMs = skew.toMillis();
        List<Change> widened = changes.stream()
                .map(change -> new Change(
                        change.kind(),
                        change.index(),
                        change.count(),
                        change.sentMs() - skewMs,
                        LongMath.saturatedAdd(change.confirmedMs(), skewMs)))
                .toList();
        return new ChangeLog(plan, widened, endMs - skewMs);
    }

    RowRange getIngestedRows(DatasetSpec spec, Change change) {
        return plan.getBatchRows(spec, change.index(), change.count());
    }
}
