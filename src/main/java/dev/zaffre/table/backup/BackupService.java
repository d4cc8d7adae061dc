package dev.zaffre.table.backup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.table.backup.BackupMessages.BackupList;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreResult;
import dev.zaffre.table.backup.BackupMessages.Summary;
import dev.zaffre.table.metadata.TablePins;
import dev.zaffre.table.metadata.TableSnapshot;
import dev.zaffre.table.placement.ReplicaLocations;
import dev.zaffre.table.transaction.CatalogChange;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.write.WorkerCalls;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;

/** Serves {@code cluster backup} and {@code cluster restore} on a coordinator. Its methods block. Thread-safe. */
public record BackupService(
        Configuration configuration, CoordinatorCatalog catalog, TablePins pins, ReplicaLocations locations) {
    public void registerHandlers(BlockingHandlers handlers) {
        handlers.register(BackupMessages.CREATE_BACKUP, this::createBackup);
        handlers.register(BackupMessages.RESTORE_BACKUP, this::restoreBackup);
        handlers.register(BackupMessages.LIST_BACKUPS, (_, request) -> {
            try (ObjectStores store = new ObjectStores(configuration)) {
                return new BackupList(listSummaries(openRepository(store, request.location())));
            }
        });
    }

    private BackupResult createBackup(Connection client, BackupRequest request) throws IOException {
        try (ObjectStores store = new ObjectStores(configuration)) {
            BackupRepository repository = new BackupRepository(store, request.location());
            BackupResult result;
            catalog.awaitLease();
            try (TableSnapshot snapshot = new TableSnapshot(pins, null)) {
                result = new BackupWriter(catalog, locations, repository, snapshot.getTables(), InstantSource.system())
                        .writeBackup(request, client);
            }
            List<String> deletedNames = new ArrayList<>();
            List<String> warnings = new ArrayList<>();
            try {
                if (request.keptCount() > 0) {
                    deleteOldBackups(repository, result.backup(), request.keptCount(), deletedNames);
                }
            } catch (ZaffreException e) {
                warnings.add("The old backups are not all deleted. " + e.getMessage());
            }
            return new BackupResult(
                    result.backup(), result.copiedFileCount(), result.copiedByteCount(), deletedNames, warnings);
        }
    }

    private RestoreResult restoreBackup(Connection client, RestoreRequest request) throws IOException {
        try (ObjectStores store = new ObjectStores(configuration);
                CatalogChange change = catalog.beginChange()) {
            change.setClient(client);
            return new BackupRestorer(
                            locations, new WorkerCalls(locations), openRepository(store, request.location()), change)
                    .restoreBackup(request, client);
        }
    }

    private BackupRepository openRepository(ObjectStores store, String location) {
        BackupRepository repository = new BackupRepository(store, location);
        repository.requireVisible(catalog.getNode().getSelf().id(), null);
        return repository;
    }

    private static List<Summary> listSummaries(BackupRepository repository) {
        return repository.listBackupNames().stream()
                .map(name -> repository.readRoot(name).summary())
                .toList();
    }

    /** The backups of other clusters stay, so that a scheduled backup of an empty replacement cannot displace them. */
    private static void deleteOldBackups(
            BackupRepository repository, Summary latest, int keptCount, List<String> deletedNames) throws IOException {
        try (RepositoryLock lock =
                RepositoryLock.acquireLock(repository, RepositoryLock.Kind.DELETION, InstantSource.system())) {
            List<Summary> earlier = listSummaries(repository).stream()
                    .filter(backup -> backup.clusterId() == latest.clusterId()
                            && backup.name().compareTo(latest.name()) < 0)
                    .toList();
            for (Summary backup : earlier.subList(0, Math.max(0, earlier.size() + 1 - keptCount))) {
                repository.deleteRoot(backup.name());
                deletedNames.add(backup.name());
            }
            ParallelTasks.runAll(repository.listUnreferencedPaths(), ParallelTasks.SMALL_OBJECT_THREAD_COUNT, path -> {
                lock.requireHeld();
                repository.store().deleteObject(repository.resolvePath(path));
            });
        }
    }
}
