package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.InfiniteTimes;
import dev.zaffre.memory.Buffer;

/** Replaces infinite dates or timestamps with NULL, because they have no fields to extract. */
record FiniteTimeEvaluator(Evaluator operand, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        Vector times = operand.evaluate(batch);
        Type type = scratch.getType();
        if (!InfiniteTimes.containsInfinity(times.values(), batch.rowCount(), type)) {
            return times;
        }
        Buffer nulls = scratch.prepareNulls(batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            nulls.setByte(
                    row, (byte) (times.isNull(row) || InfiniteTimes.isInfinite(times.getLong(row), type) ? 1 : 0));
        }
        return new Vector(type, times.values(), nulls, null);
    }
}
