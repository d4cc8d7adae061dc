package dev.zaffre.storage.scan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A bounded off-heap cache of chunks and their dictionaries, with segmented LRU eviction: an entry is protected
 * from its second use on, so a scan of cold data evicts only other data that was used once. A pinned entry is never
 * evicted. Thread-safe.
 */
public final class ColumnCache implements AutoCloseable {
    private static final double PROTECTED_FRACTION = 0.8;
    private static final double FULL_FRACTION = 0.9;
    private static final int MAX_ENTRY_DIVISOR = 8;
    /** Charged for the heap objects of an entry, which bounds the number of tiny entries. */
    private static final int ENTRY_OVERHEAD = 2 << 10;

    private final MemoryPool pool;
    private final long ownLimit;

    /** {@link #ownLimit} without the lent bytes. */
    private volatile long limit;

    @GuardedBy("this")
    private final Map<Key<?>, Entry<?>> entries = new HashMap<>();

    @GuardedBy("this")
    private final SetMultimap<Long, Entry<?>> entriesByFileId = HashMultimap.create();

    /** The unpinned entries that were used once, least recently used first. */
    @GuardedBy("this")
    private final SequencedSet<Entry<?>> probationary = new LinkedHashSet<>();

    /** The other unpinned entries, least recently used first. */
    @GuardedBy("this")
    private final SequencedSet<Entry<?>> protectedEntries = new LinkedHashSet<>();

    @GuardedBy("this")
    private long pinnedBytes;

    @GuardedBy("this")
    private long probationaryBytes;

    @GuardedBy("this")
    private long protectedBytes;

    /** Identifies a value of type {@code T}. */
    interface Key<T> {
        /** Returns whether {@code value} is worth keeping when nothing uses it. */
        boolean isComplete(T value);

        /** Returns whether {@code value} will never be complete, so that new users need another. */
        default boolean hasFailed(T value) {
            return false;
        }
    }

    /** Identifies a value that is derived from one data file. */
    interface FileKey<T> extends Key<T> {
        long fileId();
    }

    /** A value with its memory. Whoever acquired it calls {@link #release} once. */
    static final class Entry<T> {
        private final Key<T> key;
        private final T value;
        private final MemoryContext memory;
        private long chargedBytes;
        private int pinCount;
        private boolean isProtected;
        private boolean isFileDeleted;

        private Entry(Key<T> key, T value, MemoryContext memory) {
            this.key = key;
            this.value = value;
            this.memory = memory;
        }

        T getValue() {
            return value;
        }

        MemoryContext getMemory() {
            return memory;
        }

        private boolean isComplete() {
            return key.isComplete(value);
        }
    }

    /** Creates a cache of {@code limit} bytes of {@code pool}; with 0 it admits nothing. */
    public ColumnCache(MemoryPool pool, long limit) {
        this.pool = pool;
        this.limit = limit;
        ownLimit = limit;
    }

    public long getLimit() {
        return limit;
    }

    /** Lowers the limit by {@code byteCount} until the next call, and returns the evicted memory to the system. */
    public void setLentBytes(long byteCount) {
        long previousLimit = limit;
        synchronized (this) {
            limit = Math.max(0, ownLimit - byteCount);
            evictUntilFree(0);
        }
        if (limit < previousLimit) {
            pool.trim();
        }
    }

    long getMaxEntrySize() {
        return limit / MAX_ENTRY_DIVISOR;
    }

    /** Returns whether a new entry would probably evict another. */
    boolean isFull() {
        return pool.getUsedBytes() > limit * FULL_FRACTION;
    }

