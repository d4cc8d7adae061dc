package dev.zaffre.sql.optimizer;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.RankLimit;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates the rows of relations from the statistics of tables; journal/estimates-and-join-order.md. */
public final class Estimator {
    /** No estimate exceeds it, so that products stay finite. */
    static final double MAX_ROW_COUNT = 1e18;

    private static final double ELEMENTS_PER_ARRAY = 10;
    private static final double ROWS_PER_ANCHOR_ROW = 100;
    private static final double RECURSIVE_REFERENCE_ROW_COUNT = 1_000_000;

    /** An anti join is written because some rows lack a match, which containment would deny. */
    private static final double MIN_UNMATCHED_FRACTION = 0.5;

    private static final int DEFAULT_STRING_SIZE = 32;

    /** A table is clustered by a column if one value of it is in less than this fraction of the splits. */
    private static final double CLUSTERED_FRACTION = 0.25;

    private final Catalog catalog;
    private final ColumnRegistry columns;
    private final IdentityHashMap<Relation, Double> rowCounts = new IdentityHashMap<>();
    private final IdentityHashMap<Scan, PlanNode.Scan> scanSteps = new IdentityHashMap<>();
    private final IdentityHashMap<Scan, ScanProperties> scanProperties = new IdentityHashMap<>();
    private final DerivedEstimates values;

    public Estimator(Catalog catalog, ColumnRegistry columns) {
        this.catalog = catalog;
        this.columns = columns;
        this.values = new DerivedEstimates(this, columns);
    }

    public double estimateRowCount(Relation relation) {
        Cancellation.throwIfCancelled();
        Double rowCount = rowCounts.get(relation);
        if (rowCount == null) {
            rowCount = Math.min(computeRowCount(relation), MAX_ROW_COUNT);
            rowCounts.put(relation, rowCount);
        }
        return rowCount;
    }

    /** Returns whether the whole table of {@code scan} has several rows for each value of {@code keys}. */
    boolean repeatsKeys(Scan scan, Collection<? extends Expression> keys) {
        return countRowsPerKey(scan, keys) >= 2;
    }

    /** Returns the mean number of rows that the whole table of {@code scan} has for each value of {@code keys}. */
    double countRowsPerKey(Scan scan, Collection<? extends Expression> keys) {
        return (double) scan.table().rowCount()
                / keys.stream().mapToDouble(this::estimateDistinctCount).reduce(1, (a, b) -> a * b);
    }

    /** Returns whether few splits of the table of {@code scan} can have the middle value of {@code column}. */
    boolean isClustered(Scan scan, ColumnReference column) {
        TableColumn statistics = scan.columns().get(column);
        if (statistics == null
                || scan.table().lookupKey() != null
                || column.type().getLayout() != Layout.LONG
                || statistics.minimum() == null
                || statistics.maximum() == null) {
            return false;
        }
        Type type = column.type();
        long middle = JavaValues.toLong(
                                type,
                                Objects.requireNonNull(statistics.minimum().getValue()))
                        / 2
                + JavaValues.toLong(
                                type,
                                Objects.requireNonNull(statistics.maximum().getValue()))
                        / 2;
        Literal value = Literal.of(type, JavaValues.fromLong(type, middle));
        // An equality would also exclude hash buckets, which have no order.
        List<Expression> range = List.of(
                Scalars.createPredicate(ScalarFunction.GREATER_THAN_OR_EQUAL, column, value),
                Scalars.createPredicate(ScalarFunction.LESS_THAN_OR_EQUAL, column, value));
        return catalog.countCandidateRows(new Scan(scan.table(), scan.columns(), range).toPlanNode(List.of()))
                < CLUSTERED_FRACTION * scan.table().rowCount();
    }

    /** Returns the distribution of the rows of {@code scan}, which reads a stored table. */
    public ScanProperties describeScan(Scan scan) {
        return scanProperties.computeIfAbsent(scan, _ -> catalog.describeScan(getScanStep(scan)));
    }

    /** Returns the workers that the rows of {@code relation} are spread over. */
    public int estimateWorkerCount(Relation relation) {
        int clusterSize = Math.max(1, catalog.getWorkerCount());
        return switch (relation) {
            case Scan scan
            when scan.table().lookupKey() == null -> describeScan(scan).workerCount();
            case Scan _,
                    Values _,
                    Relation.Generated _,
                    Snapshot _,
                    Relation.Recursion _,
                    Relation.RecursiveReference _ -> 1;
            case Aggregate _, Sort _, Window _ -> clusterSize;
            case Union union ->
                Math.clamp(
                        union.inputs().stream()
                                .mapToLong(this::estimateWorkerCount)
                                .sum(),
                        1,
                        clusterSize);
            default -> estimateWorkerCount(Relations.listInputs(relation).getFirst());
        };
    }

