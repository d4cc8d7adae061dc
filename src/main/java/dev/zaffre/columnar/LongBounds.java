package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/** The smallest and the largest of some longs. Without any, {@code minimum} is above {@code maximum}. */
public record LongBounds(long minimum, long maximum) {
    public static LongBounds compute(Buffer values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long address = values.slice(0, 8L * count).address();
        // Branches that are rarely taken are several times faster than the JIT compiler's reduction of Math.min.
        for (int index = 0; index < count; index++) {
            long value = NativeMemory.getLong(address + 8L * index);
            if (value < minimum) {
                minimum = value;
            }
            if (value > maximum) {
                maximum = value;
            }
        }
        return new LongBounds(minimum, maximum);
    }
}
