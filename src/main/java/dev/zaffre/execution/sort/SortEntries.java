package dev.zaffre.execution.sort;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/** An array of pairs: a non-negative sort word, and the address of a row. Indexes are not checked. */
record SortEntries(Buffer buffer) {
    static final int ENTRY_SIZE = 16;

    long getCount() {
        return buffer.size() / ENTRY_SIZE;
    }

    long getWord(int index) {
        return NativeMemory.getLong(getAddress(index));
    }

    long getRow(int index) {
        return NativeMemory.getLong(getAddress(index) + Long.BYTES);
    }

    void setWord(int index, long word) {
        NativeMemory.setLong(getAddress(index), word);
    }

    void set(int index, long word, long row) {
        NativeMemory.setLong(getAddress(index), word);
        NativeMemory.setLong(getAddress(index) + Long.BYTES, row);
    }

    /** Copies the entries from {@code start} to {@code end} to the same indexes of {@code target}. */
    void copyTo(SortEntries target, int start, int end) {
        long offset = (long) ENTRY_SIZE * start;
        buffer.copyTo(offset, target.buffer, offset, (long) ENTRY_SIZE * (end - start));
    }

    private long getAddress(int index) {
        return buffer.address() + (long) ENTRY_SIZE * index;
    }
}
