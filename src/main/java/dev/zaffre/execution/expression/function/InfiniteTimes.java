package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;

/** The DATE and TIMESTAMP values {@code infinity} and {@code -infinity}: the largest stored value and its negation. */
public final class InfiniteTimes {
    private InfiniteTimes() {}

    /** Returns the stored form of {@code infinity} in {@code type}. */
    public static long getInfinity(Type type) {
        return type.kind() == Type.Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    public static boolean isInfinite(long value, Type type) {
        return Math.abs(value) == getInfinity(type);
    }

    /** Returns whether any of the first {@code rowCount} of {@code values} is infinite. */
    public static boolean containsInfinity(Buffer values, int rowCount, Type type) {
        long infinity = getInfinity(type);
        long signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long difference = Math.abs(values.getLong(row)) ^ infinity;
            signBits |= (difference - 1) & ~difference;
        }
        return signBits < 0;
    }

    /** Makes the result of {@code invocation} infinite at each row at which {@code values}, of {@code type}, is. */
    static void copyInfinities(Buffer values, Type type, Invocation invocation) {
        if (!containsInfinity(values, invocation.rowCount(), type)) {
            return;
        }
        long resultInfinity = getInfinity(invocation.scratch().getType());
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (isInfinite(values.getLong(row), type)) {
                invocation.output().setLong(row, Long.signum(values.getLong(row)) * resultInfinity);
            }
        }
    }
}
