package dev.zaffre.table.placement;

import static dev.zaffre.table.transaction.WorkerCalls.getIds;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.PendingTables;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.placement.WorkerAdministration.DrainStatus;
import dev.zaffre.table.placement.WorkerAdministration.WorkerShare;
import dev.zaffre.table.replica.CopySets;
import dev.zaffre.table.replica.Rebalancer;
import dev.zaffre.table.replica.ReplicaIndex;
import dev.zaffre.table.transaction.RackPolicy;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.transaction.WorkerCalls;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Adds and drains workers, and repairs the placement. Each is a change of the catalog that keeps the table versions
 * and reassigns their files, so a query either started before it, and the earlier copies outlive that query, or sees all of it.
 */
public final class PlacementWriter {
    private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(30);

    /** Steady deletes or compactions may rewrite a file of a table during every attempt to move it. */
    private static final int MAX_INCOMPLETE_MOVE_COUNT = 3;

    /** A larger commit would hold up the other changes, and one of them would be likely to conflict with it. */
    private static final int MAX_TABLES_PER_COMMIT = 500;

    private static final int MIN_RECEIVER_COUNT = 8;

    /** The files and the tables that one repair should change. */
    public record RepairBatch(Set<String> tableNames, Set<Long> fileIds) {}

    private record Copy(long fileId, List<Connection> targets) {}

    private record Move(List<String> previousIds, List<String> nextIds) {}

    /** {@code manifest} is the result of {@code movesByFileId}. */
    private record MovedTable(Manifest manifest, TableProperties previousProperties, Map<Long, Move> movesByFileId) {}

    private final TablePins pins;
    private final ReplicaLocations replicaLocations;
    private final WorkerCalls workerCalls;
    private final RevisionCommitter committer;
    private final Supplier<CatalogChange> beginChange;
    private final PendingTables unrepairedTables;
    private final AtomicInteger reassignmentCount = new AtomicInteger();

    public PlacementWriter(
            TablePins pins,
            ReplicaLocations replicaLocations,
            WorkerCalls workerCalls,
            RevisionCommitter committer,
            Supplier<CatalogChange> beginChange) {
        this.committer = committer;
        this.beginChange = beginChange;
        this.pins = pins;
        this.replicaLocations = replicaLocations;
        this.workerCalls = workerCalls;
        unrepairedTables = replicaLocations.followTables();
    }

