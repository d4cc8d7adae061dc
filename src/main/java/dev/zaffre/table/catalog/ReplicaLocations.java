package dev.zaffre.table.catalog;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartFiles;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.replica.BlobLocations;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.replica.LostFiles;
import dev.zaffre.table.replica.PartPlacement;
import dev.zaffre.table.replica.ReplicaIndex;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the connected workers have reported to one coordinator, against what its tables assign to them. Thread-safe. */
public final class ReplicaLocations implements TablePins.Listener {
    /** A worker, with its last report. */
    public record Worker(String id, Connection connection, Report report) {
        public String rack() {
            return report.rack();
        }

        /** Returns whether the worker is among {@code holderIds} with a working disk, or has space for the file and its index. */
        public boolean canHold(AssignedFile file, List<String> holderIds) {
            return !report.hasDiskFailed()
                    && (report.availableBytes() > estimateCopyBytes(file.size()) || holderIds.contains(id));
        }
    }

    private static final long DISK_BLOCK_BYTES = 4096;

    /** Running workers have reported to a new coordinator by then. */
    private static final Duration RECONNECTION_TIME = Duration.ofSeconds(10);

    private final long startNanos = System.nanoTime();
    private final ReplicaIndex replicas = new ReplicaIndex();
    private final BlobLocations blobs;
    private final Map<String, Worker> workers = new ConcurrentHashMap<>();
    /** A closing connection's event loop must not wait for the update of each file. */
    private final Executor removals = MoreExecutors.newSequentialExecutor(BlockingTasks::start);

    private final Map<String, Long> removalNanosByWorkerId = new ConcurrentHashMap<>();
    private final Map<String, String> racksByWorkerId = new ConcurrentHashMap<>();
    private final Set<Connection> reportingConnections = ConcurrentHashMap.newKeySet();
    private final Set<String> failedDiskWorkerIds = ConcurrentHashMap.newKeySet();
    /** The workers whose surplus copies an open snapshot may still read. */
    private final Set<String> waitingWorkerIds = ConcurrentHashMap.newKeySet();

    private final TablePins pins;
    private final List<PendingTables> pendingTables = new CopyOnWriteArrayList<>();
    private final LostFiles lostFiles =
            new LostFiles(replicas::getPlacement, workers::containsKey, Ticker.systemTicker());

    private volatile Supplier<Set<String>> unresponsiveWorkerIds = Set::of;
    private volatile BiConsumer<String, NodeAddress> brokenLinkListener = (_, _) -> {};

    /** Follows the tables of {@code pins}, which has none yet. */
    public ReplicaLocations(TablePins pins) {
        blobs = new BlobLocations(pins.getBlobIds());
        this.pins = pins;
        pins.setListener(this);
    }

    /** Returns a new list of the tables to visit, which follows every later change. */
    public PendingTables followTables() {
        PendingTables tables = new PendingTables(pins);
        pendingTables.add(tables);
        return tables;
    }

    /** Returns the disk space for a file of {@code fileSize} bytes and its index, each with a partly used block. */
    public static long estimateCopyBytes(long fileSize) {
        return fileSize + fileSize / 8 + 2 * DISK_BLOCK_BYTES;
    }

    /** Returns the ring on which files are assigned to {@code workers}. */
    public static CopySets createRing(List<Worker> workers) {
        return new CopySets(workers.stream().collect(Collectors.toMap(Worker::id, Worker::rack)));
    }

    /** Returns the ids of the connected workers that hold a file, the assigned ones first. */
    public List<String> getHolders(long fileId) {
        return retainConnected(replicas.listHolders(fileId));
    }

    /** Like {@link #getHolders}, but only the assigned workers if all of them hold the file, because other copies may be deleted. */
    public List<String> getRequiredHolders(long fileId) {
        List<String> holderIds = replicas.listRequiredHolders(fileId);
        return workers.keySet().containsAll(holderIds) ? holderIds : getHolders(fileId);
    }

    /**
     * Returns, by identity, the parts with a file of the worker that has too few holders outside {@code drainedIds}: none for a file
     * of a current table, and fewer than it is assigned for any other.
     */
    public Set<PartFiles> findDependentParts(String workerId, Set<String> drainedIds) {
        return replicas.findDependentParts(workerId, drainedIds);
    }

    /** Returns who may read the files of {@code part}. It takes no lock unless their holders have changed. */
    public PartPlacement getPlacement(PartIndex part) {
        return replicas.getPlacement(part);
    }

    /** Returns the indexes of the files of {@code part} that no connected worker holds. Do not modify them. */
    public BitSet findLostFiles(PartIndex part) {
        return lostFiles.findFileIndexes(part);
    }

