package dev.zaffre.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkFilters;
import dev.zaffre.storage.segment.RowMask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the splits and rows of a scan that cannot be among the first N of the sort that follows it, because the scan has
 * emitted N rows whose first key sorts earlier. Keys are compared as ranks, of which the highest sorts first. Thread-safe.
 */
public final class TopNThreshold {
    private static final int MAX_LIMIT = 10_000;

    /** {@code key} is an output of the scan. */
    private final SortKey key;

    private final int columnIndex;
    private final Column column;
    private final int limit;

    /** The highest ranks so far, among others that have not been discarded yet. */
    @GuardedBy("this")
    private final long[] ranks;

    @GuardedBy("this")
    private int rankCount;

    private volatile long minimumRank = Long.MIN_VALUE;

    private TopNThreshold(PlanNode.Scan scan, SortKey key, int limit) {
        this.key = key;
        this.limit = limit;
        columnIndex = scan.outputs().get(key.columnIndex());
        column = scan.columns().get(columnIndex);
        ranks = new long[2 * limit];
    }

    /** Returns a threshold if {@code laterSteps} keep every row of {@code scan} until a top-N on one of its integers. */
    public static @Nullable TopNThreshold create(PlanNode.Scan scan, List<PlanNode> laterSteps) {
        int sortIndex = 0;
        while (sortIndex < laterSteps.size()
                && laterSteps.get(sortIndex) instanceof PlanNode.Project project
                && project.filter() == null) {
            sortIndex++;
        }
        if (sortIndex == laterSteps.size()
                || !(laterSteps.get(sortIndex) instanceof PlanNode.Sort sort)
                || sort.limit() == 0
                || sort.limit() > MAX_LIMIT) {
            return null;
        }
        SortKey key = sort.order().getFirst();
        int outputIndex = key.columnIndex();
        for (PlanNode step : laterSteps.subList(0, sortIndex).reversed()) {
            if (!(((PlanNode.Project) step).projections().get(outputIndex) instanceof ColumnReference source)) {
                return null;
            }
            outputIndex = source.index();
        }
        return scan.getOutputTypes().get(outputIndex).getLayout() == Layout.LONG
                ? new TopNThreshold(
                        scan, new SortKey(outputIndex, key.descending(), key.nullsFirst()), (int) sort.limit())
                : null;
    }

    int getColumnIndex() {
        return columnIndex;
    }

    /** Returns the highest rank that the statistics of {@code split} allow. The key must be a stored column. */
    long findHighestRank(ScanSplit split) {
        ChunkStatistics statistics = split.file().getIndex().getStatistics(split.indexInFile(), column);
        Object bound =
                new Literal(column.type(), key.descending() ? statistics.maximum() : statistics.minimum()).getValue();
        return bound == null || (key.nullsFirst() && statistics.mayHaveNulls())
                ? Long.MAX_VALUE
                : toRank(JavaValues.toLong(column.type(), bound));
    }

    boolean excludesRank(long rank) {
        return rank < minimumRank;
    }

    /** Removes the excluded rows of a split, if it has a chunk of the key. */
    void retainCandidates(@Nullable Chunk keys, RowMask mask) {
        long rank = minimumRank;
        if (keys != null && rank > Long.MIN_VALUE && !(key.nullsFirst() && ChunkFilters.hasNulls(keys, mask))) {
            ChunkFilters.retainRange(
                    keys,
                    key.descending() ? rank : Long.MIN_VALUE,
                    key.descending() ? Long.MAX_VALUE : ~rank,
                    false,
                    mask);
        }
    }

    /** Raises the threshold by the rows that the scan emits, and returns whether it has changed. */
    synchronized boolean addRows(Batch batch) {
        Vector keys = batch.getColumn(key.columnIndex());
        long threshold = minimumRank;
        for (int row = 0; row < batch.rowCount(); row++) {
            long rank = toRank(keys.getLong(row));
            if (rank > threshold && !keys.isNull(row)) {
                ranks[rankCount++] = rank;
                threshold = rankCount == ranks.length ? discardLowRanks() : threshold;
            }
        }
        boolean isRaised = threshold > minimumRank;
        minimumRank = threshold;
        return isRaised;
    }

    /** Keeps the {@code limit} highest ranks, and returns the lowest of them. */
    @GuardedBy("this")
    private long discardLowRanks() {
        Arrays.sort(ranks);
        System.arraycopy(ranks, limit, ranks, 0, limit);
        rankCount = limit;
        return ranks[0];
    }

    private long toRank(long value) {
        return key.descending() ? value : ~value;
    }
}
