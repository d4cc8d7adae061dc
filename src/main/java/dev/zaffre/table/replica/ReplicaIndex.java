package dev.zaffre.table.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartFiles;
import dev.zaffre.table.metadata.PartIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of all tables in use, with their assigned workers and their holders. It keeps each worker's difference from its
 * assignment up to date, so a commit and a report cost what they change. Thread-safe.
 */
public final class ReplicaIndex {
    /** Bounds the time for which the growth of a hash table holds the lock. */
    private static final int SHARD_COUNT = 64;

    /** A file of a table in use. It {@code isCurrent} unless only pinned versions list it. */
    public record PlacedFile(AssignedFile file, int replicaCount, List<String> holderIds, boolean isCurrent) {}

    /** The copies that a worker need not have. No query that started after {@code surplusNanos} reads the {@code surplusFiles}. */
    public record UnneededFiles(Set<Long> unreferencedIds, List<PlacedFile> surplusFiles, long surplusNanos) {}

    /** Its lists are immutable, and nearly all files share them. */
    private static final class FileState {
        List<PartState> parts = List.of();
        List<String> assignedIds = List.of();
        /** The number of the connected holders in {@link WorkerSets}. */
        int holders = WorkerSets.EMPTY;
        /** The assigned workers without a copy, which include the absent ones. */
        int lackingCount;

        boolean isCurrent() {
            return parts.stream().anyMatch(part -> part.currentVersionCount > 0);
        }
    }

    private static final class PartState {
        PartIndex index;
        int replicaCount;

        @Nullable
        String tableName;

        int referenceCount;
        int currentVersionCount;
        volatile boolean isPlacementStale = true;
        volatile @Nullable PartPlacement placement;

        PartState(PartIndex index, int replicaCount) {
            this.index = index;
            this.replicaCount = replicaCount;
        }
    }

    private static final class WorkerState {
        final LongOpenHashSet missingIds = new LongOpenHashSet();
        final LongSet extraIds = new LongOpenHashSet();
        LongSet heldIds = new LongOpenHashSet();
        boolean isConnected;
        long surplusNanos = System.nanoTime();
    }

    private final List<Long2ObjectMap<FileState>> shards = Stream.<Long2ObjectMap<FileState>>generate(
                    Long2ObjectOpenHashMap::new)
            .limit(SHARD_COUNT)
            .toList();
    /** By identity. It is read without the lock. */
    private final Map<PartFiles, PartState> parts = new MapMaker().weakKeys().makeMap();

    private final Map<String, WorkerState> workers = new HashMap<>();
    private final WorkerSets holderSets = new WorkerSets();
    private final Set<PartState> underAssignedParts = new HashSet<>();
    private final Multiset<List<String>> assignments = HashMultiset.create();
    /** The workers that the tables' changes have given files to copy or to delete. */
    private final Set<String> affectedWorkerIds = new HashSet<>();

    /** Makes the files of {@code table} referenced until {@link #releaseTable}. Other threads run between its parts. */
    public void retainTable(ManifestIndex table) {
        table.getParts().forEach(part -> retainPart(part, table.getManifest().replicaCount()));
    }

    public void releaseTable(ManifestIndex table) {
        table.getParts().forEach(this::releasePart);
    }

    /** Lets a retained {@code table} decide the assignment of its files, until {@link #deactivateTable}. */
    public void activateTable(ManifestIndex table) {
        table.getParts().forEach(part -> activatePart(part, table.getManifest()));
    }

    public void deactivateTable(ManifestIndex table) {
        table.getParts().forEach(this::deactivatePart);
    }

    /** Replaces all that is known of a worker's copies. */
    public synchronized void resetWorker(String workerId, boolean isConnected, long[] fileIds) {
        WorkerState worker = getWorker(workerId);
        LongSet previousIds = worker.heldIds;
        worker.heldIds = new LongOpenHashSet(fileIds.length);
        worker.isConnected = isConnected;
        // A table that grows or shrinks while it is changed in the hash order of another one takes quadratic time.
        worker.missingIds.ensureCapacity(worker.missingIds.size() + previousIds.size());
        previousIds.forEach((long id) -> removeHolder(id, workerId, worker));
        updateWorker(workerId, fileIds, new long[0]);
        worker.missingIds.forEach((long id) -> invalidatePlacements(getFile(id)));
    }

