package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.ComparisonKernel;
import dev.zaffre.execution.expression.function.Invocation;
import dev.zaffre.execution.expression.function.Kernel;
import dev.zaffre.execution.expression.function.Kernels;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;

/**
 * Compares an integer or DECIMAL with a NUMERIC. A batch with a single NUMERIC value, such as the result of a scalar subquery, is a
 * range check of the unscaled values. In any other batch, the first argument is cast.
 */
final class NumericComparisonKernel implements Kernel {
    private final ScalarFunction function;
    private final Expression operand;
    private final Kernel castKernel;
    private final ComparisonKernel comparison;
    private final ScratchVector castScratch;
    private final Numeric bound = new Numeric();

    /** The kernel's first argument is the operand of {@code cast}, for which {@link #isExactCast} holds. */
    NumericComparisonKernel(ScalarFunction function, Call cast, MemoryContext memory) {
        this.function = function;
        operand = cast.arguments().getFirst();
        castKernel = Kernels.createKernel(cast, new EvaluatorEnvironment(memory));
        comparison = new ComparisonKernel(function, Type.NUMERIC, Type.NUMERIC);
        castScratch = new ScratchVector(Type.NUMERIC, memory);
    }

    /** Returns whether {@code call} casts an integer or a DECIMAL to NUMERIC. */
    static boolean isExactCast(Call call) {
        return call.function() == ScalarFunction.CAST
                && call.type().equals(Type.NUMERIC)
                && call.arguments().getFirst().type().isExactNumeric();
    }

    @Override
    public void apply(Invocation invocation) {
        Vector values = invocation.getArgument(0);
        Vector bounds = invocation.getArgument(1);
        int rowCount = invocation.rowCount();
        if (values.getLayout() == Layout.LONG && rowCount > 1 && !bounds.isNull(0) && isConstant(bounds, rowCount)) {
            bound.load(bounds, 0, Type.NUMERIC);
            BigDecimal unscaledBound =
                    bound.toBigDecimal().movePointRight(operand.type().scale());
            LongRange.create(operand, function, false, unscaledBound).apply(invocation);
            return;
        }
        Buffer converted = castScratch.prepareValues(rowCount);
        castKernel.apply(new Invocation(List.of(values), rowCount, invocation.nulls(), converted, castScratch));
        comparison.compare(new Vector(Type.NUMERIC, converted, null, null), bounds, rowCount, invocation.output());
    }

    private static boolean isConstant(Vector vector, int rowCount) {
        long low = vector.getLow(0);
        long high = vector.getHigh(0);
        for (int row = 1; row < rowCount; row++) {
            if (vector.getLow(row) != low || vector.getHigh(row) != high) {
                return false;
            }
        }
        return true;
    }
}
