package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The integers or dictionary codes that one key has in a {@link DirectIndex}. NULL has ordinal 0, and the values from
 * {@code minimum} to {@code maximum} have the ordinals from 1 on.
 */
record KeyRange(@Nullable Dictionary dictionary, long minimum, long maximum) {
    static final KeyRange EMPTY = new KeyRange(null, Long.MAX_VALUE, Long.MIN_VALUE);

    /** Returns the number of ordinals, as a double, since it may exceed a long. */
    double getOrdinalCount() {
        long distance = maximum - minimum;
        if (minimum > maximum) {
            return 1;
        }
        return distance < 0 ? Double.MAX_VALUE : distance + 2.0;
    }

    /** Returns a range that also has the values of {@code vector}. A side that grows gets a margin for later values. */
    KeyRange extend(Vector vector, int rowCount) {
        KeyRange current = Objects.equals(dictionary, vector.dictionary()) ? this : EMPTY;
        long low = current.minimum;
        long high = current.maximum;
        for (int row = 0; row < rowCount; row++) {
            if (!vector.isNull(row)) {
                low = Math.min(low, vector.getLong(row));
                high = Math.max(high, vector.getLong(row));
            }
        }
        if (low > high) {
            return new KeyRange(vector.dictionary(), 0, 0);
        }
        long margin = (high - low) >>> 3;
        return new KeyRange(
                vector.dictionary(),
                low < current.minimum ? Math.min(low, low - margin) : low,
                high > current.maximum ? Math.max(high, high + margin) : high);
    }

    /** Appends each row's ordinal to its index as the least significant digit, and returns whether all were in range. */
    boolean appendOrdinals(Vector vector, int rowCount, long[] indexes) {
        if (minimum > maximum || !Objects.equals(dictionary, vector.dictionary())) {
            return false;
        }
        Buffer nulls = vector.nulls();
        long maxDistance = maximum - minimum;
        return nulls == null
                ? appendValues(vector.values(), rowCount, minimum, maxDistance, indexes)
                : appendNullableValues(vector.values(), nulls, rowCount, minimum, maxDistance, indexes);
    }

    private static boolean appendValues(Buffer values, int rowCount, long minimum, long maxDistance, long[] indexes) {
        long violations = 0;
        for (int row = 0; row < rowCount; row++) {
            long distance = values.getLong(row) - minimum;
            violations |= distance | (maxDistance - distance);
            indexes[row] = indexes[row] * (maxDistance + 2) + distance + 1;
        }
        return violations >= 0;
    }

    private static boolean appendNullableValues(
            Buffer values, Buffer nulls, int rowCount, long minimum, long maxDistance, long[] indexes) {
        long violations = 0;
        for (int row = 0; row < rowCount; row++) {
            long presenceMask = nulls.getByte(row) - 1L;
            long distance = (values.getLong(row) - minimum) & presenceMask;
            violations |= distance | (maxDistance - distance);
            indexes[row] = indexes[row] * (maxDistance + 2) + distance - presenceMask;
        }
        return violations >= 0;
    }
}
