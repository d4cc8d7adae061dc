package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.substitute;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A tree of joins, taken apart into the pieces that may be applied to a probe chain in any order. */
final class JoinGraph {
    /** A join that keeps, drops or extends left rows. It is valid wherever the columns of its conditions are available. */
    record Step(
            JoinKind kind,
            Relation right,
            List<Expression> conditions,
            @Nullable ColumnReference mark) {}

    /** The inputs of the inner joins. */
    final List<Relation> leaves = new ArrayList<>();

    final List<Step> steps = new ArrayList<>();
    final List<Expression> conjuncts = new ArrayList<>();
    /** The computed columns, which move above all joins so that tables behind them are joined directly. */
    final Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();

    private final ColumnRegistry columns;
    private final Predicate<Join> isMovable;
    private final IdentityHashMap<Expression, BitSet> idsByCondition = new IdentityHashMap<>();

    /** Takes {@code root} apart, down to the joins that are not {@code isMovable}. */
    JoinGraph(Join root, ColumnRegistry columns, Predicate<Join> isMovable) {
        this.columns = columns;
        this.isMovable = isMovable;
        add(root);
    }

    /**
     * Returns those of {@code orderedLeaves} that a chain from the leaf at {@code probeIndex} cannot join on a condition. That must
     * give a key for a lookup table, and with {@code requiresKeys} for any leaf. A leaf that {@code isSingleRow} needs none.
     */
    List<Relation> listUnreachedLeaves(
            List<Relation> orderedLeaves, int probeIndex, Predicate<Relation> isSingleRow, boolean requiresKeys) {
        record Leaf(Relation relation, BitSet ids) {}
        List<Leaf> remainingLeaves = orderedLeaves.stream()
                .map(leaf -> new Leaf(leaf, Relations.findOutputs(leaf)))
                .collect(Collectors.toCollection(ArrayList::new));
        List<BitSet> conjunctColumns = conjuncts.stream().map(this::findColumns).toList();
        BitSet availableIds = new BitSet();
        List<Leaf> joined = Relations.concatenate(
                List.of(remainingLeaves.remove(probeIndex)),
                Relations.extract(remainingLeaves, leaf -> isSingleRow.test(leaf.relation())));
        while (!joined.isEmpty()) {
            joined.forEach(leaf -> availableIds.or(leaf.ids()));
            for (Step step : steps) {
                BitSet ids = Relations.unite(availableIds, Relations.findOutputs(step.right()));
                if (step.conditions().stream().allMatch(condition -> readsOnly(condition, ids))) {
                    availableIds.or(ids);
                }
            }
            BitSet adjacentIds =
                    conjunctColumns.stream().filter(availableIds::intersects).reduce(new BitSet(), Relations::unite);
            joined = Relations.extract(
                    remainingLeaves,
                    leaf -> JoinOrderer.isLookup(leaf.relation())
                            ? suppliesKey(availableIds, leaf.relation())
                            : adjacentIds.intersects(leaf.ids())
                                    && (!requiresKeys || suppliesKey(availableIds, leaf.relation())));
        }
        return remainingLeaves.stream().map(Leaf::relation).toList();
    }

    /** Returns the ids that {@code condition} reads. The search for an order asks for them once for each pair of leaves. */
    BitSet findColumns(Expression condition) {
        return idsByCondition.computeIfAbsent(condition, Expressions::findColumns);
    }

    boolean readsOnly(Expression condition, BitSet ids) {
        return Relations.subtract(findColumns(condition), ids).isEmpty();
    }

    private boolean suppliesKey(BitSet availableIds, Relation leaf) {
        BitSet leafIds = Relations.findOutputs(leaf);
        BitSet ids = Relations.unite(availableIds, leafIds);
        List<Expression> conditions = conjuncts.stream()
                .filter(conjunct -> findColumns(conjunct).intersects(leafIds) && readsOnly(conjunct, ids))
                .toList();
        return JoinOrderer.isLookup(leaf)
                ? JoinKey.findLookupKey(leaf, conditions) != null
                : !JoinKey.list(conditions, Relations.findOutputs(leaf)).isEmpty();
    }

    private void add(Relation relation) {
        Decomposition parts = Decomposition.of(relation);
        // The value of a series is computed from a product of constants, and is a join key only above all its factors.
        boolean isSeries = !parts.assignments().isEmpty() && isConstantProduct(parts.base());
        if (parts.base() instanceof Join join && isMovable.test(join) && !isSeries) {
            addJoin(join);
        } else if (parts.base() instanceof Scan) {
            leaves.add(parts.base());
        } else {
            leaves.add(relation);
            return;
        }
        conjuncts.addAll(inline(parts.conjuncts()));
        parts.assignments().forEach((column, value) -> assignments.put(column, substitute(value, assignments)));
    }

    private static boolean isConstantProduct(Relation relation) {
        return relation instanceof Values
                || (relation instanceof Join join
                        && join.kind() == JoinKind.INNER
                        && join.left() instanceof Values
                        && isConstantProduct(join.right()));
    }

    private void addJoin(Join join) {
        add(join.left());
        if (join.kind() == JoinKind.INNER) {
            add(join.right());
            conjuncts.addAll(inline(join.conditions()));
        } else if (!addAsKeySource(join)) {
            steps.add(createStep(join));
        }
    }

    /** Turns {@code lookup_key IN (query)} into an inner join with the distinct values, which then drive the lookups. */
    private boolean addAsKeySource(Join join) {
        List<JoinKey> keys = JoinKey.list(inline(join.conditions()), Relations.findOutputs(join.right()));
        if (join.kind() != JoinKind.SEMI
                || join.conditions().size() != 1
                || keys.isEmpty()
                || JoinOrderer.requiresProbeKeys(createStep(join))
                || leaves.stream()
                        .noneMatch(leaf -> leaf instanceof Scan scan
                                && keys.getFirst()
                                        .swapSides()
                                        .removeRightCast()
                                        .right()
                                        .equals(scan.findLookupKey()))) {
            return false;
        }
        JoinKey key = keys.getFirst();
        ColumnReference value = columns.create(key.right());
        leaves.add(new Aggregate(new Extend(join.right(), Map.of(value, key.right())), List.of(value), Map.of()));
        conjuncts.add(key.createCondition(value));
        return true;
    }

    private Step createStep(Join join) {
        List<Expression> conditions = inline(join.conditions());
        Decomposition right = Decomposition.of(join.right());
        if (right.base() instanceof Scan scan && right.conjuncts().isEmpty()) {
            List<Expression> scanConditions = right.inlineConjuncts(conditions);
            // A lookup is indexed by its key alone, and tests the other equalities on the row that it finds.
            JoinKey lookupKey = JoinKey.findLookupKey(scan, scanConditions);
            List<JoinKey> keys =
                    lookupKey == null ? JoinKey.list(scanConditions, Relations.findOutputs(scan)) : List.of(lookupKey);
            if (!keys.isEmpty()
                    && keys.stream().allMatch(key -> !key.nullSafe() && key.right() instanceof ColumnReference)) {
                if (join.kind() == JoinKind.LEFT) {
                    Expression isMatched = createPredicate(
                            ScalarFunction.IS_NOT_NULL, keys.getFirst().right());
                    right.assignments()
                            .forEach((column, value) -> assignments.put(column, createCase(isMatched, value)));
                }
                return new Step(join.kind(), scan, scanConditions, join.mark());
            }
        }
        return new Step(join.kind(), join.right(), conditions, join.mark());
    }

    private List<Expression> inline(List<Expression> predicates) {
        return Scalars.substituteConjuncts(predicates, assignments);
    }
}
