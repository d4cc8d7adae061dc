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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a build side to the keys that can be probed. If every probe key occurs in a filtered table, the scan below the
 * build side is semi-joined with that table before it is aggregated or built into an image.
 */
record SemiJoinReduction(ColumnRegistry columns, Estimator estimator) {
    /** A smaller input is processed faster than another image is built. */
    private static final double MIN_INPUT_ROW_COUNT = 100_000;

    private static final double MAX_RETAINED_FRACTION = 0.25;

    /** A column of the rows of a stored table that pass the filters of {@code scan}. */
    private record ScanColumn(Scan scan, ColumnReference column) {}

    /** A semi join of {@code target} with {@code source}. */
    private record Reduction(ScanColumn source, ScanColumn target) {}

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        if (!(rewritten instanceof Join join)
                || join.kind().preservesRight()
                || join.kind() == JoinKind.NULL_AWARE_MARK
                || (join.right() instanceof Scan scan && estimator.isShareable(scan.table()))) {
            return rewritten;
        }
        return JoinKey.list(join).stream()
                .filter(key -> !key.nullSafe())
                .flatMap(key -> listReductions(join, key))
                .filter(this::isWorthwhile)
                .min(Comparator.comparingDouble(this::estimateRetainedFraction))
                .<Relation>map(reduction ->
                        join.withInputs(join.left(), replaceProbeScan(join.right(), applyReduction(reduction))))
                .orElse(join);
    }

    private static Stream<Reduction> listReductions(Join join, JoinKey key) {
        if (!(key.left() instanceof ColumnReference left) || !(key.right() instanceof ColumnReference right)) {
            return Stream.empty();
        }
        ScanColumn target = findTarget(join.right(), right);
        return target == null
                ? Stream.empty()
                : listSources(join.left(), List.of(left)).map(source -> new Reduction(source, target));
    }

    /** Returns the scan at the start of the probe chain of {@code node}, if a filter on {@code column} commutes down to it. */
    private static @Nullable ScanColumn findTarget(Relation node, ColumnReference column) {
        if (node instanceof Scan scan) {
            return isStoredColumn(scan, column) ? new ScanColumn(scan, column) : null;
        }
        boolean commutes = switch (node) {
            case Filter _, Extend _, Aggregate _ -> true;
            case Join join -> !join.kind().preservesRight() && !emitsFromRight(join, column);
            default -> false;
        };
        return commutes ? findTarget(Relations.listInputs(node).getFirst(), column) : null;
    }

    /** Returns columns that have every non-NULL value of {@code equalColumns}, which are equal in the rows that matter. */
    private static Stream<ScanColumn> listSources(Relation node, List<ColumnReference> equalColumns) {
        return switch (node) {
            case Scan scan -> {
                // A filter that can fail must not see more rows than it did.
                List<Expression> filters = new ArrayList<>(scan.filters());
                filters.removeIf(Scalars::canFail);
                yield equalColumns.stream()
                        .filter(column -> !filters.isEmpty() && isStoredColumn(scan, column))
                        .map(column -> new ScanColumn(new Scan(scan.table(), scan.columns(), filters), column));
            }
            case Filter _, Extend _, Aggregate _ ->
                listSources(Relations.listInputs(node).getFirst(), equalColumns);
            case Join join when !join.kind().preservesRight() -> listSourcesOfJoin(join, equalColumns);
            default -> Stream.empty();
        };
    }

    private static Stream<ScanColumn> listSourcesOfJoin(Join join, List<ColumnReference> equalColumns) {
        List<ColumnReference> leftColumns = new ArrayList<>(equalColumns);
        List<ColumnReference> rightColumns = Relations.extract(leftColumns, column -> emitsFromRight(join, column));
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
            for (JoinKey key : JoinKey.list(join)) {
                if (key.left() instanceof ColumnReference left && key.right() instanceof ColumnReference right) {
                    if (leftColumns.contains(left) && !rightColumns.contains(right)) {
                        rightColumns.add(right);
                    } else if (rightColumns.contains(right) && !leftColumns.contains(left)) {
                        leftColumns.add(left);
                    }
                }
            }
        }
        return Stream.concat(listSources(join.left(), leftColumns), listSources(join.right(), rightColumns));
    }

    private static boolean emitsFromRight(Join join, ColumnReference column) {
        return join.kind().emitsRightColumns()
                && Relations.findOutputs(join.right()).get(column.index());
    }

    private static boolean isStoredColumn(Scan scan, ColumnReference column) {
        return scan.table().lookupKey() == null && scan.columns().containsKey(column);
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