    public synchronized void updateWorker(String workerId, long[] addedIds, long[] removedIds) {
        WorkerState worker = getWorker(workerId);
        for (long id : removedIds) {
            if (worker.heldIds.remove(id)) {
                removeHolder(id, workerId, worker);
            }
        }
        for (long id : addedIds) {
            if (worker.heldIds.add(id)) {
                addHolder(id, workerId, worker);
            }
        }
    }

    public synchronized Set<String> drainAffectedWorkerIds() {
        Set<String> workerIds = Set.copyOf(affectedWorkerIds);
        affectedWorkerIds.clear();
        return workerIds;
    }

    /** Returns the connected holders: the assigned ones in their order, and then the others. */
    public synchronized List<String> listHolders(long fileId) {
        FileState file = findFile(fileId);
        return file == null ? List.of() : listHolders(file);
    }

    private List<String> listHolders(FileState file) {
        return concatenateLists(subtractList(file.assignedIds, listLackingIds(file)), listExtraIds(file));
    }

    /** Like {@link #listHolders}, without the holders of surplus copies. */
    public synchronized List<String> listRequiredHolders(long fileId) {
        FileState file = findFile(fileId);
        return file != null && isComplete(file) ? file.assignedIds : listHolders(fileId);
    }

    public synchronized @Nullable String findTableName(long fileId) {
        FileState file = findFile(fileId);
        for (PartState part : file == null ? List.<PartState>of() : file.parts) {
            if (part.currentVersionCount > 0) {
                return part.tableName;
            }
        }
        return null;
    }

    public synchronized boolean isReferenced(long fileId) {
        FileState file = findFile(fileId);
        return file != null && !file.parts.isEmpty();
    }

    /** Returns the placement of {@code part}; the same object while its files have the same readers. */
    public PartPlacement getPlacement(PartIndex part) {
        PartState state = parts.get(part.getPart().files());
        return state != null && !state.isPlacementStale
                ? requireNonNull(state.placement)
                : refreshPlacement(part, state);
    }

    /** Returns the files that are assigned to the worker and that it does not hold; all of them if it is absent. */
    public synchronized List<PlacedFile> listMissingFiles(String workerId) {
        return getWorker(workerId)
                .missingIds
                .longStream()
                .mapToObj(id -> describeFile(id, getFile(id)))
                .toList();
    }

    /** Other threads run between the files. */
    public List<PlacedFile> listAssignedFiles(String workerId) {
        return LongStream.of(listAssignedFileIds(workerId))
                .mapToObj(id -> findAssignedFile(id, workerId))
                .filter(Objects::nonNull)
                .toList();
    }

    private synchronized long[] listAssignedFileIds(String workerId) {
        WorkerState worker = getWorker(workerId);
        return LongStream.concat(
                        worker.missingIds.longStream(),
                        worker.heldIds.longStream().filter(id -> !worker.extraIds.contains(id)))
                .toArray();
    }

    private synchronized @Nullable PlacedFile findAssignedFile(long fileId, String workerId) {
        FileState file = findFile(fileId);
        return file != null && file.assignedIds.contains(workerId) ? describeFile(fileId, file) : null;
    }

    /** Returns whether the worker has an unassigned copy of a current file that lacks an assigned one. */
    public synchronized boolean isSubstitute(String workerId) {
        return getWorker(workerId)
                .extraIds
                .longStream()
                .mapToObj(this::getFile)
                .anyMatch(file -> file.isCurrent() && !isComplete(file));
    }

    /** Returns the workers that lack a file of which another worker has an unassigned copy. */
    public synchronized Set<String> listSubstitutedWorkerIds() {
        return workers.values().stream()
                .flatMapToLong(worker -> worker.extraIds.longStream())
                .boxed()
                .flatMap(id -> listLackingIds(getFile(id)).stream())
                .collect(Collectors.toSet());
    }

