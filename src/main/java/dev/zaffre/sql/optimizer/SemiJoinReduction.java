package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Layout;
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
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks an input of a join to the keys that can match. If every key of one side occurs in a filtered table, the scan
 * below the other side is semi-joined with that table before it is aggregated or built into a private image.
 */
record SemiJoinReduction(ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys, JoinPolicy joinPolicy) {
    /** A smaller input is processed faster than another image is built. */
    private static final double MIN_INPUT_ROW_COUNT = 100_000;

    private static final double MAX_RETAINED_FRACTION = 0.25;
    /** A column with fewer distinct strings has a dictionary, or is filtered faster than another image is built. */
    private static final double MIN_FLAT_STRING_COUNT = 500_000;

    /** A worker tests a string of its shared image in the time of this many probes. */
    private static final double MAX_PROBES_PER_STRING = 2;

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
        Relation left = dropsUnmatchedRows(join) && isAggregated(join.left())
                ? reduce(
                        join.left(),
                        join.right(),
                        keys.stream().map(Equality::swapSides).toList())
                : join.left();
        if (!(join.right() instanceof Scan scan && joinPolicy.isShareable(scan.table()))) {
            return join.withInputs(left, reduce(join.right(), join.left(), keys));
        }
        Relation reduced =
                dropsUnmatchedRows(join) && keys.size() == 1 && scan.table().lookupKey() == null
                        ? reduceByStringFilter(left, scan, keys.getFirst())
                        : null;
        if (reduced == null) {
            return join.withInputs(left, scan);
        }
        // The only match of a remaining row has passed the filters.
        boolean areFiltersApplied = scan.filters().stream().noneMatch(Scalars::canFail)
                && JoinKey.list(join).size() == 1
                && uniqueKeys.hasAtMostOneMatch(join);
        return join.withInputs(reduced, areFiltersApplied ? new Scan(scan.table(), scan.columns(), List.of()) : scan);
    }

    /**
     * Semi-joins {@code probe} with the keys of the rows of {@code dimension} that pass its filters, if these read long strings.
     * The cluster then reads each string once and in order, whereas each worker would read those of its own shared image.
     * That does not pay if cheaper filters leave few strings to test, or if the additional probes cost more than the strings.
     * Workers that each read their own hash buckets of the key test no string twice either.
     */
    private @Nullable Relation reduceByStringFilter(Relation probe, Scan dimension, Equality key) {
        Scan source = removeFallibleFilters(dimension);
        double rowCount = (double) source.table().rowCount();
        List<Expression> cheapFilters = source.filters().stream()
                .filter(filter -> !readsFlatStrings(filter))
                .toList();
        double probeRowCount = estimator.estimateRowCount(probe);
        double testedFraction =
                estimator.estimateRowCount(new Scan(source.table(), source.columns(), cheapFilters)) / rowCount;
        if (cheapFilters.size() == source.filters().size()
                || estimator.estimateRowCount(source) > MAX_RETAINED_FRACTION * rowCount
                || probeRowCount * testedFraction < MAX_RETAINED_FRACTION * rowCount
                || probeRowCount / estimator.estimateWorkerCount(probe) > MAX_PROBES_PER_STRING * rowCount
                || estimator.hasBuckets(probe, List.of(key.left()))) {
            return null;
        }
        ColumnReference sourceKey = columns.create(key.right());
        return new Join(
                JoinKind.SEMI,
                probe,
                new Extend(source, Map.of(sourceKey, key.right())),
                List.of(createPredicate(ScalarFunction.EQUAL, key.left(), sourceKey)));
    }

    private boolean readsFlatStrings(Expression filter) {
        return columns.list(Relations.findIds(List.of(filter))).stream()
                .anyMatch(column -> column.type().getLayout() == Layout.STRING
                        && estimator.estimateDistinctCount(column) >= MIN_FLAT_STRING_COUNT);
    }

    /** Applies the most selective reduction to {@code input}, which has the right column of each key. */
    private Relation reduce(Relation input, Relation otherSide, List<Equality> keys) {
        return keys.stream()
                .flatMap(key -> listTargets(input, List.of(key.right()))
                        .flatMap(target -> listSources(otherSide, List.of(key.left()))
                                .map(source -> new Reduction(source, target))))
                .filter(reduction -> isWorthwhile(
                        reduction.source().scan(), reduction.source().column(), reduction.target()))
                .min(Comparator.comparingDouble(reduction -> estimateRetainedFraction(
                        reduction.source().scan(), reduction.source().column(), reduction.target())))
                .map(reduction -> Relations.replaceProbeScan(input, applyReduction(reduction)))
                .or(() -> keys.stream()
                        .flatMap(key -> reduceByJoins(input, otherSide, key).stream())
                        .findFirst())
                .orElse(input);
    }

    /** Reduces {@code input} to the keys of the rows of {@code otherSide} that pass its joins with dimensions. */
    private Optional<Relation> reduceByJoins(Relation input, Relation otherSide, Equality key) {
        if (!(findDimensionJoins(otherSide) instanceof Join source)
                || !Relations.findOutputs(source).get(key.left().index())) {
            return Optional.empty();
        }
        return listTargets(input, List.of(key.right()))
                .filter(target -> isWorthwhile(source, key.left(), target))
                .filter(target -> Estimator.countLargestTable(source)
                        <= estimator.estimateRowCount(target.scan()) / MAX_RETAINED_FRACTION)
                .findFirst()
                .map(target -> {
                    ColumnReference sourceKey = columns.create(key.left());
                    Relation keys = new Aggregate(
                            new Extend(source, Map.of(sourceKey, key.left())), List.of(sourceKey), Map.of());
                    return Relations.replaceProbeScan(
                            input,
                            new Join(
                                    JoinKind.SEMI,
                                    target.scan(),
                                    keys,
                                    List.of(createPredicate(ScalarFunction.EQUAL, target.column(), sourceKey))));
                });
    }

    /** Returns the scan of a probe chain with only its joins with shared images, which keep at least the chain's rows. */
    private @Nullable Relation findDimensionJoins(Relation node) {
        if (node instanceof Scan scan) {
            return scan.table().lookupKey() == null ? removeFallibleFilters(scan) : null;
        }
        if (!(node instanceof Filter
                || node instanceof Extend
                || (node instanceof Join join && !join.kind().preservesRight()))) {
            return null;
        }
        Relation input = findDimensionJoins(Relations.listInputs(node).getFirst());
        if (input == null
                || !(node instanceof Join join && dropsUnmatchedRows(join))
                || !(join.right() instanceof Scan scan
                        && scan.table().lookupKey() == null
                        && joinPolicy.isShareable(scan.table()))) {
            return input;
        }
        BitSet availableIds = Relations.unite(Relations.findOutputs(input), Relations.findOutputs(scan));
        return join.conditions().stream()
                        .allMatch(
                                condition -> Scalars.readsOnly(condition, availableIds) && !Scalars.canFail(condition))
                ? join.withInputs(input, removeFallibleFilters(scan))
                : input;
    }

    /** A filter that can fail must not see more rows than it did. */
    private static Scan removeFallibleFilters(Scan scan) {
        return new Scan(scan.table(), scan.columns(), Scalars.listMovableConjuncts(scan.filters(), _ -> true));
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
                Scan source = removeFallibleFilters(scan);
                yield source.filters().isEmpty() ? Stream.empty() : listStoredColumns(source, equalColumns);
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

    private boolean isWorthwhile(Relation source, ColumnReference sourceKey, ScanColumn target) {
        double rowCount = estimator.estimateRowCount(target.scan());
        return (rowCount >= MIN_INPUT_ROW_COUNT
                        || !joinPolicy.isShareable(target.scan().table()))
                && estimator.estimateRowCount(source) <= MAX_RETAINED_FRACTION * rowCount
                && estimateRetainedFraction(source, sourceKey, target) <= MAX_RETAINED_FRACTION;
    }

    private double estimateRetainedFraction(Relation source, ColumnReference sourceKey, ScanColumn target) {
        return estimator.estimateGroupCount(source, List.of(sourceKey))
                / Math.max(
                        estimator.estimateDistinctCount(sourceKey), estimator.estimateDistinctCount(target.column()));
    }

    /** A dimension is probed in its shared image, and any other source is reduced to its distinct keys. */
    private Relation applyReduction(Reduction reduction) {
        Scan source = reduction.source().scan();
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(source, columns, copies);
        ColumnReference key = requireNonNull(copies.get(reduction.source().column()));
        boolean isDimension = joinPolicy.isShareable(source.table())
                && source.table().rowCount() < reduction.target().scan().table().rowCount()
                && 2 * estimator.estimateDistinctCount(key)
                        >= (double) source.table().rowCount();
        return new Join(
                JoinKind.SEMI,
                reduction.target().scan(),
                isDimension ? copy : new Aggregate(copy, List.of(key), Map.of()),
                List.of(createPredicate(ScalarFunction.EQUAL, reduction.target().column(), key)));
    }
}
