package dev.zaffre.execution.rows;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * Brings rows into the cache. Java has no prefetch instruction, so it loads from them, in loops so short that many cache
 * misses overlap. The loops that do the real work are too long, or branch too much, for that.
 */
public final class RowPrefetcher {
    private static final int CACHE_LINE_SIZE = 64;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    /** Loads every cache line of the first {@code rowSize} bytes of the first {@code count} of {@code rows}. */
    public void prefetchRows(long[] rows, int count, long rowSize) {
        for (long offset = 0; offset < rowSize; offset += CACHE_LINE_SIZE) {
            prefetchField(rows, count, offset);
        }
        prefetchField(rows, count, rowSize - 1);
    }

    /** Loads the first and the last byte of element {@code indexes[row]} of an array, for the first {@code count} of {@code rows}. */
    public void prefetchElements(long firstAddress, long elementSize, long[] indexes, int[] rows, int count) {
        prefetchBytes(firstAddress, elementSize, indexes, rows, count);
        if (CACHE_LINE_SIZE % elementSize != 0) {
            prefetchBytes(firstAddress + elementSize - 1, elementSize, indexes, rows, count);
        }
    }

    public void prefetchRange(Buffer range) {
        int sum = 0;
        for (long offset = 0; offset < range.size(); offset += CACHE_LINE_SIZE) {
            sum += NativeMemory.getByte(range.address() + offset);
        }
        checksum = sum;
    }

    private void prefetchBytes(long firstAddress, long stride, long[] indexes, int[] rows, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += NativeMemory.getByte(firstAddress + indexes[rows[index]] * stride);
        }
        checksum = sum;
    }

    private void prefetchField(long[] rows, int count, long offset) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += NativeMemory.getByte(rows[index] + offset);
        }
        checksum = sum;
    }

    /** Loads the first byte at the address that each row holds at {@code offset}. */
    public void prefetchReferents(long[] rows, int count, int offset) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += NativeMemory.getByte(NativeMemory.getLong(rows[index] + offset));
        }
        checksum = sum;
    }
}
