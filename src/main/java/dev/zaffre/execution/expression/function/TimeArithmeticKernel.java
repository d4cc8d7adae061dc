package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Type.Kind;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ScalarFunction;

/** Adds an amount to a value of {@code type}, which is DATE or TIMESTAMP, or subtracts two such values. */
record TimeArithmeticKernel(ScalarFunction function, Type type) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        Buffer values = invocation.getArgument(0).values();
        Buffer amounts = invocation.getArgument(1).values();
        Buffer output = invocation.output();
        if (function == ScalarFunction.TIME_DIFFERENCE
                && type.kind() != Kind.DATE
                && trySubtract(values, amounts, invocation.rowCount(), output)) {
            return;
        }
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                output.setLong(row, compute(values.getLong(row), amounts.getLong(row)));
            }
        }
    }

    /** Subtracts all rows, NULL ones included. Returns whether all operands are within 2^62, so finite and without overflow. */
    private static boolean trySubtract(Buffer minuends, Buffer subtrahends, int rowCount, Buffer output) {
        long signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long minuend = minuends.getLong(row);
            long subtrahend = subtrahends.getLong(row);
            signBits |= (minuend + (1L << 62)) | (subtrahend + (1L << 62));
            output.setLong(row, minuend - subtrahend);
        }
        return signBits >= 0;
    }

    long compute(long value, long amount) {
        boolean isInfinite = InfiniteTimes.isInfinite(value, type);
        if (function == ScalarFunction.TIME_DIFFERENCE && (isInfinite || InfiniteTimes.isInfinite(amount, type))) {
            throw new ZaffreException(ErrorCode.ARITHMETIC_ERROR, "Cannot subtract with an infinite " + type);
        }
        if (isInfinite) {
            return value;
        }
        try {
            if (function == ScalarFunction.ADD_MICROSECONDS) {
                return Math.addExact(value, amount);
            } else if (function == ScalarFunction.TIME_DIFFERENCE) {
                return Math.subtractExact(value, amount);
            } else if (type.kind() == Kind.DATE) {
                return Calendar.checkDate(addToDay(value, amount));
            }
            long day = Math.floorDiv(value, Calendar.MICROS_PER_DAY);
            return Calendar.toTimestamp(addToDay(day, amount), value - day * Calendar.MICROS_PER_DAY);
        } catch (ArithmeticException _) {
            throw ExactResult.createRangeError("%s(%d, %d)".formatted(function, value, amount), type);
        }
    }

    private long addToDay(long day, long amount) {
        return function == ScalarFunction.ADD_DAYS
                ? Math.addExact(day, amount)
                : Calendar.addMonths(day, Math.toIntExact(amount));
    }
}
