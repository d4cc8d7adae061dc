package dev.zaffre.sql.optimizer;

import com.google.common.collect.Lists;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import java.util.Comparator;
import java.util.List;

/** Decides which tables a join probes as a shared image, and how large an image may be. */
public record JoinPolicy(Catalog catalog, Estimator estimator, Limits limits) {
    /** The filter of a smaller table is applied to its shared image faster than a private image is built. */
    public static final long MIN_LARGE_ROW_COUNT = 500_000;

    /** A table above the shared row limit gets a private image if its filter keeps less than this fraction. */
    private static final double SELECTIVE_FRACTION = 0.25;

    /** The index alone of a larger table takes over 1.5 GB on every worker. */
    private static final long MAX_REUSED_ROW_COUNT = 128_000_000;

    /** One worker builds an image, and every worker stores it. Only a table within the shared row limit may have a larger one. */
    public static final long MAX_BROADCAST_BYTES = 3_000_000_000L;

    /**
     * The values of the planner's settings.
     *
     * @param avoidsBroadcasts whether an execution has disproved the estimated image sizes, so that every join that may have a large
     *     build side is partitioned
     */
    public record Limits(
            long sharedRowLimit, int partitionedJoinRowCount, long maxImageSize, boolean avoidsBroadcasts) {
        public Limits avoidBroadcasts() {
            return new Limits(sharedRowLimit, partitionedJoinRowCount, maxImageSize, true);
        }
    }

    /** The kinds of image of a build side. */
    public enum Image {
        /** The shared image of a table, which serves enough queries that its cost does not count. */
        REUSED,
        /** The shared image of a table, whose cost this query bears. */
        NEW,
        /** The rows of a subquery, or the few that pass the filter of a table. */
        PRIVATE,
        /**
         * Most rows of a large table that no larger one probes, as in a self-join. The join is partitioned if it has a key. No worker
         * keeps this image, which each commit of the table would rebuild.
         */
        FACT_TABLE;

        public boolean isShared() {
            return this == REUSED || this == NEW;
        }
    }

    public boolean avoidsBroadcasts() {
        return limits.avoidsBroadcasts();
    }

    /** Returns whether a join that broadcasts {@code scan} should probe the shared image of its whole table. */
    public boolean shouldShareImage(Scan scan) {
        return scan.table().lookupKey() == null
                && !ScanScopes.isScope(scan.table().version())
                && !isLargeWriteTarget(scan)
                && (isShareable(scan.table()) || !isSelective(scan));
    }

    /** The write replaces the version whose row ids it reads, so no other statement would use an image of them. */
    private static boolean isLargeWriteTarget(Scan scan) {
        return scan.table().rowCount() >= MIN_LARGE_ROW_COUNT
                && scan.columns().values().stream()
                        .anyMatch(column -> column.name().equals(RowIds.ROW_INDEX.name()));
    }

    /** Like {@link #shouldShareImage(Scan)}, unless each probe would meet many rows of its key that the filter of {@code scan} rejects. */
    boolean shouldShareImage(Scan scan, List<Expression> keys) {
        return shouldShareImage(scan)
                && !(scan.table().rowCount() >= MIN_LARGE_ROW_COUNT
                        && isSelective(scan)
                        && estimator.repeatsKeys(scan, keys));
    }

    /** Returns the image that {@code join} probes if it is not partitioned. */
    public Image chooseImage(Join join) {
        return join.right() instanceof Scan scan
                ? chooseImage(scan, JoinKey.list(join), countRepresentedRows(join.left()))
                : Image.PRIVATE;
    }

