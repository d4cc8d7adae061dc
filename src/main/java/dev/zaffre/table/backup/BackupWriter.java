package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.FileBatch;
import dev.zaffre.table.backup.BackupMessages.Summary;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Writes one backup of pinned tables. It reads every object that it shares with earlier ones, and replaces the damaged ones. Its methods block. */
final class BackupWriter implements FileTransfers.Plan<Empty> {
    static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final CoordinatorCatalog catalog;
    private final ReplicaLocations locations;
    private final BackupRepository repository;
    private final TableSet tables;
    private final Instant startTime;
    private final Map<Long, AssignedFile> remainingFilesById = new ConcurrentHashMap<>();

    BackupWriter(
            CoordinatorCatalog catalog,
            ReplicaLocations locations,
            BackupRepository repository,
            TableSet tables,
            Instant startTime) {
        this.catalog = catalog;
        this.locations = locations;
        this.repository = repository;
        this.tables = tables;
        this.startTime = startTime;
    }

    BackupResult writeBackup(BackupRequest request, BackupOrigin origin, RepositoryLock lock, Connection client)
            throws IOException {
        Map<String, String> valuesByKey = CatalogContent.encodeEntries(tables.getState());
        Set<String> blobIds = new TreeSet<>(tables.getState().listEntryBlobIds(valuesByKey.keySet()));
        Map<Long, AssignedFile> filesById = new HashMap<>();
        int tableCount = 0;
        for (String name : tables.getState().getEntries(EntryKind.TABLE).keySet()) {
            if (valuesByKey.containsKey(EntryKind.TABLE.createKey(name))) {
                TableVersion table = getTable(name);
                blobIds.addAll(table.listBlobIds());
                CatalogContent.listFiles(table.getIndex()).forEach(file -> filesById.put(file.fileId(), file));
                tableCount++;
            }
        }
        List<AssignedFile> files = List.copyOf(filesById.values());
        Function<List<Long>, FileBatch> createBatch =
                fileIds -> new FileBatch(request.location(), lock.getName(), fileIds, request.bytesPerSecond());
        int damagedBlobCount = writeBlobs(blobIds);
        repository.findMissingFiles(files).forEach(file -> remainingFilesById.put(file.fileId(), file));
        FileVerification verification = new FileVerification(
                locations,
                Maps.filterKeys(filesById, id -> !remainingFilesById.containsKey(id))
                        .values());
        new FileTransfers<>(locations, client, BackupMessages.VERIFY_FILES, createBatch).copyFiles(verification);
        remainingFilesById.putAll(Maps.filterKeys(filesById, verification.getDamagedIds()::contains));
        List<AssignedFile> copiedFiles = List.copyOf(remainingFilesById.values());
        new FileTransfers<>(locations, client, BackupMessages.UPLOAD_FILES, createBatch).copyFiles(this);

        Summary summary = new Summary(
                chooseName(),
                requireNonNullElse(catalog.getNode().findClusterId(), 0L),
                tableCount,
                files.size(),
                FileTransfers.countBytes(files));
        int clusterVersion = ClusterUpgrade.readVersion(tables.getState());
        BackupRoot root = new BackupRoot(
                summary, clusterVersion, valuesByKey, List.copyOf(blobIds), List.copyOf(filesById.keySet()), origin);
        lock.requireHeld();
        try {
            repository.writeRoot(root);
        } catch (ZaffreException e) {
            lock.keepUntilExpiry();
            throw e;
        }
        int damagedCount = damagedBlobCount + verification.getDamagedIds().size();
        return new BackupResult(
                summary,
                copiedFiles.size(),
                FileTransfers.countBytes(copiedFiles),
                List.of(),
                damagedCount == 0
                        ? List.of()
                        : List.of("Replaced %d damaged objects of %s".formatted(damagedCount, repository.location())));
    }

    @Override
    public Map<String, List<AssignedFile>> assignFiles(Multiset<String> failedWorkerIds) {
        Map<String, List<AssignedFile>> filesByWorkerId = FileTransfers.spreadFiles(
                remainingFilesById.values(), file -> locations.getHolders(file.fileId()), failedWorkerIds, locations);
        if (filesByWorkerId.isEmpty() && !remainingFilesById.isEmpty()) {
            AssignedFile file = remainingFilesById.values().iterator().next();
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "No backup was written: no live worker has a copy of %d files, such as %s of %s"
                            .formatted(
                                    remainingFilesById.size(),
                                    requireNonNull(tables.findEntry(file.fileId()))
                                            .name(),
                                    file.workerIds()));
        }
        return filesByWorkerId;
    }

    @Override
    public void recordCopies(String workerId, List<AssignedFile> files, Empty response) {
        files.forEach(file -> remainingFilesById.remove(file.fileId()));
    }

    private TableVersion getTable(String name) {
        TableVersion table = tables.findTable(name).orElseThrow();
        if (tables.getUnloadedNames().contains(name)) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "No backup was written. " + table.getManifest().schema().failure());
        }
        if (table.isOutdated()) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The manifest of table " + name + " is still being migrated; repeat the command");
        }
        return table;
    }

    /** The scheduled backups of two clusters may start in the same millisecond. */
    private String chooseName() {
        Instant time = startTime;
        while (repository.hasRoot(NAME_FORMAT.format(time))) {
            time = time.plusMillis(1);
        }
        return NAME_FORMAT.format(time);
    }

    /** Returns the number of damaged blobs that it has replaced. */
    private int writeBlobs(Set<String> blobIds) throws IOException {
        Set<String> storedIds = repository.listBlobIds();
        AtomicInteger damagedCount = new AtomicInteger();
        ParallelTasks.runAll(blobIds, ParallelTasks.SMALL_OBJECT_THREAD_COUNT, blobId -> {
            if (storedIds.contains(blobId)) {
                if (repository.isBlobIntact(blobId)) {
                    return;
                }
                damagedCount.incrementAndGet();
            }
            repository.writeBlob(blobId, catalog.fetchBlob(blobId));
        });
        return damagedCount.get();
    }
}