    public synchronized long[] listHeldFileIds(String workerId) {
        return getWorker(workerId).heldIds.toLongArray();
    }

    /** Returns the files that the worker holds or is assigned; with {@code includesIncomplete}, also all that lack a copy. */
    public synchronized LongSet listRelatedFileIds(String workerId, boolean includesIncomplete) {
        WorkerState worker = getWorker(workerId);
        LongSet fileIds = new LongOpenHashSet(worker.heldIds);
        (includesIncomplete ? workers.values() : List.of(worker)).forEach(other -> fileIds.addAll(other.missingIds));
        return fileIds;
    }

    /** See {@link ReplicaLocations#findDependentParts}. */
    public synchronized Set<PartFiles> findDependentParts(String workerId, Set<String> drainedIds) {
        Set<PartFiles> dependentParts = Sets.newIdentityHashSet();
        listRelatedFileIds(workerId, false).forEach((long id) -> {
            FileState file = getFile(id);
            if (subtractList(listRequiredHolders(id), List.copyOf(drainedIds)).size()
                    < (file.isCurrent() ? 1 : file.assignedIds.size())) {
                file.parts.forEach(
                        part -> dependentParts.add(part.index.getPart().files()));
            }
        });
        return dependentParts;
    }

    public synchronized Set<String> listWorkersWithMissingFiles() {
        return Set.copyOf(Maps.filterValues(workers, worker -> !worker.missingIds.isEmpty())
                .keySet());
    }

    /** Returns the files with fewer assigned workers than replicas, which an import to too few workers leaves. */
    public synchronized List<PlacedFile> listUnderAssignedFiles() {
        return streamFilesOfUnderAssignedParts()
                .mapToObj(id -> describeFile(id, getFile(id)))
                .filter(placed -> placed.file().workerIds().size() < placed.replicaCount())
                .toList();
    }

    /** Returns the distinct lists of workers that files are assigned to. */
    public synchronized Set<List<String>> listAssignments() {
        return Set.copyOf(assignments.elementSet());
    }

    /** Classifies the worker's unassigned copies, and {@code damagedIds}. */
    public synchronized UnneededFiles findUnneededFiles(String workerId, Set<Long> damagedIds) {
        WorkerState worker = getWorker(workerId);
        UnneededFiles unneeded = new UnneededFiles(new HashSet<>(), new ArrayList<>(), worker.surplusNanos);
        for (long id : Sets.union(worker.extraIds, damagedIds)) {
            FileState file = findFile(id);
            if (file == null || file.parts.isEmpty()) {
                unneeded.unreferencedIds().add(id);
            } else if (isComplete(file) && !file.assignedIds.contains(workerId)) {
                unneeded.surplusFiles().add(describeFile(id, file));
            }
        }
        return unneeded;
    }

    /** Returns the fewest holders of a file, for each part with a file that lacks a replica. Its keys are identities. */
    public synchronized Map<PartFiles, Integer> countHoldersOfIncompleteParts() {
        IdentityHashMap<PartFiles, Integer> counts = new IdentityHashMap<>();
        LongStream missingIds = workers.values().stream().flatMapToLong(worker -> worker.missingIds.longStream());
        LongStream.concat(missingIds, streamFilesOfUnderAssignedParts())
                .mapToObj(this::getFile)
                .forEach(file -> {
                    int count = holderSets.getWorkerIds(file.holders).size();
                    file.parts.forEach(part -> counts.merge(part.index.getPart().files(), count, Math::min));
                });
        return counts;
    }

    private LongStream streamFilesOfUnderAssignedParts() {
        return underAssignedParts.stream()
                .flatMapToLong(
                        part -> LongStream.of(part.index.getPart().files().fileIds()));
    }

