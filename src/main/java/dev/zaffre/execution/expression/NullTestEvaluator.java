package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;

/** IS NULL, or IS NOT NULL if {@code negated}. */
record NullTestEvaluator(Evaluator operand, boolean negated, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        Buffer nulls = operand.evaluate(batch).nulls();
        Buffer output = scratch.prepareValues(rowCount);
        int negation = negated ? 1 : 0;
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, (nulls == null ? 0 : nulls.getByte(row)) ^ negation);
        }
        return new Vector(Type.BOOLEAN, output, null, null);
    }
}
