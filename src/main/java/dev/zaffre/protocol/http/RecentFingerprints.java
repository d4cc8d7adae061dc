package dev.zaffre.protocol.http;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** A set that has at least the last {@code retainedCount} added values, and at most twice as many. Thread-safe. */
final class RecentFingerprints {
    private final int retainedCount;
    private LongSet newer = new LongOpenHashSet();
    private LongSet older = LongSet.of();

    RecentFingerprints(int retainedCount) {
        this.retainedCount = retainedCount;
    }

    synchronized void addFingerprint(long fingerprint) {
        if (newer.add(fingerprint) && newer.size() == retainedCount) {
            older = newer;
            newer = new LongOpenHashSet();
        }
    }

    synchronized boolean containsFingerprint(long fingerprint) {
        return newer.contains(fingerprint) || older.contains(fingerprint);
    }
}
