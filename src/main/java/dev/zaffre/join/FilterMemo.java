package dev.zaffre.join;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;

/**
 * The results of a build filter for the image rows that it has been evaluated for. A worker that reads one hash bucket of a join
 * key thereby tests only its own share of the image, once. Concurrent writes may lose a result, but never change one, because
 * both bits of a row are stored together.
 */
final class FilterMemo {
    private static final long KNOWN = 2;
    private static final int ROWS_PER_WORD = Long.SIZE / 2;

    private final Buffer words;

    FilterMemo(int rowCount, MemoryContext memory) {
        words = memory.allocateZeroed(Long.BYTES * Math.ceilDiv(rowCount, (long) ROWS_PER_WORD));
    }

    /** Sets each of {@code flags} to the known result, or 0. Stores the indexes of the unknown rows, and returns their number. */
    int findResults(int[] rows, int count, Buffer flags, int[] unknownIndexes) {
        int unknownCount = 0;
        for (int index = 0; index < count; index++) {
            long bits = words.getLong(rows[index] >>> 5) >>> (2 * rows[index]);
            flags.setLong(index, bits & 1);
            unknownIndexes[unknownCount] = index;
            unknownCount += (int) (~bits & KNOWN) >>> 1;
        }
        return unknownCount;
    }

    /** Records that the filter gives {@code flag}, which is 0 or 1, for {@code row}. */
    void putResult(int row, long flag) {
        words.setLong(row >>> 5, words.getLong(row >>> 5) | (KNOWN | flag) << (2 * row));
    }
}
