package dev.zaffre.bench.data;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The row indexes from {@code start} up to, but excluding, {@code end}. */
public record RowRange(long start, long end) {
    public long getRowCount() {
        return end - start;
    }

    public LongStream streamRows() {
        return LongStream.range(start, end);
    }

    /** Cuts the range into parts of at most {@code maxRowCount} rows. */
    List<RowRange> splitIntoParts(long maxRowCount) {
        int count = Math.toIntExact(Math.ceilDiv(getRowCount(), maxRowCount));
        return IntStream.range(0, count).mapToObj(index -> slice(index, count)).toList();
    }

    /** Returns the part at {@code index} of {@code count} parts of nearly equal size. */
    public RowRange slice(int index, int count) {
        return new RowRange(start + getRowCount() * index / count, start + getRowCount() * (index + 1) / count);
    }
}
