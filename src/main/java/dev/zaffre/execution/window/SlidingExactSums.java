package dev.zaffre.execution.window;

import dev.zaffre.columnar.ExactDoubleSum;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.WindowCall;
import java.util.function.LongUnaryOperator;

/** Evaluates EXACT_SUM and EXACT_POWER_SUMS. These do not round, so the rows that leave a frame are subtracted. */
final class SlidingExactSums implements WindowFunction {
    private final WindowCall call;
    private final ResultColumn results;
    private final int sumCount;
    private final ByteArena words;
    private final LongUnaryOperator allocator;

    /** The sums of the rows from {@link #startRow} to {@link #endRow}. */
    private final Buffer states;

    private int startRow;
    private int endRow;

    SlidingExactSums(WindowCall call, ResultColumn results, MemoryContext memory) {
        this.call = call;
        this.results = results;
        sumCount = call.function() == WindowCall.Function.EXACT_SUM ? 1 : 2;
        words = new ByteArena(memory);
        allocator = words::allocate;
        states = memory.allocateZeroed((long) sumCount * ExactDoubleSum.SIZE);
    }

    @Override
    public Vector evaluate(WindowSlice slice, RowRanges frames) {
        results.reset(slice.count());
        if (slice.firstRow() == 0) {
            endRow = 0;
        }
        for (int index = 0; index < slice.count(); index++) {
            moveFrame(slice, frames.starts[index], frames.ends[index]);
            int size = ExactDoubleSum.getEncodedSize(states.address(), sumCount);
            ExactDoubleSum.encode(states.address(), sumCount, results.allocateString(index, size));
        }
        return results.build();
    }

    private void moveFrame(WindowSlice slice, int start, int end) {
        if (start >= endRow) {
            states.fill((byte) 0);
            words.reset();
            startRow = start;
            endRow = start;
        }
        for (; startRow < start; startRow++) {
            addRow(slice, startRow, -1);
        }
        for (; endRow < end; endRow++) {
            addRow(slice, endRow, 1);
        }
    }

    private void addRow(WindowSlice slice, int row, int sign) {
        Vector argument = slice.getColumn(call.argument());
        if (!slice.memory().isNull(argument, row)) {
            ExactDoubleSum.addPowers(
                    states.address(), sumCount, slice.memory().readDouble(argument, row), sign, allocator);
        }
    }
}
