package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Expand}: one output batch for each input batch and list of projections. */
public final class ExpandOperatorFactory implements OperatorFactory {
    private final PlanNode.Expand node;

    public ExpandOperatorFactory(PlanNode.Expand node) {
        this.node = node;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return new ExpandOperator(
                node.projectionLists().stream()
                        .map(expressions -> new Projection(expressions, context))
                        .toList(),
                node.projectionLists().stream().anyMatch(ExpressionCost::isUnbounded));
    }

    private static final class ExpandOperator implements Operator {
        private final List<Projection> projections;
        private final boolean hasUnboundedRowCost;
        private @Nullable Batch input;
        private int nextProjectionIndex;
        private boolean inputFinished;

        ExpandOperator(List<Projection> projections, boolean hasUnboundedRowCost) {
            this.projections = projections;
            this.hasUnboundedRowCost = hasUnboundedRowCost;
        }

        @Override
        public boolean hasUnboundedRowCost() {
            return hasUnboundedRowCost;
        }

        @Override
        public boolean needsInput() {
            return input == null && !inputFinished;
        }

        @Override
        public void addInput(Batch batch) {
            input = new Batch(batch.rowCount(), batch.columns());
            nextProjectionIndex = 0;
        }

        @Override
        public void finishInput() {
            inputFinished = true;
        }

        @Override
        public @Nullable Batch getOutput() {
            if (input == null) {
                return null;
            }
            Batch output = projections.get(nextProjectionIndex++).apply(input);
            if (nextProjectionIndex == projections.size()) {
                input = null;
            }
            return output;
        }

        @Override
        public boolean isFinished() {
            return inputFinished;
        }
    }
}
