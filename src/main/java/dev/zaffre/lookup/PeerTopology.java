package dev.zaffre.lookup;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The roles of the workers in lookups, which each worker derives from the ids of the members. Workers are ranked by a hash
 * of their id, so a change of membership moves few roles. A quarter own the keys. A worker takes the store's changes from a
 * coordinator, and else from workers in two racks, the first of which follow the store themselves. A worker's parents precede
 * it in every view, so workers with different views form no cycle. Immutable.
 */
public final class PeerTopology {
    public static final PeerTopology ALONE =
            new PeerTopology(List.of(""), List.of(new NodeAddress("localhost", 1)), List.of(), 0, 1, List.of());

    static final int SLOT_COUNT = 4096;

    /** Up to this count, no worker relays the changes of the first ones. */
    private static final int MAX_FLAT_WORKER_COUNT = 32;

    private static final int ROOT_COUNT = 2;
    private static final int COORDINATOR_PARENT_COUNT = 2;

    private static final int MIN_OWNER_COUNT = 8;
    private static final int WORKERS_PER_OWNER = 4;
    private static final int NO_OWNER = -1;

    /** A parent sends its whole cache to each child, and each costs it as much as receiving the cache. */
    private static final int COPY_FAN_OUT = 2;

    /** The root of the copies and its substitutes. */
    private static final int MAX_COPY_ROOT_COUNT = 16;

    private final List<Optional<NodeAddress>> parents = new ArrayList<>();
    private final List<NodeAddress> owners;
    private final List<NodeAddress> copyAncestors = new ArrayList<>();

    /** Empty unless the workers are in several racks. */
    private final Map<NodeAddress, String> racksByAddress = new HashMap<>();

    private final int workerCount;
    private final int ownIndex;
    private final long fingerprint;

    /** For each slot, the index of its owner and of the one that would own it otherwise. */
    private final int[] ownerIndexes = new int[SLOT_COUNT];

    private final int[] successorIndexes = new int[SLOT_COUNT];

