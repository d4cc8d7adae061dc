package dev.zaffre.table.replica;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The manifest blobs that workers have reported, as differences from those of the current tables. Thread-safe. */
public final class BlobLocations {
    /** A worker's {@code heldIds}, the current blobs that it lacks, and those that no current table has. */
    private record WorkerBlobs(Set<String> heldIds, Set<String> missingIds, Set<String> unreferencedIds) {}

    private final Set<String> currentIds;

    /** Only voters and former voters have an entry. */
    @GuardedBy("this")
    private final Map<String, WorkerBlobs> blobsByWorkerId = new HashMap<>();

    /** {@code currentIds} is a live view, and each of its changes is followed by {@link #classifyBlobs}. */
    public BlobLocations(Set<String> currentIds) {
        this.currentIds = currentIds;
    }

    public synchronized void classifyBlobs(Set<String> changedIds) {
        blobsByWorkerId.values().forEach(blobs -> classifyBlobs(blobs, changedIds));
    }

    private void classifyBlobs(WorkerBlobs blobs, Set<String> ids) {
        for (String id : ids) {
            blobs.missingIds().remove(id);
            blobs.unreferencedIds().remove(id);
            boolean isHeld = blobs.heldIds().contains(id);
            if (isHeld != currentIds.contains(id)) {
                (isHeld ? blobs.unreferencedIds() : blobs.missingIds()).add(id);
            }
        }
    }

    public synchronized void updateWorker(String workerId, Set<String> addedIds, Set<String> removedIds) {
        if (!addedIds.isEmpty() || !removedIds.isEmpty()) {
            WorkerBlobs blobs = getBlobs(workerId);
            removedIds.forEach(blobs.heldIds()::remove);
            blobs.heldIds().addAll(addedIds);
            classifyBlobs(blobs, Sets.union(addedIds, removedIds));
        }
    }

    public synchronized void removeWorker(String workerId) {
        blobsByWorkerId.remove(workerId);
    }

    public synchronized Set<String> listWorkerIds() {
        return Set.copyOf(blobsByWorkerId.keySet());
    }

    public synchronized Set<String> listMissingIds(String voterId) {
        return Set.copyOf(getBlobs(voterId).missingIds());
    }

    public synchronized Set<String> listMissingIds(Collection<String> voterIds) {
        return voterIds.stream()
                .flatMap(id -> getBlobs(id).missingIds().stream())
                .collect(Collectors.toSet());
    }

    public synchronized Set<String> listUnreferencedIds(String workerId) {
        WorkerBlobs blobs = blobsByWorkerId.get(workerId);
        return blobs == null ? Set.of() : Set.copyOf(blobs.unreferencedIds());
    }

    private synchronized WorkerBlobs getBlobs(String workerId) {
        // A linked set is iterated in the time of its size, and not of its largest size.
        return blobsByWorkerId.computeIfAbsent(
                workerId,
                _ -> new WorkerBlobs(new HashSet<>(), new LinkedHashSet<>(currentIds), new LinkedHashSet<>()));
    }
}
