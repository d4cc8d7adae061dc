package dev.zaffre.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeStampMicroVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** Encodes the pages of {@link FakeCoordinator} as Arrow streams of several record batches. */
final class ArrowPages {
    private static final int BATCH_ROW_COUNT = 700;

    private ArrowPages() {}

    static byte[] encodePage(List<ResultColumn> columns, List<List<Object>> rows) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot batch = new VectorSchemaRoot(columns.stream()
                        .map(column -> createVector(column, allocator))
                        .toList());
                ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, output)) {
            writer.start();
            for (int start = 0; start < rows.size(); start += BATCH_ROW_COUNT) {
                int rowCount = Math.min(BATCH_ROW_COUNT, rows.size() - start);
                batch.allocateNew();
                for (int row = 0; row < rowCount; row++) {
                    for (int column = 0; column < columns.size(); column++) {
                        setValue(
                                batch.getVector(column),
                                row,
                                rows.get(start + row).get(column));
                    }
                }
                batch.setRowCount(rowCount);
                writer.writeBatch();
            }
        }
        return output.toByteArray();
    }

    private static FieldVector createVector(ResultColumn column, BufferAllocator allocator) {
        return switch (column.type().replaceAll("\\(.*", "")) {
            case "VARCHAR" -> new VarCharVector(column.name(), allocator);
            case "TIMESTAMP" -> new TimeStampMicroVector(column.name(), allocator);
            case "DECIMAL" -> new DecimalVector(column.name(), allocator, 38, 2);
            default -> new BigIntVector(column.name(), allocator);
        };
    }

    private static void setValue(FieldVector vector, int row, Object value) {
        switch (value) {
            case null -> vector.setNull(row);
            case String text -> ((VarCharVector) vector).setSafe(row, text.getBytes(UTF_8));
            case BigDecimal decimal -> ((DecimalVector) vector).setSafe(row, decimal);
            case LocalDateTime time ->
                ((TimeStampMicroVector) vector).setSafe(row, time.toEpochSecond(ZoneOffset.UTC) * 1_000_000);
            default -> ((BaseIntVector) vector).setWithPossibleTruncate(row, ((Number) value).longValue());
        }
    }
}
