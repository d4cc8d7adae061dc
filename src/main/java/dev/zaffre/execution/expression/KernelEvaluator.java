package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments of a {@link Kernel}, and makes the result NULL where one of them is. */
record KernelEvaluator(Kernel kernel, List<Evaluator> argumentEvaluators, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        Vector result = evaluateNarrow(batch);
        if (result.getLayout() != scratch.getType().getLayout()) {
            widenInPlace(result.values(), batch.rowCount());
        }
        return new Vector(scratch.getType(), result.values(), result.nulls(), null);
    }

    /** Returns the result, as unscaled BIGINT values if the kernel computed it with long arithmetic. */
    Vector evaluateNarrow(Batch batch) {
        int rowCount = batch.rowCount();
        List<Vector> arguments = new ArrayList<>(argumentEvaluators.size());
        Buffer nulls = null;
        for (Evaluator evaluator : argumentEvaluators) {
            Vector argument = evaluator.evaluate(batch);
            arguments.add(argument);
            nulls = mergeNulls(nulls, argument.nulls(), rowCount);
        }
        Invocation invocation = new Invocation(arguments, rowCount, nulls, scratch.prepareValues(rowCount), scratch);
        if (kernel.tryApplyToLongs(invocation)) {
            return new Vector(Type.BIGINT, invocation.output(), nulls, null);
        }
        kernel.apply(invocation);
        if (nulls != null && scratch.getType().getLayout() == Layout.STRING) {
            clearNullStrings(invocation);
        }
        return new Vector(scratch.getType(), invocation.output(), kernel.getResultNulls(invocation), null);
    }

    private @Nullable Buffer mergeNulls(@Nullable Buffer left, @Nullable Buffer right, int rowCount) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        Buffer merged = scratch.prepareNulls(rowCount);
        for (int row = 0; row < rowCount; row++) {
            merged.setByte(row, (byte) (left.getByte(row) | right.getByte(row)));
        }
        return merged;
    }

    private static void clearNullStrings(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                invocation.setString(row, Strings.EMPTY_ADDRESS, 0);
            }
        }
    }

    private static void widenInPlace(Buffer values, int rowCount) {
        long address = values.slice(0, 16L * rowCount).address();
        for (int row = rowCount - 1; row >= 0; row--) {
            long value = NativeMemory.getLong(address + 8L * row);
            NativeMemory.setLong(address + 16L * row, value);
            NativeMemory.setLong(address + 16L * row + 8, value >> 63);
        }
    }
}
