package dev.zaffre.exchange;

import dev.zaffre.columnar.Hashing;
import java.util.stream.IntStream;

/**
 * A multiset of split ids in 16 bytes. Sets add up to another exactly if they are disjoint and cover it, except for a
 * collision of the 64-bit {@code fingerprint}.
 */
public record SplitSet(long splitCount, long fingerprint) {
    public static final SplitSet EMPTY = new SplitSet(0, 0);

    /** Returns the ids from {@code startId} to {@code endId}, exclusive. The fingerprints of adjacent ranges telescope. */
    public static SplitSet ofRange(int startId, int endId) {
        return new SplitSet(endId - (long) startId, Hashing.mix(endId) - Hashing.mix(startId));
    }

    public static SplitSet of(IntStream splitIds) {
        return splitIds.mapToObj(id -> ofRange(id, id + 1)).reduce(EMPTY, SplitSet::add);
    }

    public SplitSet add(SplitSet other) {
        return new SplitSet(splitCount + other.splitCount, fingerprint + other.fingerprint);
    }
}
