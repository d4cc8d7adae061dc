package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes the statistics of a split's column from its values. */
public final class ColumnStatistics {
    private static final int MAX_STRING_BOUND_LENGTH = 48;

    private ColumnStatistics() {}

    public static ChunkStatistics compute(Vector vector, int rowCount) {
        if (vector.getLayout() == Layout.LONG && vector.nulls() == null) {
            Type type = vector.type();
            LongBounds bounds = LongBounds.compute(vector.values(), rowCount);
            return new ChunkStatistics(
                    Literal.of(type, JavaValues.fromLong(type, bounds.minimum()))
                            .text(),
                    Literal.of(type, JavaValues.fromLong(type, bounds.maximum()))
                            .text(),
                    false,
                    true);
        }
        IntBinaryOperator order = createComparator(vector);
        int minimumRow = -1;
        int maximumRow = -1;
        boolean hasNulls = false;
        for (int row = 0; row < rowCount; row++) {
            if (vector.isNull(row)) {
                hasNulls = true;
            } else if (minimumRow < 0) {
                minimumRow = row;
                maximumRow = row;
            } else if (order.applyAsInt(row, maximumRow) > 0) {
                maximumRow = row;
            } else if (order.applyAsInt(row, minimumRow) < 0) {
                minimumRow = row;
            }
        }
        if (minimumRow < 0) {
            return new ChunkStatistics(null, null, true, false);
        }
        Type boundType = ChunkStatistics.getBoundType(vector.type());
        Vector bounds = new Vector(boundType, vector.values(), null, vector.dictionary());
        return new ChunkStatistics(
                formatBound(boundType, JavaValues.get(bounds, minimumRow), false),
                formatBound(boundType, JavaValues.get(bounds, maximumRow), true),
                hasNulls,
                true);
    }

    /** Returns SQL's order of two rows of {@code vector} that are not NULL. */
    private static IntBinaryOperator createComparator(Vector vector) {
        return switch (vector.getLayout()) {
            case LONG -> (left, right) -> Long.compare(vector.getLong(left), vector.getLong(right));
            case DOUBLE -> (left, right) -> Double.compare(vector.getDouble(left) + 0.0, vector.getDouble(right) + 0.0);
            case INT128 ->
                (left, right) -> vector.getHigh(left) != vector.getHigh(right)
                        ? Long.compare(vector.getHigh(left), vector.getHigh(right))
                        : Long.compareUnsigned(vector.getLow(left), vector.getLow(right));
            case STRING ->
                (left, right) -> Strings.compare(
                        vector.getStringAddress(left),
                        vector.getStringLength(left),
                        vector.getStringAddress(right),
                        vector.getStringLength(right));
        };
    }

    /** Returns no bound for NaN and the infinities, with which the planner cannot estimate. */
    private static @Nullable String formatBound(Type type, @Nullable Object value, boolean isMaximum) {
        if (value instanceof byte[] bytes && bytes.length > MAX_STRING_BOUND_LENGTH) {
            byte[] prefix = Arrays.copyOf(bytes, MAX_STRING_BOUND_LENGTH);
            return isMaximum && ++prefix[prefix.length - 1] == 0
                    ? null
                    : Literal.of(type, prefix).text();
        }
        return value instanceof Double number && !Double.isFinite(number)
                ? null
                : Literal.of(type, value).text();
    }
}
