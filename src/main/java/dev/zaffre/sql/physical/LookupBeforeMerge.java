package dev.zaffre.sql.physical;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves a filtering lookup on a group key from after the merge of partial groups to before it. The reducer still owns its
 * keys, so the store is asked for each once, but only the groups that pass the filter enter the hash table.
 */
final class LookupBeforeMerge {
    private LookupBeforeMerge() {}

    static PlanNode rewrite(PlanNode.LookupJoin original) {
        PlanNode.LookupJoin join = absorbSelection(original);
        Expression residual = join.residual();
        if (join.joinType() != JoinType.INNER
                || residual == null
                || !(join.input() instanceof PlanNode.Aggregate merge)
                || !(merge.input() instanceof PlanNode.RemoteSource partials)
                || !keepsLayout(merge)) {
            return join;
        }
        int keyCount = merge.keys().size();
        int columnCount = partials.types().size();
        if (join.probeKey() >= keyCount
                || !Expressions.findColumns(residual).get(keyCount, columnCount).isEmpty()) {
            return join;
        }
        PlanNode lookup = new PlanNode.LookupJoin(
                partials,
                JoinType.INNER,
                join.tableName(),
                join.probeKey(),
                join.lookupColumns(),
                residual,
                IntStream.range(0, columnCount).boxed().toList(),
                join.lookupOutputs(),
                join.hasLocalKeys());
        List<Type> types = lookup.getOutputTypes();
        List<AggregateCall> calls = new ArrayList<>(merge.calls());
        for (int index = columnCount; index < types.size(); index++) {
            calls.add(new AggregateCall(AggregateCall.Function.ANY_VALUE, index, types.get(index)));
        }
        List<Expression> outputs = Stream.concat(
                        join.probeOutputs().stream(),
                        IntStream.range(columnCount, types.size()).boxed())
                .<Expression>map(index -> new ColumnReference(index, types.get(index)))
                .toList();
        return new PlanNode.Project(
                new PlanNode.Aggregate(lookup, merge.keys(), calls, merge.partial()), null, outputs);
    }

    /** Returns an equivalent join that reads an aggregation directly, if only a selection of columns is between them. */
    private static PlanNode.LookupJoin absorbSelection(PlanNode.LookupJoin join) {
        if (!(join.input() instanceof PlanNode.Project project && project.input() instanceof PlanNode.Aggregate groups)
                || project.filter() != null
                || !project.projections().stream().allMatch(ColumnReference.class::isInstance)) {
            return join;
        }
        int selectedCount = project.projections().size();
        IntUnaryOperator toGroupColumn = index -> index < selectedCount
                ? ((ColumnReference) project.projections().get(index)).index()
                : index - selectedCount + groups.getOutputTypes().size();
        return new PlanNode.LookupJoin(
                groups,
                join.joinType(),
                join.tableName(),
                toGroupColumn.applyAsInt(join.probeKey()),
                join.lookupColumns(),
                join.residual() == null ? null : Expressions.remapColumns(join.residual(), toGroupColumn),
                join.probeOutputs().stream().map(toGroupColumn::applyAsInt).toList(),
                join.lookupOutputs(),
                join.hasLocalKeys());
    }

    /** Returns whether each output column is computed from the input column at the same index, and has its type. */
    private static boolean keepsLayout(PlanNode.Aggregate merge) {
        List<Integer> sources = Stream.concat(
                        merge.keys().stream(), merge.calls().stream().map(AggregateCall::argumentIndex))
                .toList();
        return merge.getOutputTypes().equals(merge.input().getOutputTypes())
                && sources.equals(IntStream.range(0, sources.size()).boxed().toList());
    }
}
