package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A CASE of one-word results whose arguments are cheap and cannot fail: it evaluates each for all rows, and blends them. */
record BlendingCaseEvaluator(List<Evaluator> arguments, ScratchVector scratch, ScratchVector flagScratch)
        implements Evaluator {
    /** With more, most rows are decided long before the last condition. */
    private static final int MAX_BRANCH_COUNT = 8;

    /** The first condition may be any, because every CASE evaluates it for all rows. */
    static boolean canEvaluate(Call call) {
        return call.type().getLayout().getWordCount() == 1
                && call.arguments().size() / 2 <= MAX_BRANCH_COUNT
                && call.arguments().stream().skip(1).allMatch(BlendingCaseEvaluator::isCheap);
    }

    /** Returns whether {@code argument} is a column, a literal or their comparison with an integer constant. */
    static boolean isCheap(Expression argument) {
        LongRange range = LongRange.fromComparison(argument);
        return !((range == null ? argument : range.operand()) instanceof Call);
    }

    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        Buffer values = scratch.prepareValues(rowCount);
        Vector result = arguments.getLast().evaluate(batch);
        for (int index = arguments.size() - 3; index >= 0; index -= 2) {
            Buffer flags = clearNullFlags(arguments.get(index).evaluate(batch), rowCount);
            Vector branch = arguments.get(index + 1).evaluate(batch);
            blendWords(flags, branch.values(), result.values(), rowCount, values);
            Buffer nulls = branch.nulls() == null && result.nulls() == null
                    ? null
                    : blendNulls(flags, branch.nulls(), result.nulls(), rowCount, scratch.prepareNulls(rowCount));
            result = new Vector(scratch.getType(), values, nulls, null);
        }
        return result;
    }

    private Buffer clearNullFlags(Vector condition, int rowCount) {
        Buffer nulls = condition.nulls();
        if (nulls == null) {
            return condition.values();
        }
        Buffer flags = flagScratch.prepareValues(rowCount);
        for (int row = 0; row < rowCount; row++) {
            flags.setLong(row, condition.getLong(row) & (nulls.getByte(row) ^ 1));
        }
        return flags;
    }

    private static void blendWords(Buffer flags, Buffer ifSet, Buffer ifClear, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            long mask = -flags.getLong(row);
            target.setLong(row, (ifSet.getLong(row) & mask) | (ifClear.getLong(row) & ~mask));
        }
    }

    private static Buffer blendNulls(
            Buffer flags, @Nullable Buffer ifSet, @Nullable Buffer ifClear, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            int flag = (int) flags.getLong(row);
            int setNull = ifSet == null ? 0 : ifSet.getByte(row);
            int clearNull = ifClear == null ? 0 : ifClear.getByte(row);
            target.setByte(row, (byte) ((setNull & flag) | (clearNull & ~flag)));
        }
        return target;
    }
}
