package dev.zaffre.storage.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.parquet.ParquetColumn.Format;
import dev.zaffre.storage.parquet.SchemaConverter.Field;
import io.airlift.slice.Slices;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Keeps the part of a writer's statistics that is valid in SQL's order. */
final class StatisticsConverter {
    private static final int MAX_STRING_BOUND_LENGTH = 48;

    /** Arrow before 4.0, which has its own name for the writer, misorders negative decimals (PARQUET-1655). */
    private final boolean hasInvalidDecimalBounds;

    /** Trino omits {@code column_orders}, but writes {@code min_value} and {@code max_value} only in the type's order. */
    private final boolean hasImplicitTypeOrder;

    /** By leaf index. */
    private final List<ColumnOrder> columnOrders;

    private final ByteArena stringBytes;
    private final Buffer value;

    StatisticsConverter(FileMetaData footer, MemoryContext memory) {
        String createdBy = requireNonNullElse(footer.getCreated_by(), "");
        columnOrders = requireNonNullElse(footer.getColumn_orders(), List.of());
        hasImplicitTypeOrder = createdBy.startsWith("parquet-mr-trino version");
        hasInvalidDecimalBounds = createdBy.startsWith("parquet-cpp version");
        stringBytes = new ByteArena(memory);
        value = memory.allocate(16);
    }

    ChunkStatistics convert(Field field, @Nullable Statistics statistics, long rowCount) {
        ParquetColumn column = requireNonNull(field.column());
        if (statistics == null) {
            return ChunkStatistics.UNKNOWN;
        }
        boolean isNullCountKnown = statistics.isSetNull_count();
        boolean mayHaveNulls = column.optional() && !(isNullCountKnown && statistics.getNull_count() == 0);
        boolean mayHaveValues = !(isNullCountKnown && statistics.getNull_count() == rowCount);
        // The deprecated bounds are in signed order, whatever the type and the column order.
        boolean useDeprecated = !statistics.isSetMin_value() || !hasTypeOrder(field.leafIndex());
        byte[] minimum = useDeprecated ? statistics.getMin() : statistics.getMin_value();
        byte[] maximum = useDeprecated ? statistics.getMax() : statistics.getMax_value();
        if (minimum == null
                || maximum == null
                || (useDeprecated && !hasSignedOrder(column.format()))
                || column.format() == Format.TIMESTAMP_INT96
                || (hasInvalidDecimalBounds && column.format() == Format.BIG_ENDIAN_DECIMAL)) {
            return new ChunkStatistics(null, null, mayHaveNulls, mayHaveValues);
        }
        if (column.format() == Format.BYTES) {
            byte[] truncatedMinimum = Arrays.copyOf(minimum, Math.min(minimum.length, MAX_STRING_BOUND_LENGTH));
            return new ChunkStatistics(
                    Literal.of(Type.VARBINARY, truncatedMinimum).text(),
                    Literal.of(Type.VARBINARY, truncateMaximum(maximum)).text(),
                    mayHaveNulls,
                    mayHaveValues);
        }
        String minimumText = decodeBound(column, minimum);
        String maximumText = decodeBound(column, maximum);
        if (column.type().getLayout() == Layout.DOUBLE) {
            // Writers leave NaN, the largest value in SQL, out of the bounds, or let it invalidate both.
            return new ChunkStatistics(maximumText == null ? null : minimumText, null, mayHaveNulls, mayHaveValues);
        }
        return new ChunkStatistics(minimumText, maximumText, mayHaveNulls, mayHaveValues);
    }

    /** Without a known column order, {@code min_value} and {@code max_value} are undefined. */
    private boolean hasTypeOrder(int leafIndex) {
        return leafIndex < columnOrders.size() ? columnOrders.get(leafIndex).isSetTYPE_ORDER() : hasImplicitTypeOrder;
    }

    private static boolean hasSignedOrder(Format format) {
        return switch (format) {
            case BOOLEAN, INT32, FLOAT, INT64, TIMESTAMP_MILLIS, TIMESTAMP_NANOS -> true;
            case UNSIGNED_INT32, UNSIGNED_INT64, TIMESTAMP_INT96, FLOAT16, BIG_ENDIAN_DECIMAL, BYTES -> false;
        };
    }

    private static byte @Nullable [] truncateMaximum(byte[] maximum) {
        if (maximum.length <= MAX_STRING_BOUND_LENGTH) {
            return maximum;
        }
        byte[] truncated = Arrays.copyOf(maximum, MAX_STRING_BOUND_LENGTH);
        return ++truncated[truncated.length - 1] == 0 ? null : truncated;
    }

    /** Returns no bound for NaN, and for bytes that are not one value of the column. */
    private @Nullable String decodeBound(ParquetColumn column, byte[] bytes) {
        if (bytes.length == 0 || (column.fixedLength() > 0 && bytes.length != column.fixedLength())) {
            return null;
        }
        ParquetColumn boundColumn = new ParquetColumn("bound", column.type(), column.format(), bytes.length, false);
        long[] words = new long[2];
        try {
            new WordReaders(boundColumn, stringBytes)
                    .createReader(Encoding.PLAIN, Slices.wrappedBuffer(bytes))
                    .read(words, 1);
        } catch (ArithmeticException e) {
            return null;
        }
        value.setLong(0, words[0]);
        value.setLong(1, words[1]);
        Object bound = JavaValues.get(new Vector(column.type(), value, null, null), 0);
        return bound instanceof Double number && number.isNaN()
                ? null
                : Literal.of(column.type(), bound).text();
    }
}
