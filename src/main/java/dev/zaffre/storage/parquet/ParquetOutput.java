package dev.zaffre.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.NativeMemory;
import io.airlift.slice.Slices;
import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.VarbinaryType;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/**
 * Writes batches as one Parquet file, and keeps one row group on the heap. Parquet has no NUMERIC, which becomes
 * {@link #NUMERIC_TYPE}, and no signed INTERVAL, which becomes text. Not thread-safe.
 */
public final class ParquetOutput {
    /** The type that Spark gives a decimal number without a declared scale. */
    public static final Type NUMERIC_TYPE = Type.decimal(38, 18);

    /** A NUMERIC that has to be rounded must keep this many digits. */
    private static final int MIN_ROUNDED_DIGIT_COUNT = 6;

    private static final int MAX_INT32_PRECISION = 9;
    private static final int WIDE_VALUE_SIZE = 16;
    private static final int ROW_GROUP_ROW_COUNT = 1 << 20;
    private static final long MAX_ROW_GROUP_SIZE = 64 << 20;

    /** The buffers and the dictionary that the writer has for a column with few values. */
    private static final long EMPTY_COLUMN_HEAP_BYTES = 48 << 10;

    /** The same with a chunk of {@link #MIN_CHUNK_SIZE}. */
    private static final long COLUMN_HEAP_BYTES = 128 << 10;

    /** The footer has an entry for each column of each row group, and stays on the heap. Smaller chunks make it too large. */
    private static final long MIN_CHUNK_SIZE = 16 << 10;

    /** A value takes this much in a dictionary, which the writer discards after the first page if it is useless. */
    private static final int DICTIONARY_ENTRY_HEAP_BYTES = 64;

    private static final int MIN_PAGE_VALUE_COUNT = 2_048;
    private static final int MAX_PAGE_VALUE_COUNT = 60_000;

    private final List<Column> columns;
    private final ParquetWriter writer;

    /** {@code writerCount} writers share this process's heap. It never closes {@code output}. */
    public ParquetOutput(List<Column> columns, OutputStream output, int writerCount) {
        requireDistinctNames(columns);
        this.columns = columns;
        List<org.apache.parquet.schema.Type> fields = new ArrayList<>();
        Map<List<String>, io.trino.spi.type.Type> blockTypes = new HashMap<>();
        for (Column column : columns) {
            PrimitiveType field = describeField(column.type()).named(column.name());
            fields.add(field);
            blockTypes.put(List.of(column.name()), getBlockType(field));
        }
        long rowGroupSize = computeRowGroupSize(columns.size(), writerCount);
        int pageValueCount = Math.clamp(
                rowGroupSize / DICTIONARY_ENTRY_HEAP_BYTES / Math.max(1, columns.size()),
                MIN_PAGE_VALUE_COUNT,
                MAX_PAGE_VALUE_COUNT);
        writer = new ParquetWriter(
                CloseShieldOutputStream.wrap(output),
                new MessageType("schema", fields),
                blockTypes,
                ParquetWriterOptions.builder()
                        .setMaxPageValueCount(pageValueCount)
                        .setMaxRowGroupRowCount(ROW_GROUP_ROW_COUNT)
                        .setMaxBlockSize(DataSize.ofBytes(rowGroupSize))
                        .build(),
                CompressionCodec.SNAPPY,
                "zaffre",
                Optional.empty(),
                Optional.empty());
    }

    /** Returns the heap that a writer needs for typical values, to be reserved before it is created. */
    public static long estimateHeapBytes(int columnCount, int writerCount) {
        return COLUMN_HEAP_BYTES * columnCount + 2 * computeRowGroupSize(1, writerCount);
    }

    private static long computeRowGroupSize(int columnCount, int writerCount) {
        return Math.min(
                MAX_ROW_GROUP_SIZE,
                Math.max(MIN_CHUNK_SIZE * columnCount, Runtime.getRuntime().maxMemory() / 8 / writerCount));
    }

