package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.PowerSums;
import dev.zaffre.plan.ScalarFunction;

/** PRECISE_SUM and SQUARED_DEVIATION_SUM. */
record PowerSumsKernel(ScalarFunction function) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                invocation.output().setDouble(row, computeResult(invocation, row));
            }
        }
    }

    private double computeResult(Invocation invocation, int row) {
        long address = invocation.getArgument(0).getStringAddress(row);
        return function == ScalarFunction.PRECISE_SUM
                ? PowerSums.getSum(address)
                : PowerSums.sumSquaredDeviations(
                        address, invocation.getArgument(1).getDouble(row));
    }
}
