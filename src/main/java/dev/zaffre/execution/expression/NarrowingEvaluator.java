package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;

/** Passes a wide decimal to a {@link Kernel} as unscaled BIGINT values, in each batch whose values all fit. */
record NarrowingEvaluator(Evaluator operand, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        Vector vector =
                operand instanceof KernelEvaluator kernel ? kernel.evaluateNarrow(batch) : operand.evaluate(batch);
        if (vector.getLayout() == Layout.LONG) {
            return vector;
        }
        Buffer narrowed = scratch.prepareValues(batch.rowCount());
        return tryNarrow(vector.values(), batch.rowCount(), narrowed)
                ? new Vector(Type.BIGINT, narrowed, vector.nulls(), null)
                : vector;
    }

    private static boolean tryNarrow(Buffer values, int rowCount, Buffer narrowed) {
        long lostBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long low = values.getLong(2L * row);
            narrowed.setLong(row, low);
            lostBits |= values.getLong(2L * row + 1) ^ (low >> 63);
        }
        return lostBits == 0;
    }
}
