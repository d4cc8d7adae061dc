package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** TRY_CAST. {@code cast} converts the only column of a batch, whose rows are tried one by one if one of them fails. */
record TryCastEvaluator(Evaluator operand, Evaluator cast, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        Vector values = operand.evaluate(batch);
        Vector result = tryCast(values, batch.rowCount());
        if (result != null) {
            return result;
        }
        Buffer nulls = scratch.prepareNulls(batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            nulls.setByte(row, (byte) (values.isNull(row) || tryCast(values.slice(row, 1), 1) == null ? 1 : 0));
        }
        return cast.evaluate(new Batch(
                batch.rowCount(), List.of(new Vector(values.type(), values.values(), nulls, values.dictionary()))));
    }

    private @Nullable Vector tryCast(Vector values, int rowCount) {
        try {
            return cast.evaluate(new Batch(rowCount, List.of(values)));
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.INVALID_VALUE && e.getCode() != ErrorCode.ARITHMETIC_ERROR) {
                throw e;
            }
            return null;
        }
    }
}
