package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.Expression;
import java.util.ArrayList;
import java.util.List;

/** Computes one output column for each of a list of expressions. */
final class Projection {
    private final List<Evaluator> evaluators;

    Projection(List<Expression> expressions, OperatorContext context) {
        context.getMemory().reserveHeap(ExpressionCost.estimateHeapBytes(expressions));
        EvaluatorFactory factory = new EvaluatorFactory(context.getMemory());
        evaluators = expressions.stream()
                .map(expression -> factory.createOutputEvaluator(
                        expression, context.getFragment().memory()))
                .toList();
    }

    Batch apply(Batch batch) {
        List<Vector> columns = new ArrayList<>(evaluators.size());
        for (Evaluator evaluator : evaluators) {
            columns.add(evaluator.evaluate(batch));
        }
        return new Batch(batch.rowCount(), columns, batch.sourceId());
    }
}
