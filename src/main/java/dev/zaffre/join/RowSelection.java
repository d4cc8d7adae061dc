package dev.zaffre.join;

import dev.zaffre.columnar.Type;
import dev.zaffre.join.image.Bitmaps;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.KeyFilter;
import dev.zaffre.join.image.KeyNumbering;
import dev.zaffre.join.image.RowGroups;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a build filter over a whole image, in the form that suits the image.
 *
 * @param groups for an index with duplicates: its groups without the rejected rows
 * @param keyFilter for a small part of a large image: rejects most probes before the index
 * @param rowBitmap for an index without duplicates: the rows that pass
 */
record RowSelection(
        @Nullable RowGroups groups,
        @Nullable KeyFilter keyFilter,
        @Nullable Buffer rowBitmap) {
    /** No result: the filter is evaluated for each match. */
    static final RowSelection NONE = new RowSelection(null, null, null);

    private static final int BATCH_SIZE = 4096;
    /** A smaller index is about as fast as a key filter. */
    private static final int MIN_KEY_FILTER_ROW_COUNT = 1 << 14;

    private static final int MIN_KEY_FILTER_REDUCTION = 4;

    /** Evaluates {@code filter} for every live row. Only the result stays allocated in {@code memory}. */
    static RowSelection compute(Image image, List<Type> imageTypes, Expression filter, MemoryContext memory) {
        int rowCount = image.index().getRowCount();
        Buffer rowBitmap = memory.allocateZeroed(Bitmaps.getSize(rowCount));
        int selectedCount;
        try (MemoryContext scratchMemory = memory.createChild()) {
            selectedCount = selectRows(
                    new PairFilter(filter, List.of(), imageTypes, image, scratchMemory),
                    image.index().getNumbering(),
                    rowBitmap,
                    image.limitBatchSize(BATCH_SIZE));
        }
        RowGroups allGroups = image.index().getGroups();
        if (allGroups != null) {
            RowGroups groups = allGroups.select(rowBitmap, selectedCount, memory);
            memory.free(rowBitmap);
            return new RowSelection(groups, null, null);
        }
        boolean isSelective =
                rowCount >= MIN_KEY_FILTER_ROW_COUNT && selectedCount <= rowCount / MIN_KEY_FILTER_REDUCTION;
        return new RowSelection(
                null,
                isSelective ? KeyFilter.filterIndex(image.index(), rowBitmap, selectedCount, memory) : null,
                rowBitmap);
    }

    /** Returns whether the selection replaces the filter. */
    boolean isExact() {
        return groups != null || rowBitmap != null;
    }

    private static int selectRows(PairFilter filter, KeyNumbering numbering, Buffer rowBitmap, int batchSize) {
        int rowCount = numbering.getCount();
        int[] rows = new int[Math.min(batchSize, rowCount)];
        int selectedCount = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Math.min(batchSize, rowCount - firstRow)) {
            int count = Math.min(batchSize, rowCount - firstRow);
            count = filter.retainImageRows(rows, listLiveRows(numbering, firstRow, count, rows));
            Bitmaps.setBits(rowBitmap, rows, count);
            selectedCount += count;
        }
        return selectedCount;
    }

    private static int listLiveRows(KeyNumbering numbering, int firstRow, int count, int[] rows) {
        int liveCount = 0;
        for (int row = firstRow; row < firstRow + count; row++) {
            rows[liveCount] = row;
            liveCount += numbering.isLive(row) ? 1 : 0;
        }
        return liveCount;
    }
}
