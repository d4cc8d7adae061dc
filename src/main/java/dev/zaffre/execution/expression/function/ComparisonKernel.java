package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Int128;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ScalarFunction;

/** Compares two compatible operands. An exact number may arrive in either the LONG or the INT128 layout. */
public final class ComparisonKernel implements Kernel {
    private static final int LESS = 1;
    private static final int EQUAL = 2;
    private static final int GREATER = 4;

    /** The outcomes for which the comparison is TRUE. */
    private final int outcomeMask;
    /** The decimal digits by which each operand is scaled up to the common scale. */
    private final int leftExponent;

    private final int rightExponent;
    private final Int128 leftValue = new Int128();
    private final Int128 rightValue = new Int128();

    public ComparisonKernel(ScalarFunction function, Type leftType, Type rightType) {
        outcomeMask = getOutcomeMask(function);
        leftExponent = Math.max(0, rightType.scale() - leftType.scale());
        rightExponent = Math.max(0, leftType.scale() - rightType.scale());
    }

    private static int getOutcomeMask(ScalarFunction function) {
        return switch (function) {
            case EQUAL -> EQUAL;
            case NOT_EQUAL -> LESS | GREATER;
            case LESS_THAN -> LESS;
            case LESS_THAN_OR_EQUAL -> LESS | EQUAL;
            case GREATER_THAN -> GREATER;
            case GREATER_THAN_OR_EQUAL -> GREATER | EQUAL;
            default -> throw new IllegalArgumentException(function + " is not a comparison");
        };
    }

    @Override
    public void apply(Invocation invocation) {
        compare(invocation.getArgument(0), invocation.getArgument(1), invocation.rowCount(), invocation.output());
    }

    /** Stores the outcome for each row in {@code output}, which is arbitrary where an operand is NULL. */
    public void compare(Vector left, Vector right, int rowCount, Buffer output) {
        if (left.getLayout() == Layout.STRING) {
            if (outcomeMask == EQUAL || outcomeMask == (LESS | GREATER)) {
                testStringEquality(left, right, rowCount, output);
            } else {
                compareStrings(left, right, rowCount, output);
            }
        } else if (left.getLayout() == Layout.DOUBLE) {
            compareDoubles(left.values(), right.values(), rowCount, output);
        } else if (!tryCompareLongs(left, right, rowCount, output)) {
            compareWide(left, right, rowCount, output);
        }
    }

    private boolean tryCompareLongs(Vector left, Vector right, int rowCount, Buffer output) {
        if (!Magnitudes.canScaleUp(left, rowCount, leftExponent)
                || !Magnitudes.canScaleUp(right, rowCount, rightExponent)) {
            return false;
        }
        compareLongs(left.values(), right.values(), rowCount, output);
        return true;
    }

    private void compareLongs(Buffer left, Buffer right, int rowCount, Buffer output) {
        if (leftExponent + rightExponent > 0) {
            compareScaledLongs(left, right, rowCount, output);
            return;
        }
        long negation = Integer.bitCount(outcomeMask) - 1L;
        switch (negation == 0 ? outcomeMask : outcomeMask ^ (LESS | EQUAL | GREATER)) {
            case LESS -> markLess(left, right, negation, rowCount, output);
            case GREATER -> markLess(right, left, negation, rowCount, output);
            default -> markEqual(left, right, negation, rowCount, output);
        }
    }

    /** This loop and the next have only bitwise operations on longs, so the JIT compiler vectorizes them. */
    private static void markLess(Buffer first, Buffer second, long negation, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, testLess(first.getLong(row), second.getLong(row)) ^ negation);
        }
    }

    private static void markEqual(Buffer left, Buffer right, long negation, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            long difference = left.getLong(row) ^ right.getLong(row);
            output.setLong(row, (~(difference | -difference) >>> 63) ^ negation);
        }
    }

    private void compareScaledLongs(Buffer left, Buffer right, int rowCount, Buffer output) {
        long leftFactor = Int128.getPowerOfTen(leftExponent);
        long rightFactor = Int128.getPowerOfTen(rightExponent);
        for (int row = 0; row < rowCount; row++) {
            output.setLong(row, testOrder(left.getLong(row) * leftFactor, right.getLong(row) * rightFactor));
        }
    }

    private void compareDoubles(Buffer left, Buffer right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            double first = left.getDouble(row);
            double second = right.getDouble(row);
            // Adding zero removes the sign of a zero difference. Only NaN and equal infinities have no difference.
            double difference = first - second + 0.0;
            long order =
                    Double.isNaN(difference) ? Double.compare(first, second) : Double.doubleToRawLongBits(difference);
            output.setLong(row, (outcomeMask >>> (1 + Long.signum(order))) & 1);
        }
    }

    private void compareWide(Vector left, Vector right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            leftValue.load(left, row);
            rightValue.load(right, row);
            // An operand that overflows when scaled up is larger in magnitude than the other, so its sign decides.
            long leftSign = leftValue.getHigh() | 1;
            long rightSign = rightValue.getHigh() | 1;
            if (!leftValue.tryScaleUp(leftExponent)) {
                output.setLong(row, testOrder(leftSign, 0));
            } else if (!rightValue.tryScaleUp(rightExponent)) {
                output.setLong(row, testOrder(0, rightSign));
            } else {
                output.setLong(row, testOrder(leftValue.compareWith(rightValue), 0));
            }
        }
    }

    private void testStringEquality(Vector left, Vector right, int rowCount, Buffer output) {
        long negation = outcomeMask == EQUAL ? 0 : 1;
        for (int row = 0; row < rowCount; row++) {
            int length = left.getStringLength(row);
            boolean isEqual = length == right.getStringLength(row)
                    && Strings.areEqual(left.getStringAddress(row), right.getStringAddress(row), length);
            output.setLong(row, (isEqual ? 1 : 0) ^ negation);
        }
    }

    private void compareStrings(Vector left, Vector right, int rowCount, Buffer output) {
        for (int row = 0; row < rowCount; row++) {
            int order = Strings.compare(
                    left.getStringAddress(row),
                    left.getStringLength(row),
                    right.getStringAddress(row),
                    right.getStringLength(row));
            output.setLong(row, testOrder(order, 0));
        }
    }

    private long testOrder(long left, long right) {
        return ((long) outcomeMask >>> (1 + testLess(right, left) - testLess(left, right))) & 1;
    }

    private static long testLess(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }
}
