package dev.zaffre.execution.window;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.Buffer;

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
            groupEnd = 0;
        }
        for (int index = 0; index < count; index++) {
            if (firstRow + index == groupEnd) {
                groupStart = groupEnd++;
                while (groupEnd < markedRows.rowCount() && (memory.readLong(marks, groupEnd) & startBit) == 0) {
                    groupEnd++;
                }
            }
            starts[index] = groupStart;
            ends[index] = groupEnd;
        }
    }
}
