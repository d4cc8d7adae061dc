package dev.zaffre.bench.data;

/** The row indexes from {@code start} up to, but excluding, {@code end}. */
public record RowRange(long start, long end) {
    public long getRowCount() {
        return end - start;
    }

    /** Returns the part at {@code index} of {@code count} parts of nearly equal size. */
    public RowRange slice(int index, int count) {
        return new RowRange(start + getRowCount() * index / count, start + getRowCount() * (index + 1) / count);
    }
}
