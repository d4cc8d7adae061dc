package dev.zaffre.sql.optimizer;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.KeySource.Kind;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lists the relations that have at least the keys of {@code side}, an input of a join.
 *
 * @param keepsFilters whether they may lack the keys that the runtime filters of {@code side} remove
 * @param snapshotMapper gives the instance of a snapshot that the plan reads
 */
record FilterSources(
        PlanningContext context,
        Relation side,
        boolean keepsFilters,
        boolean isBuildSide,
        UnaryOperator<Snapshot> snapshotMapper) {
    private static final int MAX_CANDIDATE_COUNT = 16;
    private static final int MAX_NODE_COUNT = 40;

    /** A larger build side may be partitioned, and then has no image to read. One task reads a stored probe side. */
    private static final double MAX_STORED_ROW_COUNT = 200_000;

    record Candidate(
            Kind kind,
            Relation rows,
            List<Expression> keys,
            @Nullable Relation storedSide) {}

    /** Returns whether {@code key} depends on a column, and may be evaluated for any row. */
    static boolean isTotal(Expression key) {
        return !Scalars.canFail(key)
                && !Scalars.readsCharacters(key)
                && !Relations.findIds(List.of(key)).isEmpty();
    }

    List<Candidate> listCandidates(List<Expression> keys) {
        List<Candidate> candidates = new ArrayList<>();
        if (canBeStored(keys)) {
            candidates.add(new Candidate(isBuildSide ? Kind.BUILD_SIDE : Kind.PROBE_SIDE, side, keys, side));
        }
        collectCandidates(side, keys, /* isNew= */ true, candidates);
        candidates.removeIf(
                candidate -> candidate.kind() != Kind.SHARED_IMAGE && !context.supportsVersion(ClusterVersions.THIRD));
        return candidates;
    }

    /** A scan of a table is repeated rather than stored, unless it is a private build side. */
    private boolean canBeStored(List<Expression> keys) {
        return !(side instanceof Scan scan
                        && (scan.findLookupKey() != null
                                || (isBuildSide
                                        ? context.joinPolicy().shouldShareImage(scan, keys)
                                        : scan.filters().isEmpty())))
                && !context.joinPolicy().avoidsBroadcasts()
                && keys.stream().allMatch(ColumnReference.class::isInstance)
                && new FilterCosts(context).estimateRowCount(side) < MAX_STORED_ROW_COUNT;
    }

    /** Adds {@code node} unless an earlier candidate is at least as good, and then the nodes below it that have {@code keys}. */
    private void collectCandidates(Relation node, List<Expression> keys, boolean isNew, List<Candidate> candidates) {
        if (candidates.size() >= MAX_CANDIDATE_COUNT || !keys.stream().allMatch(FilterSources::isTotal)) {
            return;
        }
        if (isNew || node instanceof Scan) {
            addCandidate(node, keys, candidates);
        }
        // Whether another input fails would reveal the keys of rows that a view hides from the user.
        if (context.columns().hasBarrier()) {
            return;
        }
        if (node instanceof Join join && !join.kind().preservesRight()) {
            JoinSides sides = JoinSides.traceKeys(join, keys);
            boolean needsMatch = join.kind() == Relation.JoinKind.INNER || join.kind() == Relation.JoinKind.SEMI;
            if (needsMatch && !sides.rightKeys().isEmpty()) {
                collectCandidates(join.right(), sides.rightKeys(), /* isNew= */ true, candidates);
            }
            if (!sides.leftKeys().isEmpty()) {
                collectCandidates(join.left(), sides.leftKeys(), needsMatch, candidates);
            }
        } else if (node instanceof Extend extend) {
            collectCandidates(extend.input(), Scalars.substitute(keys, extend.assignments()), false, candidates);
        } else if (node instanceof Filter || node instanceof RuntimeFilter || node instanceof Aggregate) {
            Relation input = Relations.listInputs(node).getFirst();
            if (keys.stream().allMatch(key -> Scalars.readsOnly(key, Relations.findOutputs(input)))) {
                collectCandidates(input, keys, node instanceof Aggregate, candidates);
            }
        }
    }

    private void addCandidate(Relation node, List<Expression> keys, List<Candidate> candidates) {
        RepeatableSuperset superset = new RepeatableSuperset(context.estimator(), keepsFilters, snapshotMapper);
        Relation rows =
                context.columns().hasBarrier() ? superset.findEqualRows(node, keys) : superset.findRows(node, keys);
        if (rows != null && !Relations.exceedsSize(rows, MAX_NODE_COUNT)) {
            candidates.add(new Candidate(
                    isDimension(rows, keys) ? Kind.SHARED_IMAGE : Kind.SUBQUERY,
                    rows,
                    keys,
                    isBuildSide && node.equals(side) ? side : null));
        }
    }

    /** The join with a shared image cannot be dropped, so it must be cheap and certain to remove rows. */
    private boolean isDimension(Relation rows, List<Expression> keys) {
        return rows instanceof Scan scan
                && !scan.filters().isEmpty()
                && keys.size() == 1
                && new FilterCosts(context).isSharedOrLookup(scan)
                && context.joinPolicy().shouldShareImage(scan, keys)
                && scan.columns().keySet().containsAll(keys)
                && !context.estimator().repeatsKeys(scan, keys)
                && scan.filters().stream()
                        .noneMatch(filter ->
                                DimensionMatches.readsFlatStrings(filter, context.columns(), context.estimator()));
    }
}
