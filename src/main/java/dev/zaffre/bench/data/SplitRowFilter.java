package dev.zaffre.bench.data;

import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Selects the rows before {@code splitRow} by a predicate, and the others by a filter, whose selectivity it reports. */
record SplitRowFilter(long splitRow, LongPredicate isEarlierRowSelected, RowFilter laterFilter) implements RowFilter {
    @Override
    public boolean containsRow(long row) {
        return row < splitRow ? isEarlierRowSelected.test(row) : laterFilter.containsRow(row);
    }

    @Override
    public long[] selectRows(RowRange range) {
        return range.start() >= splitRow
                ? laterFilter.selectRows(range)
                : LongStream.range(range.start(), range.end())
                        .filter(this::containsRow)
                        .toArray();
    }

    @Override
    public double getSelectivity() {
        return laterFilter.getSelectivity();
    }
}
