package dev.zaffre.table.backup;

import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages.FileIds;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.AssignedFile;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the damaged files among those that a location has already. Any worker can read one, so it needs no live copy. */
final class FileVerification implements FileTransfers.Plan<FileIds> {
    private final ReplicaLocations locations;
    private final Map<Long, AssignedFile> remainingFilesById = new ConcurrentHashMap<>();
    private final Set<Long> damagedIds = ConcurrentHashMap.newKeySet();

    FileVerification(ReplicaLocations locations, Collection<AssignedFile> files) {
        this.locations = locations;
        files.forEach(file -> remainingFilesById.put(file.fileId(), file));
    }

    Set<Long> getDamagedIds() {
        return damagedIds;
    }

    @Override
    public Map<String, List<AssignedFile>> assignFiles(Multiset<String> failedWorkerIds) {
        List<String> workerIds =
                locations.listWorkers().stream().map(Worker::id).toList();
        if (workerIds.isEmpty() && !remainingFilesById.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "No backup was written: no worker is connected to verify the location's files");
        }
        return FileTransfers.spreadFiles(remainingFilesById.values(), _ -> workerIds, failedWorkerIds, locations);
    }

    @Override
    public void recordCopies(String workerId, List<AssignedFile> files, FileIds response) {
        damagedIds.addAll(response.fileIds());
        files.forEach(file -> remainingFilesById.remove(file.fileId()));
    }
}
