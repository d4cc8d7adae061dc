package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Instant;
import java.time.ZoneId;

/** TIME_SERIES. */
record TimeSeriesKernel(ZoneId zone) implements Kernel {
    /** The days of 2,700 years, whose text takes 18 MB of the heap. */
    private static final int MAX_ELEMENT_COUNT = 1_000_000;

    @Override
    public void apply(Invocation invocation) {
        for (int row = 0; row < invocation.rowCount(); row++) {
            if (!invocation.isNull(row)) {
                String elements = formatElements(
                        JavaValues.toInstant(invocation.getArgument(0).getLong(row)),
                        JavaValues.toInstant(invocation.getArgument(1).getLong(row)),
                        Interval.read(invocation.getArgument(2), row));
                invocation.setString(row, elements.getBytes(UTF_8));
                Cancellation.throwIfCancelled();
            }
        }
    }

    private String formatElements(Instant start, Instant end, Interval step) {
        boolean descends = step.getLength() < 0;
        StringBuilder text = new StringBuilder("{");
        int elementCount = 0;
        for (Instant element = start;
                descends ? !element.isBefore(end) : !element.isAfter(end);
                element = step.addMultipleTo(element, 1, zone)) {
            if (elementCount == MAX_ELEMENT_COUNT) {
                throw new ZaffreException(
                        ErrorCode.INVALID_VALUE, "generate_series has more than " + MAX_ELEMENT_COUNT + " rows");
            }
            text.append(elementCount++ == 0 ? "" : ",").append(JavaValues.toLong(Type.TIMESTAMPTZ, element));
        }
        return text.append('}').toString();
    }
}
