package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Recursion;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.optimizer.FilterSources.Candidate;
import dev.zaffre.sql.optimizer.FilterTargets.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Filters each input of a join by the keys of the other, where that saves more than it costs. It works from the root down, so a
 * filter also reduces the keys of the filters below it; journal/runtime-filters.md. It is the last pass: no other knows its nodes.
 */
final class RuntimeFilters {
    private static final Set<JoinKind> KINDS_DROPPING_LEFT_ROWS =
            Set.of(JoinKind.INNER, JoinKind.SEMI, JoinKind.RIGHT, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI);
    private static final Set<JoinKind> KINDS_DROPPING_RIGHT_ROWS =
            Set.of(JoinKind.INNER, JoinKind.SEMI, JoinKind.LEFT, JoinKind.ANTI, JoinKind.MARK);

    /** With these limits, the filters cannot take a plan past the limit of its fragments. */
    private static final int MAX_PLAN_NODE_COUNT = 600;

    private static final int MAX_FILTER_COUNT = 48;

    /** A join with a shared image cannot be dropped, and makes the workers store derived files. */
    private static final double MAX_SHARED_IMAGE_FRACTION = 0.25;

    /** {@code fractionsByTarget} has the retained fraction of each target that gains from the filter, by its index. */
    private record Choice(
            Candidate source,
            List<Expression> targetKeys,
            Map<Integer, Double> fractionsByTarget,
            boolean isDroppable,
            double gain) {}

    private final PlanningContext context;
    private final FilterCosts costs;
    private final boolean isForced;
    private final IdentityHashMap<Snapshot, Snapshot> snapshots = new IdentityHashMap<>();
    private final List<KeySource> sources = new ArrayList<>();
    private int filterCount;

    /** If it {@code isForced}, it adds a filter wherever one is valid. */
    RuntimeFilters(PlanningContext context, boolean isForced) {
        this.context = context;
        this.isForced = isForced;
        costs = new FilterCosts(context);
    }

    Relation addFilters(Relation root) {
        return Relations.exceedsSize(root, MAX_PLAN_NODE_COUNT) ? root : rewrite(root);
    }

    private Relation rewrite(Relation node) {
        return switch (node) {
            case Join join -> rewriteJoin(join);
            case Snapshot snapshot -> rewriteSnapshot(snapshot);
            case Recursion recursion ->
                new Recursion(
                        rewrite(recursion.anchor()),
                        recursion.anchorColumns(),
                        rewrite(recursion.step()),
                        recursion.stepColumns(),
                        recursion.columns(),
                        recursion.isDistinct(),
                        recursion.payloadColumnCount());
            default -> Relations.mapInputs(node, this::rewrite);
        };
    }

    /** All readers of a snapshot, the sources of filters included, must keep sharing one instance. */
    private Snapshot rewriteSnapshot(Snapshot snapshot) {
        Snapshot rewritten = snapshots.get(snapshot);
        if (rewritten == null) {
            rewritten = new Snapshot(addFilters(snapshot.rows()), snapshot.columns());
            snapshots.put(snapshot, rewritten);
            snapshots.put(rewritten, rewritten);
        }
        return rewritten;
    }

    private Relation rewriteJoin(Join join) {
        List<JoinKey> keys =
                JoinKey.list(join).stream().filter(key -> !key.nullSafe()).toList();
        if (keys.isEmpty() || Relations.hasRecursiveReference(join)) {
            return Relations.mapInputs(join, this::rewrite);
        }
        Map<KeySource, Double> leftFilters = FilterCosts.collectFilters(join.left());
        Map<KeySource, Double> rightFilters = FilterCosts.collectFilters(join.right());
        Choice rightChoice = null;
        if (KINDS_DROPPING_RIGHT_ROWS.contains(join.kind()) && !costs.probesSharedOrLookup(join)) {
            // An earlier filter may pass any left row, which then needs its matches in an outer or anti join.
            boolean keepsFilters = KINDS_DROPPING_LEFT_ROWS.contains(join.kind());
            rightChoice = chooseFilter(
                    join,
                    join.right(),
                    keys.stream().map(JoinKey::swapSides).toList(),
                    costs.estimateBuildCost(join),
                    new FilterSources(
                            context, join.left(), keepsFilters, /* isBuildSide= */ false, this::rewriteSnapshot),
                    subtractFilters(leftFilters, rightFilters));
        }
        if (rightChoice != null && rightChoice.source().kind() == KeySource.Kind.PROBE_SIDE) {
            Relation left = rewrite(join.left());
            KeySource source = new KeySource(
                    KeySource.Kind.PROBE_SIDE, left, rightChoice.source().keys(), left, rightChoice.isDroppable());
            return join.withInputs(left, rewrite(addFilter(join, join.right(), rightChoice, source)));
        }
        Relation right = rewrite(applyChoice(join, join.right(), rightChoice));
        Choice leftChoice = KINDS_DROPPING_LEFT_ROWS.contains(join.kind())
                ? chooseFilter(
                        join,
                        join.left(),
                        keys,
                        costs.estimateProbeCost(join),
                        new FilterSources(
                                context,
                                right,
                                /* keepsFilters= */ true,
                                /* isBuildSide= */ true,
                                this::rewriteSnapshot),
                        subtractFilters(rightFilters, leftFilters))
                : null;
        return join.withInputs(rewrite(applyChoice(join, join.left(), leftChoice)), right);
    }

    private static Map<KeySource, Double> subtractFilters(
            Map<KeySource, Double> filters, Map<KeySource, Double> others) {
        Map<KeySource, Double> difference = new HashMap<>(filters);
        difference.keySet().removeAll(others.keySet());
        return difference;
    }

