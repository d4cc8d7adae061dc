package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a {@link PlanNode.TableWrite} cuts its input into files and splits.
 *
 * @param fileName the name of the files in error messages
 * @param columns the leading input columns, which are stored
 * @param rangeColumnIndexes those of {@code columns} by whose ranges the table is distributed
 * @param plannedSplitRowCounts the rows of the first splits; the source of a batch does not end these
 * @param minSplitRowCount any other split ends where the source of the batches changes, once it has this many rows
 * @param samplingRate the share of the splits whose statistics the manifest gets
 * @param maxByteCount a task whose files take more fails with STORAGE_LIMIT_EXCEEDED
 */
public record WriteSpec(
        String fileName,
        List<Column> columns,
        List<Integer> rangeColumnIndexes,
        FileKeys fileKeys,
        long maxFileRowCount,
        List<Integer> plannedSplitRowCounts,
        int minSplitRowCount,
        double samplingRate,
        long maxByteCount) {
    public WriteSpec withMaxByteCount(long newCount) {
        return new WriteSpec(
                fileName,
                columns,
                rangeColumnIndexes,
                fileKeys,
                maxFileRowCount,
                plannedSplitRowCounts,
                minSplitRowCount,
                samplingRate,
                newCount);
    }

    public static final int NO_COLUMN = -1;
    public static final int MAX_SPLIT_ROW_COUNT = 1 << 17;

    /** Bounds the index of a file, which is decoded as a whole. A chunk is one column of one split. */
    private static final int MAX_FILE_CHUNK_COUNT = 1 << 14;

    /** A manifest has each column's statistics for each file, so very wide files may exceed the chunk count. */
    private static final int MIN_FILE_SPLIT_LIMIT = 16;

    /**
     * The input columns, or {@link #NO_COLUMN}, by which the input is sorted first.
     *
     * @param rangeColumn has one value in each file
     * @param partitionColumn ends a split where it changes, unless the split is very small
     */
    public record FileKeys(int rangeColumn, int partitionColumn) {
        public static final FileKeys NONE = new FileKeys(NO_COLUMN, NO_COLUMN);

        public List<Integer> listColumns() {
            return Stream.of(rangeColumn, partitionColumn)
                    .filter(column -> column != NO_COLUMN)
                    .toList();
        }
    }

    public static int getMaxFileSplitCount(int columnCount) {
        return Math.max(MIN_FILE_SPLIT_LIMIT, MAX_FILE_CHUNK_COUNT / Math.max(1, columnCount));
    }
}
