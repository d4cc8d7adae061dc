package dev.zaffre.execution.window;

import com.google.common.math.IntMath;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** A copy of consecutive rows with random access, which continues in mapped files when memory is short. */
final class PartitionBuffer {
    private static final int MAX_ROW_COUNT = 1 << 30;
    private static final int MAX_VALUE_SIZE = 2 * Long.BYTES;

    private final List<BufferedColumn> columns;
    private int rowCount;
    private int rowCapacity;

    PartitionBuffer(List<Type> types, MemoryContext scratchMemory, SpillableMemory memory) {
        columns = ScratchVector.createAll(types, scratchMemory).stream()
                .map(scratch -> new BufferedColumn(scratch, memory))
                .toList();
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns whether appending {@code batch} may create a file or copy many rows. */
    boolean mayBlock(Batch batch) {
        int capacity = computeCapacity(batch);
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).computeNewChunkSize(batch.getColumn(index), batch.rowCount())
                    >= SpillableMemory.MIN_FILE_SIZE) {
                return true;
            }
        }
        return capacity > rowCapacity && capacity >= SpillableMemory.MIN_FILE_SIZE / MAX_VALUE_SIZE;
    }

    void append(Batch batch) {
        int capacity = computeCapacity(batch);
        if (capacity > rowCapacity) {
            columns.forEach(column -> column.growTo(capacity));
            rowCapacity = capacity;
        }
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).append(batch.getColumn(index), rowCount, batch.rowCount());
        }
        rowCount += batch.rowCount();
    }

    /** Returns a view of the rows, which is valid until the next change. */
    Batch getRows() {
        return new Batch(
                rowCount, columns.stream().map(BufferedColumn::getVector).toList());
    }

    void clear() {
        columns.forEach(BufferedColumn::clear);
        rowCount = 0;
    }

    private int computeCapacity(Batch batch) {
        if (batch.rowCount() > MAX_ROW_COUNT - rowCount) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "One partition of a window, or one group of an ordered aggregate, has more than " + MAX_ROW_COUNT
                            + " rows");
        }
        return IntMath.ceilingPowerOfTwo(rowCount + batch.rowCount());
    }
}