    /**
     * Pins the entry of {@code key}. A missing one is created, unless {@code estimatedBytes} do not fit beside the
     * pinned entries. {@code creator} runs under the cache's lock, so it leaves the loading to the value's users.
     */
    synchronized <T> @Nullable Entry<T> acquire(Key<T> key, long estimatedBytes, Function<MemoryContext, T> creator) {
        @SuppressWarnings("unchecked") // An entry has the type of its key.
        Entry<T> entry = (Entry<T>) entries.get(key);
        if (entry != null && !key.hasFailed(entry.value)) {
            reuseEntry(entry);
        } else {
            long chargedBytes = estimatedBytes + ENTRY_OVERHEAD;
            if (chargedBytes > getMaxEntrySize() || pinnedBytes + chargedBytes > limit) {
                return null;
            }
            evictUntilFree(chargedBytes);
            MemoryContext memory = pool.createUnlimitedContext();
            entry = new Entry<>(key, creator.apply(memory), memory);
            entry.chargedBytes = chargedBytes;
            pinnedBytes += chargedBytes;
            entries.put(key, entry);
            if (key instanceof FileKey<T> fileKey) {
                entriesByFileId.put(fileKey.fileId(), entry);
            }
        }
        entry.pinCount++;
        return entry;
    }

    /** Pins the entry of {@code key} if its value is complete. */
    synchronized <T> @Nullable Entry<T> acquireComplete(Key<T> key) {
        @SuppressWarnings("unchecked") // An entry has the type of its key.
        Entry<T> entry = (Entry<T>) entries.get(key);
        if (entry == null || !entry.isComplete()) {
            return null;
        }
        reuseEntry(entry);
        entry.pinCount++;
        return entry;
    }

    synchronized void releaseAll(List<? extends Entry<?>> pinnedEntries) {
        pinnedEntries.forEach(this::release);
    }

    /** Unpins {@code entry}. Its last user replaces the estimate by the actual size, or discards an incomplete value. */
    synchronized void release(Entry<?> entry) {
        if (--entry.pinCount > 0) {
            return;
        }
        pinnedBytes -= entry.chargedBytes;
        if (!entry.isComplete() || entry.isFileDeleted) {
            discard(entry);
            return;
        }
        entry.chargedBytes = entry.memory.getUsedBytes() + ENTRY_OVERHEAD;
        addUnpinned(entry);
        while (protectedBytes > limit * PROTECTED_FRACTION) {
            Entry<?> demoted = protectedEntries.getFirst();
            removeUnpinned(demoted);
            demoted.isProtected = false;
            addUnpinned(demoted);
        }
        evictUntilFree(0);
    }

    /** Frees the entries of a deleted file, and the pinned ones at their release. */
    public synchronized void evictFile(long fileId) {
        for (Entry<?> entry : entriesByFileId.removeAll(fileId)) {
            entry.isFileDeleted = true;
            if (entry.pinCount == 0) {
                removeUnpinned(entry);
                discard(entry);
            }
        }
    }

    /** Frees the entries that are not pinned. */
    @Override
    public synchronized void close() {
        evictUntilFree(limit);
    }

    @GuardedBy("this")
    private void reuseEntry(Entry<?> entry) {
        if (entry.pinCount == 0) {
            removeUnpinned(entry);
            pinnedBytes += entry.chargedBytes;
        }
        entry.isProtected = true;
    }

    @GuardedBy("this")
    private void evictUntilFree(long byteCount) {
        while (pinnedBytes + probationaryBytes + protectedBytes + byteCount > limit
                && !(probationary.isEmpty() && protectedEntries.isEmpty())) {
            Entry<?> victim = (probationary.isEmpty() ? protectedEntries : probationary).getFirst();
            removeUnpinned(victim);
            discard(victim);
        }
    }

    @GuardedBy("this")
    private void discard(Entry<?> entry) {
        entries.remove(entry.key, entry);
        if (entry.key instanceof FileKey<?> fileKey) {
            entriesByFileId.remove(fileKey.fileId(), entry);
        }
        entry.memory.close();
    }

    @GuardedBy("this")
    private void addUnpinned(Entry<?> entry) {
        (entry.isProtected ? protectedEntries : probationary).add(entry);
        addUnpinnedBytes(entry, entry.chargedBytes);
    }

    @GuardedBy("this")
    private void removeUnpinned(Entry<?> entry) {
        (entry.isProtected ? protectedEntries : probationary).remove(entry);
        addUnpinnedBytes(entry, -entry.chargedBytes);
    }

    @GuardedBy("this")
    private void addUnpinnedBytes(Entry<?> entry, long byteCount) {
        if (entry.isProtected) {
            protectedBytes += byteCount;
        } else {
            probationaryBytes += byteCount;
        }
    }
}
