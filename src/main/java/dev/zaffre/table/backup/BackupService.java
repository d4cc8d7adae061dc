package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.HistoryPosition;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.table.backup.BackupMessages.BackupList;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.RestoreRequest;
import dev.zaffre.table.backup.BackupMessages.RestoreResult;
import dev.zaffre.table.backup.BackupMessages.Summary;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CopyMarker;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.table.write.LoadReport;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code cluster backup} and {@code cluster restore} on a coordinator. Its methods block. Thread-safe. */
public record BackupService(
        NodeOptions options, CoordinatorCatalog catalog, TablePins pins, ReplicaLocations locations) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);

    public void registerHandlers(BlockingHandlers handlers) {
        handlers.register(BackupMessages.CREATE_BACKUP, this::createBackup);
        handlers.register(BackupMessages.RESTORE_BACKUP, this::restoreBackup);
        handlers.register(BackupMessages.LIST_BACKUPS, (_, request) -> {
            try (ObjectStores store = new ObjectStores(options.configuration())) {
                List<Summary> backups = new ArrayList<>();
                List<String> warnings =
                        openRepository(store, request.location()).visitRoots(root -> backups.add(root.summary()));
                return new BackupList(backups, warnings);
            }
        });
    }

    private BackupResult createBackup(Connection client, BackupRequest request) throws IOException {
        try (ObjectStores store = new ObjectStores(options.configuration())) {
            BackupRepository repository = new BackupRepository(store, request.location());
            catalog.awaitLease();
            BackupOrigin origin = new BackupOrigin(
                    catalog.getHistoryPosition(),
                    new CopyMarker(new StorageDirectory(options.directory())).readCopyMillis(),
                    HistoryPosition.listAncestors(
                            requireNonNull(catalog.getNode().findGroup())));
            BackupResult result;
            try (TableSnapshot snapshot = pins.pinWithBlobs()) {
                BackupWriter writer =
                        new BackupWriter(catalog, locations, repository, snapshot.getTables(), Instant.now());
                repository.initializeRepository();
                try (RepositoryLock lock = awaitLock(repository, client)) {
                    result = writer.writeBackup(request, origin, lock, client);
                }
            }
            BackupRetention retention = new BackupRetention(repository, result.backup());
            if (request.keptCount() > 0) {
                VoterGroup group = requireNonNull(catalog.getNode().findGroup());
                retention.deleteOldBackups(request.keptCount(), origin, group);
            }
            return new BackupResult(
                    result.backup(),
                    result.copiedFileCount(),
                    result.copiedByteCount(),
                    retention.getDeletedNames(),
                    Stream.concat(result.warnings().stream(), retention.getWarnings().stream())
                            .toList());
        }
    }

    private RestoreResult restoreBackup(Connection client, RestoreRequest request) throws IOException {
        try (ObjectStores store = new ObjectStores(options.configuration())) {
            BackupRepository repository = openRepository(store, request.location());
            try (RepositoryLock _ = awaitLockIfWritable(repository, client);
                    CatalogChange change = catalog.beginChange()) {
                change.setClient(client);
                return new BackupRestorer(
                                locations,
                                new WorkerCalls(locations),
                                repository,
                                change,
                                requireNonNullElse(catalog.getNode().findClusterId(), 0L))
                        .restoreBackup(request, client);
            }
        }
    }

    private BackupRepository openRepository(ObjectStores store, String location) {
        BackupRepository repository = new BackupRepository(store, location);
        repository.requireVisible(catalog.getNode().getSelf().id(), null);
        return repository;
    }

    /** Returns once no deletion runs, and keeps later ones from starting. */
    private static RepositoryLock awaitLock(BackupRepository repository, Connection client) {
        AtomicBoolean isReported = new AtomicBoolean();
        return RepositoryLock.acquireLock(repository, RepositoryLock.Kind.BACKUP, InstantSource.system(), reason -> {
            FileTransfers.requireClient(client);
            if (!isReported.getAndSet(true)) {
                new LoadReport(List.of("Waiting for a deletion of old backups. " + reason)).sendTo(client);
            }
        });
    }

    /** A restore also works with read-only access. It then fails, and changes nothing, if its backup is deleted meanwhile. */
    private static @Nullable RepositoryLock awaitLockIfWritable(BackupRepository repository, Connection client) {
        try {
            return awaitLock(repository, client);
        } catch (ZaffreException e) {
            FileTransfers.requireClient(client);
            LOGGER.info("Restoring without a lock: {}", e.getMessage());
            return null;
        }
    }
}
