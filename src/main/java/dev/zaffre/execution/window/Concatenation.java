package dev.zaffre.execution.window;

import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.WindowCall;

/** Evaluates {@link WindowCall.Function#CONCATENATE}. */
record Concatenation(WindowCall call, ResultColumn results) implements WindowFunction {
    private static final int MAX_LENGTH = 16 << 20;

    @Override
    public Vector evaluate(WindowSlice slice, RowRanges frames) {
        results.reset(slice.count());
        Vector strings = slice.getColumn(call.argument());
        RowRanges partitions = slice.partitions();
        for (int index = 0; index < slice.count(); index++) {
            if (partitions.starts[index] == slice.firstRow() + index) {
                concatenateRows(strings, partitions.starts[index], partitions.ends[index], index, slice.memory());
            }
        }
        return results.build();
    }

    private void concatenateRows(Vector strings, int start, int end, int resultIndex, SpillableMemory memory) {
        long length = 0;
        boolean hasValue = false;
        for (int row = start; row < end; row++) {
            if (!memory.isNull(strings, row)) {
                length += memory.readLong(strings.values(), 2L * row + 1);
                hasValue = true;
            }
        }
        if (length > MAX_LENGTH) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "The result of string_agg has " + length + " bytes; the maximum is " + MAX_LENGTH);
        }
        if (!hasValue) {
            return;
        }
        long address = results.allocateString(resultIndex, (int) length);
        for (int row = start; row < end; row++) {
            if (!memory.isNull(strings, row)) {
                long stringLength = memory.readLong(strings.values(), 2L * row + 1);
                memory.copyBytes(memory.readLong(strings.values(), 2L * row), address, stringLength);
                address += stringLength;
            }
        }
    }
}