    /** {@code racks} is empty if they are unknown. */
    PeerTopology(
            List<String> workerIds,
            List<NodeAddress> addresses,
            List<String> racks,
            int workerIndex,
            int maxOwnerCount,
            List<NodeAddress> coordinators) {
        long[] hashes = workerIds.stream().mapToLong(PeerTopology::computeRank).toArray();
        List<Integer> ranking = IntStream.range(0, hashes.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> hashes[index]))
                .toList();
        int rank = ranking.indexOf(workerIndex);
        if (Set.copyOf(racks).size() > 1) {
            IntStream.range(0, racks.size())
                    .filter(index -> !racks.get(index).isEmpty())
                    .forEach(index -> racksByAddress.put(addresses.get(index), racks.get(index)));
        }
        coordinators.stream()
                .sorted(Comparator.comparingLong(
                        address -> Hashing.combine(Hashing.hashText(address.toString()), hashes[workerIndex])))
                .limit(COORDINATOR_PARENT_COUNT)
                .forEach(address -> parents.add(Optional.of(address)));
        addWorkerParents(ranking, hashes, workerIndex, addresses);
        int firstOwnerRank = getFirstOwnerRank(hashes.length);
        int ownerCount = Math.min(
                Math.min(maxOwnerCount, hashes.length), Math.max(MIN_OWNER_COUNT, hashes.length / WORKERS_PER_OWNER));
        List<Integer> ownerWorkers = ranking.subList(firstOwnerRank, firstOwnerRank + ownerCount);
        owners = ownerWorkers.stream().map(addresses::get).toList();
        ownIndex = ownerWorkers.indexOf(workerIndex);
        workerCount = hashes.length;
        // The tree of copies starts at the other end of the ranking, so that its inner workers have no other role.
        for (int node = workerCount - 1 - rank; node > 0; ) {
            node = (node - 1) / COPY_FAN_OUT;
            copyAncestors.add(addresses.get(ranking.reversed().get(node)));
        }
        // Without the root, the first worker of the tree that is not lost takes its place.
        for (int node = 1; node < Math.min(workerCount - 1 - rank, MAX_COPY_ROOT_COUNT); node++) {
            NodeAddress substitute = addresses.get(ranking.reversed().get(node));
            if (!copyAncestors.contains(substitute)) {
                copyAncestors.add(substitute);
            }
        }
        long[] ownerHashes =
                ownerWorkers.stream().mapToLong(index -> hashes[index]).toArray();
        fingerprint = Arrays.stream(ownerHashes).reduce(0, Hashing::combine);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            ownerIndexes[slot] = findOwner(ownerHashes, slot, NO_OWNER);
            successorIndexes[slot] = findOwner(ownerHashes, slot, ownerIndexes[slot]);
        }
    }

    /** Workers with a lower result are the parents of those with a higher one. */
    public static long computeRank(String workerId) {
        return Hashing.hashText(workerId);
    }

    /** Returns whom this worker asks for changes, in order of preference. An empty address stands for the store. */
    List<Optional<NodeAddress>> listParents() {
        return parents;
    }

    /** Returns the path from this worker's parent to the root of the tree along which caches are copied, and then the root's substitutes. */
    List<NodeAddress> listCopyAncestors() {
        return copyAncestors;
    }

    /** Returns whether the workers at two addresses are known to share one of several racks, or are the same. */
    boolean hasSameRack(NodeAddress first, NodeAddress second) {
        return first.equals(second)
                || (racksByAddress.containsKey(first)
                        && racksByAddress.get(first).equals(racksByAddress.get(second)));
    }

    /** Returns whether every worker may be an owner. */
    boolean isSmall() {
        return workerCount <= MIN_OWNER_COUNT;
    }

    int getWorkerCount() {
        return workerCount;
    }

    List<NodeAddress> listOwners() {
        return owners;
    }

    /** Returns this worker's index in {@link #listOwners}, or -1 if it owns no keys. */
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

    /** These serve while the coordinators are lost or cannot reach the store. */
    private void addWorkerParents(List<Integer> ranking, long[] hashes, int workerIndex, List<NodeAddress> addresses) {
        int rank = ranking.indexOf(workerIndex);
        int relayEnd = hashes.length <= MAX_FLAT_WORKER_COUNT ? hashes.length : getFirstOwnerRank(hashes.length);
        List<Integer> candidates = rank < relayEnd
                ? ranking.subList(0, rank + 1)
                : rankByAffinity(ranking.subList(ROOT_COUNT, relayEnd), hashes, hashes[workerIndex]);
        NodeAddress first = addresses.get(candidates.getFirst());
        int secondIndex = candidates.stream()
                .filter(index -> !hasSameRack(first, addresses.get(index)))
                .findFirst()
                .orElse(candidates.get(Math.min(1, candidates.size() - 1)));
        // A worker that would be its own parent follows the store.
        Stream.of(candidates.getFirst(), secondIndex)
                .distinct()
                .forEach(index ->
                        parents.add(index == workerIndex ? Optional.empty() : Optional.of(addresses.get(index))));
    }

    /** In a large cluster, the workers that relay barriers precede the owners. */
    private static int getFirstOwnerRank(int workerCount) {
        return workerCount <= MAX_FLAT_WORKER_COUNT ? 0 : ROOT_COUNT + (int) Math.sqrt(workerCount);
    }

    /** Returns the first of {@link #rankByAffinity} other than {@code excludedIndex}, or 0 if there is none. */
    private static int findOwner(long[] ownerHashes, int slot, int excludedIndex) {
        int ownerIndex = 0;
        long minAffinity = Long.MAX_VALUE;
        for (int index = 0; index < ownerHashes.length; index++) {
            long affinity = Hashing.combine(ownerHashes[index], slot);
            if (index != excludedIndex && affinity < minAffinity) {
                minAffinity = affinity;
                ownerIndex = index;
            }
        }
        return ownerIndex;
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
