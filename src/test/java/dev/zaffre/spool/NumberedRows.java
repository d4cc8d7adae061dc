package dev.zaffre.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Workload;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Rows that consist of their own number and a text that follows from it, about {@link #ROW_SIZE} bytes encoded. */
public final class NumberedRows {
    public static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    public static final int ROW_SIZE = 100;

    private static final MemoryPool POOL = new MemoryPool("test", 1L << 30);

    private NumberedRows() {}

    static SpooledResult admitResult(Spool spool, long expectedBytes) {
        return spool.admitResult(TYPES, expectedBytes, Workload.SYSTEM, Long.MAX_VALUE);
    }

    public static String getText(long number) {
        return number + "_".repeat(85 + (int) (number % 17));
    }

    /** Writes and finishes a result as fast as the spool takes it. */
    public static void writeResult(ResultWriter writer, long rowCount, int frameRowCount, BooleanSupplier isCancelled) {
        for (long row = 0; row < rowCount && !isCancelled.getAsBoolean(); row += frameRowCount) {
            appendFrame(writer, row, (int) Math.min(frameRowCount, rowCount - row));
            awaitSpace(writer);
        }
        writer.finish();
    }

    public static void awaitSpace(ResultWriter writer) {
        for (var blocker = writer.getBlocker(); blocker != null; blocker = writer.getBlocker()) {
            blocker.join();
        }
    }

    /** Appends one frame of the rows from {@code firstNumber} on. */
    public static void appendFrame(ResultWriter writer, long firstNumber, int rowCount) {
        appendRows(
                writer,
                LongStream.range(firstNumber, firstNumber + rowCount)
                        .mapToObj(number -> List.of(number, getText(number)))
                        .toList());
    }

    static void appendRows(ResultWriter writer, List<? extends List<?>> rows) {
        try (MemoryContext memory = POOL.createContext()) {
            BatchBuilder builder = new BatchBuilder(TYPES, memory);
            rows.forEach(builder::appendJavaRow);
            appendBatch(writer, builder.build(Batch.NO_SOURCE));
        }
    }

    /** Checks the rows of {@code page}, in a result whose row 0 has the number {@code firstNumber}. */
    static void assertRows(SpooledResult result, Page page, long firstNumber) {
        long number = firstNumber + page.offset();
        try (PageCursor cursor = result.openCursor(page)) {
            while (cursor.hasNextBatch()) {
                Batch batch = cursor.readBatch();
                for (int row = 0; row < batch.rowCount(); row++, number++) {
                    if (!JavaValues.getRow(batch, row).equals(List.of(number, getText(number)))) {
                        throw new AssertionError("Row " + number + " is " + JavaValues.getRow(batch, row));
                    }
                }
            }
        }
        assertThat(number).isEqualTo(firstNumber + page.getNextOffset());
    }

    public static void appendBatch(ResultWriter writer, Batch batch) {
        try (MemoryContext memory = POOL.createContext()) {
            Buffer frame = memory.allocate(BatchEncoder.getMaxEncodedSize(batch));
            new BatchEncoder(memory).encode(batch, frame);
            writer.append(frame);
        }
    }
}
