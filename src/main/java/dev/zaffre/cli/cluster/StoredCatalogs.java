package dev.zaffre.cli.cluster;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.StoredGroup;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.LegacyCatalog;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the directories of a stopped local cluster say about its catalog. They only decide which nodes may start. */
final class StoredCatalogs {
    private final Map<String, StoredGroup> groupsByNodeId = new TreeMap<>();
    private final Map<String, LegacyCatalog> legacyCatalogsByNodeId = new TreeMap<>();
    private final TreeMap<Path, Long> clusterIdsByDirectory = new TreeMap<>();

    /** Throws if the directories are of different clusters. */
    StoredCatalogs(Map<String, Path> directoriesByNodeId) {
        directoriesByNodeId.forEach(this::readCatalog);
        Map.Entry<Path, Long> first = clusterIdsByDirectory.firstEntry();
        clusterIdsByDirectory.forEach(
                (directory, id) -> CatalogFile.requireSameCluster(first.getKey(), first.getValue(), directory, id));
    }

    boolean isEmpty() {
        return groupsByNodeId.isEmpty() && legacyCatalogsByNodeId.isEmpty();
    }

    Set<String> listDrainedWorkerIds() {
        Map<String, String> entries = findNewestGroup()
                .map(stored -> stored.computeLastVersion().entries())
                .or(() -> legacyCatalogsByNodeId.values().stream()
                        .max(Comparator.comparingLong(LegacyCatalog::generation))
                        .map(catalog -> catalog.getState().createEntries()))
                .orElse(Map.of());
        return CatalogState.EMPTY.applyValues(entries).drainedWorkerIds();
    }

    /** Throws if a majority of the voters has no log here, because that majority may have confirmed a change. */
    void requireVoterLogs() {
        findNewestGroup().map(StoredGroup::group).ifPresent(group -> {
            List<String> missingIds =
                    group.listVoterIds().stream().filter(this::hasLostLog).toList();
            if (!group.intersectsEveryQuorum(group.voters().size() - missingIds.size())) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        ("Cannot read the catalog of %s, a majority of the voters %s, so confirmed changes may be missing."
                                        + " Restore their directories, or start the other nodes with 'zaffre cluster restart-node'"
                                        + " and run 'zaffre cluster recover'.")
                                .formatted(missingIds, group.listVoterIds()));
            }
        });
    }

    private void readCatalog(String nodeId, Path nodeDirectory) {
        StorageDirectory directory = new StorageDirectory(nodeDirectory);
        CatalogFile file = new CatalogFile(directory);
        StoredGroup stored = file.readGroup();
        LegacyCatalog legacy = file.readLegacyCatalog();
        if (stored != null) {
            groupsByNodeId.put(nodeId, stored);
            if (!stored.group().id().isProvisional()) {
                clusterIdsByDirectory.put(
                        directory.getRoot(), stored.group().id().clusterId());
            }
        } else if (legacy != null) {
            legacyCatalogsByNodeId.put(nodeId, legacy);
            clusterIdsByDirectory.put(directory.getRoot(), legacy.clusterId());
        }
    }

    private Optional<StoredGroup> findNewestGroup() {
        return groupsByNodeId.values().stream()
                .filter(stored -> stored.group().hasEntries())
                .max(StoredGroup.RECENCY);
    }

    private boolean hasLostLog(String voterId) {
        StoredGroup stored = groupsByNodeId.get(voterId);
        return stored == null ? !legacyCatalogsByNodeId.containsKey(voterId) : stored.log() == null;
    }
}
