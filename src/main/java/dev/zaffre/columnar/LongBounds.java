package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;

/** The smallest and the largest of some longs. Without any, {@code minimum} is above {@code maximum}. */
public record LongBounds(long minimum, long maximum) {
    public static LongBounds compute(Buffer values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values.getLong(index));
            maximum = Math.max(maximum, values.getLong(index));
        }
        return new LongBounds(minimum, maximum);
    }
}
