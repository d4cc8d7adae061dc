package dev.zaffre.execution.sort;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.execution.rows.RowPrefetcher;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a sort, in row-major form, so that reading a row in sorted order misses the cache once or twice instead of
 * once for each column. A row is a null bitmap, the field of each {@link RowColumn}, and the bytes of its strings.
 */
final class RowBuffer implements AutoCloseable {
    /** Columns are copied for this many rows at a time, which stay in the cache and the TLB meanwhile. */
    private static final int BLOCK_ROW_COUNT = 1024;

    /** Sorting this many bytes of rows leaves them in the cache. */
    private static final long MAX_CACHED_BYTE_COUNT = 2 << 20;

    /** The rows that each bucket is receiving stay in the cache and the TLB. */
    private static final int MAX_BUCKET_COUNT = 256;

    /** The incomplete chunks of the buckets take at most this fraction of the node's memory. */
    private static final int MEMORY_PER_CHUNK_BYTE = 512;

    /** Differs from the seeds of the exchanges, whose hash the rows of one task share a part of. */
    private static final long BUCKET_SEED = Hashing.hashText("sort bucket");

    private final MemoryContext memory;
    private final RowBuckets buckets;
    private final int[] bucketKeys;
    private final List<RowColumn> columns = new ArrayList<>();
    private final int bitmapSize;
    private final int fixedSize;
    private long[] blockRows = {};
    private long[] blockSizes = {};
    private long[] hashes = {};
    private int[] rowBuckets = {};
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private int rowCount;
    private long totalRowSize;
    private long maxRowSize;

    /** Rows with equal values of the columns {@code bucketKeys} share a bucket. Without such columns, there is one bucket. */
    RowBuffer(List<Type> types, int[] bucketKeys, MemoryContext parentMemory) {
        memory = parentMemory.createChild();
        this.bucketKeys = bucketKeys;
        long affordableCount = memory.getPool().getLimit() / MEMORY_PER_CHUNK_BYTE / RowBuckets.CHUNK_SIZE;
        buckets = new RowBuckets(
                bucketKeys.length == 0 ? 1 : Math.clamp(affordableCount, 1, MAX_BUCKET_COUNT), new RowPages(memory));
        bitmapSize = types.size() / 8 + 1;
        int offset = bitmapSize;
        for (Type type : types) {
            columns.add(new RowColumn(type, columns.size(), offset));
            offset += columns.getLast().getFieldSize();
        }
        fixedSize = offset;
    }

    /** Returns the memory that is freed with the rows. */
    MemoryContext getMemory() {
        return memory;
    }

    int getRowCount() {
        return rowCount;
    }

    RowColumn getColumn(int columnIndex) {
        return columns.get(columnIndex);
    }

    RowBuckets getBuckets() {
        return buckets;
    }

    /** Returns a kernel that stores the rows from {@code firstBucket} on in consecutive ranges of {@code entries}. */
    StepStack.RangeKernel createReader(int firstBucket, SortEntries entries) {
        RowColumn[] inlineColumns =
                columns.stream().filter(RowColumn::hasInlineStrings).toArray(RowColumn[]::new);
        long fixedRowSize = fixedSize;
        return buckets.createReader(
                firstBucket,
                row -> {
                    long size = fixedRowSize;
                    for (RowColumn column : inlineColumns) {
                        size += column.computeInlineSize(row);
                    }
                    return size;
                },
                entries);
    }

