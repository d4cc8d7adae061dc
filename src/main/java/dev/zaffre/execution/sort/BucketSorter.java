package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.plan.SortKey;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a {@link RowBuffer}, with those of each bucket in order. It sorts a bucket just before it is read, so that its
 * rows enter the cache once; journal/shuffle-cost.md.
 */
final class BucketSorter implements SortedRows {
    /** Smaller buckets are sorted together, because a sort has a fixed cost. */
    private static final int MIN_PART_ROW_COUNT = 4 << 10;

    /** Sorting more rows would exceed a time slice, so it happens in steps before the first read. */
    private static final int MAX_DEFERRED_ROW_COUNT = 128 << 10;

    /** Consecutive buckets. {@code sorter} is absent if their sort is deferred. */
    private record Part(
            int firstBucket, int endBucket, @Nullable RowSorter sorter) {}

    private final RowBuffer rows;
    private final KeyDigits[] keys;
    private final ArrayDeque<Part> parts = new ArrayDeque<>();
    private int nextBucket;
    private @Nullable RowSorter current;

    BucketSorter(RowBuffer rows, List<SortKey> order) {
        this.rows = rows;
        keys = KeyDigits.createAll(order, rows);
    }

    @Override
    public boolean advance() {
        RowSorter last = parts.isEmpty() ? null : parts.getLast().sorter();
        if (last != null && !last.advance()) {
            return false;
        }
        RowBuckets buckets = rows.getBuckets();
        while (nextBucket < buckets.getBucketCount()) {
            int firstBucket = nextBucket;
            int rowCount = 0;
            for (; nextBucket < buckets.getBucketCount() && rowCount < MIN_PART_ROW_COUNT; nextBucket++) {
                rowCount += buckets.countRows(nextBucket, nextBucket + 1);
            }
            if (rowCount > MAX_DEFERRED_ROW_COUNT) {
                parts.add(new Part(firstBucket, nextBucket, new RowSorter(rows, keys, firstBucket, nextBucket)));
                return false;
            }
            if (rowCount > 0) {
                parts.add(new Part(firstBucket, nextBucket, null));
            }
        }
        return true;
    }

    @Override
    public boolean hasRemaining() {
        return current != null || !parts.isEmpty();
    }

    @Override
    public Batch read(List<ScratchVector> columns, int maxRowCount) {
        RowSorter sorter = current != null ? current : sortPart(parts.remove());
        Batch batch = sorter.read(columns, maxRowCount);
        current = sorter.hasRemaining() ? sorter : null;
        if (current == null) {
            sorter.freeEntries();
        }
        return batch;
    }

    private RowSorter sortPart(Part part) {
        RowSorter sorter =
                part.sorter() != null ? part.sorter() : new RowSorter(rows, keys, part.firstBucket(), part.endBucket());
        for (boolean isSorted = false; !isSorted; ) {
            isSorted = sorter.advance();
        }
        return sorter;
    }
}
