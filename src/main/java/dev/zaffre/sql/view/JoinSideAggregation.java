package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.logical.ViewBarriers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates a union, the rows behind a barrier or the NULL-extended side of an outer join before the join, if a view answers that aggregation. An unmatched row of
 * the other side then counts once.
 *
 * @param answer returns the rows of an aggregation from a view; absent if there is none
 */
record JoinSideAggregation(
        Aggregate aggregate, QueryBlock block, ColumnRegistry columns, Function<Aggregate, @Nullable Relation> answer) {
    /** Returns the rows of the aggregation; absent if no view helps. */
    @Nullable
    Relation rewrite() {
        for (int index = 0; index < block.operands().size(); index++) {
            QueryBlock.Operand operand = block.operands().get(index);
            Relation rewritten = null;
            if (operand.kind() == JoinKind.LEFT) {
                BitSet ids = Relations.findOutputs(operand.rows());
                List<Expression> conditions = new ArrayList<>(operand.conditions());
                List<Expression> filters =
                        Relations.extract(conditions, condition -> Scalars.readsOnly(condition, ids));
                rewritten = aggregateSide(
                        index,
                        Relations.filter(operand.rows(), filters),
                        conditions,
                        groups -> QueryBlock.Operand.createOuter(groups, conditions));
            } else if (operand.kind() == JoinKind.INNER
                    && operand.rows() instanceof Join join
                    && join.kind() == JoinKind.FULL) {
                rewritten = aggregateRightSide(index, join);
                rewritten = rewritten == null ? aggregateRightSide(index, join.swapSides(JoinKind.FULL)) : rewritten;
            } else if (operand.kind() == JoinKind.INNER
                    && isAggregatedSeparately(Decomposition.of(operand.rows()).base())) {
                rewritten = aggregateSide(index, operand.rows(), List.of(), QueryBlock.Operand::createInner);
            }
            if (rewritten != null) {
                return rewritten;
            }
        }
        return null;
    }

    private static boolean isAggregatedSeparately(Relation operand) {
        return operand instanceof Union || ViewBarriers.hidesRows(operand);
    }

    private @Nullable Relation aggregateRightSide(int operandIndex, Join join) {
        return aggregateSide(
                operandIndex,
                join.right(),
                join.conditions(),
                groups -> QueryBlock.Operand.createInner(join.withInputs(join.left(), groups)));
    }

    private @Nullable Relation aggregateSide(
            int operandIndex,
            Relation side,
            List<Expression> conditions,
            Function<Relation, QueryBlock.Operand> createOperand) {
        BitSet sideIds = Relations.findOutputs(side);
        ColumnReference rowCount = columns.create(Type.BIGINT);
        Expression weight = Scalars.coalesce(rowCount, Scalars.toLiteral(1));
        Map<ColumnReference, Expression> early = new LinkedHashMap<>();
        Map<ColumnReference, Expression> late = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> partials = new LinkedHashMap<>();
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>();
        partials.put(rowCount, new Aggregation(AggregateCall.Function.COUNT_ROWS, null));
        List<Expression> laterReads = concatenate(conditions, block.conjuncts());
        for (Map.Entry<ColumnReference, Aggregation> entry :
                aggregate.aggregations().entrySet()) {
            AggregateCall.Function function = entry.getValue().function();
            ColumnReference input = entry.getValue().argument();
            Expression argument = input == null ? null : block.inline(input);
            Expression partial;
            if (argument == null) {
                partial = weight;
            } else if (Scalars.readsOnly(argument, sideIds)
                    && Scalars.propagatesNulls(argument, sideIds)
                    && !Scalars.canFail(argument)) {
                ColumnReference column = columns.create(entry.getKey().type());
                partials.put(column, new Aggregation(function, columns.assign(argument, early)));
                partial = column;
            } else {
                partial = AggregateRewriter.aggregateCopies(
                        function, argument, weight, entry.getKey().type());
                laterReads.add(argument);
            }
            if (partial == null) {
                return null;
            }
            merges.put(entry.getKey(), new Aggregation(function.getMergeFunction(), columns.assign(partial, late)));
        }
        for (ColumnReference key : aggregate.keys()) {
            laterReads.add(block.inline(key));
            if (block.assignments().containsKey(key)) {
                late.put(key, block.inline(key));
            }
        }
        List<QueryBlock.Operand> operands = new ArrayList<>(block.operands());
        operands.subList(operandIndex + 1, operands.size()).forEach(operand -> laterReads.addAll(operand.conditions()));
        List<ColumnReference> keys = columns.list(Relations.intersect(Relations.findIds(laterReads), sideIds));
        // Unless an outermost barrier encloses the side, the join may be that of a view, which excludes some of its
        // rows.
        boolean canLeak = (columns.hasNestedBarrier()
                        || (columns.hasHiddenRows()
                                && !ViewBarriers.hidesRows(
                                        Decomposition.of(side).base())))
                && (!early.values().stream().allMatch(ViewBarriers::isLeakproof)
                        || partials.values().stream().anyMatch(ViewBarriers::canOverflow));
        Relation groups = canGroupBy(keys) && !canLeak
                ? answer.apply(new Aggregate(Relations.extend(side, early), keys, partials))
                : null;
        if (groups == null) {
            return null;
        }
        operands.set(operandIndex, createOperand.apply(groups));
        return new Aggregate(
                Relations.extend(QueryBlock.join(operands, block.conjuncts()), late), aggregate.keys(), merges);
    }

    /** Returns whether the groups of {@code keys} stand for their rows: no keys give a group without rows, and -0 joins the group of 0. */
    static boolean canGroupBy(List<ColumnReference> keys) {
        return !keys.isEmpty() && keys.stream().noneMatch(key -> Types.isApproximate(key.type()));
    }
}