    /** Copies a batch; {@code scratch} holds the strings of dictionaries other than a column's first. */
    void append(Batch batch, List<ScratchVector> scratch) {
        List<Vector> inlineVectors = new ArrayList<>();
        int[] inlineOffsets = new int[columns.size()];
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).prepareAppend(batch.getColumn(index))) {
                inlineOffsets[inlineVectors.size()] = columns.get(index).getOffset();
                inlineVectors.add(scratch.get(index).flatten(batch.getColumn(index), batch.rowCount()));
            }
        }
        assignBuckets(batch);
        Batch inlineBatch = new Batch(batch.rowCount(), inlineVectors);
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            int count = Math.min(BLOCK_ROW_COUNT, batch.rowCount() - firstRow);
            appendBlock(batch.slice(firstRow, count), inlineBatch.slice(firstRow, count), inlineOffsets, firstRow);
            firstRow += count;
        }
    }

    /** Returns how many of {@code maxCount} rows of {@code entries}, from {@code firstIndex} on, reach {@code maxByteCount} as vectors. */
    int countRowsWithin(SortEntries entries, int firstIndex, int maxCount, long maxByteCount) {
        long vectorRowSize = (long) Long.BYTES * columns.size();
        long maxStringBytes = maxRowSize - fixedSize;
        long safeCount = maxByteCount / Math.max(1, vectorRowSize + maxStringBytes);
        if (safeCount >= maxCount || maxRowSize <= 2 * totalRowSize / rowCount) {
            return Math.clamp(safeCount, 1, maxCount);
        }
        int count = 0;
        for (long byteCount = 0; count < maxCount && byteCount < maxByteCount; count++) {
            byteCount += vectorRowSize;
            for (RowColumn column : columns) {
                byteCount += column.getLayout() == Layout.STRING
                        ? column.getStringLength(entries.getRow(firstIndex + count))
                        : 0;
            }
        }
        return count;
    }

    /** Copies {@code count} rows, those of {@code entries} from {@code firstIndex} on, to {@code scratch}. */
    Batch gather(SortEntries entries, int firstIndex, int count, List<ScratchVector> scratch) {
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            vectors.add(columns.get(index).prepareOutput(scratch.get(index), count));
        }
        for (int firstRow = 0; firstRow < count; firstRow += BLOCK_ROW_COUNT) {
            int blockCount = Math.min(BLOCK_ROW_COUNT, count - firstRow);
            loadBlockRows(entries, firstIndex + firstRow, blockCount);
            for (int index = 0; index < columns.size(); index++) {
                Vector target = vectors.get(index).slice(firstRow, blockCount);
                columns.get(index).gather(blockRows, blockCount, scratch.get(index), target);
            }
        }
        return new Batch(count, vectors);
    }

    @Override
    public void close() {
        memory.close();
    }

    private void assignBuckets(Batch batch) {
        rowBuckets = ScratchArrays.ensureLength(rowBuckets, batch.rowCount());
        long bucketCount = buckets.getBucketCount();
        if (bucketCount > 1) {
            hashes = ScratchArrays.ensureLength(hashes, batch.rowCount());
            Hashing.hashRows(batch, bucketKeys, BUCKET_SEED, hashes);
            Hashing.toRanges(hashes, batch.rowCount(), bucketCount, rowBuckets);
        }
    }

    private void appendBlock(Batch block, Batch inlineBlock, int[] inlineOffsets, int firstRow) {
        int count = block.rowCount();
        int maxBlockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount + count);
        blockRows = ScratchArrays.ensureLength(blockRows, maxBlockRowCount);
        blockSizes = ScratchArrays.ensureLength(blockSizes, count);
        Buffer[] inlineStrings = new Buffer[inlineBlock.columns().size()];
        Arrays.fill(blockSizes, 0, count, fixedSize);
        for (int index = 0; index < inlineStrings.length; index++) {
            inlineStrings[index] = inlineBlock.getColumn(index).values();
            addLengths(inlineStrings[index], count, blockSizes);
        }
        buckets.allocateRows(rowBuckets, firstRow, blockSizes, count, blockRows);
        recordSizes(count, inlineStrings.length > 0);
        if (inlineStrings.length > 0) {
            storeInlineStrings(inlineStrings, inlineOffsets, count);
        }
        for (int offset = 0; offset < bitmapSize; offset++) {
            clearBytes(blockRows, count, offset);
        }
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).store(block.getColumn(index), blockRows, count);
        }
        rowCount += count;
    }

    private static void addLengths(Buffer strings, int count, long[] sizes) {
        for (int index = 0; index < count; index++) {
            sizes[index] += Integer.BYTES + strings.getLong(2L * index + 1);
        }
    }

    private void recordSizes(int count, boolean hasInlineStrings) {
        if (!hasInlineStrings) {
            totalRowSize += (long) count * fixedSize;
            maxRowSize = Math.max(maxRowSize, fixedSize);
            return;
        }
        long totalSize = totalRowSize;
        long maxSize = maxRowSize;
        for (int index = 0; index < count; index++) {
            totalSize += blockSizes[index];
            maxSize = Math.max(maxSize, blockSizes[index]);
        }
        totalRowSize = totalSize;
        maxRowSize = maxSize;
    }

    /** Works row by row, and before the other fields are stored, because a copy overwrites the bytes after it. */
    private void storeInlineStrings(Buffer[] inlineStrings, int[] inlineOffsets, int count) {
        for (int index = 0; index < count; index++) {
            long row = blockRows[index];
            long address = row + fixedSize;
            for (int column = 0; column < inlineStrings.length; column++) {
                Buffer strings = inlineStrings[column];
                address = RowColumn.storeInlineString(
                        row, inlineOffsets[column], address, strings.getLong(2L * index), (int)
                                strings.getLong(2L * index + 1));
            }
        }
    }

    private static void clearBytes(long[] rows, int count, int offset) {
        for (int index = 0; index < count; index++) {
            NativeMemory.setByte(rows[index] + offset, (byte) 0);
        }
    }

    /** Prefetches a little more than the average row, within the longest one and the padding that follows the shortest. */
    private void loadBlockRows(SortEntries entries, int firstIndex, int count) {
        for (int index = 0; index < count; index++) {
            blockRows[index] = entries.getRow(firstIndex + index);
        }
        if (entries.getCount() * (totalRowSize / rowCount) <= MAX_CACHED_BYTE_COUNT) {
            return;
        }
        long maxSize = Math.min(maxRowSize, fixedSize + Buffer.PADDING);
        prefetcher.prefetchRows(blockRows, count, Math.min(totalRowSize / rowCount + 2 * Long.BYTES, maxSize));
    }
}
