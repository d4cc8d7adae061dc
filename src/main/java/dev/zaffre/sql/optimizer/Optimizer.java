package dev.zaffre.sql.optimizer;

import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.List;
import java.util.function.Predicate;

/** Applies the logical rewrites, each once and in a fixed order. */
public final class Optimizer {
    private Optimizer() {}

    public static Relation optimize(
            LogicalQuery query, ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys) {
        return LookupSnapshots.rewrite(
                applyRewrites(query.root(), columns, estimator, uniqueKeys, query.repeatability()), query, columns);
    }

    /** Optimizes {@code root}, except for the rows of its snapshots. */
    public static Relation applyRewrites(
            Relation root,
            ColumnRegistry columns,
            Estimator estimator,
            UniqueKeys uniqueKeys,
            Repeatability repeatability) {
        Relation ordered =
                removeBarriers(placeJoins(root, columns, estimator, uniqueKeys), ViewBarriers::allowsReductions);
        Relation expanded = new AggregationBelowExpand(columns, estimator).rewrite(ordered);
        Relation aggregated = new EagerAggregation(columns, estimator).rewrite(expanded);
        Relation narrowed = new LateMaterialization(columns, estimator, uniqueKeys).rewrite(aggregated);
        Relation reduced = new SemiJoinReduction(columns, estimator, uniqueKeys).rewrite(narrowed);
        Relation deferred = new LateGroupKeys(columns, estimator).rewrite(removeBarriers(reduced, _ -> true));
        Relation separated = new SeparateDistincts(estimator).rewrite(deferred);
        Relation bounded = new ClusteredScans(columns, estimator)
                .rewrite(new EnumeratedFilters(columns, estimator).rewrite(separated));
        Relation grouped = new OuterJoinGroups(columns, estimator).rewrite(bounded);
        Relation reversed =
                estimator.avoidsBroadcasts() ? grouped : new ReversedExistenceJoins(estimator).rewrite(grouped);
        Relation totaled = new PartitionTotals(columns, estimator).rewrite(reversed);
        return new LookupReduction(columns, estimator, repeatability)
                .rewrite(new GroupedLookups(columns, repeatability).rewrite(totaled));
    }

    /** Applies the first rewrites, which place the conjuncts and the joins of {@code root} and repeat no relation. */
    public static Relation orderJoins(
            Relation root, ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys) {
        return removeBarriers(placeJoins(root, columns, estimator, uniqueKeys), _ -> true);
    }

    /** Moves each conjunct of {@code root} to the lowest node that can evaluate it. */
    public static Relation pushPredicates(Relation root, ColumnRegistry columns, Estimator estimator) {
        return new PredicatePushdown(columns, estimator).push(root, List.of());
    }

    private static Relation placeJoins(
            Relation root, ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys) {
        return new JoinOrderer(columns, estimator, uniqueKeys)
                .order(GroupSelection.rewrite(pushPredicates(root, columns, estimator)));
    }

    private static Relation removeBarriers(Relation relation, Predicate<Barrier> isRemoved) {
        if (!Relations.containsNode(relation, Barrier.class::isInstance)) {
            return relation;
        }
        return relation instanceof Barrier barrier && isRemoved.test(barrier)
                ? removeBarriers(barrier.input(), isRemoved)
                : Relations.mapInputs(relation, input -> removeBarriers(input, isRemoved));
    }
}
