package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A three-valued AND or OR whose arguments are cheap and cannot fail: it evaluates each for all rows, in loops without branches.
 *
 * @param inversion 1 for AND, which is the negated OR of the negated arguments; 0 for OR
 */
record BitwiseLogicEvaluator(List<Evaluator> arguments, long inversion, ScratchVector scratch) implements Evaluator {
    /** With more, most rows may be decided long before the last argument. */
    private static final int MAX_ARGUMENT_COUNT = 8;

    /** The first argument may be any, because {@link LogicEvaluator} also evaluates it for all rows. */
    static boolean canEvaluate(Call call) {
        return call.arguments().size() <= MAX_ARGUMENT_COUNT
                && call.arguments().stream().skip(1).allMatch(BlendingCaseEvaluator::isCheap);
    }

    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        Buffer decided = scratch.prepareValues(rowCount);
        decided.slice(0, (long) Long.BYTES * rowCount).fill((byte) 0);
        Buffer nulls = null;
        for (Evaluator evaluator : arguments) {
            Vector argument = evaluator.evaluate(batch);
            Buffer argumentNulls = argument.nulls();
            if (argumentNulls == null) {
                addValues(argument.values(), inversion, rowCount, decided);
                continue;
            }
            if (nulls == null) {
                nulls = scratch.prepareNulls(rowCount);
                nulls.fill((byte) 0);
            }
            addNullableValues(argument.values(), argumentNulls, inversion, rowCount, decided, nulls);
        }
        finishResult(decided, nulls, inversion, rowCount);
        return new Vector(Type.BOOLEAN, decided, nulls, null);
    }

    private static void addValues(Buffer values, long inversion, int rowCount, Buffer decided) {
        for (int row = 0; row < rowCount; row++) {
            decided.setLong(row, decided.getLong(row) | (values.getLong(row) ^ inversion));
        }
    }

    private static void addNullableValues(
            Buffer values, Buffer valueNulls, long inversion, int rowCount, Buffer decided, Buffer nulls) {
        for (int row = 0; row < rowCount; row++) {
            decided.setLong(
                    row, decided.getLong(row) | ((values.getLong(row) ^ inversion) & (valueNulls.getByte(row) ^ 1)));
        }
        for (int row = 0; row < rowCount; row++) {
            nulls.setByte(row, (byte) (nulls.getByte(row) | valueNulls.getByte(row)));
        }
    }

    private static void finishResult(Buffer decided, @Nullable Buffer nulls, long inversion, int rowCount) {
        if (nulls != null) {
            for (int row = 0; row < rowCount; row++) {
                nulls.setByte(row, (byte) (nulls.getByte(row) & ~decided.getLong(row)));
            }
        }
        int invertedCount = inversion == 0 ? 0 : rowCount;
        for (int row = 0; row < invertedCount; row++) {
            decided.setLong(row, decided.getLong(row) ^ 1);
        }
    }
}
