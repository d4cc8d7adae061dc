package dev.zaffre.execution.window;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;

/**
 * Aggregates frames in constant amortized time, as a queue of two stacks. A frame is the rows before {@link #splitRow},
 * whose suffixes have stored states, and those from it on, which have one running state. No value is ever subtracted, so a
 * large or infinite DOUBLE has no effect once it has left the frame.
 */
final class SlidingAggregate implements WindowFunction {

    private final WindowCall call;
    private final FrameAccumulator accumulator;
    private final long stateSize;
    private final ResultColumn results;
    private final SpillableMemory memory;

    /** The address of the state of the rows from {@link #splitRow} to {@link #endRow}. */
    private final long runningState;

    private final long mergedState;

    /** The state at index {@code n} is that of the last {@code n} rows before {@link #splitRow}. */
    private Buffer suffixStates = Buffer.EMPTY;

    private int splitRow;
    private int endRow;

    SlidingAggregate(WindowCall call, ResultColumn results, SpillableMemory memory) {
        this.call = call;
        this.results = results;
        this.memory = memory;
        accumulator = FrameAccumulator.create(call, memory);
        stateSize = accumulator.getStateSize();
        runningState = memory.allocate(2 * stateSize).address();
        mergedState = runningState + stateSize;
    }

    @Override
    public Vector evaluate(WindowSlice slice, RowRanges frames) {
        results.reset(slice.count());
        Vector argument = slice.getColumn(call.argument());
        if (slice.firstRow() == 0) {
            restartAt(0);
        }
        for (int index = 0; index < slice.count(); index++) {
            accumulator.writeResult(
                    aggregateFrame(argument, frames.starts[index], frames.ends[index]), argument, results, index);
        }
        return results.build();
    }

    @Override
    public long computeMaxGrowth(int rowCount) {
        return call.frame().start().kind() == WindowFrame.Kind.PARTITION ? 0 : 2 * (rowCount + 1L) * stateSize;
    }

    /** Returns the address of the state of the rows from {@code start} to {@code end}. */
    private long aggregateFrame(Vector argument, int start, int end) {
        if (start >= endRow) {
            restartAt(start);
        } else if (start > splitRow) {
            aggregateSuffixes(argument, start, end);
            restartAt(end);
        }
        for (; endRow < end; endRow++) {
            addRow(runningState, argument, endRow);
        }
        if (start == splitRow) {
            return runningState;
        }
        long suffixState = suffixStates.address() + (splitRow - start) * stateSize;
        copyState(suffixState, mergedState);
        accumulator.merge(mergedState, runningState, argument);
        return mergedState;
    }

    private void aggregateSuffixes(Vector argument, int start, int end) {
        long size = (end - start + 1L) * stateSize;
        if (suffixStates.size() < size) {
            memory.free(suffixStates);
            suffixStates = memory.allocate(Math.max(size, 2 * suffixStates.size()));
        }
        clearState(mergedState);
        for (int count = 1; count <= end - start; count++) {
            addRow(mergedState, argument, end - count);
            copyState(mergedState, suffixStates.address() + count * stateSize);
        }
    }

    private void addRow(long state, Vector argument, int row) {
        if (!memory.isNull(argument, row)) {
            accumulator.add(state, argument, row);
        }
    }

    private void restartAt(int row) {
        splitRow = row;
        endRow = row;
        clearState(runningState);
    }

    private void clearState(long state) {
        for (int offset = 0; offset < stateSize; offset += Long.BYTES) {
            NativeMemory.setLong(state + offset, 0);
        }
    }

    private void copyState(long sourceState, long targetState) {
        if (memory.hasFiles()) {
            memory.copyBytes(sourceState, targetState, stateSize);
            return;
        }
        for (int offset = 0; offset < stateSize; offset += Long.BYTES) {
            NativeMemory.setLong(targetState + offset, NativeMemory.getLong(sourceState + offset));
        }
    }
}
