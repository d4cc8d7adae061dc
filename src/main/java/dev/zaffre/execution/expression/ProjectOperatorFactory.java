package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Project}. Columns that pass through are copied only if the filter removes rows. */
public final class ProjectOperatorFactory implements OperatorFactory {
    private final PlanNode.Project node;

    public ProjectOperatorFactory(PlanNode.Project node) {
        this.node = node;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new ProjectOperator(node, context);
    }

    private static final class ProjectOperator extends StreamingOperator {
        private final @Nullable Predicate filter;
        private final RowSubset selectedRows;
        private final Projection projection;
        private final boolean hasUnboundedRowCost;

        ProjectOperator(PlanNode.Project node, OperatorContext context) {
            MemoryContext memory = context.getMemory();
            Expression condition = node.filter();
            filter = condition == null ? null : new Predicate(condition, memory);
            selectedRows = new RowSubset(node.projections(), memory);
            projection = new Projection(node.projections(), context);
            hasUnboundedRowCost = ExpressionCost.isUnbounded(node.projections())
                    || (condition != null && ExpressionCost.isUnbounded(List.of(condition)));
        }

        @Override
        public boolean hasUnboundedRowCost() {
            return hasUnboundedRowCost;
        }

        @Override
        protected @Nullable Batch transform(Batch batch) {
            if (filter == null) {
                return projection.apply(batch);
            }
            int count = filter.select(batch);
            return count == 0 ? null : projection.apply(selectedRows.gather(batch, filter.getRows(), count));
        }
    }
}