    /** Returns whether most rows of {@code relation} come from a scan in which equal {@code keys} share a hash bucket. */
    boolean hasBuckets(Relation relation, Collection<? extends Expression> keys) {
        return switch (relation) {
            case Scan scan
            when scan.table().lookupKey() == null -> {
                List<String> hashColumns = describeScan(scan).hashColumns();
                Map<ColumnReference, TableColumn> keyColumns = Maps.filterKeys(scan.columns(), keys::contains);
                yield !hashColumns.isEmpty()
                        && Collections2.transform(keyColumns.values(), TableColumn::name)
                                .containsAll(hashColumns);
            }
            case Filter filter -> hasBuckets(filter.input(), keys);
            case Extend extend ->
                hasBuckets(extend.input(), Scalars.substitute(List.copyOf(keys), extend.assignments()));
            case Join join -> hasBuckets(join.left(), keys);
            case Union union ->
                IntStream.range(0, union.inputs().size())
                        .filter(index -> 2 * estimateRowCount(union.inputs().get(index)) >= estimateRowCount(union))
                        .anyMatch(index -> hasBuckets(
                                union.inputs().get(index),
                                IntStream.range(0, union.columns().size())
                                        .filter(position ->
                                                keys.contains(union.columns().get(position)))
                                        .mapToObj(union.inputColumns().get(index)::get)
                                        .toList()));
            default -> false;
        };
    }

    /** The catalog caches the pruned splits by the identity of the step. */
    PlanNode.Scan getScanStep(Scan scan) {
        return scanSteps.computeIfAbsent(scan, _ -> scan.toPlanNode(List.of()));
    }

    /** Returns the bytes of a value of {@code column}. */
    public int estimateSize(ColumnReference column) {
        if (column.type().getLayout() != Layout.STRING) {
            return column.type().getLayout().getWordCount() * Long.BYTES;
        }
        if (columns.findDefinition(column) instanceof ColumnReference source) {
            return estimateSize(source);
        }
        ColumnRegistry.Origin origin = columns.findOrigin(column);
        return origin == null ? DEFAULT_STRING_SIZE : origin.column().averageSize() + Integer.BYTES;
    }

    private double computeRowCount(Relation relation) {
        return switch (relation) {
            case Scan scan -> estimateScan(scan);
            case Values constants -> constants.rows().size();
            case Relation.Generated generated -> generated.estimateRowCount();
            case Snapshot snapshot -> estimateRowCount(snapshot.rows());
            case Relation.Recursion recursion -> ROWS_PER_ANCHOR_ROW * estimateRowCount(recursion.anchor());
            case Relation.RecursiveReference _ -> RECURSIVE_REFERENCE_ROW_COUNT;
            case Filter filter ->
                estimateRowCount(filter.input()) * values.estimateFilter(filter).getSelectivity();
            case Relation.RuntimeFilter filter -> estimateRowCount(filter.input());
            case Barrier barrier -> estimateRowCount(barrier.input());
            case Extend extend -> estimateRowCount(extend.input());
            case RandomColumn random -> estimateRowCount(random.input());
            case Relation.Unnest unnest -> ELEMENTS_PER_ARRAY * estimateRowCount(unnest.input());
            case Window window -> estimateWindow(window);
            case Expand expand ->
                estimateRowCount(expand.input()) * expand.projectionLists().size();
            case Aggregate aggregate -> estimateGroupCount(aggregate.input(), aggregate.keys());
            case Sort sort -> Math.min(estimateRowCount(sort.input()), (double) sort.limit());
            case Union union ->
                union.inputs().stream().mapToDouble(this::estimateRowCount).sum();
            case Join join -> {
                double rowCount = estimateRowCount(join.left()) * estimateFanOut(join);
                if (join.kind() == JoinKind.RIGHT_SEMI) {
                    yield Math.min(rowCount, estimateRowCount(join.right()));
                }
                yield join.kind().preservesRight() ? Math.max(rowCount, estimateRowCount(join.right())) : rowCount;
            }
        };
    }

    private double estimateWindow(Window window) {
        double rowCount = estimateRowCount(window.input());
        RankLimit limit = window.rankLimit();
        return limit == null
                ? rowCount
                : Math.min(
                        rowCount,
                        (double) limit.maxRank() * estimateGroupCount(window.input(), window.partitionKeys()));
    }

    private double estimateScan(Scan scan) {
        double rowCount =
                (double) scan.table().rowCount() * values.estimateFilter(scan).getSelectivity();
        return Math.max(1, Math.min(rowCount, countScannedRows(scan)));
    }

