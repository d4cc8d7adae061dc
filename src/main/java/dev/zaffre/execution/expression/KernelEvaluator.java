package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.memory.Buffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments of a {@link Kernel}, and makes the result NULL where one of them is. */
final class KernelEvaluator implements Evaluator {
    private final Kernel kernel;
    private final List<Evaluator> argumentEvaluators;
    private final ScratchVector scratch;

    KernelEvaluator(Kernel kernel, List<Evaluator> argumentEvaluators, ScratchVector scratch) {
        this.kernel = kernel;
        this.argumentEvaluators = argumentEvaluators;
        this.scratch = scratch;
    }

    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        List<Vector> arguments = new ArrayList<>(argumentEvaluators.size());
        Buffer nulls = null;
        for (Evaluator evaluator : argumentEvaluators) {
            Vector argument = evaluator.evaluate(batch);
            arguments.add(argument);
            nulls = mergeNulls(nulls, argument.nulls(), rowCount, scratch);
        }
        Invocation invocation = new Invocation(arguments, rowCount, nulls, scratch.prepareValues(rowCount), scratch);
        kernel.apply(invocation);
        if (nulls != null && scratch.getType().getLayout() == Layout.STRING) {
            clearNullStrings(invocation);
        }
        return new Vector(scratch.getType(), invocation.output(), nulls, null);
    }

    /** Returns the union of two sets of null flags, in the memory of {@code scratch} if both are present. */
    static @Nullable Buffer mergeNulls(
            @Nullable Buffer left, @Nullable Buffer right, int rowCount, ScratchVector scratch) {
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
}
