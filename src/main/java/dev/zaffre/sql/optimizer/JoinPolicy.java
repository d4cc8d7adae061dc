package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.logical.Relation.Scan;
import java.util.Collection;

/**
 * Decides which tables a join probes as a shared image.
 *
 * @param avoidsBroadcasts whether an execution has disproved the estimated image sizes, so that joins should be partitionable
 */
public record JoinPolicy(Estimator estimator, long sharedRowLimit, boolean avoidsBroadcasts) {
    /** The filter of a smaller table is applied to its shared image faster than a private image is built. */
    private static final long MIN_FACT_ROW_COUNT = 500_000;

    /** A table above the shared row limit gets a private image if its filter keeps less than this fraction. */
    private static final double SELECTIVE_FRACTION = 0.25;

    /** Returns whether a join should probe the shared image of the whole table of {@code scan}. */
    public boolean shouldShareImage(Scan scan) {
        return scan.table().lookupKey() == null
                && !ScanScopes.isScope(scan.table().version())
                && (isShareable(scan.table()) || !isSelective(scan));
    }

    /** Like {@link #shouldShareImage(Scan)}, unless each probe would meet many rows of its key that the filter of {@code scan} rejects. */
    public boolean shouldShareImage(Scan scan, Collection<? extends Expression> keys) {
        return shouldShareImage(scan)
                && !(scan.table().rowCount() >= MIN_FACT_ROW_COUNT
                        && isSelective(scan)
                        && estimator.repeatsKeys(scan, keys));
    }

    boolean isShareable(TableSchema table) {
        return table.rowCount() <= sharedRowLimit && !ScanScopes.isScope(table.version());
    }

    private boolean isSelective(Scan scan) {
        return estimator.estimateRowCount(scan)
                <= SELECTIVE_FRACTION * scan.table().rowCount();
    }
}
