package dev.zaffre.storage.manifest;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The current version of every table. Every node stores it, and replaces it by its cluster's state of a higher
 * generation.
 *
 * @param clusterId drawn for the first catalog and kept by its successors; 0 if that was in format 1 or 2
 * @param workerIds the workers at the time of the change; at least half of them stored a confirmed change
 * @param drainedWorkerIds workers that get no files, and no work from the queries that see this state
 * @param blobIdsByTable by table name, the blobs of its manifest
 * @param imports by table name, what the last local import read; it leaves a table alone until that changes
 */
public record CatalogState(
        long clusterId,
        long generation,
        List<String> workerIds,
        Set<String> drainedWorkerIds,
        Map<String, List<String>> blobIdsByTable,
        Map<String, Import> imports) {
    public static final CatalogState EMPTY = new CatalogState(0, 0, List.of(), Set.of(), Map.of(), Map.of());

    public CatalogState {
        workerIds = List.copyOf(workerIds);
        drainedWorkerIds = Set.copyOf(drainedWorkerIds);
        blobIdsByTable = Map.copyOf(blobIdsByTable);
        imports = Map.copyOf(imports);
    }

    /** A hash of the names, sizes and modification times of the source files, and the manifest made of them. */
    public record Import(String sourceFingerprint, List<String> blobIds) {}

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
        return blobIdsByTable.containsKey(name)
                ? Optional.of(name)
                : blobIdsByTable.keySet().stream()
                        .filter(name::equalsIgnoreCase)
                        .findFirst();
    }

    /** Returns the blobs of every manifest. */
    public Set<String> listBlobIds() {
        return blobIdsByTable.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    }
}