    /**
     * Returns the best filter of {@code input} of {@code join}, if any gains.
     *
     * @param keys with their left sides over {@code input}
     * @param joinCost what the join spends on the rows of {@code input}
     * @param sourceFilters the filters of later joins that reduce the sources, but not {@code input}
     */
    private @Nullable Choice chooseFilter(
            Join join,
            Relation input,
            List<JoinKey> keys,
            double joinCost,
            FilterSources candidates,
            Map<KeySource, Double> sourceFilters) {
        if (filterCount >= MAX_FILTER_COUNT) {
            return null;
        }
        Choice best = null;
        for (List<JoinKey> subset : listKeySubsets(keys)) {
            List<Expression> targetKeys =
                    subset.stream().map(JoinKey::convertLeft).toList();
            List<Target> targets = new FilterTargets(costs, join).listTargets(input, targetKeys, joinCost);
            if (!isForced && targets.stream().allMatch(target -> costs.estimateSaving(target, 0) <= 0)) {
                continue;
            }
            for (Candidate source : candidates.listCandidates(
                    subset.stream().map(JoinKey::right).toList())) {
                Choice choice = evaluateChoice(source, targetKeys, targets, sourceFilters);
                best = choice != null && (best == null || choice.gain > best.gain) ? choice : best;
            }
        }
        return best == null || (best.gain <= 0 && !isForced) ? null : best;
    }

    /** The keys of a join may come from different tables, so each is also tried alone. */
    private static List<List<JoinKey>> listKeySubsets(List<JoinKey> keys) {
        List<JoinKey> usable = keys.stream()
                .filter(key -> FilterSources.isTotal(key.convertLeft()) && FilterSources.isTotal(key.right()))
                .toList();
        return Stream.concat(
                        usable.size() > 1 ? Stream.of(usable) : Stream.empty(),
                        usable.stream().limit(4).map(List::of))
                .toList();
    }

    private @Nullable Choice evaluateChoice(
            Candidate source, List<Expression> targetKeys, List<Target> targets, Map<KeySource, Double> sourceFilters) {
        Map<KeySource, Double> appliedFilters = FilterCosts.collectFilters(source.rows());
        appliedFilters.keySet().retainAll(sourceFilters.keySet());
        double sourceFraction = FilterCosts.multiplyFractions(appliedFilters);
        Map<Integer, Double> fractionsByTarget = new HashMap<>();
        double saving = 0;
        boolean isDroppable = true;
        for (int index = 0; index < targets.size(); index++) {
            Target target = targets.get(index);
            double fraction = sourceFraction * estimateMatchedFraction(target, source);
            double targetSaving = source.kind() == KeySource.Kind.SHARED_IMAGE && fraction > MAX_SHARED_IMAGE_FRACTION
                    ? 0
                    : costs.estimateSaving(target, fraction);
            if ((targetSaving > 0 || isForced) && !hasFilter(target, source)) {
                fractionsByTarget.put(index, fraction);
                saving += targetSaving;
                isDroppable &= !target.needsWholeKeys();
            }
        }
        if (fractionsByTarget.isEmpty()) {
            return null;
        }
        int workerCount =
                context.estimator().estimateWorkerCount(targets.getFirst().rows());
        double cost = findSource(source, isDroppable) == null ? costs.estimateSourceCost(source, workerCount) : 0;
        return new Choice(source, targetKeys, fractionsByTarget, isDroppable, saving - cost);
    }

    private double estimateMatchedFraction(Target target, Candidate source) {
        Map<ColumnReference, Expression> copies = new HashMap<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression key : source.keys()) {
            ColumnReference copy = context.columns().create(key);
            copies.put(copy, key);
            conditions.add(new JoinKey(target.keys().get(conditions.size()), copy, false).createCondition(copy));
        }
        Relation matches = new Join(JoinKind.SEMI, target.rows(), Relations.extend(source.rows(), copies), conditions);
        Estimator estimator = context.estimator();
        return Math.min(
                1, estimator.estimateRowCount(matches) / Math.max(1, estimator.estimateRowCount(target.rows())));
    }

    private static boolean hasFilter(Target target, Candidate source) {
        return target.earlierFilters().stream()
                .anyMatch(filter -> filter.keys().equals(target.keys())
                        && filter.source().getKeys().equals(source.keys())
                        && filter.source().getRows().equals(source.rows()));
    }

    private Relation applyChoice(Join join, Relation input, @Nullable Choice choice) {
        if (choice == null) {
            return input;
        }
        Candidate candidate = choice.source();
        KeySource source = findSource(candidate, choice.isDroppable());
        if (source == null) {
            source = new KeySource(
                    candidate.kind(), candidate.rows(), candidate.keys(), candidate.storedSide(), choice.isDroppable());
            sources.add(source);
        }
        return addFilter(join, input, choice, source);
    }

    /** Returns an earlier subquery that can serve for {@code candidate}. One that reads an image may have fewer keys than its rows. */
    private @Nullable KeySource findSource(Candidate candidate, boolean isDroppable) {
        return sources.stream()
                .filter(source -> source.getKind() == KeySource.Kind.SUBQUERY
                        && candidate.kind() == KeySource.Kind.SUBQUERY
                        && source.getStoredSide() == null
                        && (isDroppable || !source.isDroppable())
                        && source.getKeys().equals(candidate.keys())
                        && source.getRows().equals(candidate.rows()))
                .findFirst()
                .orElse(null);
    }

    private Relation addFilter(Join join, Relation input, Choice choice, KeySource source) {
        filterCount++;
        return new FilterTargets(costs, join).replaceTargets(input, choice.targetKeys(), (index, target) -> {
            Double fraction = choice.fractionsByTarget().get(index);
            return fraction == null
                    ? target.rows()
                    : new RuntimeFilter(target.rows(), target.keys(), source, fraction, target.joinCount());
        });
    }
}
