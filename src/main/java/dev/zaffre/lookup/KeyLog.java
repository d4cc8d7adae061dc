package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.RowHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The keys that a packed cache has gained most recently, from the time at which another worker first asks. It is long only while
 * the cache fills quickly. It waits for no reader: one that falls behind it scans the cache. Thread-safe.
 */
final class KeyLog {
    /** A chunk of 128 KB is no humongous object. */
    private static final int CHUNK_KEY_COUNT = 1 << 14;

    private static final int MIN_RETAINED_KEY_COUNT = 1 << 18;
    static final int MAX_RETAINED_KEY_COUNT = 1 << 22;
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(20);

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Chunk(long[] keys, long creationNanos) {}

    private final LongSupplier clock;
    private final long id = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private final List<Chunk> chunks = new ArrayList<>();

    /** The index of the first key of the first chunk. */
    @GuardedBy("this")
    private long firstIndex;

    @GuardedBy("this")
    private long keyCount;

    private volatile boolean isOpen;

    KeyLog(LongSupplier clock) {
        this.clock = clock;
    }

    long getId() {
        return id;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Returns the number of keys that have been logged. The first call starts the log. */
    synchronized long openLog() {
        isOpen = true;
        trimChunks();
        return keyCount;
    }

    /** Appends the keys that are resolved in {@code entries}, and not in {@code previousEntries}. */
    synchronized void appendKeys(PackedKeys keys, long[] previousEntries, long[] entries, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (RowHeader.isResolved(entries[row] & ~previousEntries[row])) {
                if (keyCount % CHUNK_KEY_COUNT == 0) {
                    trimChunks();
                    chunks.add(new Chunk(new long[CHUNK_KEY_COUNT], clock.getAsLong()));
                }
                chunks.getLast().keys()[(int) (keyCount++ % CHUNK_KEY_COUNT)] = keys.getKey(row);
            }
        }
    }

    /** Returns whether the keys from {@code start} on are retained. */
    synchronized boolean hasKeys(long start) {
        return start >= firstIndex;
    }

    /** Passes on the retained keys from {@code start} to {@code end}. */
    synchronized void readKeys(long start, long end, LongConsumer consumer) {
        for (long offset = Math.max(0, start - firstIndex); offset < end - firstIndex; offset++) {
            consumer.accept(chunks.get((int) (offset / CHUNK_KEY_COUNT)).keys()[(int) (offset % CHUNK_KEY_COUNT)]);
        }
    }

    @GuardedBy("this")
    private void trimChunks() {
        long nowNanos = clock.getAsLong();
        while (keyCount - firstIndex > MAX_RETAINED_KEY_COUNT
                || (keyCount - firstIndex > MIN_RETAINED_KEY_COUNT
                        && nowNanos - chunks.get(1).creationNanos() > RETENTION_NANOS)) {
            chunks.removeFirst();
            firstIndex += CHUNK_KEY_COUNT;
        }
    }
}