    /** See {@link WorkerAdministration#ADD_WORKER}. A file without a live copy keeps its workers. */
    public WorkerShare addWorker(String workerId, CatalogChange change) throws IOException {
        reassignFiles(change, drainedIds -> Sets.difference(drainedIds, Set.of(workerId)), ring -> {
            if (!ring.containsWorker(workerId)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "Worker %s is not connected. Connected workers: %s"
                                .formatted(workerId, getIds(replicaLocations.listWorkers())));
            }
            Rebalancer rebalancer = new Rebalancer(ring);
            LongSet incompleteIds = replicaLocations.getReplicas().listRelatedFileIds(workerId, true);
            return new Placement() {
                @Override
                public List<String> selectWorkers(AssignedFile file) {
                    return incompleteIds.contains(file.fileId())
                                    && replicaLocations
                                            .getHolders(file.fileId())
                                            .isEmpty()
                            ? rebalancer.recordFile(file.workerIds())
                            : rebalancer.includeWorker(file.workerIds(), workerId);
                }

                @Override
                public List<List<String>> selectBucketWorkers(Manifest table) {
                    return BucketPlacement.includeWorker(table, ring, workerId);
                }
            };
        });
        List<AssignedFile> files = listAssignedFiles(workerId);
        return new WorkerShare(
                files.size(), files.stream().mapToLong(file -> file.size()).sum());
    }

    /** See {@link WorkerAdministration#DRAIN_WORKER}. */
    public void drainWorker(String workerId, CatalogChange change) throws IOException {
        requireKnownWorker(workerId, change.readLatestTables().getState());
        evacuateWorker(workerId, change);
    }

    /** Returns what {@link #repairPlacement} should move now, and charges it to {@code throttle}. */
    public RepairBatch selectRepairBatch(RepairThrottle throttle) {
        RepairBatch batch = new RepairBatch(new HashSet<>(), new HashSet<>());
        // Each batch would make a running drain or addition of a worker choose its files again.
        if (reassignmentCount.get() > 0) {
            return batch;
        }
        Set<String> drainedIds = pins.getCurrent().getState().drainedWorkerIds();
        CopySets ring = ReplicaLocations.createRing(workerCalls.listEligibleWorkers(drainedIds));
        RackPolicy racks = new RackPolicy(replicaLocations, drainedIds);
        boolean lacksRack = ring.hasSeveralRacks()
                && replicaLocations.getReplicas().listAssignments().stream().anyMatch(racks::isConfinedToOneRack);
        if (lacksRack) {
            unrepairedTables.addAllTables();
        }
        Placement repair = new PlacementRepair(
                replicaLocations,
                ring,
                drainedIds,
                _ -> true,
                (file, targetIds) -> throttle.tryAcquire(targetIds, file.size()));
        unrepairedTables.visitTables(
                (_, table) -> (!lacksRack && table.getManifest().properties().getBucketCount() == 0)
                        || addRepairs(table.getIndex(), repair, ring, batch));
        return batch;
    }

    /** Returns whether every file with a bucket has that bucket's workers. */
    private boolean addRepairs(ManifestIndex table, Placement repair, CopySets ring, RepairBatch batch) {
        TableProperties properties = table.getManifest().properties();
        List<List<String>> buckets = repair.selectBucketWorkers(table.getManifest());
        boolean requiresCommit = !buckets.equals(properties.listBucketWorkers());
        boolean isAligned = buckets.size() == properties.getBucketCount();
        for (PartIndex part : table.getParts()) {
            for (int index = 0; index < part.getFileCount(); index++) {
                AssignedFile file = table.getAssignedFile(part, index);
                isAligned = isAligned
                        && (file.bucket() == FileDistribution.NO_BUCKET
                                || file.workerIds().equals(buckets.get(file.bucket())));
                if (!selectWorkers(file, repair, buckets, ring).equals(file.workerIds())) {
                    batch.fileIds().add(file.fileId());
                    requiresCommit = true;
                }
            }
        }
        if (requiresCommit) {
            batch.tableNames().add(table.getManifest().schema().name());
        }
        return isAligned && !requiresCommit;
    }

    /** Applies a {@link PlacementRepair} to {@code batch}. */
    public void repairPlacement(RepairBatch batch, CatalogChange change) throws IOException {
        reassignFiles(
                change,
                UnaryOperator.identity(),
                ring -> new PlacementRepair(
                        replicaLocations,
                        ring,
                        pins.getCurrent().getState().drainedWorkerIds(),
                        batch.tableNames()::contains,
                        (file, _) -> batch.fileIds().contains(file.fileId())));
    }

    /** Stops a drained worker, unless a query may use it or a concurrent change has assigned files to it. */
    public DrainStatus stopIfUnused(String workerId) {
        Worker worker = replicaLocations.findWorker(workerId);
        if (worker == null) {
            return getAbsentWorkerStatus(workerId);
        }
        Connection connection = worker.connection();
        try {
            int queryCount = connection
                    .call(StorageMessages.COUNT_QUERIES, Empty.INSTANCE, COUNT_TIMEOUT)
                    .join()
                    .queryCount();
            if (queryCount == 0 && listAssignedFiles(workerId).isEmpty()) {
                connection.send(StorageMessages.STOP, Empty.INSTANCE);
            }
            return new DrainStatus(true, queryCount);
        } catch (CompletionException e) {
            if (connection.isOpen()) {
                throw e;
            }
            return getAbsentWorkerStatus(workerId);
        }
    }

    /** A change that committed just before the drain may have assigned files to the worker, so the client must repeat the drain. */
    private DrainStatus getAbsentWorkerStatus(String workerId) {
        return listAssignedFiles(workerId).isEmpty() ? new DrainStatus(false, 0) : new DrainStatus(true, 1);
    }

    private void requireKnownWorker(String workerId, CatalogState state) {
        if (replicaLocations.findWorker(workerId) == null
                && !state.workerIds().contains(workerId)
                && !state.drainedWorkerIds().contains(workerId)
                && listAssignedFiles(workerId).isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Unknown worker %s. Connected workers: %s"
                            .formatted(workerId, getIds(replicaLocations.listWorkers())));
        }
    }

    /** Gives each file that the worker is assigned, or holds as a substitute, all of its replicas on other workers. */
    private void evacuateWorker(String workerId, CatalogChange change) throws IOException {
        boolean isDrained =
                change.readLatestTables().getState().drainedWorkerIds().contains(workerId);
        // A client repeats the drain while it waits for queries.
        if (isDrained
                && listAssignedFiles(workerId).isEmpty()
                && !replicaLocations.getReplicas().isSubstitute(workerId)) {
            return;
        }
        reassignFiles(
                change,
                drainedIds -> Sets.union(drainedIds, Set.of(workerId)),
                ring -> createEvacuation(workerId, isDrained, ring));
    }

    /** An absent worker may be a substitute for any file that lacks a copy, unless it {@code isDrained} already. */
    private Placement createEvacuation(String workerId, boolean isDrained, CopySets ring) {
        List<String> eligibleIds = ring.getWorkerIds();
        if (eligibleIds.isEmpty()) {
            throw createRefusal(workerId, "no other worker is connected");
        }
        Rebalancer rebalancer = new Rebalancer(ring);
        LongSet relatedIds = replicaLocations
                .getReplicas()
                .listRelatedFileIds(workerId, !isDrained && replicaLocations.findWorker(workerId) == null);
        Function<AssignedFile, List<String>> moves = file -> {
            List<String> assignedIds = file.workerIds();
            if (!relatedIds.contains(file.fileId()) && !assignedIds.contains(workerId)) {
                return rebalancer.recordFile(assignedIds);
            }
            List<String> holders = replicaLocations.getHolders(file.fileId());
            boolean mayBeSubstitute = !isDrained
                    && holders.size() < assignedIds.size()
                    && (holders.isEmpty() || !assignedIds.stream().allMatch(ring::containsWorker))
                    && replicaLocations.findWorker(workerId) == null;
            if (!assignedIds.contains(workerId) && !holders.contains(workerId) && !mayBeSubstitute) {
                return rebalancer.recordFile(assignedIds);
            }
            if (holders.isEmpty()) {
                throw createRefusal(workerId, "no live worker has a copy of " + findFileName(file));
            }
            if (assignedIds.size() > eligibleIds.size()) {
                throw createRefusal(
                        workerId,
                        "%s needs %d replicas, but only %s would remain connected. Add a worker first"
                                .formatted(findFileName(file), assignedIds.size(), eligibleIds));
            }
            return rebalancer.replaceWorkers(assignedIds);
        };
        return new Placement() {
            @Override
            public List<String> selectWorkers(AssignedFile file) {
                return moves.apply(file);
            }

            @Override
            public List<List<String>> selectBucketWorkers(Manifest table) {
                return BucketPlacement.replaceWorkers(table, ring, Set.of(workerId));
            }

            // Without another connected rack, the operator may be removing the last worker of one.
            @Override
            public List<String> avoidRackLoss(AssignedFile file, List<String> confinedIds) {
                RackPolicy racks = createRackPolicy(Set.of(workerId));
                if (!racks.hasOtherRack(confinedIds.getFirst())) {
                    return confinedIds;
                }
                return replicaLocations.getHolders(file.fileId()).stream()
                        .filter(id -> !racks.drainedIds().contains(id)
                                && !replicaLocations.hasDiskFailed(id)
                                && !racks.shareRack(id, confinedIds.getFirst()))
                        .findFirst()
                        .map(id -> CopySets.replaceLastWorker(confinedIds, id))
                        .or(() -> racks.selectWorkersWithSpace(file.withWorkerIds(confinedIds), ring))
                        .orElseThrow(() ->
                                createRefusal(workerId, "no worker of a second rack can store " + findFileName(file)));
            }

            // The assigned workers of a substitute's file may be connected with empty or full disks.
            @Override
            public boolean requiresAllCopies(AssignedFile file) {
                List<String> holders =
                        relatedIds.contains(file.fileId()) ? replicaLocations.getHolders(file.fileId()) : List.of();
                return holders.contains(workerId) && !holders.containsAll(file.workerIds());
            }
        };
    }

    /** Moves the files as a placement on the eligible workers says, and publishes any change. */
    private void reassignFiles(
            CatalogChange change,
            UnaryOperator<Set<String>> updateDrainedIds,
            Function<CopySets, Placement> createPlacement)
            throws IOException {
        reassignmentCount.incrementAndGet();
        try {
            commitReassignment(change, updateDrainedIds, createPlacement);
        } finally {
            reassignmentCount.decrementAndGet();
        }
    }

    private void commitReassignment(
            CatalogChange change,
            UnaryOperator<Set<String>> updateDrainedIds,
            Function<CopySets, Placement> createPlacement)
            throws IOException {
        Set<Copy> completedCopies = new HashSet<>();
        // Each append may add files to move, so a table whose moves are committed is left out. The client repeats a
        // drain until its worker has no files.
        Set<String> movedTableNames = new HashSet<>();
        Map<String, Integer> incompleteMoveCounts = new HashMap<>();
        Set<String> previousDrainedIds = Set.of();
        while (true) {
            TableSet base = change.readLatestTables();
            Set<String> drainedIds = updateDrainedIds.apply(base.getState().drainedWorkerIds());
            // After a concurrent drain, too few workers may remain for a table that was moved.
            if (!drainedIds.equals(previousDrainedIds)) {
                movedTableNames.clear();
                previousDrainedIds = drainedIds;
            }
            List<ManifestIndex> remainingTables = base.listTables().stream()
                    .filter(table -> !movedTableNames.contains(
                            table.getManifest().schema().name()))
                    .map(TableVersion::getIndex)
                    .toList();
            List<MovedTable> movedTables = workerCalls.repeatAfterWorkerLoss(
                    drainedIds,
                    workers -> WorkerCalls.repeatWithoutFailingWorkers(
                            workers,
                            targets -> copyMovedFiles(remainingTables, createPlacement, targets, completedCopies)));
            List<Manifest> manifests = Lists.transform(movedTables, MovedTable::manifest);
            boolean isUnchanged =
                    manifests.isEmpty() && drainedIds.equals(base.getState().drainedWorkerIds());
            boolean fitsOneCommit = manifests.size() <= MAX_TABLES_PER_COMMIT;
            if (isUnchanged || (fitsOneCommit && change.commitPlacement(base, manifests, drainedIds))) {
                return;
            }
            // A commit of one table assigns no file to a worker that is still drained.
            if (!drainedIds.containsAll(base.getState().drainedWorkerIds())
                    && !commitSeparately(change, base, List.of(), drainedIds)) {
                continue;
            }
            for (MovedTable moved :
                    fitsOneCommit ? movedTables : commitBatches(change, base, movedTables, movedTableNames)) {
                String name = moved.manifest().schema().name();
                Optional<TableVersion> latest = change.readLatestTables().findTable(name);
                if (latest.isPresent() && !latest.equals(base.findTable(name))) {
                    boolean isComplete = commitMoves(name, moved);
                    if (isComplete || incompleteMoveCounts.merge(name, 1, Integer::sum) >= MAX_INCOMPLETE_MOVE_COUNT) {
                        movedTableNames.add(name);
                    }
                }
            }
        }
    }

    /** Commits the moves of the tables that are still as in {@code base}, and adds their names to {@code movedNames}. Returns the others. */
    private List<MovedTable> commitBatches(
            CatalogChange parent, TableSet base, List<MovedTable> movedTables, Set<String> movedNames)
            throws IOException {
        for (List<MovedTable> batch : Lists.partition(movedTables, MAX_TABLES_PER_COMMIT)) {
            TableSet latest = parent.readLatestTables();
            List<Manifest> manifests = batch.stream()
                    .map(MovedTable::manifest)
                    .filter(manifest -> latest.findTable(manifest.schema().name())
                            .equals(base.findTable(manifest.schema().name())))
                    .toList();
            if (base.getState().drainedWorkerIds().containsAll(latest.getState().drainedWorkerIds())
                    && commitSeparately(
                            parent, latest, manifests, latest.getState().drainedWorkerIds())) {
                manifests.forEach(manifest -> movedNames.add(manifest.schema().name()));
            }
        }
        return movedTables.stream()
                .filter(moved -> !movedNames.contains(moved.manifest().schema().name()))
                .toList();
    }

    /** Like {@link CatalogChange#commitPlacement}, but leaves {@code parent} open. */
    private boolean commitSeparately(
            CatalogChange parent, TableSet base, List<Manifest> manifests, Set<String> drainedIds) throws IOException {
        try (CatalogChange change = beginChange.get()) {
            change.inheritClient(parent);
            return change.commitPlacement(base, manifests, drainedIds);
        }
    }

    /**
     * Commits the moves of a table whose rows change meanwhile. One commit of all tables could conflict forever, whereas this one
     * competes with an append on equal terms. Returns false if a file was rewritten or reassigned, its target lost,
     * or the table dropped or renamed meanwhile.
     */
    private boolean commitMoves(String tableName, MovedTable moved) throws IOException {
        Map<Long, Move> movesByFileId = moved.movesByFileId();
        Set<Long> movedIds = new HashSet<>();
        try (CatalogChange change = beginChange.get()) {
            committer.commitUpdate(change, tableName, tables -> {
                movedIds.clear();
                CatalogUpdate update = new CatalogUpdate(tables.getState());
                if (tables.findTable(tableName).isEmpty()) {
                    return update;
                }
                TableVersion latest = tables.getReadableTable(tableName);
                Set<String> drainedIds = tables.getState().drainedWorkerIds();
                ManifestRevision revision = new ManifestRevision(latest.getIndex());
                TableProperties properties = latest.getManifest().properties();
                revision.moveFiles(
                        file -> {
                            Move move = movesByFileId.get(file.fileId());
                            if (move == null || !isApplicable(move, file, drainedIds)) {
                                return file.workerIds();
                            }
                            movedIds.add(file.fileId());
                            return move.nextIds();
                        },
                        (properties.equals(moved.previousProperties())
                                        ? moved.manifest().properties()
                                        : properties)
                                .listBucketWorkers());
                committer.addRevision(update, latest.getManifest().schema().name(), revision);
                return update;
            });
        }
        return movedIds.size() == movesByFileId.size();
    }

    private boolean isApplicable(Move move, AssignedFile file, Set<String> drainedIds) {
        List<String> holderIds = replicaLocations.getHolders(file.fileId());
        return file.workerIds().equals(move.previousIds())
                && move.nextIds().stream()
                        .allMatch(id -> move.previousIds().contains(id)
                                || (holderIds.contains(id) && !drainedIds.contains(id)));
    }

    /** Returns the tables that change. It skips {@code completedCopies}, so that a repetition can finish between two appends. */
    private List<MovedTable> copyMovedFiles(
            List<ManifestIndex> tables,
            Function<CopySets, Placement> createPlacement,
            List<Worker> workers,
            Set<Copy> completedCopies) {
        CopySets ring = ReplicaLocations.createRing(workers);
        Placement placement = createPlacement.apply(ring);
        List<MovedTable> movedTables = new ArrayList<>();
        List<AssignedFile> copies = new ArrayList<>();
        for (ManifestIndex table : tables) {
            if (!placement.includesTable(table.getManifest().schema().name())) {
                continue;
            }
            List<List<String>> buckets = placement.selectBucketWorkers(table.getManifest());
            Map<Long, Move> moves = new HashMap<>();
            table.moveFiles(
                            file -> {
                                List<String> workerIds = selectWorkers(file, placement, buckets, ring);
                                boolean isMoved = !workerIds.equals(file.workerIds());
                                if (isMoved) {
                                    moves.put(file.fileId(), new Move(file.workerIds(), workerIds));
                                }
                                if (isMoved || placement.requiresAllCopies(file)) {
                                    copies.add(file.withWorkerIds(listCopyTargets(file, workerIds)));
                                }
                                return workerIds;
                            },
                            buckets)
                    .ifPresent(manifest -> movedTables.add(
                            new MovedTable(manifest, table.getManifest().properties(), moves)));
        }
        Function<AssignedFile, Copy> describeCopy = file -> new Copy(
                file.fileId(),
                workers.stream()
                        .filter(worker -> file.workerIds().contains(worker.id()))
                        .map(Worker::connection)
                        .toList());
        copies.removeIf(file -> completedCopies.contains(describeCopy.apply(file)));
        Set<String> sourceIds = new HashSet<>();
        Set<String> targetIds = new HashSet<>();
        for (AssignedFile file : copies) {
            sourceIds.addAll(replicaLocations.getHolders(file.fileId()));
            targetIds.addAll(file.workerIds());
        }
        // The few workers that share files with a drained one must also serve queries, so each has about one receiver
        // at a time.
        Lists.partition(
                        workers.stream()
                                .filter(worker -> targetIds.contains(worker.id()))
                                .toList(),
                        Math.max(MIN_RECEIVER_COUNT, sourceIds.size()))
                .forEach(receivers -> workerCalls.copyFiles(copies, receivers, replicaLocations::listSources));
        copies.forEach(file -> completedCopies.add(describeCopy.apply(file)));
        return movedTables;
    }

    /** A file goes where its bucket is, if it can. Every move is chosen here, so none loses a rack unless {@code placement} says so. */
    private List<String> selectWorkers(
            AssignedFile file, Placement placement, List<List<String>> buckets, CopySets ring) {
        List<String> bucketIds = file.bucket() == FileDistribution.NO_BUCKET || buckets.isEmpty()
                ? List.of()
                : buckets.get(file.bucket());
        boolean followsBucket = !bucketIds.isEmpty()
                && Iterables.all(bucketIds, ring::containsWorker)
                && (bucketIds.equals(file.workerIds())
                        || !replicaLocations.getHolders(file.fileId()).isEmpty());
        List<String> nextIds = followsBucket ? placement.selectWorkers(file, bucketIds) : placement.selectWorkers(file);
        return !nextIds.equals(file.workerIds()) && createRackPolicy(Set.of()).losesRack(file, nextIds)
                ? placement.avoidRackLoss(file, nextIds)
                : nextIds;
    }

    /** Returns the policy for the time when {@code drainingIds} are drained too. */
    private RackPolicy createRackPolicy(Set<String> drainingIds) {
        return new RackPolicy(
                replicaLocations, Sets.union(pins.getCurrent().getState().drainedWorkerIds(), drainingIds));
    }

    /** A newly assigned worker is a target even if it has a copy, because it may be about to delete that as surplus. */
    private List<String> listCopyTargets(AssignedFile file, List<String> workerIds) {
        List<String> holders = replicaLocations.getHolders(file.fileId());
        return workerIds.stream()
                .filter(id -> !file.workerIds().contains(id)
                        || (!holders.contains(id) && replicaLocations.findWorker(id) != null))
                .toList();
    }

    private List<AssignedFile> listAssignedFiles(String workerId) {
        return replicaLocations.getReplicas().listAssignedFiles(workerId).stream()
                .filter(ReplicaIndex.PlacedFile::isCurrent)
                .map(ReplicaIndex.PlacedFile::file)
                .toList();
    }

    private String findFileName(AssignedFile file) {
        Manifest.Entry entry = pins.getCurrent().findEntry(file.fileId());
        return entry == null ? StorageDirectory.getDataName(file.fileId()) : entry.name();
    }

    private static ZaffreException createRefusal(String workerId, String reason) {
        return new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "Cannot drain " + workerId + ": " + reason);
    }
}
