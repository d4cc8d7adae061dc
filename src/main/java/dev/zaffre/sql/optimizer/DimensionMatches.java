package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Layout;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.List;
import java.util.Map;

/**
 * Evaluates the filters of a dimension in a subquery if they read long strings, and semi-joins the probe side with its matches. The
 * cluster then reads each string once and in order, whereas each worker would read those of its own shared image.
 */
record DimensionMatches(ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys, JoinPolicy joinPolicy) {
    private static final double MAX_RETAINED_FRACTION = 0.25;

    /** A column with fewer distinct strings has a dictionary, or is filtered faster than another image is built. */
    private static final double MIN_FLAT_STRING_COUNT = 500_000;

    /** A worker tests a string of its shared image in the time of this many probes. */
    private static final double MAX_PROBES_PER_STRING = 2;

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        if (!(rewritten instanceof Join join)
                || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI)
                || !(join.right() instanceof Scan dimension)
                || dimension.findLookupKey() != null
                || !joinPolicy.isShareable(dimension.table())) {
            return rewritten;
        }
        List<JoinKey> keys = JoinKey.list(join);
        // A filter that can fail must not see more rows than it did.
        Scan source = new Scan(
                dimension.table(), dimension.columns(), Scalars.listMovableConjuncts(dimension.filters(), _ -> true));
        if (keys.size() != 1
                || !(keys.getFirst()
                        instanceof JoinKey(ColumnReference probeKey, ColumnReference key, boolean nullSafe))
                || nullSafe
                || !isWorthwhile(join.left(), probeKey, source)) {
            return join;
        }
        ColumnReference sourceKey = columns.create(key);
        Relation reduced = new Join(
                JoinKind.SEMI,
                join.left(),
                new Extend(source, Map.of(sourceKey, key)),
                List.of(createPredicate(ScalarFunction.EQUAL, probeKey, sourceKey)));
        // The only match of a remaining row has passed the filters.
        boolean areFiltersApplied = source.equals(dimension) && uniqueKeys.hasAtMostOneMatch(join);
        return join.withInputs(
                reduced, areFiltersApplied ? new Scan(dimension.table(), dimension.columns(), List.of()) : dimension);
    }

    /**
     * It does not pay if cheaper filters leave few strings to test, or if the additional probes cost more than the strings. Workers
     * that each read their own hash buckets of the key test no string twice either.
     */
    private boolean isWorthwhile(Relation probe, ColumnReference probeKey, Scan source) {
        List<Expression> cheapFilters = source.filters().stream()
                .filter(filter -> !readsFlatStrings(filter, columns, estimator))
                .toList();
        if (cheapFilters.size() == source.filters().size()) {
            return false;
        }
        double rowCount = (double) source.table().rowCount();
        double probeRowCount = estimator.estimateRowCount(probe);
        double testedFraction =
                estimator.estimateRowCount(new Scan(source.table(), source.columns(), cheapFilters)) / rowCount;
        return estimator.estimateRowCount(source) <= MAX_RETAINED_FRACTION * rowCount
                && probeRowCount * testedFraction >= MAX_RETAINED_FRACTION * rowCount
                && probeRowCount / estimator.estimateWorkerCount(probe) <= MAX_PROBES_PER_STRING * rowCount
                && !estimator.hasBuckets(probe, List.of(probeKey));
    }

    static boolean readsFlatStrings(Expression filter, ColumnRegistry columns, Estimator estimator) {
        return columns.list(Relations.findIds(List.of(filter))).stream()
                .anyMatch(column -> column.type().getLayout() == Layout.STRING
                        && estimator.estimateDistinctCount(column) >= MIN_FLAT_STRING_COUNT);
    }
}
