package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.substitute;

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
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Fetches the columns of a table that is joined on a unique key after the aggregation or top-N that only carries them.
 * The physical planner reduces the first join to a semi join, and drops a second one whose columns nothing reads.
 */
record LateMaterialization(ColumnRegistry columns, Estimator estimator, UniqueKeys uniqueKeys, JoinPolicy joinPolicy) {
    /** One task fetches the columns after a top-N, so it must be small. */
    private static final long MAX_ROW_COUNT = 10_000;

    Relation rewrite(Relation relation) {
        return switch (Relations.mapInputs(relation, this::rewrite)) {
            case Aggregate aggregate -> removeDependentKeys(aggregate, aggregate.input());
            case Sort sort when sort.limit() <= MAX_ROW_COUNT -> deferPastLimit(sort);
            case Relation other -> other;
        };
    }

    /** Removes the group keys that a join on the probe chain, from {@code node} down, derives from other keys. */
    private Relation removeDependentKeys(Aggregate aggregate, Relation node) {
        if (!(node instanceof Filter
                || node instanceof Extend
                || (node instanceof Join join && !join.kind().preservesRight()))) {
            return aggregate;
        }
        Relation input = Relations.listInputs(node).getFirst();
        if (!(node instanceof Join join)
                || !(join.right() instanceof Scan scan)
                || !isDeterminedByKeys(join, scan, aggregate.keys())) {
            return removeDependentKeys(aggregate, input);
        }
        Set<ColumnReference> keys = new LinkedHashSet<>(aggregate.keys());
        keys.removeAll(scan.columns().keySet());
        JoinKey.list(join).forEach(key -> keys.add((ColumnReference) key.left()));
        Relation groups = removeDependentKeys(
                new Aggregate(aggregate.input(), List.copyOf(keys), aggregate.aggregations()), input);
        return joinAgain(groups, join, scan, aggregate.keys()::contains);
    }

    private boolean isDeterminedByKeys(Join join, Scan scan, List<ColumnReference> groupKeys) {
        return groupKeys.stream().anyMatch(scan.columns()::containsKey)
                && JoinKey.list(join).stream()
                        .allMatch(key -> groupKeys.contains(key.left())
                                || (join.kind() == JoinKind.INNER && groupKeys.contains(key.right())))
                && canJoinAgain(join, scan);
    }

    private Relation deferPastLimit(Sort sort) {
        List<UnaryOperator<Relation>> deferredSteps = new ArrayList<>();
        Relation input = defer(sort.input(), Relations.findIds(Relations.listExpressions(sort)), deferredSteps);
        Relation result = new Sort(input, sort.order(), sort.offset(), sort.limit());
        for (UnaryOperator<Relation> step : deferredSteps) {
            result = step.apply(result);
        }
        return result;
    }

    /** Returns {@code node} without the steps that only add columns other than {@code usedIds}, and lists those bottom up. */
    private Relation defer(Relation node, BitSet usedIds, List<UnaryOperator<Relation>> deferredSteps) {
        if (node instanceof Extend extend) {
            Map<ColumnReference, Expression> early = new LinkedHashMap<>(extend.assignments());
            early.keySet().removeIf(column -> !usedIds.get(column.index()));
            Map<ColumnReference, Expression> late = new LinkedHashMap<>(extend.assignments());
            late.keySet().removeAll(early.keySet());
            Relation input =
                    defer(extend.input(), Relations.unite(usedIds, Relations.findIds(early.values())), deferredSteps);
            deferredSteps.add(rows -> Relations.extend(rows, late));
            return Relations.extend(input, early);
        }
        BitSet inputIds = Relations.unite(usedIds, Relations.findIds(Relations.listExpressions(node)));
        if (node instanceof Filter filter) {
            return new Filter(defer(filter.input(), inputIds, deferredSteps), filter.conjuncts());
        }
        if (!(node instanceof Join join) || join.kind().preservesRight()) {
            return node;
        }
        if (join.kind() == JoinKind.LEFT
                && !usedIds.intersects(Relations.findOutputs(join.right()))
                && uniqueKeys.hasAtMostOneMatch(join)) {
            Relation left = defer(join.left(), usedIds, deferredSteps);
            deferredSteps.add(rows -> join.withInputs(rows, join.right()));
            return left;
        }
        Relation left = defer(join.left(), inputIds, deferredSteps);
        if (join.right() instanceof Scan scan && canJoinAgain(join, scan)) {
            deferredSteps.add(rows -> joinAgain(rows, join, scan, column -> !usedIds.get(column.index())));
        }
        return join.withInputs(left, join.right());
    }

    /** Returns whether the left key columns of {@code join} alone determine its right columns. */
    private boolean canJoinAgain(Join join, Scan scan) {
        List<JoinKey> keys = JoinKey.list(join);
        return (join.kind() == JoinKind.INNER
                        || (join.kind() == JoinKind.LEFT
                                && keys.size() == join.conditions().size()))
                && joinPolicy.shouldShareImage(scan)
                && keys.stream()
                        .allMatch(key -> !key.nullSafe()
                                && key.left() instanceof ColumnReference
                                && key.right() instanceof ColumnReference)
                && uniqueKeys.hasAtMostOneMatch(join);
    }

    /** Adds to {@code rows} the columns of {@code scan} that are {@code isFetched}, with a second join on the keys of {@code join}. */
    private Relation joinAgain(Relation rows, Join join, Scan scan, Predicate<ColumnReference> isFetched) {
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        boolean isInner = join.kind() == JoinKind.INNER;
        Scan second =
                Relations.copyScan(isInner ? new Scan(scan.table(), scan.columns(), List.of()) : scan, columns, copies);
        List<Expression> conditions = new ArrayList<>();
        Map<ColumnReference, Expression> aliases = new LinkedHashMap<>();
        for (JoinKey key : JoinKey.list(join)) {
            conditions.add(createPredicate(ScalarFunction.EQUAL, key.left(), substitute(key.right(), copies)));
            if (isInner && key.left().type().equals(key.right().type())) {
                aliases.put((ColumnReference) key.right(), key.left());
            }
        }
        copies.keySet().removeAll(aliases.keySet());
        copies.keySet().removeIf(isFetched.negate());
        aliases.keySet().removeIf(isFetched.negate());
        return Relations.extend(
                new Join(JoinKind.LEFT, Relations.extend(rows, aliases), second, conditions),
                new LinkedHashMap<>(copies));
    }
}
