package dev.zaffre.execution.expression.function;

import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.ScalarFunction;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** TO_LOCAL_TIME and FROM_LOCAL_TIME. */
record TimeZoneKernel(ScalarFunction function, ZoneRules rules) implements Kernel {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final TimeArithmeticKernel ADDITION =
            new TimeArithmeticKernel(ScalarFunction.ADD_MICROSECONDS, Type.TIMESTAMP);

    @Override
    public void apply(Invocation invocation) {
        Vector times = invocation.getArgument(0);
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                long shift = computeShiftSeconds(Math.floorDiv(times.getLong(row), MICROS_PER_SECOND));
                invocation.output().setLong(row, ADDITION.compute(times.getLong(row), shift * MICROS_PER_SECOND));
            }
        }
    }

    private int computeShiftSeconds(long epochSecond) {
        if (function == ScalarFunction.TO_LOCAL_TIME) {
            return rules.getOffset(Instant.ofEpochSecond(epochSecond)).getTotalSeconds();
        }
        LocalDateTime localTime = LocalDateTime.ofEpochSecond(epochSecond, 0, ZoneOffset.UTC);
        ZoneOffsetTransition transition = rules.getTransition(localTime);
        return -(transition != null && transition.isOverlap()
                        ? transition.getOffsetAfter()
                        : rules.getOffset(localTime))
                .getTotalSeconds();
    }
}
