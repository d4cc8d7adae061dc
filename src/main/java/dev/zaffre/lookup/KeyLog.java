package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.RowHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The keys that a packed cache has gained most recently, from the time at which another worker first asks. It is long only while
 * the cache fills quickly. Thread-safe.
 */
final class KeyLog {
    /** A chunk of 128 KB is no humongous object. */
    private static final int CHUNK_KEY_COUNT = 1 << 14;

    private static final int MIN_RETAINED_KEY_COUNT = 1 << 18;
    private static final int MAX_RETAINED_KEY_COUNT = 1 << 22;

    /** The rest of the log is for the keys that the worker requests itself. */
    static final int MAX_READER_LAG = MAX_RETAINED_KEY_COUNT * 3 / 4;

    /** A reader that is silent for longer holds up no other. */
    private static final long READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(20);

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Chunk(long[] keys, long creationNanos) {}

    private record Read(long index, long nanos) {}

    private final LongSupplier clock;
    private final long id = ThreadLocalRandom.current().nextLong();

    @GuardedBy("this")
    private final List<Chunk> chunks = new ArrayList<>();

    /** The index of the first key of the first chunk. */
    @GuardedBy("this")
    private long firstIndex;

    @GuardedBy("this")
    private long keyCount;

    /** The recent reads, whose indexes ascend: a read replaces the earlier ones that were no further behind. */
    @GuardedBy("this")
    private final Deque<Read> reads = new ArrayDeque<>();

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

    /** Records that a reader will continue at {@code index}. */
    synchronized void recordReader(long index) {
        while (!reads.isEmpty() && reads.getLast().index() >= index) {
            reads.removeLast();
        }
        reads.add(new Read(index, clock.getAsLong()));
    }

    /** Returns whether more keys could overtake a reader, which would then have to scan the whole cache. */
    synchronized boolean hasLaggingReader() {
        return keyCount - findSlowestIndex() > MAX_READER_LAG;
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
    private long findSlowestIndex() {
        while (!reads.isEmpty() && clock.getAsLong() - reads.element().nanos() > READER_TIMEOUT_NANOS) {
            reads.remove();
        }
        return reads.isEmpty() ? keyCount : reads.element().index();
    }

    @GuardedBy("this")
    private void trimChunks() {
        long nowNanos = clock.getAsLong();
        while (keyCount - firstIndex > MAX_RETAINED_KEY_COUNT
                || (findSlowestIndex() - firstIndex > MIN_RETAINED_KEY_COUNT
                        && nowNanos - chunks.get(1).creationNanos() > RETENTION_NANOS)) {
            chunks.removeFirst();
            firstIndex += CHUNK_KEY_COUNT;
        }
    }
}
