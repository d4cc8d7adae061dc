package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Groups by the few values that computed group keys read, so that the keys are computed for each group and not each row. */
record LateGroupKeys(ColumnRegistry columns, Estimator estimator) {
    private static final double MAX_GROUP_COUNT = 10_000;

    /** Every worker may send each of the finer groups. */
    private static final double MIN_ROWS_PER_GROUP_AND_WORKER = 100;

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        return rewritten instanceof Aggregate aggregate && aggregate.input() instanceof Extend
                ? deferKeys(aggregate)
                : rewritten;
    }

    private Relation deferKeys(Aggregate aggregate) {
        Map<ColumnReference, Expression> computedKeys =
                new LinkedHashMap<>(Decomposition.of(aggregate.input()).assignments());
        computedKeys.keySet().retainAll(aggregate.keys());
        computedKeys.values().removeIf(value -> !(value instanceof Call));
        List<ColumnReference> earlyKeys =
                columns.list(Relations.findIds(Scalars.substitute(aggregate.keys(), computedKeys)));
        // Grouping merges -0 with 0, which a key may tell apart.
        if (computedKeys.isEmpty()
                || earlyKeys.isEmpty()
                || earlyKeys.stream().anyMatch(key -> Types.isApproximate(key.type()))) {
            return aggregate;
        }
        double groupCount = estimator.estimateGroupCount(aggregate.input(), earlyKeys);
        if (groupCount > MAX_GROUP_COUNT
                || estimator.estimateRowCount(aggregate.input())
                        < MIN_ROWS_PER_GROUP_AND_WORKER
                                * groupCount
                                * estimator.estimateWorkerCount(aggregate.input())) {
            return aggregate;
        }
        return EagerAggregation.aggregateAgain(
                aggregate,
                columns,
                partials -> new Extend(new Aggregate(aggregate.input(), earlyKeys, partials), computedKeys));
    }
}
