package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.AggregateCall;

/** SINGLE_VALUE. */
final class SingleValueAccumulator implements Accumulator {
    private final int argumentIndex;
    private final SelectedValue state;
    private final int hasRowOffset;

    SingleValueAccumulator(AggregateCall call, FieldAllocator fields) {
        argumentIndex = call.argumentIndex();
        state = SelectedValue.allocate(call.type().getLayout(), fields);
        hasRowOffset = fields.allocate(1);
    }

    @Override
    public void add(Batch batch, long[] groups, RowPages stringPages) {
        Vector values = batch.getColumn(argumentIndex);
        for (int row = 0; row < batch.rowCount(); row++) {
            if (NativeMemory.getByte(groups[row] + hasRowOffset) != 0) {
                throw new ZaffreException(ErrorCode.INVALID_VALUE, "A scalar subquery returned more than one row");
            }
            NativeMemory.setByte(groups[row] + hasRowOffset, (byte) 1);
            if (!values.isNull(row)) {
                state.store(values, row, groups[row], stringPages);
            }
        }
    }

    @Override
    public Vector read(long[] groups, int count, ScratchVector target) {
        return state.field().read(groups, count, target);
    }
}
