package dev.zaffre.execution.sort;

import dev.zaffre.memory.Buffer;

/** An array of pairs: a non-negative sort word, and the address of a row. */
record SortEntries(Buffer buffer) {
    static final int ENTRY_SIZE = 16;

    long getWord(int index) {
        return buffer.getLong(2L * index);
    }

    long getRow(int index) {
        return buffer.getLong(2L * index + 1);
    }

    void setWord(int index, long word) {
        buffer.setLong(2L * index, word);
    }

    void set(int index, long word, long row) {
        buffer.setLong(2L * index, word);
        buffer.setLong(2L * index + 1, row);
    }

    /** Copies the entries from {@code start} to {@code end} to the same indexes of {@code target}. */
    void copyTo(SortEntries target, int start, int end) {
        long offset = (long) ENTRY_SIZE * start;
        buffer.copyTo(offset, target.buffer, offset, (long) ENTRY_SIZE * (end - start));
    }
}
