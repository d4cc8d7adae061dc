package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import java.util.Iterator;
import java.util.List;

/** Runs {@link PlanNode.Values}. */
public final class ValuesOperator implements SourceOperator {
    private final Iterator<List<Literal>> rows;
    private final BatchBuilder builder;
    private final int batchSize;

    public ValuesOperator(PlanNode.Values node, OperatorContext context) {
        rows = node.rows().iterator();
        builder = new BatchBuilder(node.types(), context.getMemory());
        batchSize = context.getBatchSize();
    }

    @Override
    public Batch getOutput() {
        builder.reset();
        while (rows.hasNext() && builder.getRowCount() < batchSize) {
            builder.appendJavaRow(rows.next().stream().map(Literal::getValue).toList());
        }
        return builder.build(Batch.NO_SOURCE);
    }

    @Override
    public boolean isFinished() {
        return !rows.hasNext();
    }
}
