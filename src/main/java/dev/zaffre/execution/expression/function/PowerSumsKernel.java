package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.ExactDoubleSum;
import dev.zaffre.columnar.PowerSums;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ScalarFunction;

/** The functions that prepare the arguments of precise sums, or read their results. */
record PowerSumsKernel(ScalarFunction function) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (invocation.isNull(row)) {
                continue;
            }
            if (function == ScalarFunction.ROUND_EXACT_SUMS) {
                roundExactSums(invocation, row);
            } else {
                invocation.output().setDouble(row, computeResult(invocation, row));
            }
        }
    }

    private static void roundExactSums(Invocation invocation, int row) {
        Vector sums = invocation.getArgument(0);
        long address = invocation.allocateString(row, PowerSums.SIZE);
        long squareSum = ExactDoubleSum.roundToPair(sums.getStringAddress(row), address);
        if (squareSum < sums.getStringAddress(row) + sums.getStringLength(row)) {
            ExactDoubleSum.roundToPair(squareSum, address + PowerSums.PAIR_SIZE);
        } else {
            new Buffer(address + PowerSums.PAIR_SIZE, PowerSums.PAIR_SIZE).fill((byte) 0);
        }
    }

    private double computeResult(Invocation invocation, int row) {
        Vector first = invocation.getArgument(0);
        return switch (function) {
            case PRECISE_SUM -> PowerSums.getSum(first.getStringAddress(row));
            case SQUARED_DEVIATION_SUM ->
                PowerSums.sumSquaredDeviations(
                        first.getStringAddress(row), invocation.getArgument(1).getDouble(row));
            case PRODUCT_ERROR ->
                PowerSums.computeProductError(
                        first.getDouble(row), invocation.getArgument(1).getDouble(row));
            default ->
                PowerSums.sumDeviationProducts(
                        first.getStringAddress(row),
                        invocation.getArgument(1).getStringAddress(row),
                        invocation.getArgument(2).getStringAddress(row),
                        invocation.getArgument(3).getDouble(row),
                        invocation.getArgument(4).getDouble(row));
        };
    }
}
