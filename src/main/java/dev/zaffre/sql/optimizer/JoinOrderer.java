package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Comparisons;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.JoinGraph.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders each group of joins. {@link JoinEnumerator} chooses the tree of the inputs that keys connect. Lookups, cross products and very
 * large groups form a chain instead: the largest input probes, and the others follow greedily, selective ones first.
 */
final class JoinOrderer {
    /** Added to the fan-out of a step, to rank it after the steps of the classes before it. */
    private static final double LOOKUP_PENALTY = 1e3;

    private static final double CROSS_JOIN_PENALTY = 1e9;
    /** How much larger the right side of an outer join must be to probe, which evaluates it twice. */
    private static final double MIN_SWAP_RATIO = 2;
    /** A cross join with up to this many rows is preferred to building the largest input. */
    private static final int MAX_KEYLESS_ROW_COUNT = 100;

    private final PlanningContext context;
    private final ColumnRegistry columns;
    private final Estimator estimator;
    private final JoinPolicy policy;
    private final ExistenceJoins existenceJoins;

    JoinOrderer(PlanningContext context) {
        this.context = context;
        this.columns = context.columns();
        this.estimator = context.estimator();
        this.policy = context.joinPolicy();
        this.existenceJoins = new ExistenceJoins(columns, estimator, context.uniqueKeys(), policy);
    }

    Relation order(Relation relation) {
        return switch (relation) {
            case Join join
            when isMovable(join) -> {
                JoinGraph graph = new JoinGraph(join, columns, this::isMovable);
                yield graph.conjuncts.contains(FALSE) ? Relations.createEmpty(join, columns) : buildChain(graph);
            }
            case Join join -> chooseSides(join.withInputs(order(join.left()), order(join.right())));
            case Scan scan -> supplyConstantKeys(scan);
            default -> Relations.mapInputs(relation, this::order);
        };
    }

    private boolean isMovable(Join join) {
        return switch (join.kind()) {
            case INNER, SEMI, ANTI, MARK -> true;
            case LEFT -> !shouldSwap(join);
            case RIGHT, FULL, RIGHT_ANTI, RIGHT_SEMI, NULL_AWARE_MARK -> false;
        };
    }

    /** Returns whether the right side of an outer join should probe. */
    private boolean shouldSwap(Join join) {
        double leftSize = policy.measureInput(join.left());
        // A lookup table on the left must stay movable, so that a later join can supply its keys.
        return leftSize >= 0
                && Relations.isRepeatable(join.right())
                && !(join.kind() == JoinKind.LEFT && isDimensionOf(join.right(), join.left(), join.conditions()))
                && (policy.measureInput(join.right()) > MIN_SWAP_RATIO * leftSize
                        || (join.kind() == JoinKind.FULL && !Relations.isRepeatable(join.left())));
    }

    private Relation chooseSides(Join join) {
        if (join.kind() == JoinKind.NULL_AWARE_MARK) {
            return shrinkRightSide(join);
        }
        return join.kind() == JoinKind.LEFT || shouldSwap(join)
                ? join.swapSides(join.kind() == JoinKind.LEFT ? JoinKind.RIGHT : JoinKind.FULL)
                : join;
    }

    private Relation shrinkRightSide(Join join) {
        return context.isEnabled(OptimizerRule.EXISTENCE_JOIN_GROUPING) ? existenceJoins.shrinkRightSide(join) : join;
    }

    /** Joins a lookup table whose filter lists its keys with those keys. */
    private Relation supplyConstantKeys(Scan scan) {
        ColumnReference key = scan.findLookupKey();
        if (key == null) {
            return scan;
        }
        for (Expression filter : scan.filters()) {
            List<Literal> values = listCandidateKeys(filter, scan, key);
            if (!values.isEmpty()) {
                ColumnReference value = columns.create(key);
                List<Expression> remainingFilters = scan.filters().stream()
                        .filter(other -> !other.equals(filter) || !isKeyList(filter, key))
                        .toList();
                return new Join(
                        JoinKind.INNER,
                        new Values(
                                List.of(value),
                                values.stream().distinct().map(List::of).toList()),
                        new Scan(scan.table(), scan.columns(), remainingFilters),
                        List.of(createPredicate(ScalarFunction.EQUAL, value, key)));
            }
        }
        return scan;
    }

