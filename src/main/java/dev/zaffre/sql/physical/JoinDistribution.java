package dev.zaffre.sql.physical;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.optimizer.CostModel;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.FilterCosts;
import dev.zaffre.sql.optimizer.JoinPolicy;
import java.util.List;
import java.util.Set;

/**
 * Chooses between broadcasting the build side of a join and partitioning both sides. Costs are elapsed times, in units of the
 * time in which one worker exchanges a row.
 *
 * @param buildColumns the columns that the join reads from its right side
 */
record JoinDistribution(Fragmenter fragmenter, Join join, List<ColumnReference> buildColumns) {
    private static final Set<JoinKind> PARTITIONABLE_KINDS = Set.of(
            JoinKind.INNER, JoinKind.LEFT, JoinKind.RIGHT, JoinKind.FULL, JoinKind.SEMI, JoinKind.ANTI, JoinKind.MARK);

    private static final double MAX_ROWS_PER_KEY = 1_000;

    /** Partitioning makes a streamed result deferred, so it must save this much more. */
    private static final int STREAMED_ROW_COUNT_FACTOR = 50;

    /** The size of an image may differ from its estimate by this factor. */
    private static final int MAX_SIZE_ERROR_FACTOR = 4;

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Each column of an image is a file, which every worker downloads and maps. */
    private static final int MAX_IMAGE_COLUMN_COUNT = 200;

    /** Exchanging this many probe rows takes longer than distributing an image with more columns. */
    private static final double MIN_WIDE_IMAGE_PROBE_ROW_COUNT = 10_000_000;

    boolean shouldPartition() {
        if (!PARTITIONABLE_KINDS.contains(join.kind())
                || JoinKey.list(join).isEmpty()
                || Relations.hasRecursiveReference(join.left())) {
            return false;
        }
        if (repeatsLeftTooOften(join)
                || (buildColumns.size() > MAX_IMAGE_COLUMN_COUNT
                        && fragmenter.estimator.estimateRowCount(join.left()) < MIN_WIDE_IMAGE_PROBE_ROW_COUNT)) {
            return true;
        }
        JoinPolicy policy = fragmenter.context.joinPolicy();
        JoinPolicy.Image image = policy.chooseImage(join);
        if (image.isShared()) {
            Scan scan = (Scan) join.right();
            return isTooLarge(scan, policy)
                    || (image == JoinPolicy.Image.NEW
                            && isPartitioningFaster((double) scan.table().rowCount()));
        }
        if (image == JoinPolicy.Image.FACT_TABLE) {
            return true;
        }
        if (policy.avoidsBroadcasts()) {
            return Relations.containsNode(join.right(), this::mayHaveManyRows);
        }
        // The hard limit does not count on runtime filters, which pass every row if their keys prove too many.
        return estimateImageSize(fragmenter.estimator.estimateRowCount(join.right()), buildColumns)
                        > JoinPolicy.MAX_BROADCAST_BYTES
                || estimateImageSize(estimateBuildRowCount(), buildColumns)
                                / (hasReliableEstimate() ? 1 : MAX_SIZE_ERROR_FACTOR)
                        > policy.limits().maxImageSize()
                || isPartitioningFaster(estimateBuildRowCount());
    }

    private boolean isTooLarge(Scan scan, JoinPolicy policy) {
        double imageSize = estimateImageSize(
                (double) scan.table().rowCount(),
                fragmenter.listColumns(Relations.concatenate(buildColumns, scan.filters())));
        return policy.avoidsBroadcasts()
                ? MAX_SIZE_ERROR_FACTOR * imageSize > policy.limits().maxImageSize()
                : imageSize > policy.getMaxImageSize(scan.table()) && !BuildSide.hasFewProbeRows(fragmenter, join);
    }

    /** A broadcast join that preserves its build side evaluates its left side twice, which multiplies in a chain of such joins. */
    static boolean repeatsLeftTooOften(Join join) {
        return evaluatesLeftTwice(join) && countDoublings(join.left()) >= MAX_DOUBLING_COUNT;
    }

    private static boolean evaluatesLeftTwice(Join join) {
        return join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL;
    }

    private static int countDoublings(Relation node) {
        if (node instanceof Join nested && evaluatesLeftTwice(nested)) {
            return Math.max(1 + countDoublings(nested.left()), countDoublings(nested.right()));
        }
        return Relations.listInputs(node).stream()
                .mapToInt(JoinDistribution::countDoublings)
                .max()
                .orElse(0);
    }

    private boolean isPartitioningFaster(double buildRowCount) {
        Estimator estimator = fragmenter.estimator;
        double minRowCount = (double) fragmenter.context.joinPolicy().limits().partitionedJoinRowCount()
                * (fragmenter.isStreamed ? STREAMED_ROW_COUNT_FACTOR : 1);
        double keyCount = JoinKey.list(join).stream()
                .mapToDouble(key -> estimator.estimateDistinctCount(key.right()))
                .reduce(1, (a, b) -> a * b);
        // Counting on one worker bounds the loss if the build side proves to be tiny.
        int workerCount = hasReliableEstimate()
                ? Math.min(estimator.estimateWorkerCount(join), CostModel.MAX_USEFUL_WORKER_COUNT)
                : 1;
        return buildRowCount >= minRowCount
                && buildRowCount <= MAX_ROWS_PER_KEY * keyCount
                && estimator.estimateRowCount(join.left())
                                * FilterCosts.estimateRetainedFraction(join.left())
                                / workerCount
                        <= CostModel.BROADCAST_COST_RATIO * buildRowCount;
    }

    private double estimateBuildRowCount() {
        return fragmenter.estimator.estimateRowCount(join.right()) * FilterCosts.estimateRetainedFraction(join.right());
    }

    private double estimateImageSize(double rowCount, List<ColumnReference> columns) {
        return rowCount
                * (ImageSpec.INDEX_BYTES_PER_ROW
                        + columns.stream()
                                .mapToInt(fragmenter.estimator::estimateSize)
                                .sum());
    }

    /** A build side with another filter is often tiny, however large its estimate. */
    private boolean hasReliableEstimate() {
        return !Relations.containsNode(
                join.right(),
                node -> node instanceof Filter || (node instanceof Scan scan && !scan.hasOnlySimpleFilters()));
    }

    private boolean mayHaveManyRows(Relation node) {
        return node instanceof Join
                || node instanceof Snapshot
                || (node instanceof Scan scan && scan.table().rowCount() > Fragmenter.MAX_ROOT_ROW_COUNT);
    }
}
