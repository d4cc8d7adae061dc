package dev.zaffre.spool;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.List;

/** Rows that consist of their own number and a text that follows from it, about {@link #ROW_SIZE} bytes encoded. */
public final class NumberedRows {
    public static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    public static final int ROW_SIZE = 100;

    private static final MemoryPool POOL = new MemoryPool("test", 1L << 30);

    private NumberedRows() {}

    public static String getText(long number) {
        return number + "-".repeat(85 + (int) (number % 17));
    }

    /** Appends one frame of the rows from {@code firstNumber} on. */
    public static void appendFrame(ResultWriter writer, long firstNumber, int rowCount) {
        try (MemoryContext memory = POOL.createContext()) {
            BatchBuilder builder = new BatchBuilder(TYPES, memory);
            for (long number = firstNumber; number < firstNumber + rowCount; number++) {
                builder.appendJavaRow(List.of(number, getText(number)));
            }
            appendBatch(writer, builder.build(Batch.NO_SOURCE));
        }
    }

    public static void appendBatch(ResultWriter writer, Batch batch) {
        try (MemoryContext memory = POOL.createContext()) {
            Buffer frame = memory.allocate(BatchEncoder.getMaxEncodedSize(batch));
            new BatchEncoder(memory).encode(batch, frame);
            writer.append(frame);
        }
    }
}
