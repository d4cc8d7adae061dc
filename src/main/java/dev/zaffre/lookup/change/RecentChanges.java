package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.table.PartitionedKeys;

/**
 * Tells whether a key has changed since a sequence number. Each slot has the last change of the keys that map to it, so the
 * answer is wrongly true only if two other keys of the slot have changed. One thread writes, and any may read.
 */
public final class RecentChanges {
    /** A copy of a cache loses the keys with a wrong answer: one in 8,000 if 1,000 keys change during its request. */
    private static final int SLOT_COUNT = 1 << 16;

    private final long[] sequences = new long[SLOT_COUNT];
    private final long[] hashes = new long[SLOT_COUNT];

    /** The sequence number of the last change whose hash was replaced. */
    private final long[] replacedSequences = new long[SLOT_COUNT];

    private volatile long startedSequence;
    private volatile long appliedSequence;

    /** Returns the number of the last change that the caches reflect. A read that is sent from now on reflects it too. */
    public long getSequence() {
        return appliedSequence;
    }

    public boolean hasAnyChangeSince(long sequence) {
        return startedSequence > sequence;
    }

    /** {@code hash} is from {@link PartitionedKeys#hashKeys}. */
    public boolean hasChangedSince(long hash, long sequence) {
        int slot = (int) hash & (SLOT_COUNT - 1);
        return sequences[slot] > sequence && matchesSlot(slot, hash, sequence);
    }

    /** Records the keys before {@code cacheUpdate} runs, so that it cannot be undone by an older row that is cached later. */
    void applyChange(Vector keys, int keyCount, Runnable cacheUpdate) {
        long[] keyHashes = new long[keyCount];
        PartitionedKeys.hashKeys(keys, keyCount, keyHashes);
        long sequence = appliedSequence + 1;
        recordHashes(keyHashes, sequence);
        startedSequence = sequence;
        cacheUpdate.run();
        appliedSequence = sequence;
    }

    private synchronized boolean matchesSlot(int slot, long hash, long sequence) {
        return hashes[slot] == hash || replacedSequences[slot] > sequence;
    }

    private synchronized void recordHashes(long[] keyHashes, long sequence) {
        for (long hash : keyHashes) {
            int slot = (int) hash & (SLOT_COUNT - 1);
            if (hashes[slot] != hash) {
                replacedSequences[slot] = sequences[slot];
                hashes[slot] = hash;
            }
            sequences[slot] = sequence;
        }
    }
}
