package dev.zaffre.join.filter;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.RowFilter;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.join.filter.FilterHeader.Kind;
import dev.zaffre.join.image.KeyFilter;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tests the keys of one task. While a droppable filter removes few rows, it tests only a sample, because later splits may differ. */
final class FilterProbe implements RowFilter {
    private static final double MAX_RETAINED_FRACTION = 0.85;
    private static final int MIN_SAMPLE_ROW_COUNT = 2048;
    private static final int MAX_SKIPPED_BATCH_COUNT = 64;

    /** A Bloom filter tests each integer of a shorter range. */
    private static final int MAX_ENUMERATED_KEY_COUNT = 256;

    private final FilterHeader header;
    private final Buffer words;
    private final KeyFilter bloomFilter;
    private final AtomicLong removedRowCount;
    private long[] scratch = {};
    private int[] rows = {};
    private int sampledRowCount;
    private int retainedRowCount;

    /** The batches to skip after the next sample that retains too many rows, and those left to skip now. */
    private int backoffBatchCount = 1;

    private int skippedBatchCount;

    FilterProbe(FilterHeader header, Buffer words, AtomicLong removedRowCount) {
        this.header = header;
        this.words = words;
        this.removedRowCount = removedRowCount;
        bloomFilter = new KeyFilter(words);
    }

    /** Returns the hashes of the rows of {@code keys}, in {@code scratch} if that is long enough. */
    static long[] hashKeys(Batch keys, long[] scratch) {
        long[] hashes = ScratchArrays.ensureLength(scratch, keys.rowCount());
        Hashing.hashRows(keys, IntStream.range(0, keys.columns().size()).toArray(), 0, hashes);
        return hashes;
    }

    /** Removes the rows with a NULL in {@code keys} from the first {@code rowCount} of {@code rows}, and returns how many remain. */
    static int removeNullKeys(Batch keys, int[] rows, int rowCount) {
        int count = rowCount;
        for (Vector column : keys.columns()) {
            Buffer nulls = column.nulls();
            if (nulls != null) {
                int retainedCount = 0;
                for (int index = 0; index < count; index++) {
                    int row = rows[index];
                    rows[retainedCount] = row;
                    retainedCount += nulls.getByte(row) ^ 1;
                }
                count = retainedCount;
            }
        }
        return count;
    }

    @Override
    public boolean shouldTestBatch() {
        if (skippedBatchCount > 0) {
            skippedBatchCount--;
            return false;
        }
        return header.kind() != Kind.UNBOUNDED;
    }

    @Override
    public int selectRows(Batch keys) {
        int rowCount = keys.rowCount();
        rows = ScratchArrays.ensureLength(rows, rowCount);
        int count;
        if (header.kind() == Kind.BITMAP) {
            count = selectInBitmap(keys.getColumn(0).values().slice(0, (long) Long.BYTES * rowCount), rowCount);
        } else {
            scratch = hashKeys(keys, scratch);
            count = bloomFilter.selectHashes(scratch, rowCount, rows);
        }
        count = removeNullKeys(keys, rows, count);
        removedRowCount.addAndGet(rowCount - count);
        recordSample(rowCount, count);
        return count;
    }

    @Override
    public int[] getRows() {
        return rows;
    }

    @Override
    public boolean removesRange(long minimum, long maximum, int rowCount) {
        boolean isRemoved = minimum <= maximum
                && switch (header.kind()) {
                    case UNBOUNDED -> false;
                    case BITMAP -> isBitmapEmpty(minimum, maximum);
                    case BLOOM ->
                        Long.compareUnsigned(maximum - minimum, MAX_ENUMERATED_KEY_COUNT) < 0
                                && LongStream.rangeClosed(minimum, maximum)
                                        .map(Hashing::mix)
                                        .noneMatch(bloomFilter::mayContainHash);
                };
        removedRowCount.addAndGet(isRemoved ? rowCount : 0);
        return isRemoved;
    }

    private int selectInBitmap(Buffer keys, int rowCount) {
        long[] bitIndexes = ScratchArrays.ensureLength(scratch, rowCount);
        scratch = bitIndexes;
        MemorySegment.copy(keys.asSegment(), ValueLayout.JAVA_LONG_UNALIGNED, 0, bitIndexes, 0, rowCount);
        convertToBitIndexes(bitIndexes, rowCount, header.firstKey(), getLastBitIndex());
        int count = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long bits = gatherBits(words.address(), bitIndexes, firstRow, Math.min(rowCount, firstRow + Long.SIZE));
            for (; bits != 0; bits &= bits - 1) {
                rows[count++] = firstRow + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /** A key outside the bitmap gets the last bit. A loop of its own vectorizes. */
    private static void convertToBitIndexes(long[] keys, int count, long firstKey, long lastBitIndex) {
        for (int index = 0; index < count; index++) {
            long offset = keys[index] - firstKey;
            long outsideMask = (offset | (lastBitIndex - offset)) >> 63;
            keys[index] = (offset & ~outsideMask) | (lastBitIndex & outsideMask);
        }
    }

    private static long gatherBits(long address, long[] bitIndexes, int firstRow, int endRow) {
        long bits = 0;
        for (int row = endRow - 1; row >= firstRow; row--) {
            long bitIndex = bitIndexes[row];
            bits = 2 * bits + ((NativeMemory.getLong(address + 8 * (bitIndex >>> 6)) >>> bitIndex) & 1);
        }
        return bits;
    }

    private boolean isBitmapEmpty(long minimum, long maximum) {
        if (maximum < header.firstKey()) {
            return true;
        }
        long firstBitIndex = findBitIndex(Math.max(minimum, header.firstKey()));
        long lastBitIndex = findBitIndex(maximum);
        for (long wordIndex = firstBitIndex >>> 6; wordIndex <= lastBitIndex >>> 6; wordIndex++) {
            long bits = words.getLong(wordIndex);
            bits &= wordIndex == firstBitIndex >>> 6 ? -1L << firstBitIndex : -1L;
            bits &= wordIndex == lastBitIndex >>> 6 ? -1L >>> ~lastBitIndex : -1L;
            if (bits != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the bit of {@code key}, which is not below the first key, or the last bit. */
    private long findBitIndex(long key) {
        long offset = key - header.firstKey();
        return offset < 0 ? getLastBitIndex() : Math.min(offset, getLastBitIndex());
    }

    private long getLastBitIndex() {
        return (long) Long.SIZE * header.wordCount() - 1;
    }

    private void recordSample(int rowCount, int retainedCount) {
        sampledRowCount += rowCount;
        retainedRowCount += retainedCount;
        if (sampledRowCount < MIN_SAMPLE_ROW_COUNT) {
            return;
        }
        boolean isDropped = header.isDroppable() && retainedRowCount > MAX_RETAINED_FRACTION * sampledRowCount;
        skippedBatchCount = isDropped ? backoffBatchCount : 0;
        backoffBatchCount = isDropped ? Math.min(2 * backoffBatchCount, MAX_SKIPPED_BATCH_COUNT) : 1;
        sampledRowCount = 0;
        retainedRowCount = 0;
    }
}
