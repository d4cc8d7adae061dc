package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.List;

/** Runs {@link PlanNode.Aggregate}. Groups are emitted in no particular order. */
public final class AggregateFactory implements OperatorFactory {

    private final Aggregation aggregation;
    private final boolean partial;
    private final long expectedGroupCount;
    private final boolean combinesStreams;

    public AggregateFactory(PlanNode.Aggregate node) {
        aggregation = new Aggregation(node.input().getOutputTypes(), node.keys(), node.calls(), node.getOutputTypes());
        partial = node.partial();
        expectedGroupCount = node.expectedGroupCount();
        combinesStreams = node.input() instanceof PlanNode.RemoteSource;
    }

    public List<Type> getOutputTypes() {
        return aggregation.outputTypes();
    }

    /** Returns a partial aggregation whose input and output both have the form of this aggregation's output. */
    public Operator createMergeOperator(OperatorContext context) {
        return new PartialAggregateOperator(
                aggregation.createMerge(), new ReductionPolicy(true, expectedGroupCount), context);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return partial
                ? new PartialAggregateOperator(
                        aggregation, new ReductionPolicy(combinesStreams, expectedGroupCount), context)
                : new FinalAggregateOperator(aggregation, context);
    }
}
