package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;
import org.jspecify.annotations.Nullable;

/** COUNT_ROWS and COUNT. */
final class CountAccumulator implements Accumulator {
    private final AggregateCall call;
    private final int offset;

    CountAccumulator(AggregateCall call, FieldAllocator fields) {
        this.call = call;
        offset = fields.allocate(8);
    }

    @Override
    public void add(Batch batch, long[] groups, RowPages stringPages) {
        Buffer nulls = getNulls(batch);
        if (nulls == null) {
            countRows(groups, batch.rowCount(), offset);
        } else {
            countValues(nulls, groups, batch.rowCount(), offset);
        }
    }

    @Override
    public void addToSingleGroup(Batch batch, long[] groups, RowPages stringPages) {
        Buffer nulls = getNulls(batch);
        int count = batch.rowCount();
        for (int row = 0; nulls != null && row < batch.rowCount(); row++) {
            count -= nulls.getByte(row);
        }
        NativeMemory.setLong(groups[0] + offset, NativeMemory.getLong(groups[0] + offset) + count);
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        Buffer values = target.prepareValues(count);
        RowFields.gatherValues(1, groups, count, offset, values);
        return new Vector(call.type(), values, null, null);
    }

    private @Nullable Buffer getNulls(Batch batch) {
        return call.function() == AggregateCall.Function.COUNT
                ? batch.getColumn(call.argumentIndex()).nulls()
                : null;
    }

    private static void countRows(long[] groups, int rowCount, int offset) {
        for (int row = 0; row < rowCount; row++) {
            long address = groups[row] + offset;
            NativeMemory.setLong(address, NativeMemory.getLong(address) + 1);
        }
    }

    private static void countValues(Buffer nulls, long[] groups, int rowCount, int offset) {
        for (int row = 0; row < rowCount; row++) {
            long address = groups[row] + offset;
            NativeMemory.setLong(address, NativeMemory.getLong(address) + 1 - nulls.getByte(row));
        }
    }
}
