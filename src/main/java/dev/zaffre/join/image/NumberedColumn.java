package dev.zaffre.join.image;

import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A column that was built in table order, read by the numbers of its index. It belongs to one thread. */
public final class NumberedColumn {
    private final ColumnSection column;
    private final int numberCount;
    private final IntUnaryOperator tableRowReader;
    private final MemoryContext memory;
    private final ScratchVector scratch;
    private final int[] rows = new int[ColumnSource.BATCH_SIZE];

    /** Without an {@code order}, the numbers are the table rows. */
    public NumberedColumn(Buffer section, Type type, @Nullable RowOrder order, MemoryContext memory) {
        this.memory = memory;
        column = new ColumnSection(section, type, memory);
        numberCount = order == null ? column.getRowCount() : order.count();
        tableRowReader = order == null ? IntUnaryOperator.identity() : order.createReader();
        scratch = new ScratchVector(type, memory);
    }

    /** Returns the writer of the column in the order of the numbers. */
    public SectionWriter createWriter() {
        return new ColumnWriter(ColumnSource.create(getType(), getCount(), this::readRange, memory));
    }

    Type getType() {
        return scratch.getType();
    }

    int getCount() {
        return numberCount;
    }

    boolean isLive(int number) {
        return tableRowReader.applyAsInt(number) >= 0;
    }

    Vector readRange(int firstNumber, int count) {
        return gather(ColumnSource.fillRows(rows, firstNumber, count), count);
    }

    /** Returns the values of {@code numbers}, which are valid until the next call. A dead number has that of row 0. */
    Vector gather(int[] numbers, int count) {
        for (int index = 0; index < count; index++) {
            rows[index] = Math.max(0, tableRowReader.applyAsInt(numbers[index]));
        }
        return column.gather(rows, count, scratch);
    }
}
