package dev.zaffre.cli.shell;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import dev.zaffre.storage.parquet.ParquetOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Writes one result as a Parquet file. It fetches Arrow pages, and converts them on the threads that fetch them. */
final class ParquetPrinter implements ResultPrinter<ParquetPrinter.Page>, PageDecoder<ParquetPrinter.Page> {
    /** The rows of one page. */
    record Page(List<Column> columns, List<ParquetOutput.Rows> rows) {}

    private @Nullable ParquetOutput output;

    @Override
    public PageDecoder<Page> getDecoder() {
        return this;
    }

    @Override
    public PageFormat getFormat() {
        return PageFormat.ARROW;
    }

    @Override
    public Page decode(InputStream body) throws IOException {
        try (BufferAllocator allocator = new RootAllocator();
                ArrowStreamReader reader = new ArrowStreamReader(body, allocator)) {
            VectorSchemaRoot root = reader.getVectorSchemaRoot();
            List<Column> columns = root.getSchema().getFields().stream()
                    .map(field -> new Column(field.getName(), convertType(field.getType())))
                    .toList();
            List<ParquetOutput.Rows> rows = new ArrayList<>();
            while (reader.loadNextBatch()) {
                try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                    List<Vector> vectors = Streams.zip(
                                    root.getFieldVectors().stream(),
                                    columns.stream(),
                                    (values, column) -> copyValues(values, column.type(), memory))
                            .toList();
                    rows.add(ParquetOutput.copyRows(new Batch(root.getRowCount(), vectors), columns));
                }
            }
            return new Page(columns, rows);
        }
    }

    @Override
    public void printPage(List<ResultColumn> columns, Page page, long offset, OutputStream stream) throws IOException {
        if (output == null) {
            output = new ParquetOutput(page.columns(), stream, 1);
        }
        for (ParquetOutput.Rows rows : page.rows()) {
            output.writeRows(rows);
        }
    }

    @Override
    public void finishResult() throws IOException {
        requireNonNull(output).finishFile();
    }

    @Override
    public String formatFooter(long rowCount) {
        return "";
    }

    private static Type convertType(ArrowType type) {
        return switch (type) {
            case ArrowType.Decimal decimal ->
                decimal.getPrecision() > Type.MAX_PRECISION
                        ? Type.NUMERIC
                        : Type.decimal(decimal.getPrecision(), decimal.getScale());
            default ->
                Stream.of(
                                Type.BOOLEAN,
                                Type.TINYINT,
                                Type.SMALLINT,
                                Type.INTEGER,
                                Type.BIGINT,
                                Type.REAL,
                                Type.DOUBLE,
                                Type.VARCHAR,
                                Type.VARBINARY,
                                Type.DATE,
                                Type.TIMESTAMP,
                                Type.TIMESTAMPTZ,
                                Type.INTERVAL)
                        .filter(candidate -> ArrowSchemas.toArrowType(candidate).equals(type))
                        .findFirst()
                        .orElseThrow(() -> new ZaffreException(
                                ErrorCode.UNSUPPORTED, "Cannot write the Arrow type " + type + " to Parquet"));
        };
    }

    private static Vector copyValues(FieldVector values, Type type, MemoryContext memory) {
        VectorBuilder builder = new VectorBuilder(type, memory);
        IntConsumer appendValue = switch (values) {
            case BaseIntVector integers -> row -> builder.appendLong(integers.getValueAsLong(row));
            case FloatingPointVector numbers -> row -> builder.appendDouble(numbers.getValueAsDouble(row));
            case BitVector flags -> row -> builder.appendLong(flags.get(row));
            case DateDayVector dates -> row -> builder.appendLong(dates.get(row));
            case TimeStampVector times -> row -> builder.appendLong(times.get(row));
            case DecimalVector decimals
            when type.getLayout() == Layout.LONG ->
                row -> builder.appendLong(decimals.getDataBuffer().getLong((long) DecimalVector.TYPE_WIDTH * row));
            case VariableWidthFieldVector strings -> row -> JavaValues.append(builder, strings.get(row));
            case IntervalMonthDayNanoVector intervals ->
                row -> JavaValues.append(
                        builder,
                        new Interval(
                                IntervalMonthDayNanoVector.getMonths(intervals.getDataBuffer(), row),
                                IntervalMonthDayNanoVector.getDays(intervals.getDataBuffer(), row),
                                TimeUnit.NANOSECONDS.toMicros(
                                        IntervalMonthDayNanoVector.getNanoseconds(intervals.getDataBuffer(), row))));
            default -> row -> JavaValues.append(builder, values.getObject(row));
        };
        for (int row = 0; row < values.getValueCount(); row++) {
            if (values.isNull(row)) {
                builder.appendNull();
            } else {
                appendValue.accept(row);
            }
        }
        return builder.build();
    }
}
