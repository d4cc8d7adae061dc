package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;

/** Evaluates an expression for some rows of a batch. */
record SubsetEvaluator(RowSubset subset, Evaluator evaluator) {
    /** Returns one value for each of the first {@code count} of {@code rows}; see {@link RowSubset#gather}. */
    Vector evaluate(Batch batch, int[] rows, int count) {
        return evaluator.evaluate(subset.gather(batch, rows, count));
    }
}