    /** {@code probeTableRowCount} is that of the largest table on the probe side. */
    Image chooseImage(Scan scan, List<JoinKey> keys, double probeTableRowCount) {
        List<Expression> buildKeys = Lists.transform(keys, JoinKey::right);
        if (keys.stream().anyMatch(key -> key.nullSafe() || !(key.right() instanceof ColumnReference))
                || !shouldShareImage(scan, buildKeys)) {
            return Image.PRIVATE;
        }
        TableSchema table = scan.table();
        double rowCount = (double) table.rowCount();
        if (rowCount >= MIN_LARGE_ROW_COUNT
                && (rowCount == probeTableRowCount
                        || (rowCount > probeTableRowCount && estimator.repeatsKeys(scan, buildKeys)))) {
            return isSelective(scan) ? Image.PRIVATE : Image.FACT_TABLE;
        }
        return table.rowCount() <= MAX_REUSED_ROW_COUNT && isRecurring(table) ? Image.REUSED : Image.NEW;
    }

    /** Returns the most bytes that the image of a subquery may have. */
    long getMaxImageSize() {
        return Math.min(limits.maxImageSize(), MAX_BROADCAST_BYTES);
    }

    /** Returns the most bytes that a shared image of {@code table} may have. */
    public long getMaxImageSize(TableSchema table) {
        return table.rowCount() <= limits.sharedRowLimit() ? limits.maxImageSize() : getMaxImageSize();
    }

    /** Returns whether {@code rowCount} rows with a key and one more value fit in {@code maxImageSize} bytes. */
    static boolean fitsImage(double rowCount, long maxImageSize) {
        return rowCount * (ImageSpec.INDEX_BYTES_PER_ROW + 2 * Long.BYTES) <= maxImageSize;
    }

    /** Returns whether {@code table} is broadcast whole, however selective the filter of a query is. */
    boolean isShareable(TableSchema table) {
        return table.rowCount() <= limits.sharedRowLimit()
                && !ScanScopes.isScope(table.version())
                && isRecurring(table);
    }

    /** Returns the rows that an image of {@code relation} would hold. A table's filter does not shrink its shared image; a lookup table gives -1. */
    double measureInput(Relation relation) {
        return switch (relation) {
            case Scan scan ->
                JoinOrderer.isLookup(scan) ? -1 : (double) scan.table().rowCount();
            // It cannot be a build side.
            case Relation.RecursiveReference _ -> Double.POSITIVE_INFINITY;
            case Barrier barrier -> measureInput(barrier.input());
            case Filter filter -> measureInput(filter.input());
            case Extend extend -> measureInput(extend.input());
            case Join join ->
                Math.max(measureInput(join.left()), join.kind().emitsRightColumns() ? measureInput(join.right()) : -1);
            default -> estimator.estimateRowCount(relation);
        };
    }

    /** Returns the rows of the largest table for which {@code relation} stands. */
    static double countRepresentedRows(Relation relation) {
        return readsScope(relation) ? Estimator.MAX_ROW_COUNT : Estimator.countLargestTable(relation);
    }

    /** The states of a view and its uncovered rows stand for a larger table, and have no shared image. */
    static boolean readsScope(Relation relation) {
        return Relations.containsNode(
                relation,
                node -> node instanceof Scan scan
                        && ScanScopes.isScope(scan.table().version()));
    }

    /** Returns whether a large table already has an image by {@code keys}, in which they are unique. */
    boolean hasUniqueImage(Scan scan, List<JoinKey> keys) {
        List<String> names = keys.stream()
                .map(key -> (ColumnReference) key.right())
                .distinct()
                .sorted(Comparator.comparingInt(ColumnReference::index))
                .map(column -> scan.describeColumn(column).name())
                .toList();
        return scan.table().rowCount() >= MIN_LARGE_ROW_COUNT
                && !catalog.isUnverifiedKey(scan.table(), names)
                && catalog.isUniqueKey(scan.table(), names);
    }

    private boolean isRecurring(TableSchema table) {
        return table.rowCount() < MIN_LARGE_ROW_COUNT || catalog.isRecurringJoinInput(table);
    }

    private boolean isSelective(Scan scan) {
        return estimator.estimateRowCount(scan)
                <= SELECTIVE_FRACTION * scan.table().rowCount();
    }
}
