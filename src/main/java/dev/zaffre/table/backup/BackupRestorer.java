package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages.FileBatch;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreResult;
import dev.zaffre.table.catalog.AddedColumns;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.ViewMigration;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Restores one backup in one change of the catalog. Its methods block. */
final class BackupRestorer {
    private static final int MAX_LISTED_NAME_COUNT = 5;
    private static final int ENTRIES_PER_BATCH = 64;

    private final ReplicaLocations locations;
    private final WorkerCalls workerCalls;
    private final BackupRepository repository;
    private final CatalogChange change;
    private final long clusterId;
    private final Map<String, byte[]> blobsById = new ConcurrentHashMap<>();
    private final List<String> warnings = new ArrayList<>();

    BackupRestorer(
            ReplicaLocations locations,
            WorkerCalls workerCalls,
            BackupRepository repository,
            CatalogChange change,
            long clusterId) {
        this.locations = locations;
        this.workerCalls = workerCalls;
        this.repository = repository;
        this.change = change;
        this.clusterId = clusterId;
    }

    RestoreResult restoreBackup(RestoreRequest request, Connection client) throws IOException {
        BackupRoot root = selectBackup(request);
        requireEmptyCluster(root, change.readLatestTables().getState());
        CatalogState content = readContent(root);
        List<Worker> workers = listEligibleWorkers();
        RestorePlacement placement = placeTables(loadTables(content), workers, request.replicaCount());
        List<AssignedFile> missingFiles = repository.findMissingFiles(placement.listFiles());
        if (!missingFiles.isEmpty()) {
            throw repository.createDamageError(
                    BackupRepository.getDataPath(missingFiles.getFirst().fileId()),
                    "it or its index is missing or truncated, as are " + (missingFiles.size() - 1) + " more files");
        }
        FileTransfers<Empty> transfers = new FileTransfers<>(
                locations,
                client,
                BackupMessages.DOWNLOAD_FILES,
                fileIds -> new FileBatch(request.location(), null, fileIds, 0));
        CatalogUpdate update;
        do {
            // A drain during the copying makes the commit conflict, and the next round replaces that worker.
            CatalogState base = change.readLatestTables().getState();
            requireEmptyCluster(root, base);
            transfers.copyFiles(placement);
            update = createUpdate(
                    base,
                    content,
                    placement.createManifests(base.workerIds()).stream()
                            .map(table -> root.clusterVersion() < ClusterVersions.SECOND
                                    ? AddedColumns.declareTypes(table)
                                    : table)
                            .toList());
        } while (!change.commitUpdate(update));
        return new RestoreResult(root.summary(), workers.size(), warnings);
    }

    /** Keeps the blobs of the manifests, but not those of the entries, which together may be as large as the catalog. */
    private CatalogState readContent(BackupRoot root) throws IOException {
        CatalogState content = CatalogState.EMPTY.applyValues(root.valuesByKey());
        Set<String> remainingIds = new HashSet<>(root.blobIds());
        for (List<String> keys : Iterables.partition(content.getUnavailableKeys(), ENTRIES_PER_BATCH)) {
            List<String> blobIds = content.listEntryBlobIds(keys);
            Map<String, byte[]> blobs = readBlobs(blobIds);
            content = content.applyValues(Maps.toMap(keys, content::getText), id -> requireNonNull(blobs.get(id)));
            blobIds.forEach(remainingIds::remove);
        }
        blobsById.putAll(readBlobs(remainingIds));
        return content;
    }

    private Map<String, byte[]> readBlobs(Collection<String> blobIds) throws IOException {
        Map<String, byte[]> blobs = new ConcurrentHashMap<>();
        ParallelTasks.runAll(
                blobIds,
                ParallelTasks.SMALL_OBJECT_THREAD_COUNT,
                blobId -> blobs.put(blobId, repository.readBlob(blobId)));
        return blobs;
    }