    private synchronized void retainPart(PartIndex index, int replicaCount) {
        PartState part = parts.computeIfAbsent(index.getPart().files(), _ -> new PartState(index, replicaCount));
        if (part.referenceCount++ > 0) {
            return;
        }
        List<PartState> onlyPart = List.of(part);
        for (int fileIndex = 0; fileIndex < index.getFileCount(); fileIndex++) {
            FileState file = getFile(index.getFileId(fileIndex));
            file.parts = concatenateLists(file.parts, onlyPart);
            if (file.parts.size() == 1) {
                assignFile(index.getFileId(fileIndex), file, index.getWorkerIds(fileIndex));
            }
        }
    }

    private synchronized void releasePart(PartIndex index) {
        PartState part = getPart(index);
        if (--part.referenceCount > 0) {
            return;
        }
        parts.remove(index.getPart().files());
        underAssignedParts.remove(part);
        List<PartState> onlyPart = List.of(part);
        for (long fileId : index.getPart().files().fileIds()) {
            FileState file = getFile(fileId);
            file.parts = subtractList(file.parts, onlyPart);
            if (file.parts.isEmpty()) {
                assignFile(fileId, file, List.of());
            }
        }
    }

    private synchronized void activatePart(PartIndex index, Manifest manifest) {
        int replicaCount = manifest.replicaCount();
        PartState part = getPart(index);
        PartIndex previous = part.currentVersionCount++ > 0 ? part.index : null;
        part.index = index;
        part.replicaCount = replicaCount;
        part.tableName = manifest.schema().name();
        if (index.getMinWorkerCount() < replicaCount) {
            underAssignedParts.add(part);
        }
        for (int fileIndex = 0; !index.equals(previous) && fileIndex < index.getFileCount(); fileIndex++) {
            if (previous == null || !previous.getWorkerIds(fileIndex).equals(index.getWorkerIds(fileIndex))) {
                long fileId = index.getFileId(fileIndex);
                assignFile(fileId, getFile(fileId), index.getWorkerIds(fileIndex));
            }
        }
    }

    /** A file that another current table lists too takes its assignment from that one. */
    private synchronized void deactivatePart(PartIndex index) {
        if (--getPart(index).currentVersionCount > 0) {
            return;
        }
        for (long fileId : index.getPart().files().fileIds()) {
            FileState file = getFile(fileId);
            for (PartState other : file.parts) {
                if (other.currentVersionCount > 0) {
                    assignFile(fileId, file, other.index.getWorkerIds(other.index.findFileIndex(fileId)));
                }
            }
        }
    }

    /** An absent assigned worker stays among the readers, so that its loss and its return change no placement. */
    private synchronized PartPlacement refreshPlacement(PartIndex part, @Nullable PartState state) {
        List<List<String>> readers = new ArrayList<>(part.getFileCount());
        for (long fileId : part.getPart().files().fileIds()) {
            FileState file = Objects.requireNonNullElseGet(findFile(fileId), FileState::new);
            readers.add(
                    isComplete(file)
                            ? file.assignedIds
                            : concatenateLists(
                                    subtractList(
                                            file.assignedIds,
                                            listLackingIds(file).stream()
                                                    .filter(id -> getWorker(id).isConnected)
                                                    .toList()),
                                    listExtraIds(file)));
        }
        PartPlacement previous = state == null ? null : state.placement;
        PartPlacement placement =
                previous != null && previous.hasHolders(readers) ? previous : PartPlacement.create(part, readers);
        if (state != null) {
            state.placement = placement;
            state.isPlacementStale = false;
        }
        return placement;
    }

    private void assignFile(long fileId, FileState file, List<String> workerIds) {
        if (workerIds.equals(file.assignedIds)) {
            return;
        }
        listLackingIds(file).forEach(id -> getWorker(id).missingIds.remove(fileId));
        listExtraIds(file).forEach(id -> getWorker(id).extraIds.remove(fileId));
        assignments.remove(file.assignedIds);
        if (!workerIds.isEmpty()) {
            assignments.add(workerIds);
        }
        List<String> lackingIds = subtractList(workerIds, holderSets.getWorkerIds(file.holders));
        file.assignedIds = workerIds;
        file.lackingCount = lackingIds.size();
        lackingIds.forEach(id -> markAffected(id).missingIds.add(fileId));
        listExtraIds(file).forEach(id -> markAffected(id).extraIds.add(fileId));
        recordChange(fileId, file, /* changesReaders= */ true);
    }

