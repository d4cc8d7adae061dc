package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Detects owners whose caches are too small for the keys in use. A key then costs two workers a miss and saves the store little, so the
 * owners are bypassed for most keys. Thread-safe.
 */
final class OwnerHitRate {
    static final int WINDOW_KEY_COUNT = 1 << 17;

    /** Below this fraction of hits, a bypass raises the load of the store by less than half. */
    private static final int MIN_HIT_DIVISOR = 3;

    /** The keys of this many windows bypass the owners, before those are measured again. */
    private static final int BYPASS_WINDOW_COUNT = 16;

    /** Until a worker has missed more keys than a cache holds, the owners may miss only because they are cold. */
    @GuardedBy("this")
    private long remainingColdKeyCount;

    @GuardedBy("this")
    private long keyCount;

    @GuardedBy("this")
    private long hitCount;

    @GuardedBy("this")
    private long remainingBypassKeyCount;

    OwnerHitRate(long maxCachedKeyCount) {
        remainingColdKeyCount = maxCachedKeyCount;
    }

    /** Counts the keys of an owner's response, and those that it did not read from the store for it. */
    synchronized void recordKeys(int addedKeyCount, int addedHitCount) {
        remainingColdKeyCount -= addedKeyCount;
        keyCount += addedKeyCount;
        hitCount += addedHitCount;
        if (keyCount >= WINDOW_KEY_COUNT) {
            if (remainingColdKeyCount < 0 && MIN_HIT_DIVISOR * hitCount < keyCount) {
                remainingBypassKeyCount = (long) BYPASS_WINDOW_COUNT * WINDOW_KEY_COUNT;
            }
            keyCount = 0;
            hitCount = 0;
        }
    }

    /** Returns whether {@code missedKeyCount} further keys should be read from the store. */
    synchronized boolean tryBypass(int missedKeyCount) {
        boolean isBypassed = remainingBypassKeyCount > 0;
        remainingBypassKeyCount -= isBypassed ? missedKeyCount : 0;
        return isBypassed;
    }
}