    /** By default it skips the backups without a table or a view that this cluster has written while it waited for its restore. */
    private BackupRoot selectBackup(RestoreRequest request) {
        List<String> names = repository.listBackupNames();
        if (names.isEmpty() || (request.name() != null && !names.contains(request.name()))) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    names.isEmpty()
                            ? repository.location() + " has no complete backup"
                            : "%s has no backup %s. Its latest is %s"
                                    .formatted(repository.location(), request.name(), names.getLast()));
        }
        if (request.name() != null) {
            return repository.readRoot(request.name());
        }
        List<String> latestNames = repository.sortByCreationTime(names).reversed();
        return latestNames.stream()
                .map(repository::readRoot)
                .filter(root -> root.summary().clusterId() != clusterId
                        || root.summary().tableCount() > 0
                        || root.valuesByKey().keySet().stream()
                                .anyMatch(key -> key.startsWith(EntryKind.VIEW.createKey(""))))
                .findFirst()
                .orElseGet(() -> repository.readRoot(latestNames.getFirst()));
    }

    private static void requireEmptyCluster(BackupRoot root, CatalogState state) {
        if (root.clusterVersion() > ClusterUpgrade.readVersion(state)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The backup has the formats of cluster version %d, but this cluster has version %d. Upgrade and finalize it first"
                            .formatted(root.clusterVersion(), ClusterUpgrade.readVersion(state)));
        }
        Iterable<String> names = Iterables.concat(
                state.getEntries(EntryKind.TABLE).keySet(),
                state.getEntries(EntryKind.VIEW).keySet());
        if (!Iterables.isEmpty(names)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Nothing was restored, because the cluster has tables or views, such as %s. Drop them, or restore into a new cluster"
                            .formatted(Iterables.limit(names, MAX_LISTED_NAME_COUNT)));
        }
    }

    private List<Worker> listEligibleWorkers() {
        return workerCalls.listEligibleWorkers(
                change.readLatestTables().getState().drainedWorkerIds());
    }

    private TableSet loadTables(CatalogState content) throws IOException {
        TableSet tables = TableSet.EMPTY.advanceTo(content, this::getBlob, /* toleratesMissingBlobs= */ false);
        if (!tables.getUnloadedNames().isEmpty()) {
            String name = tables.getUnloadedNames().iterator().next();
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "Nothing was restored. "
                            + tables.findTable(name)
                                    .orElseThrow()
                                    .getManifest()
                                    .schema()
                                    .failure());
        }
        return tables;
    }

    private byte[] getBlob(String blobId) {
        return blobsById.computeIfAbsent(blobId, repository::readBlob);
    }

    private RestorePlacement placeTables(TableSet tables, List<Worker> workers, int requestedReplicaCount) {
        if (workers.size() < Math.max(1, requestedReplicaCount)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Cannot store %d replicas on %d connected workers"
                            .formatted(Math.max(1, requestedReplicaCount), workers.size()));
        }
        CopySets ring = ReplicaLocations.createRing(workers);
        // Absent workers count, so that a restart cannot lower the replica count of a table.
        Set<String> absentIds =
                new TreeSet<>(change.readLatestTables().getState().workerIds());
        WorkerCalls.getIds(workers).forEach(absentIds::remove);
        int workerCount = workers.size() + absentIds.size();
        if (requestedReplicaCount == 0 && !absentIds.isEmpty() && tables.getMaxReplicaCount() > workers.size()) {
            warnings.add("Some replicas are missing until the workers %s return and copy them".formatted(absentIds));
        }
        RestorePlacement placement = new RestorePlacement(locations, this::listEligibleWorkers);
        for (TableVersion table : tables.listTables()) {
            int replicaCount = requestedReplicaCount > 0
                    ? requestedReplicaCount
                    : table.getManifest().replicaCount();
            if (replicaCount > workerCount) {
                warnings.add("%s had %d replicas, and now has one on each of the %d workers"
                        .formatted(table.getManifest().schema().name(), replicaCount, workerCount));
            }
            placement.placeTable(table.getIndex(), Math.min(replicaCount, workerCount), ring);
        }
        return placement;
    }

    /** Returns the update that adds {@code content} to {@code base}, with {@code manifests} in place of its own. */
    private CatalogUpdate createUpdate(CatalogState base, CatalogState content, List<Manifest> manifests)
            throws IOException {
        CatalogUpdate move = new CatalogUpdate(content);
        for (Manifest manifest : manifests) {
            move.moveTable(manifest.schema().name(), manifest);
        }
        blobsById.putAll(move.getNewBlobs());
        TableSet movedTables = loadTables(move.applyTo(content));
        CatalogUpdate update = new CatalogUpdate(base);
        CatalogContent.putEntries(movedTables.getState(), update);
        ViewMigration.bindColumns(movedTables, update);
        content.getEntries(EntryKind.TABLE).keySet().forEach(name -> update.requireUnchanged(EntryKind.VIEW, name));
        content.getEntries(EntryKind.VIEW).keySet().forEach(name -> update.requireUnchanged(EntryKind.TABLE, name));
        for (TableVersion table : movedTables.listTables()) {
            table.listBlobIds().forEach(blobId -> update.getNewBlobs().put(blobId, getBlob(blobId)));
        }
        return update;
    }
}
