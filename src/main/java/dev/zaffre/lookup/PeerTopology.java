package dev.zaffre.lookup;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The roles of the workers in lookups, which each worker derives from the ids of the members. Workers are ranked by a hash
 * of their id, so a change of membership moves few roles. The first two follow the store's change stream, and the first few
 * own the keys. A worker's parents precede it in every view, so workers with different views form no cycle. Immutable.
 */
public final class PeerTopology {
    public static final PeerTopology ALONE =
            new PeerTopology(List.of(""), List.of(new NodeAddress("localhost", 1)), 0, 1);

    static final int SLOT_COUNT = 256;

    /** Up to this count, all workers follow the first two. */
    private static final int MAX_FLAT_WORKER_COUNT = 32;

    private static final int ROOT_COUNT = 2;

    /** Each level of the tree of copies has this many times the workers of the previous one. */
    private static final int COPY_FAN_OUT = 4;

    private final List<Optional<NodeAddress>> parents = new ArrayList<>();
    private final List<NodeAddress> owners;
    private final boolean isCopyCollector;
    private final List<NodeAddress> copySources;
    private final int ownIndex;
    private final long fingerprint;

    /** For each slot, the index of its owner and of the one that would own it otherwise. */
    private final int[] ownerIndexes = new int[SLOT_COUNT];

    private final int[] successorIndexes = new int[SLOT_COUNT];

    PeerTopology(List<String> workerIds, List<NodeAddress> addresses, int workerIndex, int maxOwnerCount) {
        long[] hashes = workerIds.stream().mapToLong(PeerTopology::computeRank).toArray();
        List<Integer> ranking = IntStream.range(0, hashes.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> hashes[index]))
                .toList();
        int rank = ranking.indexOf(workerIndex);
        int relayEnd =
                hashes.length <= MAX_FLAT_WORKER_COUNT ? hashes.length : ROOT_COUNT + (int) Math.sqrt(hashes.length);
        List<Integer> candidates = rank < relayEnd
                ? ranking.subList(0, Math.min(rank, ROOT_COUNT))
                : rankByAffinity(ranking.subList(ROOT_COUNT, relayEnd), hashes, hashes[workerIndex]);
        candidates.stream().limit(ROOT_COUNT).forEach(index -> parents.add(Optional.of(addresses.get(index))));
        if (rank < ROOT_COUNT) {
            parents.add(Optional.empty());
        }
        List<Integer> ownerWorkers = ranking.subList(0, Math.min(maxOwnerCount, hashes.length));
        owners = ownerWorkers.stream().map(addresses::get).toList();
        ownIndex = rank;
        // The tree of copies starts at the other end of the ranking, so that its busiest workers have no other role.
        isCopyCollector = rank == hashes.length - 1;
        List<Integer> sourceWorkers = isCopyCollector || owners.isEmpty()
                ? ownerWorkers
                : List.of(chooseCopyParent(ranking.reversed(), hashes, workerIndex));
        copySources = sourceWorkers.stream()
                .filter(index -> index != workerIndex)
                .map(addresses::get)
                .toList();
        fingerprint = ownerWorkers.stream().mapToLong(index -> hashes[index]).reduce(0, Hashing::combine);
        for (int slot = 0; slot < SLOT_COUNT && !owners.isEmpty(); slot++) {
            List<Integer> workers = rankByAffinity(ownerWorkers, hashes, slot);
            ownerIndexes[slot] = ownerWorkers.indexOf(workers.getFirst());
            successorIndexes[slot] = ownerWorkers.indexOf(workers.get(Math.min(1, workers.size() - 1)));
        }
    }

    /** The worker with the lowest result follows the store, and the others follow it. */
    public static long computeRank(String workerId) {
        return Hashing.hashText(workerId);
    }

    /** Returns whom this worker asks for changes, in order of preference. An empty address stands for the store. */
    List<Optional<NodeAddress>> listParents() {
        return parents;
    }

    /** Returns whether this worker is the root of the tree along which caches are copied. */
    boolean isCopyCollector() {
        return isCopyCollector;
    }

    /** Returns this worker's parent in that tree, or for the root, the owners. */
    List<NodeAddress> listCopySources() {
        return copySources;
    }

    List<NodeAddress> listOwners() {
        return owners;
    }

    /** Returns this worker's index in {@link #listOwners}, which is beyond that list if it owns no keys. */
    int getOwnIndex() {
        return ownIndex;
    }

    /** Returns a value that is equal on the workers that agree on the owners. */
    long getFingerprint() {
        return fingerprint;
    }

    int getOwnerIndex(long keyHash) {
        return ownerIndexes[getSlot(keyHash)];
    }

    int getSuccessorIndex(long keyHash) {
        return successorIndexes[getSlot(keyHash)];
    }

    /** Returns a worker of the level before that of {@code workerIndex}, which is not the first of {@code workers}. */
    private static int chooseCopyParent(List<Integer> workers, long[] hashes, int workerIndex) {
        int levelStart = 0;
        int levelEnd = 1;
        while (workers.indexOf(workerIndex) > COPY_FAN_OUT * levelEnd) {
            levelStart = levelEnd;
            levelEnd = COPY_FAN_OUT * levelEnd + 1;
        }
        return rankByAffinity(workers.subList(levelStart, levelEnd), hashes, hashes[workerIndex])
                .getFirst();
    }

    private static int getSlot(long keyHash) {
        return (int) (keyHash >>> 27) & (SLOT_COUNT - 1);
    }

    /** Rendezvous hashing: adding or removing a worker does not change the order of the others. */
    private static List<Integer> rankByAffinity(List<Integer> workers, long[] hashes, long item) {
        return workers.stream()
                .sorted(Comparator.comparingLong(index -> Hashing.combine(hashes[index], item)))
                .toList();
    }
}