    private WorkerState markAffected(String workerId) {
        affectedWorkerIds.add(workerId);
        return getWorker(workerId);
    }

    private void addHolder(long fileId, String workerId, WorkerState worker) {
        FileState file = getFile(fileId);
        boolean wasComplete = isComplete(file);
        file.holders = holderSets.toggleWorker(file.holders, workerId);
        if (worker.missingIds.remove(fileId)) {
            file.lackingCount--;
        } else {
            worker.extraIds.add(fileId);
        }
        recordChange(fileId, file, !wasComplete);
    }

    private void removeHolder(long fileId, String workerId, WorkerState worker) {
        FileState file = getFile(fileId);
        file.holders = holderSets.toggleWorker(file.holders, workerId);
        if (!worker.extraIds.remove(fileId)) {
            worker.missingIds.add(fileId);
            file.lackingCount++;
        }
        recordChange(fileId, file, !isComplete(file));
    }

    /** A surplus copy changes no readers, so no query waits for the lock while a move copies and deletes files. */
    private void recordChange(long fileId, FileState file, boolean changesReaders) {
        if (changesReaders) {
            invalidatePlacements(file);
        }
        if (isComplete(file)) {
            listExtraIds(file).forEach(id -> getWorker(id).surplusNanos = System.nanoTime());
        } else if (file.holders == WorkerSets.EMPTY && file.parts.isEmpty()) {
            getShard(fileId).remove(fileId);
        }
    }

    private List<String> listLackingIds(FileState file) {
        return file.lackingCount == 0
                ? List.of()
                : subtractList(file.assignedIds, holderSets.getWorkerIds(file.holders));
    }

    /** Returns the holders that are not assigned. */
    private List<String> listExtraIds(FileState file) {
        List<String> holderIds = holderSets.getWorkerIds(file.holders);
        return holderIds.size() + file.lackingCount == file.assignedIds.size()
                ? List.of()
                : subtractList(holderIds, file.assignedIds);
    }

    private static void invalidatePlacements(FileState file) {
        for (PartState part : file.parts) {
            if (!part.isPlacementStale) {
                part.isPlacementStale = true;
            }
        }
    }

    /** Returns whether the file is assigned, and each of its workers holds it. */
    private static boolean isComplete(FileState file) {
        return file.lackingCount == 0 && !file.assignedIds.isEmpty();
    }

    private PlacedFile describeFile(long fileId, FileState file) {
        PartState part = file.parts.getLast();
        int fileIndex = Longs.indexOf(part.index.getPart().files().fileIds(), fileId);
        return new PlacedFile(
                new AssignedFile(
                        fileId,
                        part.index.getSize(fileIndex),
                        file.assignedIds,
                        part.index.getDistribution(fileIndex).bucket()),
                part.replicaCount,
                listHolders(file),
                file.isCurrent());
    }

    private Long2ObjectMap<FileState> getShard(long fileId) {
        return shards.get(Math.floorMod(fileId, SHARD_COUNT));
    }

    private @Nullable FileState findFile(long fileId) {
        return getShard(fileId).get(fileId);
    }

    private FileState getFile(long fileId) {
        return getShard(fileId).computeIfAbsent(fileId, (long _) -> new FileState());
    }

    private PartState getPart(PartIndex index) {
        return requireNonNull(parts.get(index.getPart().files()));
    }

    private WorkerState getWorker(String workerId) {
        return workers.computeIfAbsent(workerId, _ -> new WorkerState());
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<T> values = new ArrayList<>(first);
        values.addAll(second);
        return List.copyOf(values);
    }

    private static <T> List<T> subtractList(List<T> values, List<T> excluded) {
        if (values.isEmpty() || excluded.isEmpty()) {
            return values;
        }
        List<T> remaining = new ArrayList<>(values);
        remaining.removeAll(excluded);
        return List.copyOf(remaining);
    }
}