    private static boolean isKeyList(Expression filter, ColumnReference key) {
        return key.equals(Comparisons.findComparedColumn(filter))
                && !Comparisons.listEqualValues(filter).isEmpty();
    }

    /** Returns all keys that may pass {@code filter}, with NULL for a constant beyond their type; none if it lists no keys. */
    private static List<Literal> listCandidateKeys(Expression filter, Scan scan, ColumnReference key) {
        if (isKeyList(filter, key)) {
            return Comparisons.listEqualValues(filter);
        }
        List<Expression> alternatives = listAlternatives(filter);
        if (!alternatives.isEmpty()) {
            List<List<Literal>> lists = alternatives.stream()
                    .map(alternative -> listCandidateKeys(alternative, scan, key))
                    .toList();
            return lists.contains(List.of())
                    ? List.of()
                    : lists.stream().flatMap(List::stream).toList();
        }
        JoinKey equality = JoinKey.findLookupKey(scan, List.of(filter));
        return equality != null
                        && Scalars.call(ScalarFunction.TRY_CAST, key.type(), equality.left()) instanceof Literal value
                ? List.of(value)
                : List.of();
    }

    /** Returns the operands of OR, or the equalities of IN; otherwise none. */
    private static List<Expression> listAlternatives(Expression filter) {
        return switch (filter) {
            case Call call when call.function() == ScalarFunction.OR -> call.arguments();
            case Call call
            when call.function() == ScalarFunction.IN ->
                call.arguments().stream()
                        .skip(1)
                        .map(value -> createPredicate(
                                ScalarFunction.EQUAL, call.arguments().getFirst(), value))
                        .toList();
            default -> List.of();
        };
    }

    private Relation buildChain(JoinGraph graph) {
        List<Relation> leaves = graph.leaves.stream().map(this::order).collect(Collectors.toCollection(ArrayList::new));
        List<Step> steps =
                graph.steps.stream().map(this::orderRightSide).collect(Collectors.toCollection(ArrayList::new));
        if (context.isEnabled(OptimizerRule.COST_BASED_JOIN_ORDER)) {
            combineByCost(leaves, steps, graph);
        }
        List<Expression> conjuncts = graph.conjuncts;
        Relation chain = leaves.remove(chooseProbeIndex(leaves, graph));
        while (true) {
            BitSet availableIds = Relations.findOutputs(chain);
            chain = Relations.filter(
                    chain, Relations.extract(conjuncts, conjunct -> graph.readsOnly(conjunct, availableIds)));
            if (leaves.isEmpty() && steps.isEmpty()) {
                return Relations.extend(chain, graph.assignments);
            }
            Step next = chooseStep(availableIds, leaves, steps, graph);
            if (next.kind() == JoinKind.INNER) {
                leaves.remove(next.right());
                conjuncts.removeAll(next.conditions());
            } else {
                steps.remove(next);
            }
            chain = apply(chain, next);
        }
    }

    /** Replaces the {@code leaves}, {@code steps} and conjuncts that keys connect with one leaf, which is their cheapest tree. */
    private void combineByCost(List<Relation> leaves, List<Step> steps, JoinGraph graph) {
        JoinInputs inputs = JoinInputs.select(policy, leaves, steps, graph);
        Relation tree = inputs == null ? null : new JoinEnumerator(context, inputs, this::apply).findCheapestTree();
        if (inputs == null || tree == null) {
            return;
        }
        for (JoinInputs.Input input : inputs.getInputs()) {
            if (input.step() == null) {
                leaves.remove(input.relation());
            } else {
                steps.remove(input.step());
            }
        }
        graph.conjuncts.removeAll(inputs.listConjuncts());
        leaves.addFirst(tree);
    }