    /** Returns the rows in the splits that the filters of {@code scan} do not exclude. */
    double countScannedRows(Scan scan) {
        long rowCount = scan.table().rowCount();
        return (double)
                (scan.filters().isEmpty() || scan.table().lookupKey() != null
                        ? rowCount
                        : Math.min(rowCount, catalog.countCandidateRows(getScanStep(scan))));
    }

    /** Returns the rows that a join emits for each left row, if the left columns have the values of their whole tables. */
    double estimateFanOut(JoinKind kind, Relation right, List<Expression> conditions) {
        return estimateFanOut(kind, null, right, conditions);
    }

    /** Returns the rows that {@code join} emits for each left row. */
    double estimateFanOut(Join join) {
        return isImpliedByLeft(join) ? 1 : estimateFanOut(join.kind(), join.left(), join.right(), join.conditions());
    }

    /** Returns whether {@code join} only compares its left rows with aggregates of their own columns, as {@link ClusteredScans} does. */
    private boolean isImpliedByLeft(Join join) {
        return join.kind() == JoinKind.SEMI
                && join.right() instanceof Aggregate bounds
                && bounds.keys().isEmpty()
                && Relations.findIds(Relations.listArguments(bounds)).intersects(values.findOutputs(join.left()));
    }

    private double estimateFanOut(JoinKind kind, @Nullable Relation left, Relation right, List<Expression> conditions) {
        if (kind == JoinKind.MARK || kind == JoinKind.NULL_AWARE_MARK || kind == JoinKind.RIGHT_ANTI) {
            return kind == JoinKind.RIGHT_ANTI ? 0 : 1;
        }
        BitSet rightIds = values.findOutputs(right);
        List<Expression> residual = new ArrayList<>();
        List<JoinKey> keys = new ArrayList<>();
        for (Expression condition : conditions) {
            JoinKey key = JoinKey.match(condition, rightIds);
            if (key == null) {
                residual.add(condition);
            } else {
                keys.add(key);
            }
        }
        ColumnEstimate.Provider leftColumns = left == null ? values::findUnfiltered : values.getColumns(left);
        ColumnEstimate.Provider rightColumns = values.getColumns(right);
        double rightCount = estimateRowCount(right);
        double leftCount = left == null ? rightCount : estimateRowCount(left);
        double largestTableRowCount = Math.max(countLargestTable(right), left == null ? 0 : countLargestTable(left));
        double keySelectivity = JoinSelectivity.estimateSelectivity(
                keys,
                new ValueEstimates(leftColumns),
                new ValueEstimates(rightColumns),
                Math.min(leftCount, rightCount),
                Math.max(largestTableRowCount, Math.max(leftCount, rightCount)));
        ColumnEstimate.Provider bothColumns =
                column -> (rightIds.get(column.index()) ? rightColumns : leftColumns).findEstimate(column);
        double matchCount = rightCount * keySelectivity * new FilterEstimate(residual, bothColumns).getSelectivity();
        if (kind != JoinKind.SEMI && kind != JoinKind.ANTI) {
            return kind == JoinKind.LEFT || kind == JoinKind.FULL ? Math.max(1, matchCount) : matchCount;
        }
        double keyCount = values.estimateGroupCount(right, Lists.transform(keys, JoinKey::right));
        double matchedFraction = Math.min(1, Math.min(matchCount, keyCount * keySelectivity));
        return kind == JoinKind.SEMI ? matchedFraction : Math.max(MIN_UNMATCHED_FRACTION, 1 - matchedFraction);
    }

    /** Returns the fraction of rows that pass {@code conjuncts}, if their columns have the values of their whole tables. */
    double estimateSelectivity(List<Expression> conjuncts) {
        return new FilterEstimate(conjuncts, values::findUnfiltered).getSelectivity();
    }

    /** Returns the row count of the largest stored or lookup table that {@code relation} reads. */
    static double countLargestTable(Relation relation) {
        return relation instanceof Scan scan
                ? (double) scan.table().rowCount()
                : Relations.listInputs(relation).stream()
                        .mapToDouble(Estimator::countLargestTable)
                        .max()
                        .orElse(0);
    }

    /** Returns the number of distinct {@code keys} in {@code input}. */
    double estimateGroupCount(Relation input, Collection<ColumnReference> keys) {
        return values.estimateGroupCount(input, keys);
    }

    CostModel.KeyedRows describeRows(Relation input, List<ColumnReference> keys) {
        return new CostModel.KeyedRows(
                estimateRowCount(input),
                estimateGroupCount(input, keys),
                estimateWorkerCount(input),
                hasBuckets(input, keys));
    }

    /** Returns the number of distinct values before any filter; as an upper bound, more than any row count if that is unknown. */
    public double estimateDistinctCount(Expression value) {
        ColumnEstimate estimate = new ValueEstimates(values::findUnfiltered).findEstimate(value);
        return estimate == null ? MAX_ROW_COUNT : estimate.distinctCount();
    }
}
