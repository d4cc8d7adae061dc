package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.table.PackedKeys;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/** The keys that a packed cache has gained most recently, from the time at which another worker first asks. Thread-safe. */
final class KeyLog {
    private static final int CAPACITY = 1 << 20;

    private final long id = ThreadLocalRandom.current().nextLong();

    /** A ring buffer, which is empty until the log has a reader. */
    @GuardedBy("this")
    private long[] keys = new long[0];

    @GuardedBy("this")
    private long keyCount;

    long getId() {
        return id;
    }

    /** Returns the number of keys that have been logged. The first call starts the log. */
    synchronized long openLog() {
        if (keys.length == 0) {
            keys = new long[CAPACITY];
        }
        return keyCount;
    }

    /** Appends the keys whose entry is not 0. */
    synchronized void appendKeys(PackedKeys addedKeys, long[] entries, int rowCount) {
        for (int row = 0; row < rowCount && keys.length > 0; row++) {
            if (entries[row] != 0) {
                keys[(int) (keyCount++ % CAPACITY)] = addedKeys.getKey(row);
            }
        }
    }

    /** Passes on the keys from {@code start} to {@code end}, and returns false if those are no longer retained. */
    synchronized boolean readKeys(long start, long end, LongConsumer consumer) {
        if (keyCount - start > CAPACITY) {
            return false;
        }
        for (long index = start; index < end; index++) {
            consumer.accept(keys[(int) (index % CAPACITY)]);
        }
        return true;
    }
}
