package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.test;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Shrinks an input of a join to the keys that can match. If every key of one side occurs in a filtered table, the scan
 * below the other side is semi-joined with that table before it is aggregated or built into a private image.
 */
record SemiJoinReduction(ColumnRegistry columns, Estimator estimator) {
    /** A smaller input is processed faster than another image is built. */
    private static final double MIN_INPUT_ROW_COUNT = 100_000;

    private static final double MAX_RETAINED_FRACTION = 0.25;

    /** A column of the rows of a stored table that pass the filters of {@code scan}. */
    private record ScanColumn(Scan scan, ColumnReference column) {}

    /** A semi join of {@code target} with {@code source}. */
    private record Reduction(ScanColumn source, ScanColumn target) {}

    /** A join key that is a column on both sides. */
    private record Equality(ColumnReference left, ColumnReference right) {
        Equality swapSides() {
            return new Equality(/* left= */ right, /* right= */ left);
        }
    }

    private record InputColumns(List<ColumnReference> left, List<ColumnReference> right) {}

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        if (!(rewritten instanceof Join join)
                || join.kind().preservesRight()
                || join.kind() == JoinKind.NULL_AWARE_MARK) {
            return rewritten;
        }
        List<Equality> keys = listEqualities(join, key -> !key.nullSafe());
        boolean sharesImage = join.right() instanceof Scan scan && estimator.isShareable(scan.table());
        return join.withInputs(
                dropsUnmatchedRows(join) && isAggregated(join.left())
                        ? reduce(
                                join.left(),
                                join.right(),
                                keys.stream().map(Equality::swapSides).toList())
                        : join.left(),
                sharesImage ? join.right() : reduce(join.right(), join.left(), keys));
    }

    /** Applies the most selective reduction to {@code input}, which has the right column of each key. */
    private Relation reduce(Relation input, Relation otherSide, List<Equality> keys) {
        return keys.stream()
                .flatMap(key -> listTargets(input, List.of(key.right()))
                        .flatMap(target -> listSources(otherSide, List.of(key.left()))
                                .map(source -> new Reduction(source, target))))
                .filter(this::isWorthwhile)
                .min(Comparator.comparingDouble(this::estimateRetainedFraction))
                .map(reduction -> replaceProbeScan(input, applyReduction(reduction)))
                .orElse(input);
    }

    private static boolean isAggregated(Relation node) {
        return node instanceof Aggregate
                || Relations.listInputs(node).stream().limit(1).anyMatch(SemiJoinReduction::isAggregated);
    }

    /** Returns the columns of the scan that starts the probe chain to which a filter on {@code equalColumns} commutes. */
    private static Stream<ScanColumn> listTargets(Relation node, List<ColumnReference> equalColumns) {
        return switch (node) {
            case Scan scan -> listStoredColumns(scan, equalColumns);
            case Filter _, Extend _, Aggregate _ ->
                listTargets(Relations.listInputs(node).getFirst(), equalColumns);
            case Join join
            when !join.kind().preservesRight() ->
                listTargets(join.left(), traceToInputs(join, equalColumns).left());
            default -> Stream.empty();
        };
    }

    /** Returns columns that have every non-NULL value of {@code equalColumns}, which are equal in the rows that matter. */
    private static Stream<ScanColumn> listSources(Relation node, List<ColumnReference> equalColumns) {
        return switch (node) {
            case Scan scan -> {
                // A filter that can fail must not see more rows than it did.
                List<Expression> filters = new ArrayList<>(scan.filters());
                filters.removeIf(Scalars::canFail);
                yield filters.isEmpty()
                        ? Stream.empty()
                        : listStoredColumns(new Scan(scan.table(), scan.columns(), filters), equalColumns);
            }
            case Filter _, Extend _, Aggregate _ ->
                listSources(Relations.listInputs(node).getFirst(), equalColumns);
            case Join join
            when !join.kind().preservesRight() -> {
                InputColumns inputs = traceToInputs(join, equalColumns);
                yield Stream.concat(listSources(join.left(), inputs.left()), listSources(join.right(), inputs.right()));
            }
            default -> Stream.empty();
        };
    }

    /** Returns the columns of each input of {@code join} that equal {@code equalColumns} in the rows that it emits. */
    private static InputColumns traceToInputs(Join join, List<ColumnReference> equalColumns) {
        BitSet rightIds = join.kind().emitsRightColumns() ? Relations.findOutputs(join.right()) : new BitSet();
        List<ColumnReference> left = new ArrayList<>(equalColumns);
        List<ColumnReference> right = Relations.extract(left, column -> rightIds.get(column.index()));
        for (Equality key : listEqualities(join, _ -> dropsUnmatchedRows(join))) {
            if (left.contains(key.left()) && !right.contains(key.right())) {
                right.add(key.right());
            } else if (right.contains(key.right()) && !left.contains(key.left())) {
                left.add(key.left());
            }
        }
        return new InputColumns(left, right);
    }

    private static List<Equality> listEqualities(Join join, Predicate<JoinKey> isUsable) {
        return JoinKey.list(join).stream()
                .filter(isUsable)
                .filter(key -> key.left() instanceof ColumnReference && key.right() instanceof ColumnReference)
                .map(key -> new Equality((ColumnReference) key.left(), (ColumnReference) key.right()))
                .toList();
    }

    private static boolean dropsUnmatchedRows(Join join) {
        return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    }

    private static Stream<ScanColumn> listStoredColumns(Scan scan, List<ColumnReference> candidates) {
        return candidates.stream()
                .filter(column ->
                        scan.table().lookupKey() == null && scan.columns().containsKey(column))
                .map(column -> new ScanColumn(scan, column));
    }

    private boolean isWorthwhile(Reduction reduction) {
        Scan target = reduction.target().scan();
        double rowCount = estimator.estimateRowCount(target);
        return (rowCount >= MIN_INPUT_ROW_COUNT || !estimator.isShareable(target.table()))
                && estimator.estimateRowCount(reduction.source().scan()) <= MAX_RETAINED_FRACTION * rowCount
                && estimateRetainedFraction(reduction) <= MAX_RETAINED_FRACTION;
    }

    private double estimateRetainedFraction(Reduction reduction) {
        ScanColumn source = reduction.source();
        return estimator.estimateGroupCount(source.scan(), List.of(source.column()))
                / Math.max(
                        estimator.estimateDistinctCount(source.column()),
                        estimator.estimateDistinctCount(reduction.target().column()));
    }

    /** A dimension is probed in its shared image, and any other source is reduced to its distinct keys. */
    private Relation applyReduction(Reduction reduction) {
        Scan source = reduction.source().scan();
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(source, columns, copies);
        ColumnReference key = requireNonNull(copies.get(reduction.source().column()));
        boolean isDimension = estimator.isShareable(source.table())
                && source.table().rowCount() < reduction.target().scan().table().rowCount()
                && 2 * estimator.estimateDistinctCount(key)
                        >= (double) source.table().rowCount();
        return new Join(
                JoinKind.SEMI,
                reduction.target().scan(),
                isDimension ? copy : new Aggregate(copy, List.of(key), Map.of()),
                List.of(test(ScalarFunction.EQUAL, reduction.target().column(), key)));
    }

    private static Relation replaceProbeScan(Relation node, Relation replacement) {
        return switch (node) {
            case Scan _ -> replacement;
            case Join join -> join.withInputs(replaceProbeScan(join.left(), replacement), join.right());
            default -> Relations.mapInputs(node, input -> replaceProbeScan(input, replacement));
        };
    }
}
