package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.ComparisonKernel;
import dev.zaffre.memory.Buffer;

/** IS NOT DISTINCT FROM: the result of {@code equality}, except that NULL equals NULL and nothing else. */
record NotDistinctEvaluator(Evaluator left, Evaluator right, ComparisonKernel equality, ScratchVector scratch)
        implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        Vector leftValues = left.evaluate(batch);
        Vector rightValues = right.evaluate(batch);
        Buffer output = scratch.prepareValues(rowCount);
        equality.compare(leftValues, rightValues, rowCount, output);
        if (leftValues.nulls() != null || rightValues.nulls() != null) {
            for (int row = 0; row < rowCount; row++) {
                if (leftValues.isNull(row) || rightValues.isNull(row)) {
                    output.setLong(row, leftValues.isNull(row) == rightValues.isNull(row) ? 1 : 0);
                }
            }
        }
        return new Vector(Type.BOOLEAN, output, null, null);
    }
}