    /** Returns a function that gives the fewest {@link #getRequiredHolders} that any file of a table has now. */
    public ToIntFunction<ManifestIndex> captureMinHolderCounts() {
        Map<PartFiles, Integer> counts = replicas.countHoldersOfIncompleteParts();
        return table -> table.getParts().stream()
                .mapToInt(part -> counts.getOrDefault(part.getPart().files(), Integer.MAX_VALUE))
                .reduce(table.getManifest().replicaCount(), Math::min);
    }

    /** Returns the name of a current table that lists the file, if there is one. */
    public @Nullable String findTableName(long fileId) {
        return replicas.findTableName(fileId);
    }

    /** Returns the workers that hold a file. */
    public List<Worker> listHolders(long fileId) {
        return getHolders(fileId).stream()
                .map(workers::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the addresses of the workers that hold a file. */
    public List<NodeAddress> listSources(long fileId) {
        return listHolders(fileId).stream()
                .map(worker -> worker.report().address())
                .toList();
    }

    /** Returns the workers in the order of their ids. */
    public List<Worker> listWorkers() {
        return workers.values().stream()
                .sorted(Comparator.comparing(Worker::id))
                .toList();
    }

    /** Returns the workers that have reported to this process, including those that are absent now. */
    public Set<String> listJoinedWorkerIds() {
        return Set.copyOf(Sets.union(Set.copyOf(workers.keySet()), removalNanosByWorkerId.keySet()));
    }

    /** Returns the connected workers that may have manifest blobs: the voters, and the former ones. */
    public Set<String> listBlobHolderIds() {
        return blobs.listWorkerIds();
    }

    /** Returns the current blobs that one of the connected workers among {@code voterIds} has not reported. */
    public Set<String> listUnreportedBlobIds(List<String> voterIds) {
        return blobs.listMissingIds(retainConnected(voterIds));
    }

    /** Returns the connected workers that are silent or cut off from other workers. */
    public Set<String> listUnresponsiveWorkerIds() {
        return unresponsiveWorkerIds.get();
    }

    /** Returns what the worker has last reported. It takes no lock. */
    public boolean hasDiskFailed(String workerId) {
        return failedDiskWorkerIds.contains(workerId);
    }

    /** Tells the failure detector that {@code workerId} cannot reach {@code peer}, so that other writes and queries avoid one of them. */
    public void reportBrokenLink(String workerId, NodeAddress peer) {
        brokenLinkListener.accept(workerId, peer);
    }

    public void setBrokenLinkListener(BiConsumer<String, NodeAddress> listener) {
        brokenLinkListener = listener;
    }

    public void setFailureDetector(Supplier<Set<String>> detector) {
        unresponsiveWorkerIds = detector;
    }

    /** Returns the rack that the worker, which may be absent, has last reported to this coordinator, or else the empty string. */
    public String getRack(String workerId) {
        return racksByWorkerId.getOrDefault(workerId, "");
    }

    /** Omits the workers without a rack. */
    public Map<String, String> copyRacks() {
        return Map.copyOf(Maps.filterValues(racksByWorkerId, rack -> !rack.isEmpty()));
    }

    /** A report to this process takes precedence over {@code earlierRacksByWorkerId}. */
    public void addEarlierRacks(Map<String, String> earlierRacksByWorkerId) {
        earlierRacksByWorkerId.forEach(racksByWorkerId::putIfAbsent);
    }

    /** Returns whether a worker is unresponsive, or whether one was lost or this process has started within {@code duration}. */
    public boolean hasRecentOutage(Duration duration) {
        return System.nanoTime() - startNanos < duration.toNanos() || hasRecentLoss(duration);
    }

    /** Returns whether a worker is unresponsive, or one was lost within {@code duration}. */
    public boolean hasRecentLoss(Duration duration) {
        return !listUnresponsiveWorkerIds().isEmpty()
                || removalNanosByWorkerId.values().stream()
                        .anyMatch(removalNanos -> System.nanoTime() - removalNanos < duration.toNanos());
    }

    public @Nullable Worker findWorker(String workerId) {
        return workers.get(workerId);
    }

    /**
     * Applies a worker's next report. Its holdings end when {@code connection} closes. A worker whose disk has failed is refused
     * unless a file depends on it.
     */
    public Worker addReport(Connection connection, Report report) {
        Worker worker = new Worker(connection.getPeer().nodeId(), connection, report);
        boolean isFirstReport = reportingConnections.add(connection);
        boolean isRefused = report.hasDiskFailed()
                && !includesLastCopy(
                        worker.id(),
                        isFirstReport ? report.addedFileIds().toArray() : replicas.listHeldFileIds(worker.id()));
        boolean isApplied = !isRefused && tryPutWorker(worker, isFirstReport);
        if (isFirstReport) {
            connection.addCloseListener(() -> removeConnection(worker.id(), connection));
        }
        if (!isApplied) {
            connection.close(isRefused ? "the disk of the worker has failed" : "the worker joined again");
            throw connection.createCloseException();
        }
        return worker;
    }

    @Override
    public void retainTable(ManifestIndex table) {
        replicas.retainTable(table);
    }

    @Override
    public void replaceTables(List<ManifestIndex> added, List<ManifestIndex> removed, Set<String> changedBlobIds) {
        added.forEach(replicas::activateTable);
        removed.forEach(replicas::deactivateTable);
        blobs.classifyBlobs(changedBlobIds);
        pendingTables.forEach(tables -> tables.replaceTables(added, removed));
    }

    @Override
    public void releaseTables(List<ManifestIndex> tables) {
        tables.forEach(replicas::releaseTable);
        for (String workerId : Sets.union(replicas.drainAffectedWorkerIds(), waitingWorkerIds)) {
            waitingWorkerIds.remove(workerId);
            Worker worker = workers.get(workerId);
            if (worker != null) {
                worker.connection().send(StorageMessages.RECONCILE, Empty.INSTANCE);
            }
        }
    }

    /** Makes the worker report again when a set of tables loses its last pin. */
    public void requestReportAfterRelease(String workerId) {
        waitingWorkerIds.add(workerId);
    }

    public ReplicaIndex getReplicas() {
        return replicas;
    }

    public BlobLocations getBlobs() {
        return blobs;
    }

    /**
     * Returns a test of whether a worker has been absent for longer than {@code delay}, or has a last copy on a failed disk. If this
     * process has never seen a worker that already has substitutes, the delay has passed before its start.
     */
    public Predicate<String> createLossTest(Duration delay) {
        Supplier<Set<String>> substitutedIds = Suppliers.memoize(replicas::listSubstitutedWorkerIds);
        return workerId -> {
            Worker worker = workers.get(workerId);
            if (worker != null) {
                return worker.report().hasDiskFailed();
            }
            Long removalNanos = removalNanosByWorkerId.get(workerId);
            long absenceNanos = System.nanoTime() - Objects.requireNonNullElse(removalNanos, startNanos);
            return absenceNanos > delay.toNanos()
                    || (removalNanos == null
                            && absenceNanos > RECONNECTION_TIME.toNanos()
                            && substitutedIds.get().contains(workerId));
        };
    }

    private boolean includesLastCopy(String workerId, long[] fileIds) {
        return LongStream.of(fileIds)
                .filter(replicas::isReferenced)
                .anyMatch(fileId -> listHolders(fileId).stream()
                        .allMatch(holder ->
                                holder.id().equals(workerId) || holder.report().hasDiskFailed()));
    }

    /** Returns false if the connection has closed, or if a restarted worker has replaced it. */
    private synchronized boolean tryPutWorker(Worker worker, boolean isFirstReport) {
        Worker previous = workers.get(worker.id());
        if (!worker.connection().isOpen()
                || (!isFirstReport
                        && (previous == null || !previous.connection().equals(worker.connection())))) {
            return false;
        }
        Report report = worker.report();
        racksByWorkerId.put(worker.id(), report.rack());
        if (report.hasDiskFailed()) {
            failedDiskWorkerIds.add(worker.id());
        } else {
            failedDiskWorkerIds.remove(worker.id());
        }
        if (isFirstReport) {
            replicas.resetWorker(worker.id(), true, report.addedFileIds().toArray());
            blobs.removeWorker(worker.id());
        } else {
            replicas.updateWorker(
                    worker.id(),
                    report.addedFileIds().toArray(),
                    report.removedFileIds().toArray());
        }
        blobs.updateWorker(worker.id(), report.addedBlobIds(), report.removedBlobIds());
        if (workers.put(worker.id(), worker) == null) {
            lostFiles.recordWorkerChange(worker.id());
        }
        return true;
    }

    private List<String> retainConnected(List<String> workerIds) {
        return workers.keySet().containsAll(workerIds)
                ? workerIds
                : workerIds.stream().filter(workers::containsKey).toList();
    }

    private void removeConnection(String workerId, Connection connection) {
        reportingConnections.remove(connection);
        removeWorker(workerId, connection);
        removals.execute(() -> removeCopies(workerId, connection));
    }

    private void removeWorker(String workerId, Connection connection) {
        Worker worker = workers.get(workerId);
        if (worker != null && worker.connection().equals(connection)) {
            removalNanosByWorkerId.put(workerId, System.nanoTime());
            workers.remove(workerId, worker);
            lostFiles.recordWorkerChange(workerId);
        }
    }

    private synchronized void removeCopies(String workerId, Connection connection) {
        // A report that was being applied when the connection closed has added the worker again.
        removeWorker(workerId, connection);
        if (!workers.containsKey(workerId)) {
            replicas.resetWorker(workerId, false, new long[0]);
            blobs.removeWorker(workerId);
        }
    }
}
