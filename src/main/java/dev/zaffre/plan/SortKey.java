package dev.zaffre.plan;

import java.util.List;

/** One column of a sort order. */
public record SortKey(int columnIndex, boolean descending, boolean nullsFirst) {
    /** Returns an order in which the rows with equal values in {@code columnIndexes} are adjacent. */
    public static List<SortKey> listAscending(List<Integer> columnIndexes) {
        return columnIndexes.stream()
                .map(index -> new SortKey(index, false, false))
                .toList();
    }
}
