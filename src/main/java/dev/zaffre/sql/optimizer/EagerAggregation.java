package dev.zaffre.sql.optimizer;

import static dev.zaffre.plan.Expressions.findColumns;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.reads;
import static dev.zaffre.sql.logical.Scalars.substitute;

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
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Aggregates by the lookup key below a lookup join, so that each key is looked up once in the whole cluster. */
record EagerAggregation(ColumnRegistry columns, Estimator estimator) {
    /** Below this, one round trip from the scan tasks is cheaper than an exchange. */
    private static final double MIN_INPUT_ROW_COUNT = 100_000;

    private static final double MIN_REDUCTION = 2;

    /** Each worker that looks up its own rows may request and cache every key. */
    private static final int MAX_DUPLICATING_WORKER_COUNT = 4;

    private static final double MIN_COSTLY_GROUP_COUNT = 1_000_000;
    private static final double MAX_SELECTIVE_FAN_OUT = 0.25;

    Relation rewrite(Relation relation) {
        Relation rewritten = relation instanceof Aggregate aggregate ? pushBelowLookup(aggregate) : null;
        return rewritten == null ? Relations.mapInputs(relation, this::rewrite) : rewritten;
    }

    private @Nullable Relation pushBelowLookup(Aggregate aggregate) {
        Decomposition parts = Decomposition.of(aggregate.input());
        if (!(parts.base() instanceof Join join) || join.kind().preservesRight()) {
            return null;
        }
        JoinKey lookupKey = JoinKey.findLookupKey(join.right(), join.conditions());
        if (lookupKey == null || findColumns(lookupKey.left()).isEmpty()) {
            return null;
        }
        BitSet lookupIds = Relations.findOutputs(join.right());
        // The early aggregation also sees rows that the join drops, so what it computes must not fail.
        Predicate<Expression> isEarly = value -> !reads(value, lookupIds) && !Scalars.canFail(value);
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
        List<ColumnReference> earlyKeys = columns.list(Relations.subtract(Relations.findIds(laterReads), lookupIds));
        Set<Expression> groupedValues = new HashSet<>(aggregate.keys());
        if (join.kind() == JoinKind.INNER
                && groupedValues.contains(lookupKey.right())
                && lookupKey.left() instanceof ColumnReference) {
            groupedValues.add(lookupKey.left());
        }
        if (!groupedValues.contains(lookupKey.left()) && !shrinks(join.left(), earlyKeys)) {
            return null;
        }
        if (shouldFilterFirst(join, earlyKeys)) {
            return null;
        }
        Function<Map<ColumnReference, Aggregation>, Relation> lookUpGroups = aggregations -> {
            Relation groups = rewrite(new Aggregate(Relations.extend(join.left(), early), earlyKeys, aggregations));
            return Relations.extend(Relations.filter(join.withInputs(groups, join.right()), parts.conjuncts()), late);
        };
        return groupedValues.containsAll(earlyKeys)
                ? lookUpGroups.apply(aggregate.aggregations())
                : aggregateAgain(aggregate, columns, lookUpGroups);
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

    private boolean shrinks(Relation input, List<ColumnReference> keys) {
        double rowCount = estimator.estimateRowCount(input);
        return rowCount >= MIN_INPUT_ROW_COUNT && rowCount >= MIN_REDUCTION * estimator.estimateGroupCount(input, keys);
    }

    /** Returns whether few workers would build and exchange many groups, most of which {@code join} then drops. */
    private boolean shouldFilterFirst(Join join, List<ColumnReference> keys) {
        return estimator.estimateGroupCount(join.left(), keys) >= MIN_COSTLY_GROUP_COUNT
                && estimator.estimateFanOut(join.kind(), join.right(), join.conditions()) <= MAX_SELECTIVE_FAN_OUT
                && estimator.getWorkerCount() <= MAX_DUPLICATING_WORKER_COUNT;
    }
}