    /** Returns the heap of the row group and the footer. The writer's own count omits up to half of what the values take. */
    public long measureHeapBytes() {
        long countedBytes = writer.getRetainedBytes();
        return countedBytes + Math.max(countedBytes / 8, countedBytes - EMPTY_COLUMN_HEAP_BYTES * columns.size());
    }

    /** Readers of Parquet find a column by its name, and some ignore its case. */
    public static void requireDistinctNames(List<Column> columns) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Column column : columns) {
            if (!names.add(column.name())) {
                throw new ZaffreException(
                        ErrorCode.INVALID_SQL,
                        "A Parquet file cannot have two columns named " + column.name() + "; rename one with AS");
            }
        }
    }

    /** Returns a copy of {@code batch} on the heap, for {@link #writeRows}. It does not block. */
    public static Rows copyRows(Batch batch, List<Column> columns) {
        Block[] blocks = new Block[columns.size()];
        Arrays.setAll(blocks, index -> createBlock(batch.getColumn(index), batch.rowCount(), columns.get(index)));
        return new Rows(new Page(batch.rowCount(), blocks));
    }

    /** Rows that no longer depend on the memory of their batch. */
    public record Rows(Page page) {}

    public void writeRows(Rows rows) throws IOException {
        writer.write(rows.page());
    }

    public void writeBatch(Batch batch) throws IOException {
        writeRows(copyRows(batch, columns));
    }

    /** Writes the last row group and the footer. */
    public void finishFile() throws IOException {
        writer.close();
    }

    private static Types.PrimitiveBuilder<PrimitiveType> describeField(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
            case TINYINT -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.intType(8));
            case SMALLINT -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.intType(16));
            case INTEGER -> Types.optional(PrimitiveTypeName.INT32);
            case BIGINT -> Types.optional(PrimitiveTypeName.INT64);
            case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
            case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
            case DATE -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
            case TIMESTAMP, TIMESTAMPTZ ->
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(type.equals(Type.TIMESTAMPTZ), TimeUnit.MICROS));
            case DECIMAL ->
                (type.getLayout() == Layout.LONG
                                ? Types.optional(
                                        isNarrowDecimal(type) ? PrimitiveTypeName.INT32 : PrimitiveTypeName.INT64)
                                : describeWideField())
                        .as(LogicalTypeAnnotation.decimalType(type.scale(), type.precision()));
            case NUMERIC -> describeField(NUMERIC_TYPE);
            case VARCHAR, INTERVAL -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
            case VARBINARY ->
                type.equals(Type.UUID)
                        ? describeWideField().as(LogicalTypeAnnotation.uuidType())
                        : Types.optional(PrimitiveTypeName.BINARY);
        };
    }

    private static boolean isNarrowDecimal(Type type) {
        return type.kind() == Type.Kind.DECIMAL && type.precision() <= MAX_INT32_PRECISION;
    }

    private static Types.PrimitiveBuilder<PrimitiveType> describeWideField() {
        return Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY).length(WIDE_VALUE_SIZE);
    }

    /** The writer gets the physical values, so that it converts nothing. */
    private static io.trino.spi.type.Type getBlockType(PrimitiveType field) {
        return switch (field.getPrimitiveTypeName()) {
            case BOOLEAN -> BooleanType.BOOLEAN;
            case INT32 -> IntegerType.INTEGER;
            case INT64 -> BigintType.BIGINT;
            case FLOAT -> RealType.REAL;
            case DOUBLE -> DoubleType.DOUBLE;
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> VarbinaryType.VARBINARY;
        };
    }

    private static Block createBlock(Vector vector, int rowCount, Column column) {
        Type type = column.type();
        Optional<long[]> validity = copyValidity(vector, rowCount);
        if (type.getLayout() == Layout.STRING) {
            return copyStrings(vector, rowCount, validity);
        }
        if (type.getLayout() == Layout.INT128) {
            BlockBuilder builder = VarbinaryType.VARBINARY.createBlockBuilder(null, rowCount);
            for (int row = 0; row < rowCount; row++) {
                if (vector.isNull(row)) {
                    builder.appendNull();
                } else {
                    VarbinaryType.VARBINARY.writeSlice(
                            builder, Slices.wrappedBuffer(encodeWideValue(vector, row, column)));
                }
            }
            return builder.build();
        }
        long[] words = vector.values().slice(0, 8L * rowCount).asSegment().toArray(ValueLayout.JAVA_LONG_UNALIGNED);
        return switch (isNarrowDecimal(type) ? Type.Kind.INTEGER : type.kind()) {
            case BOOLEAN -> {
                byte[] flags = new byte[rowCount];
                for (int row = 0; row < rowCount; row++) {
                    flags[row] = (byte) words[row];
                }
                yield new ByteArrayBlock(rowCount, validity, flags);
            }
            case TINYINT, SMALLINT, INTEGER, DATE, REAL -> {
                boolean isReal = type.equals(Type.REAL);
                int[] values = new int[rowCount];
                for (int row = 0; row < rowCount; row++) {
                    values[row] = isReal
                            ? Float.floatToIntBits((float) Double.longBitsToDouble(words[row]))
                            : (int) words[row];
                }
                yield new IntArrayBlock(rowCount, validity, values);
            }
            default -> new LongArrayBlock(rowCount, validity, words);
        };
    }

    private static Optional<long[]> copyValidity(Vector vector, int rowCount) {
        if (vector.nulls() == null) {
            return Optional.empty();
        }
        long[] validity = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int row = 0; row < rowCount; row++) {
            validity[row / Long.SIZE] |= vector.isNull(row) ? 0 : 1L << row;
        }
        return Optional.of(validity);
    }

    private static Block copyStrings(Vector vector, int rowCount, Optional<long[]> validity) {
        int[] offsets = new int[rowCount + 1];
        for (int row = 0; row < rowCount; row++) {
            offsets[row + 1] = Math.addExact(offsets[row], vector.isNull(row) ? 0 : vector.getStringLength(row));
        }
        byte[] bytes = new byte[offsets[rowCount]];
        for (int row = 0; row < rowCount; row++) {
            if (offsets[row + 1] > offsets[row]) {
                MemorySegment.copy(
                        NativeMemory.ALL,
                        ValueLayout.JAVA_BYTE,
                        vector.getStringAddress(row),
                        bytes,
                        offsets[row],
                        offsets[row + 1] - offsets[row]);
            }
        }
        return new VariableWidthBlock(rowCount, Slices.wrappedBuffer(bytes), offsets, validity);
    }

    private static byte[] encodeWideValue(Vector vector, int row, Column column) {
        if (column.type().equals(Type.INTERVAL)) {
            return Interval.read(vector, row).toString().getBytes(UTF_8);
        }
        ByteBuffer bytes = ByteBuffer.allocate(WIDE_VALUE_SIZE);
        if (!column.type().equals(Type.NUMERIC)) {
            return bytes.putLong(vector.getHigh(row))
                    .putLong(vector.getLow(row))
                    .array();
        }
        BigDecimal value = (BigDecimal) requireNonNull(JavaValues.get(vector, row));
        BigDecimal rounded = value.setScale(NUMERIC_TYPE.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > NUMERIC_TYPE.precision()
                || (rounded.precision() < MIN_ROUNDED_DIGIT_COUNT && rounded.compareTo(value) != 0)) {
            throw new ZaffreException(
                    ErrorCode.ARITHMETIC_ERROR,
                    "The NUMERIC value %s of column %s does not fit Parquet's %s; cast the column to another DECIMAL, DOUBLE or VARCHAR"
                            .formatted(value.stripTrailingZeros(), column.name(), NUMERIC_TYPE));
        }
        BigInteger unscaled = rounded.unscaledValue();
        return bytes.putLong(unscaled.shiftRight(Long.SIZE).longValue())
                .putLong(unscaled.longValue())
                .array();
    }
}
