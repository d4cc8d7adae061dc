package dev.zaffre.execution.sort;

import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;

/** Runs {@link PlanNode.Sort}, with or without a limit. The order of rows with equal keys is unspecified. */
public final class SortFactory implements OperatorFactory {
    private final PlanNode.Sort node;

    public SortFactory(PlanNode.Sort node) {
        this.node = node;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new SortOperator(node.getOutputTypes(), node.order(), node.limit(), node.groupedKeyCount(), context);
    }
}
