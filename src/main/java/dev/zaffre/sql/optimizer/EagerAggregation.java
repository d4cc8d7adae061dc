package dev.zaffre.sql.optimizer;

import static dev.zaffre.plan.Expressions.findColumns;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.reads;
import static dev.zaffre.sql.logical.Scalars.substitute;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.ViewBarriers;
import dev.zaffre.sql.optimizer.CostModel.KeyedRows;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates by the join's columns below a lookup join, where looking up each key once in the whole cluster costs less,
 * and below a join that no scan absorbs, where few groups remain.
 */
record EagerAggregation(
        ColumnRegistry columns, Estimator estimator, LookupVersions versions, ToDoubleFunction<Scan> missRates) {
    /** The groups then stay in the CPU's caches. */
    private static final double MAX_EARLY_GROUP_COUNT = 100_000;

    private static final double MIN_ROWS_PER_EARLY_GROUP = 32;

    /** With fewer, another exchange costs more than the join. */
    private static final double MIN_EARLY_ROW_COUNT = 1_000_000;

    Relation rewrite(Relation relation) {
        Relation rewritten = relation instanceof Aggregate aggregate ? pushBelowJoin(aggregate) : null;
        return rewritten == null ? Relations.mapInputs(relation, this::rewrite) : rewritten;
    }

    private @Nullable Relation pushBelowJoin(Aggregate aggregate) {
        Decomposition parts = Decomposition.of(aggregate.input());
        if (!(parts.base() instanceof Join join) || join.kind().preservesRight()) {
            return null;
        }
        JoinKey lookupKey = JoinKey.findLookupKey(join.right(), join.conditions());
        if (lookupKey == null
                ? !isCostlyJoin(join)
                : findColumns(lookupKey.left()).isEmpty()) {
            return null;
        }
        BitSet rightIds = Relations.findOutputs(join.right());
        // The early aggregation also sees rows that the join drops, so what it computes must not fail.
        Predicate<Expression> isEarly = value -> !reads(value, rightIds) && !Scalars.canFail(value);
        // The rows that a view's join drops must not even fail for the extreme values that its reader can choose.
        if (lookupKey == null ? columns.hasHiddenRows() : columns.hasHiddenRows((Scan) join.right())) {
            if (aggregate.aggregations().values().stream().anyMatch(ViewBarriers::canOverflow)) {
                return null;
            }
            isEarly = isEarly.and(ViewBarriers::isLeakproof);
        }
        if (!Relations.listArguments(aggregate).stream().map(parts::inline).allMatch(isEarly)) {
            return null;
        }
        Map<ColumnReference, Expression> early = new LinkedHashMap<>(parts.assignments());
        early.values().removeIf(isEarly.negate());
        Map<ColumnReference, Expression> late = new LinkedHashMap<>(parts.assignments());
        late.keySet().removeAll(early.keySet());
        late.keySet().retainAll(aggregate.keys());
        List<Expression> laterReads =
                concatenate(concatenate(join.conditions(), parts.conjuncts()), substitute(aggregate.keys(), late));
        List<ColumnReference> earlyKeys = columns.list(Relations.subtract(Relations.findIds(laterReads), rightIds));
        Set<Expression> groupedValues = new HashSet<>(aggregate.keys());
        if (lookupKey != null
                && join.kind() == JoinKind.INNER
                && groupedValues.contains(lookupKey.right())
                && lookupKey.left() instanceof ColumnReference) {
            groupedValues.add(lookupKey.left());
        }
        boolean keepsGroups = lookupKey != null && groupedValues.containsAll(earlyKeys);
        if (lookupKey == null
                ? !hasFewGroups(join.left(), earlyKeys)
                : !isEagerPlanCheaper(aggregate, join, lookupKey, earlyKeys, keepsGroups)) {
            return null;
        }
        Function<Map<ColumnReference, Aggregation>, Relation> joinGroups = aggregations -> {
            Relation groups = rewrite(new Aggregate(Relations.extend(join.left(), early), earlyKeys, aggregations));
            return Relations.extend(Relations.filter(join.withInputs(groups, join.right()), parts.conjuncts()), late);
        };
        return keepsGroups
                ? joinGroups.apply(aggregate.aggregations())
                : aggregateAgain(aggregate, columns, joinGroups);
    }

    /** Returns whether {@code join} has no key, a computed one, or one with several rows in a stored table. */
    private boolean isCostlyJoin(Join join) {
        List<JoinKey> keys = JoinKey.list(join);
        return join.kind().emitsRightColumns()
                && (keys.isEmpty()
                        || (join.right() instanceof Scan scan
                                && (keys.stream()
                                                .anyMatch(key -> !(key.left() instanceof ColumnReference
                                                        && key.right() instanceof ColumnReference))
                                        || estimator.repeatsKeys(scan, Lists.transform(keys, JoinKey::right)))));
    }

    /** Grouping would merge values that are equal but distinguishable, such as -0 and 0. */
    private boolean hasFewGroups(Relation input, List<ColumnReference> keys) {
        double rowCount = estimator.estimateRowCount(input);
        return !keys.isEmpty()
                && keys.stream()
                        .map(ColumnReference::type)
                        .noneMatch(type ->
                                Types.isApproximate(type) || type.equals(Type.INTERVAL) || type.equals(Type.NUMERIC))
                && rowCount >= MIN_EARLY_ROW_COUNT
                && estimator.estimateGroupCount(input, keys)
                        <= Math.min(MAX_EARLY_GROUP_COUNT, rowCount / MIN_ROWS_PER_EARLY_GROUP);
    }

    /** Returns {@code aggregate} as a merge of the finer groups that {@code finerGroups} creates for given aggregations. */
    static Relation aggregateAgain(
            Aggregate aggregate,
            ColumnRegistry columns,
            Function<Map<ColumnReference, Aggregation>, Relation> finerGroups) {
        Map<ColumnReference, Aggregation> partials = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        aggregate.aggregations().forEach((result, aggregation) -> {
            ColumnReference partial = columns.create(result.type());
            partials.put(partial, aggregation);
            merges.put(result, new Aggregation(aggregation.function().getMergeFunction(), partial));
        });
        return new Aggregate(finerGroups.apply(partials), aggregate.keys(), merges);
    }

    /** With {@code keepsGroups}, the groups of {@code earlyKeys} are those of {@code aggregate}, and need no second aggregation. */
    private boolean isEagerPlanCheaper(
            Aggregate aggregate, Join join, JoinKey lookupKey, List<ColumnReference> earlyKeys, boolean keepsGroups) {
        // Only an aggregation above both joins makes them share a version, and their snapshot looks each key up once
        // anyway.
        if (versions.isShared((Scan) join.right())) {
            return false;
        }
        Relation input = join.left();
        KeyedRows rows = estimator.describeRows(input, earlyKeys);
        KeyedRows keys = estimator.describeRows(input, columns.list(findColumns(lookupKey.left())));
        int workerCount = rows.workerCount();
        double fanOut = estimator.estimateFanOut(join.kind(), join.right(), join.conditions());
        double groupCount = Math.min(estimator.estimateRowCount(aggregate), fanOut * rows.keyCount());
        boolean isColocated = estimator.hasBuckets(input, aggregate.keys()) || (keepsGroups && rows.isColocated());
        double missRate = missRates.applyAsDouble((Scan) join.right());
        double lateCost = CostModel.estimateLookupCost(keys, missRate)
                + CostModel.estimateAggregationCost(
                        new KeyedRows(fanOut * rows.rowCount(), groupCount, workerCount, isColocated));
        double eagerCost = CostModel.estimateAggregationCost(rows)
                + CostModel.estimateGroupLookupCost(rows, keys.keyCount(), missRate)
                + (keepsGroups
                        ? 0
                        : CostModel.estimateAggregationCost(
                                new KeyedRows(fanOut * rows.keyCount(), groupCount, workerCount, false)));
        if (versions.isPinned((Scan) join.right())) {
            // PinnedLookups sorts the rows of the join, unless each key has one row or no aggregation remains above it.
            if (keepsGroups || earlyKeys.equals(List.of(PinnedLookups.removeWideningCast(lookupKey.left())))) {
                return true;
            }
            lateCost += CostModel.estimateWindowCost(rows.rowCount());
            eagerCost += CostModel.estimateWindowCost(rows.keyCount());
        }
        return eagerCost <= lateCost;
    }
}
