package dev.zaffre.execution.expression.function;

/** BITWISE_AND and BITWISE_OR. */
record BitwiseKernel(boolean isAnd) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            long left = invocation.getArgument(0).getLong(row);
            long right = invocation.getArgument(1).getLong(row);
            invocation.output().setLong(row, isAnd ? left & right : left | right);
        }
    }
}