    /** Avoids a leaf that is joined only to the right side of an outer join, to a looked-up column or to an expression of several tables, because its chain would need a cross join. */
    private int chooseProbeIndex(List<Relation> leaves, JoinGraph graph) {
        IntBinaryOperator choosePreferred =
                (best, next) -> prefersProbe(leaves.get(next), leaves.get(best), graph.conjuncts) ? next : best;
        int preferredIndex =
                IntStream.range(0, leaves.size()).reduce(choosePreferred).orElseThrow();
        boolean hasDirectedJoins = graph.steps.stream().anyMatch(step -> step.kind() == JoinKind.LEFT)
                || leaves.stream().anyMatch(JoinOrderer::isLookup);
        Predicate<Relation> isSingleRow = leaf -> hasAtMostRows(leaf, 1);
        IntPredicate reachesAllLeaves = index -> !hasDirectedJoins
                || graph.listUnreachedLeaves(leaves, index, isSingleRow, /* requiresKeys= */ false)
                        .isEmpty();
        // Another start gains nothing unless it gives the preferred leaf a key, however few rows that one's filter
        // keeps.
        Predicate<Relation> isOtherLeaf = Predicate.not(leaves.get(preferredIndex)::equals);
        IntPredicate hasKeys = index -> graph
                .listUnreachedLeaves(
                        leaves, index, isSingleRow.and(_ -> index == preferredIndex), /* requiresKeys= */ true)
                .stream()
                .allMatch(isOtherLeaf.and(leaf -> hasAtMostRows(leaf, MAX_KEYLESS_ROW_COUNT)));
        for (IntPredicate isSuitable : List.of(reachesAllLeaves.and(hasKeys), reachesAllLeaves)) {
            if (isSuitable.test(preferredIndex)) {
                return preferredIndex;
            }
            OptionalInt otherIndex = IntStream.range(0, leaves.size())
                    .filter(index -> !isLookup(leaves.get(index)) && isSuitable.test(index))
                    .reduce(choosePreferred);
            if (otherIndex.isPresent()) {
                return otherIndex.getAsInt();
            }
        }
        return preferredIndex;
    }

    private boolean hasAtMostRows(Relation leaf, int maxRowCount) {
        return !isLookup(leaf) && estimator.estimateRowCount(leaf) <= maxRowCount;
    }

    private Step orderRightSide(Step step) {
        if (step.conditions().contains(FALSE)) {
            // The key of a lookup may have been folded away.
            return new Step(step.kind(), Relations.createEmpty(step.right(), columns), List.of(), step.mark());
        }
        return findLookupKey(step) != null
                ? step
                : new Step(step.kind(), order(step.right()), step.conditions(), step.mark());
    }

