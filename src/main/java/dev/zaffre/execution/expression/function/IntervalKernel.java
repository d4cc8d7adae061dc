package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ScalarFunction;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;

/** The functions that return an INTERVAL or one of its fields. */
record IntervalKernel(ScalarFunction function) implements Kernel {
    @Override
    public void apply(Invocation invocation) {
        if (function == ScalarFunction.LENGTH_TO_INTERVAL || function == ScalarFunction.INTERVAL_LENGTH) {
            convertLengths(invocation);
            return;
        }
        boolean returnsInterval = invocation.scratch().getType().equals(Type.INTERVAL);
        try {
            for (int row = 0; row < invocation.rowCount(); row++) {
                if (invocation.isNull(row)) {
                    continue;
                }
                if (returnsInterval) {
                    invocation.setInterval(row, computeInterval(invocation, row));
                } else {
                    invocation.output().setLong(row, getField(Interval.read(invocation.getArgument(0), row)));
                }
            }
        } catch (ArithmeticException e) {
            throw new ZaffreException(
                    ErrorCode.ARITHMETIC_ERROR, "The result of " + function + " is out of range for INTERVAL", e);
        }
    }

    /** These cannot fail, so they need no branch for NULL rows. The stored form of an interval holds its length. */
    private void convertLengths(Invocation invocation) {
        Buffer input = invocation.getArgument(0).values();
        Buffer output = invocation.output();
        int rowCount = invocation.rowCount();
        if (function == ScalarFunction.INTERVAL_LENGTH) {
            for (int row = 0; row < rowCount; row++) {
                output.setLong(row, input.getLong(2L * row + 1));
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            long length = input.getLong(row);
            output.setLong(2L * row, Integer.toUnsignedLong((int) (length / Interval.MICROS_PER_DAY)));
            output.setLong(2L * row + 1, length);
        }
    }

    private long getField(Interval interval) {
        return switch (function) {
            case INTERVAL_MONTHS -> interval.months();
            case INTERVAL_DAYS -> interval.days();
            default -> interval.microseconds();
        };
    }

    private Interval computeInterval(Invocation invocation, int row) {
        Vector first = invocation.arguments().getFirst();
        Vector last = invocation.arguments().getLast();
        return switch (function) {
            case MAKE_INTERVAL ->
                Interval.create(first.getLong(row), invocation.getArgument(1).getLong(row), last.getLong(row));
            case AGE -> computeAge(first.getLong(row), last.getLong(row));
            case ADD -> Interval.read(first, row).add(Interval.read(last, row));
            case SUBTRACT ->
                Interval.read(first, row).add(Interval.read(last, row).negate());
            case NEGATE -> Interval.read(first, row).negate();
            case MULTIPLY -> Interval.read(first, row).multiply(last.getDouble(row));
            case DIVIDE -> {
                if (last.getDouble(row) == 0) {
                    throw ExactDivisionKernel.createDivisionByZeroError();
                }
                yield Interval.read(first, row).divide(last.getDouble(row));
            }
            case JUSTIFY_HOURS -> Interval.read(first, row).justifyHours();
            case JUSTIFY_DAYS -> Interval.read(first, row).justifyDays();
            default -> throw new IllegalStateException("Unexpected function " + function);
        };
    }

    /** Subtracts field by field. A borrowed month has the length of the month of the earlier timestamp. */
    private static Interval computeAge(long end, long start) {
        if (end < start) {
            return computeAge(/* end= */ start, /* start= */ end).negate();
        }
        if (InfiniteTimes.isInfinite(end, Type.TIMESTAMP) || InfiniteTimes.isInfinite(start, Type.TIMESTAMP)) {
            throw new ZaffreException(ErrorCode.ARITHMETIC_ERROR, "Cannot subtract with an infinite TIMESTAMP");
        }
        LocalDateTime later = JavaValues.toDateTime(end);
        LocalDateTime earlier = JavaValues.toDateTime(start);
        long micros = ChronoUnit.MICROS.between(earlier.toLocalTime(), later.toLocalTime());
        int days = later.getDayOfMonth() - earlier.getDayOfMonth() - (micros < 0 ? 1 : 0);
        long months = later.getLong(ChronoField.PROLEPTIC_MONTH) - earlier.getLong(ChronoField.PROLEPTIC_MONTH);
        return Interval.create(
                days < 0 ? months - 1 : months,
                days < 0 ? days + earlier.toLocalDate().lengthOfMonth() : days,
                Math.floorMod(micros, Interval.MICROS_PER_DAY));
    }
}
