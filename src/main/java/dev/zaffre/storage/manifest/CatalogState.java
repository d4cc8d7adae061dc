package dev.zaffre.storage.manifest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * The current version of every table. Every node stores it, and replaces it by its cluster's state of a higher
 * generation. A coordinator stores all {@link ManifestStripes} with it, and a worker one stripe of each manifest.
 *
 * @param clusterId drawn for the first catalog and kept by its successors; 0 if that was in format 1 or 2
 * @param workerIds the workers at the time of the change; at least half of them stored a confirmed change
 * @param drainedWorkerIds workers that get no files, and no work from the queries that see this state
 * @param manifestIds by table name, the {@link ContentHash} of the encoded manifest
 * @param stripeIds by manifest id, the hashes of its stripes; a manifest that is absent here is its own only stripe
 * @param imports by table name, what the last local import read; it leaves a table alone until that changes
 */
public record CatalogState(
        long clusterId,
        long generation,
        List<String> workerIds,
        Set<String> drainedWorkerIds,
        Map<String, String> manifestIds,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> stripeIds,
        Map<String, Import> imports) {
    public static final CatalogState EMPTY = new CatalogState(0, 0, List.of(), Set.of(), Map.of(), Map.of(), Map.of());

    public CatalogState {
        workerIds = List.copyOf(workerIds);
        drainedWorkerIds = Set.copyOf(drainedWorkerIds);
        manifestIds = Map.copyOf(manifestIds);
        stripeIds = Map.copyOf(stripeIds);
        imports = Map.copyOf(imports);
    }

    /** A hash of the names, sizes and modification times of the source files, and the manifest made of them. */
    public record Import(String sourceFingerprint, String manifestId) {}

    /** Returns the cluster id of a successor. */
    public long chooseNextClusterId() {
        return generation == 0 ? UUID.randomUUID().getLeastSignificantBits() : clusterId;
    }

    /**
     * Throws if the catalog on {@code otherNode} is of another cluster. Nodes with empty disks can found a cluster while
     * those with the tables are down, and then neither catalog may replace the other.
     */
    public void requireSameCluster(String node, String otherNode, long otherClusterId, long otherGeneration) {
        if (generation > 0 && otherGeneration > 0 && clusterId != otherClusterId) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "%s has the tables of cluster %016x, but %s has those of cluster %016x."
                                    .formatted(otherNode, otherClusterId, node, clusterId)
                            + " Stop the nodes of the cluster to discard, and delete their tables/ directories.");
        }
    }

    /** Returns the spelling of an existing table's name, if any, because SQL ignores the case of names. */
    public Optional<String> findTableName(String name) {
        return manifestIds.containsKey(name)
                ? Optional.of(name)
                : manifestIds.keySet().stream().filter(name::equalsIgnoreCase).findFirst();
    }

    /** Returns the stripes of one manifest, in order. */
    public List<String> listStripeIds(String manifestId) {
        return stripeIds.getOrDefault(manifestId, List.of(manifestId));
    }

    /** Returns the stripes of every manifest. */
    public List<String> listAllStripeIds() {
        return manifestIds.values().stream()
                .flatMap(manifestId -> listStripeIds(manifestId).stream())
                .toList();
    }

    /** Returns the stripes that one worker stores. */
    public List<String> listAssignedStripeIds(String workerId) {
        return selectStripes(workerIds.indexOf(workerId));
    }

    /** Returns {@link #listAssignedStripeIds} for each of {@code ids}, in linear time. */
    public Map<String, List<String>> assignStripes(Collection<String> ids) {
        Map<String, Integer> indexes = new HashMap<>();
        workerIds.forEach(workerId -> indexes.put(workerId, indexes.size()));
        Map<String, List<String>> stripesByWorkerId = new LinkedHashMap<>();
        ids.forEach(workerId -> stripesByWorkerId.put(workerId, selectStripes(indexes.getOrDefault(workerId, -1))));
        return stripesByWorkerId;
    }

    /** Returns, by stripe id, those of {@code ids} that store the stripe, in their order. */
    public Map<String, List<String>> groupByStripe(Collection<String> ids) {
        Map<String, List<String>> holdersByStripeId = new HashMap<>();
        assignStripes(ids)
                .forEach((workerId, stripes) -> stripes.forEach(stripeId -> holdersByStripeId
                        .computeIfAbsent(stripeId, _ -> new ArrayList<>())
                        .add(workerId)));
        return holdersByStripeId;
    }

    /** A worker that is not among {@link #workerIds} has the index -1. */
    private List<String> selectStripes(int workerIndex) {
        return manifestIds.values().stream()
                .map(this::listStripeIds)
                .map(stripes -> stripes.get(Math.floorMod(workerIndex, stripes.size())))
                .toList();
    }
}
