package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages.BackupRequest;
import dev.zaffre.table.backup.BackupMessages.BackupResult;
import dev.zaffre.table.backup.BackupMessages.FileBatch;
import dev.zaffre.table.backup.BackupMessages.Summary;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.TableSet;
import dev.zaffre.table.metadata.TableVersion;
import dev.zaffre.table.migration.ClusterUpgrade;
import dev.zaffre.table.placement.ReplicaLocations;
import dev.zaffre.table.transaction.CoordinatorCatalog;
import dev.zaffre.table.transaction.EntryKind;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Writes one backup of pinned tables. Its methods block. */
final class BackupWriter implements FileTransfers.Plan {
    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final CoordinatorCatalog catalog;
    private final ReplicaLocations locations;
    private final BackupRepository repository;
    private final TableSet tables;
    private final InstantSource clock;
    private final Map<Long, AssignedFile> remainingFilesById = new ConcurrentHashMap<>();

    BackupWriter(
            CoordinatorCatalog catalog,
            ReplicaLocations locations,
            BackupRepository repository,
            TableSet tables,
            InstantSource clock) {
        this.catalog = catalog;
        this.locations = locations;
        this.repository = repository;
        this.tables = tables;
        this.clock = clock;
    }

    BackupResult writeBackup(BackupRequest request, Connection client) throws IOException {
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
        Summary summary = new Summary(
                NAME_FORMAT.format(clock.instant()),
                requireNonNullElse(catalog.getNode().findClusterId(), 0L),
                tableCount,
                files.size(),
                FileTransfers.countBytes(files));
        repository.initializeRepository();
        try (RepositoryLock lock = RepositoryLock.acquireLock(repository, RepositoryLock.Kind.BACKUP, clock)) {
            writeBlobs(blobIds);
            List<AssignedFile> missingFiles = repository.findMissingFiles(files);
            missingFiles.forEach(file -> remainingFilesById.put(file.fileId(), file));
            new FileTransfers(
                            locations,
                            client,
                            BackupMessages.UPLOAD_FILES,
                            fileIds -> new FileBatch(
                                    request.location(), lock.getName(), fileIds, request.bytesPerSecond()))
                    .copyFiles(this);
            lock.requireHeld();
            repository.writeRoot(new BackupRoot(
                    summary,
                    ClusterUpgrade.readVersion(tables.getState()),
                    valuesByKey,
                    List.copyOf(blobIds),
                    List.copyOf(filesById.keySet())));
            return new BackupResult(
                    summary, missingFiles.size(), FileTransfers.countBytes(missingFiles), List.of(), List.of());
        }
    }

    /** Gives each file to that of its holders which has failed least, and then has the fewest bytes. */
    @Override
    public Map<String, List<AssignedFile>> assignFiles(Multiset<String> failedWorkerIds) {
        Map<String, Long> byteCounts = new HashMap<>();
        Map<String, List<AssignedFile>> filesByWorkerId = new HashMap<>();
        Set<String> unresponsiveIds = locations.listUnresponsiveWorkerIds();
        Comparator<String> order = Comparator.<String, Boolean>comparing(unresponsiveIds::contains)
                .thenComparingInt(failedWorkerIds::count)
                .thenComparingLong(id -> byteCounts.getOrDefault(id, 0L));
        for (AssignedFile file : remainingFilesById.values()) {
            locations.getHolders(file.fileId()).stream().min(order).ifPresent(workerId -> {
                byteCounts.merge(workerId, file.size(), Long::sum);
                filesByWorkerId
                        .computeIfAbsent(workerId, _ -> new ArrayList<>())
                        .add(file);
            });
        }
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
    public void recordCopies(String workerId, List<AssignedFile> files) {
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

    private void writeBlobs(Set<String> blobIds) throws IOException {
        Map<String, Long> storedSizes = repository.listBlobSizes();
        ParallelTasks.runAll(blobIds, ParallelTasks.SMALL_OBJECT_THREAD_COUNT, blobId -> {
            byte[] bytes = catalog.fetchBlob(blobId);
            if (storedSizes.getOrDefault(blobId, -1L) != bytes.length) {
                repository.writeBlob(blobId, bytes);
            }
        });
    }
}
