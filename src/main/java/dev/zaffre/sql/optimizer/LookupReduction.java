package dev.zaffre.sql.optimizer;

import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.plan.Expression.ColumnReference;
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
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.CostModel.KeyedRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Spares an aggregation the groups that a selective lookup of their key would drop. A first scan collects the keys that pass, and the
 * aggregation reads only their rows. All tasks probe the same keys, so a group is complete or absent however the store changes, and the
 * lookup after the aggregation still chooses its one row; journal/one-lookup-row-per-group.md.
 */
record LookupReduction(ColumnRegistry columns, Estimator estimator, ToDoubleFunction<Scan> missRates) {
    /** The model omits growing and reading the tables, which is half of an aggregation with many groups. */
    private static final double LARGE_TABLE_COST_FACTOR = 2;

    Relation rewrite(Relation relation) {
        return LookupSnapshots.listNodes(relation).anyMatch(JoinOrderer::isLookup)
                ? LookupSnapshots.mapJoins(relation, join -> join.kind() == JoinKind.INNER ? reduceGroups(join) : join)
                : relation;
    }

    private Relation reduceGroups(Join join) {
        JoinKey key = JoinKey.findLookupKey(join.right(), join.conditions());
        if (key == null || columns.hasHiddenRows()) {
            return join;
        }
        Scan table = (Scan) join.right();
        Decomposition groups = Decomposition.of(join.left());
        if (!(groups.base() instanceof Aggregate aggregate)
                || !groups.conjuncts().isEmpty()
                || !(groups.inline(key.left()) instanceof ColumnReference groupKey)
                || !aggregate.keys().contains(groupKey)
                || !(Decomposition.of(aggregate.input()).base() instanceof Scan facts && facts.findLookupKey() == null)
                || table.filters().isEmpty()
                || table.filters().stream().anyMatch(Scalars::canFail)
                || !isCheaper(aggregate, groupKey, table, key)) {
            return join;
        }
        ColumnReference passingKey = columns.create(groupKey);
        Map<ColumnReference, ColumnReference> copies = new LinkedHashMap<>();
        Scan copy = Relations.copyScan(table, columns, copies);
        Relation passingRows = new Join(
                JoinKind.INNER,
                new Extend(aggregate.input(), Map.of(passingKey, groupKey)),
                copy,
                List.of(createPredicate(ScalarFunction.EQUAL, passingKey, Scalars.substitute(key.right(), copies))));
        Relation rows = new Join(
                JoinKind.SEMI,
                aggregate.input(),
                new Aggregate(passingRows, List.of(passingKey), Map.of()),
                List.of(createPredicate(ScalarFunction.EQUAL, groupKey, passingKey)));
        return join.withInputs(
                Relations.extend(new Aggregate(rows, aggregate.keys(), aggregate.aggregations()), groups.assignments()),
                table);
    }

    private boolean isCheaper(Aggregate aggregate, ColumnReference groupKey, Scan table, JoinKey key) {
        double fraction = estimator.estimateFanOut(JoinKind.INNER, table, List.of(key.createCondition(key.right())));
        KeyedRows groups = estimator.describeRows(aggregate.input(), aggregate.keys());
        KeyedRows keys = estimator.describeRows(aggregate.input(), List.of(groupKey));
        double missRate = missRates.applyAsDouble(table);
        double groupCost = LARGE_TABLE_COST_FACTOR * CostModel.estimateAggregationCost(groups)
                + CostModel.estimateGroupLookupCost(groups, keys.keyCount(), missRate);
        return CostModel.estimateReductionCost(keys, fraction, missRate) + fraction * groupCost < groupCost;
    }
}
