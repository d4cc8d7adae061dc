package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;

/**
 * Adds, subtracts or multiplies exact numbers. A batch runs on unchecked longs if the magnitudes of its operands allow
 * it; otherwise each row runs on 128 bits, and on BigDecimal only to round or when 128 bits overflow.
 */
final class ExactArithmeticKernel implements Kernel {
    private final ScalarFunction function;
    private final int leftScale;
    private final int rightScale;
    private final ExactResult result;
    /** The decimal digits by which each operand is scaled up; negative if the result must be rounded. */
    private final int leftExponent;

    private final int rightExponent;
    private final Int128 leftValue = new Int128();
    private final Int128 rightValue = new Int128();

    ExactArithmeticKernel(Call call) {
        function = call.function();
        leftScale = call.arguments().getFirst().type().scale();
        rightScale = call.arguments().getLast().type().scale();
        result = new ExactResult(call.type());
        boolean isProduct = function == ScalarFunction.MULTIPLY;
        leftExponent = result.getScale() - leftScale - (isProduct ? rightScale : 0);
        rightExponent = isProduct ? 0 : result.getScale() - rightScale;
    }

    @Override
    public boolean tryApplyToLongs(Invocation invocation) {
        Vector left = invocation.getArgument(0);
        Vector right = invocation.getArgument(1);
        int rowCount = invocation.rowCount();
        double leftBound = Magnitudes.findBound(left, rowCount, leftExponent);
        double rightBound = Magnitudes.findBound(right, rowCount, rightExponent);
        double bound = function == ScalarFunction.MULTIPLY ? leftBound * rightBound : leftBound + rightBound;
        if (bound >= Magnitudes.LIMIT) {
            return false;
        }
        long leftFactor = Int128.getPowerOfTen(leftExponent);
        if (function == ScalarFunction.MULTIPLY) {
            multiply(left.values(), leftFactor, right.values(), rowCount, invocation.output());
        } else {
            long rightFactor = Int128.getPowerOfTen(rightExponent) * (function == ScalarFunction.ADD ? 1 : -1);
            add(left.values(), leftFactor, right.values(), rightFactor, rowCount, invocation.output());
        }
        return result.containsAll(invocation, bound);
    }

    @Override
    public void apply(Invocation invocation) {
        Vector left = invocation.getArgument(0);
        Vector right = invocation.getArgument(1);
        Buffer output = invocation.output();
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)
                    && !(tryComputeWide(left, right, row) && result.tryStore(output, row, leftValue))) {
                result.store(output, row, computeDecimal(left, right, row));
            }
        }
    }

    /** Leaves the unscaled result in {@code leftValue}. */
    private boolean tryComputeWide(Vector left, Vector right, int row) {
        leftValue.load(left, row);
        rightValue.load(right, row);
        if (function == ScalarFunction.SUBTRACT) {
            rightValue.negate();
        }
        return (leftExponent | rightExponent) >= 0
                && leftValue.tryScaleUp(leftExponent)
                && rightValue.tryScaleUp(rightExponent)
                && (function == ScalarFunction.MULTIPLY
                        ? leftValue.tryMultiply(rightValue)
                        : leftValue.tryAdd(rightValue));
    }

    private BigDecimal computeDecimal(Vector left, Vector right, int row) {
        BigDecimal leftDecimal = leftValue.loadDecimal(left, row, leftScale);
        BigDecimal rightDecimal = rightValue.loadDecimal(right, row, rightScale);
        return switch (function) {
            case ADD -> leftDecimal.add(rightDecimal);
            case SUBTRACT -> leftDecimal.subtract(rightDecimal);
            default -> leftDecimal.multiply(rightDecimal);
        };
    }

    private static void add(Buffer left, long leftFactor, Buffer right, long rightFactor, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, left.getLong(row) * leftFactor + right.getLong(row) * rightFactor);
        }
    }

    private static void multiply(Buffer left, long leftFactor, Buffer right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, left.getLong(row) * leftFactor * right.getLong(row));
        }
    }
}
