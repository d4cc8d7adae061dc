package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/** Merges the dictionaries that one column has in successive frames, so that its strings stay dictionary-encoded. */
final class EntryInterner {
    private static final int MIN_CAPACITY = 1 << 10;
    private static final int MAX_CAPACITY = 1 << 14;
    private static final long MAX_BYTES_PER_ENTRY = 64;

    /** Fewer rows than this do not amortize the creation of the dictionary. */
    private static final int MIN_FIRST_ROW_COUNT = 256;

    private static final int MIN_ROWS_PER_ENTRY = 2;

    private final MemoryContext memory;
    private @Nullable Dictionary dictionary;
    private boolean isFull;

    EntryInterner(MemoryContext memory) {
        this.memory = memory;
    }

    /**
     * Stores the code of each of the {@code entryCount} strings of a frame in {@code codes}, and returns their dictionary;
     * absent if the frame's rows should be flat.
     */
    @Nullable
    Dictionary internEntries(Buffer entries, int entryCount, int rowCount, Buffer codes) {
        if (dictionary == null
                && rowCount >= MIN_FIRST_ROW_COUNT
                && entryCount <= Math.min(MAX_CAPACITY, rowCount / MIN_ROWS_PER_ENTRY)) {
            int capacity = Math.clamp(4L * entryCount, MIN_CAPACITY, MAX_CAPACITY);
            dictionary = new Dictionary(memory, capacity, MAX_BYTES_PER_ENTRY * capacity);
        }
        for (int entry = 0; dictionary != null && !isFull && entry < entryCount; entry++) {
            int code = dictionary.intern(entries.getLong(2L * entry), (int) entries.getLong(2L * entry + 1));
            codes.setLong(entry, code);
            isFull = code == Dictionary.FULL;
        }
        return isFull ? null : dictionary;
    }
}
