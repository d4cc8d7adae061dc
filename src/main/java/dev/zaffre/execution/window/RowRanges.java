package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.Buffer;
import java.util.Arrays;

/** For each row of an output batch, a range of the buffered rows. Neither the starts nor the exclusive ends decrease. */
final class RowRanges {
    int[] starts = {};
    int[] ends = {};

    /** The last range of {@link #findGroups}. */
    private int groupStart;

    private int groupEnd;

    void ensureLength(int count) {
        starts = ScratchArrays.ensureLength(starts, count);
        ends = ScratchArrays.ensureLength(ends, count);
    }

    /**
     * Stores the partitions or groups of peers of {@code count} of {@code markedRows}.
     *
     * @param firstRow 0, or the row after those of the previous call
     * @param startBit the bit of {@link BoundaryMarker} that starts a group
     */
    void findGroups(Batch markedRows, int firstRow, int count, long startBit, SpillableMemory memory) {
        ensureLength(count);
        Buffer marks = markedRows.columns().getLast().values();
        if (firstRow == 0) {
            groupStart = 0;
        }
        int endRow = firstRow + count;
        if (groupEnd < endRow || firstRow == 0) {
            findStarts(marks, firstRow, count, startBit, memory);
            groupStart = starts[count - 1];
            groupEnd = endRow;
            while (groupEnd < markedRows.rowCount() && (memory.readLong(marks, groupEnd) & startBit) == 0) {
                groupEnd++;
            }
            findEnds(firstRow, count);
        } else {
            Arrays.fill(starts, 0, count, groupStart);
            Arrays.fill(ends, 0, count, groupEnd);
        }
    }

    /** It has no branch, because short groups would mispredict it. */
    private void findStarts(Buffer marks, int firstRow, int count, long startBit, SpillableMemory memory) {
        int start = groupStart;
        for (int index = 0; index < count; index++) {
            int startMask = (int) (-(memory.readLong(marks, firstRow + index) & startBit) >> 63);
            start ^= (start ^ (firstRow + index)) & startMask;
            starts[index] = start;
        }
    }

    private void findEnds(int firstRow, int count) {
        int end = groupEnd;
        for (int index = count - 1; index >= 0; index--) {
            ends[index] = end;
            int row = firstRow + index;
            int continuationMask = (starts[index] - row) >> 31;
            end = (end & continuationMask) | (row & ~continuationMask);
        }
    }
}
