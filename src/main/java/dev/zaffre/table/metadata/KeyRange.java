package dev.zaffre.table.metadata;

import com.google.common.collect.Comparators;
import dev.zaffre.storage.statistics.ValueOrder;

/** An inclusive range of the values of a {@link LeadingKey}, which are Java values or a {@link Limit}. */
public record KeyRange(Object minimum, Object maximum) {
    public static final KeyRange ALL = new KeyRange(Limit.LOWEST, Limit.HIGHEST);

    /** An unknown bound. NULL is the highest value. */
    public enum Limit {
        LOWEST,
        HIGHEST
    }

    public static int compareValues(Object left, Object right) {
        return left instanceof Limit || right instanceof Limit
                ? Integer.compare(getRank(left), getRank(right))
                : ValueOrder.compare(left, right);
    }

    public boolean overlaps(KeyRange other) {
        return compareValues(minimum, other.maximum) <= 0 && compareValues(other.minimum, maximum) <= 0;
    }

    public KeyRange include(KeyRange other) {
        return new KeyRange(
                Comparators.min(minimum, other.minimum, KeyRange::compareValues),
                Comparators.max(maximum, other.maximum, KeyRange::compareValues));
    }

    private static int getRank(Object value) {
        return value instanceof Limit limit ? (limit == Limit.LOWEST ? -1 : 1) : 0;
    }
}
