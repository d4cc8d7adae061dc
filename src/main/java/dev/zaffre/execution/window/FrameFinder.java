package dev.zaffre.execution.window;

import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WindowFrame;
import java.util.List;

/** Finds the frames of one window function. */
final class FrameFinder {
    private final WindowFrame frame;
    private final List<SortKey> order;
    private final RowRanges frames;
    private final BufferedValueOrder valueOrder;
    private int lastStart;
    private int lastEnd;

    /** The finders of one operator share {@code frames}, which each call overwrites. */
    FrameFinder(WindowFrame frame, List<SortKey> order, RowRanges frames, BufferedValueOrder valueOrder) {
        this.valueOrder = valueOrder;
        this.frames = frames;
        this.frame = frame;
        this.order = order;
    }

    /** Returns the frame of each row of {@code slice}. An empty frame ends at its start. */
    RowRanges findFrames(WindowSlice slice) {
        frames.ensureLength(slice.count());
        lastStart = findBounds(frame.start(), false, slice, slice.firstRow() == 0 ? 0 : lastStart);
        lastEnd = findBounds(frame.end(), true, slice, slice.firstRow() == 0 ? 0 : lastEnd);
        for (int index = 0; index < slice.count(); index++) {
            frames.ends[index] = Math.max(frames.starts[index], frames.ends[index]);
        }
        return frames;
    }

    /** Stores the starts or the ends of the frames, and returns the last. */
    private int findBounds(WindowFrame.Bound bound, boolean isEnd, WindowSlice slice, int previousBound) {
        int[] bounds = isEnd ? frames.ends : frames.starts;
        RowRanges partitions = slice.partitions();
        switch (bound.kind()) {
            case PARTITION, PEERS -> {
                RowRanges groups = bound.kind() == WindowFrame.Kind.PEERS ? slice.peers() : partitions;
                System.arraycopy(isEnd ? groups.ends : groups.starts, 0, bounds, 0, slice.count());
            }
            case ROW -> {
                long firstBound = slice.firstRow() + bound.rowOffset() + (isEnd ? 1 : 0);
                for (int index = 0; index < slice.count(); index++) {
                    bounds[index] = Math.clamp(firstBound + index, partitions.starts[index], partitions.ends[index]);
                }
            }
            case VALUE -> searchValues(bound, isEnd ? 1 : 0, slice, previousBound, bounds);
        }
        return bounds[slice.count() - 1];
    }

    /** Stores for each row the first one whose key compares with the row's value as {@code minComparison} or above. */
    private void searchValues(
            WindowFrame.Bound bound, int minComparison, WindowSlice slice, int previousBound, int[] bounds) {
        SortKey direction = order.getFirst();
        Vector keys = slice.getColumn(bound.key());
        Vector values = slice.getColumn(bound.value());
        int row = previousBound;
        for (int index = 0; index < slice.count(); index++) {
            row = Math.max(row, slice.partitions().starts[index]);
            for (; row < slice.partitions().ends[index]; row++) {
                if (valueOrder.compareKeys(direction, keys, row, values, slice.firstRow() + index) >= minComparison) {
                    break;
                }
            }
            bounds[index] = row;
        }
    }
}
