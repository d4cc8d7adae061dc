package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Removes the merge of a view's states below an aggregation that merges them again, as in {@code SELECT sum(revenue) FROM view}.
 *
 * @param isViewMerge tells the aggregations that merge the states of a view
 */
record RedundantMerges(Aggregate aggregate, Predicate<Aggregate> isViewMerge) {
    /** Returns the rows of the aggregation. */
    Aggregate rewrite() {
        QueryBlock block = QueryBlock.flatten(aggregate.input());
        for (QueryBlock.Operand operand : block.operands()) {
            Decomposition parts = Decomposition.of(operand.rows());
            if (operand.kind() == JoinKind.INNER
                    && parts.base() instanceof Aggregate merge
                    && isViewMerge.test(merge)
                    && isRedundant(merge, block, parts)) {
                return new Aggregate(removeMerge(aggregate.input(), merge), aggregate.keys(), aggregate.aggregations());
            }
        }
        return aggregate;
    }

    private boolean isRedundant(Aggregate merge, QueryBlock block, Decomposition parts) {
        List<Expression> otherReads = concatenate(block.conjuncts(), parts.conjuncts());
        block.operands().forEach(operand -> otherReads.addAll(operand.conditions()));
        aggregate.keys().forEach(key -> otherReads.add(block.inline(key)));
        for (Aggregation aggregation : aggregate.aggregations().values()) {
            ColumnReference input = aggregation.argument();
            if (input == null) {
                return false;
            }
            Expression argument = parts.inline(block.inline(input));
            AggregateCall.Function function = aggregation.function();
            Aggregation inner = merge.aggregations().get(argument);
            boolean ignoresCopies = function == AggregateCall.Function.MIN || function == AggregateCall.Function.MAX;
            if (inner == null && ignoresCopies) {
                otherReads.add(argument);
            } else if (inner == null
                    || function == AggregateCall.Function.EXACT_SUM
                    || function != (inner.startsAtZero() ? AggregateCall.Function.SUM : inner.function())) {
                return false;
            }
        }
        BitSet resultIds = Relations.findIds(merge.aggregations().keySet());
        return JoinSideAggregation.canGroupBy(merge.keys())
                && otherReads.stream().noneMatch(value -> Scalars.reads(parts.inline(value), resultIds));
    }

    private static Relation removeMerge(Relation node, Aggregate merge) {
        if (!node.equals(merge)) {
            return Relations.mapInputs(node, input -> removeMerge(input, merge));
        }
        Map<ColumnReference, Expression> partials = new LinkedHashMap<>();
        merge.aggregations().forEach((result, aggregation) -> {
            Expression partial = Scalars.cast(requireNonNull(aggregation.argument()), result.type());
            partials.put(
                    result, aggregation.startsAtZero() ? Scalars.coalesce(partial, Scalars.toLiteral(0)) : partial);
        });
        return Relations.extend(merge.input(), partials);
    }
}