    private Step chooseStep(BitSet availableIds, List<Relation> leaves, List<Step> steps, JoinGraph graph) {
        Stream<Step> innerJoins = leaves.stream().map(leaf -> {
            BitSet ids = Relations.unite(availableIds, Relations.findOutputs(leaf));
            return new Step(
                    JoinKind.INNER,
                    leaf,
                    graph.conjuncts.stream()
                            .filter(conjunct -> graph.readsOnly(conjunct, ids))
                            .toList(),
                    null);
        });
        Stream<Step> readySteps = steps.stream().filter(step -> {
            BitSet ids = Relations.unite(availableIds, Relations.findOutputs(step.right()));
            return step.conditions().stream().allMatch(condition -> graph.readsOnly(condition, ids));
        });
        IdentityHashMap<Relation, Double> selectivities = estimateIndirectSelectivities(leaves, graph);
        return Stream.concat(innerJoins, readySteps)
                .map(step -> Map.entry(step, rank(step, selectivities.getOrDefault(step.right(), 1.0))))
                .min(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    /** Returns the fraction of the rows of each stored table that its most selective join with another one keeps. */
    private IdentityHashMap<Relation, Double> estimateIndirectSelectivities(List<Relation> leaves, JoinGraph graph) {
        IdentityHashMap<Relation, Double> selectivities = new IdentityHashMap<>();
        List<BitSet> outputs = leaves.stream().map(Relations::findOutputs).toList();
        for (Expression conjunct : graph.conjuncts) {
            BitSet ids = graph.findColumns(conjunct);
            List<Relation> sides = IntStream.range(0, leaves.size())
                    .filter(index -> outputs.get(index).intersects(ids))
                    .mapToObj(leaves::get)
                    .toList();
            if (sides.size() == 2 && sides.stream().allMatch(side -> side instanceof Scan && !isLookup(side))) {
                for (List<Relation> pair : List.of(sides, sides.reversed())) {
                    double fanOut = estimator.estimateFanOut(JoinKind.SEMI, pair.getLast(), List.of(conjunct));
                    selectivities.merge(pair.getFirst(), fanOut, Math::min);
                }
            }
        }
        return selectivities;
    }

    /** {@code indirectSelectivity} is that of a join which only {@code step} makes possible. */
    private double rank(Step step, double indirectSelectivity) {
        double fanOut = indirectSelectivity * estimator.estimateFanOut(step.kind(), step.right(), step.conditions());
        if (isLookup(step.right())) {
            return findLookupKey(step) == null ? Double.MAX_VALUE : LOOKUP_PENALTY + fanOut;
        }
        boolean isCrossJoin = JoinKey.list(step.conditions(), Relations.findOutputs(step.right()))
                        .isEmpty()
                && estimator.estimateRowCount(step.right()) > 1;
        return isCrossJoin ? CROSS_JOIN_PENALTY + fanOut : fanOut;
    }

    private Relation apply(Relation chain, Step step) {
        Join join = new Join(step.kind(), chain, step.right(), step.conditions(), step.mark());
        if (step.kind().emitsRightColumns()) {
            return join;
        }
        ColumnReference lookupKey = findLookupKey(step);
        if (lookupKey == null) {
            return shrinkRightSide(join);
        }
        // A key has at most one row, so a lookup's existence tests are plain joins.
        Relation lookup = new Join(
                step.kind() == JoinKind.SEMI ? JoinKind.INNER : JoinKind.LEFT, chain, step.right(), step.conditions());
        if (step.mark() != null) {
            return new Extend(lookup, Map.of(step.mark(), createPredicate(ScalarFunction.IS_NOT_NULL, lookupKey)));
        }
        return step.kind() == JoinKind.SEMI
                ? lookup
                : new Filter(lookup, List.of(createPredicate(ScalarFunction.IS_NULL, lookupKey)));
    }

    /** Returns whether {@code candidate} should probe {@code other} rather than be built into an image. */
    private boolean prefersProbe(Relation candidate, Relation other, List<Expression> conditions) {
        if (isDimensionOf(other, candidate, conditions) || isDimensionOf(candidate, other, conditions)) {
            return isDimensionOf(other, candidate, conditions);
        }
        int comparison = Double.compare(policy.measureInput(candidate), policy.measureInput(other));
        return comparison == 0
                ? estimator.estimateRowCount(candidate) > estimator.estimateRowCount(other)
                : comparison > 0;
    }

    /** Returns whether {@code table} is joined on a key of its own to a result of a larger table, however small that result. */
    private boolean isDimensionOf(Relation table, Relation result, List<Expression> conditions) {
        if (!(table instanceof Scan scan)
                || isLookup(scan)
                || (result instanceof Scan && !JoinPolicy.readsScope(result))
                || !policy.isShareable(scan.table())) {
            return false;
        }
        BitSet resultIds = Relations.findOutputs(result);
        double rowCount = (double) scan.table().rowCount();
        return rowCount < JoinPolicy.countRepresentedRows(result)
                && JoinKey.list(conditions, Relations.findOutputs(scan)).stream()
                        .anyMatch(key -> readsOnly(key.left(), resultIds)
                                && 2 * estimator.estimateDistinctCount(key.right()) >= rowCount);
    }

    static boolean isLookup(Relation relation) {
        return relation instanceof Scan scan && scan.table().lookupKey() != null;
    }

    /** Returns whether {@code step} joins a lookup table on its key, and no filter of that table lists keys. */
    static boolean requiresProbeKeys(Step step) {
        ColumnReference key = findLookupKey(step);
        return key != null
                && step.right() instanceof Scan scan
                && scan.filters().stream()
                        .allMatch(filter -> listCandidateKeys(filter, scan, key).isEmpty());
    }

    /** Returns the key column if {@code step} joins a lookup table on it. */
    private static @Nullable ColumnReference findLookupKey(Step step) {
        JoinKey key = JoinKey.findLookupKey(step.right(), step.conditions());
        return key == null ? null : (ColumnReference) key.right();
    }
}
