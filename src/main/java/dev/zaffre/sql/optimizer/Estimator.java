package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.isCall;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Comparisons;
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
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates row counts from the statistics of tables, assuming uniform and independent columns. */
public final class Estimator {
    private static final double ELEMENTS_PER_ARRAY = 10;
    private static final double ROWS_PER_ANCHOR_ROW = 100;
    /** It cannot be a build side, and the join order avoids large ones. */
    private static final double RECURSIVE_REFERENCE_ROW_COUNT = 1e15;

    private static final double UNKNOWN_EQUALITY_SELECTIVITY = 0.05;
    private static final double UNKNOWN_SELECTIVITY = 0.33;
    private static final double UNKNOWN_DISTINCT_COUNT = 1e12;
    private static final int UNKNOWN_STRING_SIZE = 32;

    /** A table is clustered by a column if one value of it is in less than this fraction of the splits. */
    private static final double CLUSTERED_FRACTION = 0.25;

    private static final Map<String, Integer> DAYS_PER_UNIT =
            Map.of("day", 1, "week", 7, "month", 30, "quarter", 91, "year", 365);

    private final Catalog catalog;
    private final ColumnRegistry columns;
    private final IdentityHashMap<Relation, Double> rowCounts = new IdentityHashMap<>();
    private final IdentityHashMap<Scan, PlanNode.Scan> scanSteps = new IdentityHashMap<>();
    private final IdentityHashMap<Scan, ScanProperties> scanProperties = new IdentityHashMap<>();
    private final Map<ColumnReference, Double> distinctCounts = new HashMap<>();

    public Estimator(Catalog catalog, ColumnRegistry columns) {
        this.catalog = catalog;
        this.columns = columns;
    }

