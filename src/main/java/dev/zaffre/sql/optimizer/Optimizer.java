package dev.zaffre.sql.optimizer;

import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Barrier;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Applies the logical rewrites, each once and in the order of their list. */
public final class Optimizer {
    /** Tests run with assertions, and so validate the plan after each pass. */
    private static final boolean VALIDATES_PLANS = Optimizer.class.desiredAssertionStatus();

    private record Pass(String name, boolean isEnabled, UnaryOperator<Relation> rewrite) {}

    private final PlanningContext context;
    private final ColumnRegistry columns;
    private final Estimator estimator;
    private final UniqueKeys uniqueKeys;
    private final JoinPolicy joinPolicy;

    public Optimizer(PlanningContext context) {
        this.context = context;
        this.columns = context.columns();
        this.estimator = context.estimator();
        this.uniqueKeys = context.uniqueKeys();
        this.joinPolicy = context.joinPolicy();
    }

    public Relation optimize(LogicalQuery query) {
        Relation root = applyRewrites(query.root());
        return runPasses(root, listLookupPasses(query, new LookupVersions(root, estimator)));
    }

    /** Applies the last pass to a result of {@link #optimize}. {@code isForced} is the value of {@code planner.force_runtime_filters}. */
    public Relation addRuntimeFilters(Relation root, boolean isForced) {
        return runPasses(
                root, List.of(allow(OptimizerRule.RUNTIME_FILTERS, new RuntimeFilters(context, isForced)::addFilters)));
    }

    /** Optimizes {@code root}, except for the rows of its snapshots, and for the versions of its lookups. */
    public Relation applyRewrites(Relation root) {
        return runPasses(root, Relations.concatenate(listPlacementPasses(), listLaterPasses()));
    }

    /** Applies the first rewrites, which place the conjuncts and the joins of {@code root} and repeat no relation. */
    public Relation orderJoins(Relation root) {
        return removeBarriers(runPasses(root, listPlacementPasses()), _ -> true);
    }

    /** Moves each conjunct of {@code root} to the lowest node that can evaluate it. */
    public Relation pushPredicates(Relation root) {
        return new PredicatePushdown(context).push(root, List.of());
    }

    private List<Pass> listPlacementPasses() {
        return List.of(
                require("predicate_pushdown", this::pushPredicates),
                allow(OptimizerRule.GROUP_SELECTION, GroupSelection::rewrite),
                require("join_order", new JoinOrderer(context)::order));
    }

    private List<Pass> listLaterPasses() {
        return List.of(
                require("reducible_barrier_removal", root -> removeBarriers(root, ViewBarriers::allowsReductions)),
                allow(OptimizerRule.AGGREGATION_BELOW_EXPAND, new AggregationBelowExpand(columns, estimator)::rewrite),
                allow(
                        OptimizerRule.EAGER_AGGREGATION,
                        root -> new EagerAggregation(
                                        columns,
                                        estimator,
                                        new LookupVersions(root, estimator),
                                        context::getLookupMissRate)
                                .rewrite(root)),
                allow(
                        OptimizerRule.LATE_MATERIALIZATION,
                        new LateMaterialization(columns, estimator, uniqueKeys, joinPolicy)::rewrite),
                allow(
                        OptimizerRule.DIMENSION_MATCHES,
                        new DimensionMatches(columns, estimator, uniqueKeys, joinPolicy)::rewrite),
                require("barrier_removal", this::removeRemainingBarriers),
                allow(OptimizerRule.LATE_GROUP_KEYS, new LateGroupKeys(columns, estimator)::rewrite),
                allow(OptimizerRule.SEPARATE_DISTINCTS, new SeparateDistincts(estimator, joinPolicy)::rewrite),
                allow(OptimizerRule.ENUMERATED_FILTERS, new EnumeratedFilters(columns, estimator)::rewrite),
                allow(OptimizerRule.CLUSTERED_SCANS, new ClusteredScans(columns, estimator)::rewrite),
                allow(OptimizerRule.OUTER_JOIN_GROUPS, new OuterJoinGroups(columns, estimator)::rewrite),
                allow(
                        OptimizerRule.REVERSED_EXISTENCE_JOINS,
                        root -> joinPolicy.avoidsBroadcasts()
                                ? root
                                : new ReversedExistenceJoins(estimator, joinPolicy).rewrite(root)),
                allow(OptimizerRule.PARTITION_TOTALS, new PartitionTotals(columns, estimator)::rewrite));
    }

    /** These passes see the whole plan, with its snapshots. No later one may add, copy or move a lookup. */
    private List<Pass> listLookupPasses(LogicalQuery query, LookupVersions versions) {
        return List.of(
                require("lookup_snapshots", root -> LookupSnapshots.rewrite(root, query, columns, versions)),
                allow(
                        OptimizerRule.LOOKUP_REDUCTION,
                        root -> joinPolicy.avoidsBroadcasts()
                                ? root
                                : new LookupReduction(columns, estimator, context::getLookupMissRate).rewrite(root)),
                require("pinned_lookups", new PinnedLookups(columns, uniqueKeys, versions)::rewrite));
    }

    /** Returns a pass without which a plan would be wrong, or could not be executed. */
    private static Pass require(String name, UnaryOperator<Relation> rewrite) {
        return new Pass(name, /* isEnabled= */ true, rewrite);
    }

    /** Returns a pass that a session may disable. */
    private Pass allow(OptimizerRule rule, UnaryOperator<Relation> rewrite) {
        return new Pass(rule.getName(), context.isEnabled(rule), rewrite);
    }

    private static Relation runPasses(Relation root, List<Pass> passes) {
        Relation plan = root;
        for (Pass pass : passes) {
            if (pass.isEnabled()) {
                Relation rewritten = pass.rewrite().apply(plan);
                if (VALIDATES_PLANS) {
                    PlanValidator.validateRewrite(pass.name(), plan, rewritten);
                }
                plan = rewritten;
            }
        }
        return plan;
    }

    private Relation removeRemainingBarriers(Relation root) {
        if (Relations.containsNode(root, ViewBarriers::hidesRows)) {
            columns.markBarrier();
        }
        return removeBarriers(root, _ -> true);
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
