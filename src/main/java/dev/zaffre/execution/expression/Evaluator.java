package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;

/**
 * Computes an expression for every row of a batch. An evaluator belongs to one task. It allocates its memory on first
 * use, and reads only the columns that the expression references. A batch may have any number of rows.
 */
@FunctionalInterface
public interface Evaluator {
    static Evaluator create(Expression expression, MemoryContext memory) {
        return new EvaluatorFactory(memory).createEvaluator(expression);
    }

    /** Returns the values, which may alias {@code batch} and are valid until the next call. */
    Vector evaluate(Batch batch);
}