    public double estimateRowCount(Relation relation) {
        Cancellation.throwIfCancelled();
        Double rowCount = rowCounts.get(relation);
        if (rowCount == null) {
            rowCount = Math.min(computeRowCount(relation), 1e18);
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
    private PlanNode.Scan getScanStep(Scan scan) {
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
        return origin == null ? UNKNOWN_STRING_SIZE : origin.column().averageSize() + Integer.BYTES;
    }

    private double computeRowCount(Relation relation) {
        return switch (relation) {
            case Scan scan -> estimateScan(scan);
            case Values values -> values.rows().size();
            case Relation.Generated generated -> generated.estimateRowCount();
            case Snapshot snapshot -> estimateRowCount(snapshot.rows());
            case Relation.Recursion recursion -> ROWS_PER_ANCHOR_ROW * estimateRowCount(recursion.anchor());
            case Relation.RecursiveReference _ -> RECURSIVE_REFERENCE_ROW_COUNT;
            case Filter filter -> estimateRowCount(filter.input()) * estimateSelectivity(filter.conjuncts());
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
                double rowCount =
                        estimateRowCount(join.left()) * estimateFanOut(join.kind(), join.right(), join.conditions());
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
        double rowCount = Math.max(1, (double) scan.table().rowCount() * estimateSelectivity(scan.filters()));
        return scan.filters().isEmpty() || scan.table().lookupKey() != null
                ? rowCount
                : Math.min(rowCount, (double) Math.max(1, catalog.countCandidateRows(getScanStep(scan))));
    }

    /** Returns the rows that a join emits for each left row. */
    double estimateFanOut(JoinKind kind, Relation right, List<Expression> conditions) {
        BitSet rightIds = Relations.findOutputs(right);
        List<Expression> residual = new ArrayList<>();
        double keyCount = 1;
        double rightLimit = countLargestTable(right);
        for (Expression condition : conditions) {
            JoinKey key = JoinKey.match(condition, rightIds);
            if (key == null) {
                residual.add(condition);
            } else {
                keyCount *= estimateDistinctCount(key.right());
            }
        }
        double rightCount = estimateRowCount(right);
        double matchCount = rightCount
                / Math.min(keyCount, Math.max(1, Math.max(rightLimit, rightCount)))
                * estimateSelectivity(residual);
        return switch (kind) {
            case INNER, RIGHT, RIGHT_SEMI -> matchCount;
            case LEFT, FULL -> Math.max(1, matchCount);
            case RIGHT_ANTI -> 0;
            case SEMI -> Math.min(1, matchCount);
            case ANTI -> Math.max(0.5, 1 - matchCount);
            case MARK, NULL_AWARE_MARK -> 1;
        };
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
        double combinationCount =
                keys.stream().mapToDouble(this::estimateDistinctCount).reduce(1, (a, b) -> Math.min(a * b, 1e18));
        return Math.max(1, combinationCount * -Math.expm1(-estimateRowCount(input) / combinationCount));
    }

    CostModel.KeyedRows describeRows(Relation input, List<ColumnReference> keys) {
        return new CostModel.KeyedRows(
                estimateRowCount(input),
                estimateGroupCount(input, keys),
                estimateWorkerCount(input),
                hasBuckets(input, keys));
    }

    /** Returns the number of distinct values before any filter. */
    public double estimateDistinctCount(Expression value) {
        if (value.type().equals(Type.BOOLEAN)) {
            return 2;
        }
        if (!(value instanceof ColumnReference column)) {
            return value instanceof Call call ? estimateDistinctResults(call) : 1;
        }
        ColumnRegistry.Origin origin = columns.findOrigin(column);
        if (origin == null) {
            Expression definition = columns.findDefinition(column);
            if (!distinctCounts.containsKey(column)) {
                distinctCounts.put(
                        column, definition == null ? UNKNOWN_DISTINCT_COUNT : estimateDistinctCount(definition));
            }
            return distinctCounts.get(column);
        }
        long distinctCount = origin.column().distinctCount();
        return (double)
                Math.max(1, distinctCount > 0 ? distinctCount : origin.table().rowCount());
    }

    private double estimateDistinctResults(Call call) {
        List<Expression> arguments = call.arguments();
        double[] counts =
                arguments.stream().mapToDouble(this::estimateDistinctCount).toArray();
        double product = Arrays.stream(counts).reduce(1, (a, b) -> a * b);
        double bound = switch (call.function()) {
            case CASE ->
                IntStream.range(0, arguments.size())
                        .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
                        .mapToDouble(index -> counts[index])
                        .sum();
            case COALESCE -> Arrays.stream(counts).sum();
            case MODULO ->
                arguments.getLast() instanceof Literal divisor && call.type().isInteger()
                        ? Math.abs(toNumber(divisor))
                        : product;
            case EXTRACT ->
                switch (String.valueOf(((Literal) arguments.getFirst()).text())) {
                    case "epoch", "millisecond", "microsecond" -> product;
                    case "doy" -> 366;
                    default -> 60;
                };
            case DATE_TRUNC ->
                countDays(arguments.getLast()) / DAYS_PER_UNIT.getOrDefault(((Literal) arguments.getFirst()).text(), 0);
            case CAST -> call.type().equals(Type.DATE) ? countDays(arguments.getFirst()) : product;
            default -> product;
        };
        return Math.clamp(
                isCall(call, ScalarFunction.COALESCE) ? bound : Math.min(product, bound), 1, UNKNOWN_DISTINCT_COUNT);
    }

    private double countDays(Expression time) {
        if (time instanceof Call call && call.function() == ScalarFunction.TO_LOCAL_TIME) {
            return countDays(call.arguments().getFirst());
        }
        ColumnRegistry.Origin origin = columns.findOrigin(time);
        double width = origin == null
                ? Double.NaN
                : toNumber(origin.column().maximum()) - toNumber(origin.column().minimum());
        return width >= 0 ? width + 1 : 3_650;
    }

    private double estimateSelectivity(List<Expression> conjuncts) {
        double selectivity = 1;
        // For each column, the fractions of its values that are below the lower and the upper bound.
        Map<ColumnReference, double[]> ranges = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            ColumnReference column = Comparisons.findComparedColumn(conjunct);
            if (column == null
                    || !narrowRange(
                            ranges.computeIfAbsent(column, _ -> new double[] {0, 1}), column, (Call) conjunct)) {
                selectivity *= estimateSelectivity(conjunct);
            }
        }
        for (double[] range : ranges.values()) {
            selectivity *= Math.max(0, range[1] - range[0]);
        }
        return selectivity;
    }

    /** Applies {@code comparison} to {@code range}, and returns whether it is a bound that the statistics can place. */
    private boolean narrowRange(double[] range, ColumnReference column, Call comparison) {
        ColumnRegistry.Origin origin = columns.findOrigin(column);
        if (origin == null) {
            return false;
        }
        double step = column.type().isInteger() || column.type().equals(Type.DATE) ? 1 : 0;
        double minimum = toNumber(origin.column().minimum());
        double width = toNumber(origin.column().maximum()) - minimum + step;
        double below = (toNumber((Literal) comparison.arguments().getLast()) - minimum) / width;
        if (!Double.isFinite(below)) {
            return false;
        }
        switch (comparison.function()) {
            case LESS_THAN -> range[1] = Math.min(range[1], below);
            case LESS_THAN_OR_EQUAL -> range[1] = Math.min(range[1], below + step / width);
            case GREATER_THAN -> range[0] = Math.max(range[0], below + step / width);
            case GREATER_THAN_OR_EQUAL -> range[0] = Math.max(range[0], below);
            default -> {
                return false;
            }
        }
        return true;
    }

    private double estimateSelectivity(Expression predicate) {
        if (!(predicate instanceof Call call)) {
            return 0.5;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND -> estimateSelectivity(arguments);
            case OR ->
                Math.min(
                        1,
                        arguments.stream()
                                .mapToDouble(this::estimateSelectivity)
                                .sum());
            case NOT -> 1 - 0.9 * estimateSelectivity(arguments.getFirst());
            case EQUAL, IN, IS_NOT_DISTINCT_FROM ->
                Math.min(1, (arguments.size() - 1) * estimateEquality(arguments.getFirst()));
            case NOT_EQUAL, IS_NOT_NULL -> 0.9;
            case IS_NULL, LIKE -> 0.1;
            default -> UNKNOWN_SELECTIVITY;
        };
    }

    private double estimateEquality(Expression value) {
        ColumnRegistry.Origin origin = columns.findOrigin(value);
        return origin == null || origin.column().distinctCount() == 0
                ? UNKNOWN_EQUALITY_SELECTIVITY
                : 1.0 / (double) origin.column().distinctCount();
    }

    /** Returns the position of {@code literal} on a number line, with times in days; NaN if it has none. */
    private static double toNumber(@Nullable Literal literal) {
        return switch (literal == null ? null : literal.getValue()) {
            case Number number -> number.doubleValue();
            case LocalDate date -> (double) date.toEpochDay();
            case LocalDateTime time -> (double) time.toEpochSecond(ZoneOffset.UTC) / 86_400;
            case Instant time -> (double) time.getEpochSecond() / 86_400;
            case null, default -> Double.NaN;
        };
    }
}
