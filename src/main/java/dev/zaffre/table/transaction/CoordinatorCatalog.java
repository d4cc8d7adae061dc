package dev.zaffre.table.transaction;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Sets;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.consensus.CatalogNode;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.consensus.HistoryPosition;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogFollower;
import dev.zaffre.table.catalog.CatalogFollower.LoadedVersion;
import dev.zaffre.table.catalog.CatalogPublisher;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ClusterUpgrade;
import dev.zaffre.table.catalog.CommittedChange;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.VersionPreparer;
import dev.zaffre.table.migration.BulkEntryMigration;
import dev.zaffre.table.migration.ManifestUpgrade;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.table.replica.GarbageCollector.Horizon;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Peer;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a coordinator's tables current, and runs its changes and the catalog's background work. Thread-safe. */
public final class CoordinatorCatalog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorCatalog.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);

    /** A round of {@link #maintainBlobs} visits every blob, so the next one starts after this many times its duration. */
    private static final int BLOB_IDLE_FACTOR = 200;

    private static final Duration MAX_BLOB_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_REPLICATION_COUNT = 3;

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

    /** Running workers connect to a coordinator that has just started within this time. */
    private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** To a coordinator: its own changes, for the deletion of the caller's blobs. */
    private static final RequestType<Empty, Horizon> READ_HORIZON =
            new RequestType<>("storage.read_horizon", Empty.class, Horizon.class);

    private static final Duration HORIZON_TIMEOUT = Duration.ofMillis(250);

    private final Map<Long, StagedFiles> stagedFilesByChangeId = new ConcurrentHashMap<>();
    private final Set<WriteTransaction> openTransactions = ConcurrentHashMap.newKeySet();
    private final Transport transport;
    private final Peer self;
    private final NodeCatalog parts;
    private final TablePins pins;
    private final CatalogNode node;
    private final CatalogFollower follower;
    private final CatalogClient client;
    private final CatalogPublisher publisher;
    private final ClusterBootstrap bootstrap;
    private final TemporarySchemas temporarySchemas;

    public CoordinatorCatalog(
            NodeOptions options,
            int minimumWorkerCount,
            BlockingHandlers handlers,
            NodeCatalog parts,
            TablePins pins,
            ReplicaLocations replicaLocations) {
        transport = handlers.transport();
        self = transport.getSelf();
        this.parts = parts;
        this.pins = pins;
        CatalogService service = parts.service();
        node = service.getNode();
        follower = new CatalogFollower(service, parts.blobs(), pins, replicaLocations, handlers);
        client = new CatalogClient(
                node,
                follower,
                this::isExcludedFromVoting,
                options.coordinators().size() <= 1);
        publisher = new CatalogPublisher(handlers, service, client, follower, parts.blobs(), pins, replicaLocations);
        bootstrap = new ClusterBootstrap(
                options, minimumWorkerCount, handlers.transport(), service, client, parts.blobs(), replicaLocations);
        handlers.register(CatalogAdministration.INITIALIZE_CLUSTER, (_, _) -> initializeCluster());
        handlers.register(
                CatalogAdministration.DESCRIBE_LEASE,
                (_, _) -> new CatalogAdministration.LeaseStatus(hasLease() ? "" : describeMissingLease()));
        handlers.register(
                READ_HORIZON,
                (_, _) -> Optional.ofNullable(findRetention())
                        .orElseThrow(() -> new ZaffreException(ErrorCode.BUSY, describeMissingLease()))
                        .horizon());
        handlers.register(CatalogAdministration.SET_NON_VOTERS, (_, request) -> setNonVoters(request.coordinatorIds()));
        handlers.register(CatalogAdministration.RECOVER_CLUSTER, (_, _) -> recoverCluster(Set.of()));
        handlers.register(CatalogAdministration.ABANDON_VOTERS, (_, request) -> recoverCluster(request.voterIds()));
        handlers.register(
                ClusterUpgrade.FINALIZE_CLUSTER,
                (command, request) -> ClusterUpgrade.finalizeCluster(
                        request, handlers.transport(), getNode().listParticipantIds(), () -> {
                            CatalogChange change = beginChange();
                            change.setClient(command);
                            return change;
                        }));

        temporarySchemas = new TemporarySchemas(self, client, pins);
        client.start();
        handlers.executor().execute(() -> temporarySchemas.runRounds(this));
        handlers.executor().execute(this::runMaintenance);
        handlers.executor().execute(this::runManifestUpgrade);
        handlers.executor().execute(this::runHeapAccounting);
    }

    public CatalogNode getNode() {
        return node;
    }

    /** Returns whether the current tables include every change that has been confirmed. */
    public boolean hasLease() {
        return !bootstrap.isClusterUnknown() && client.hasLease();
    }

    public boolean isAwaitingQuorum() {
        return client.isAwaitingQuorum();
    }

    /** Throws BUSY unless {@link #hasLease}. A sole coordinator first awaits the renewal after a pause: its clients have no other. */
    public void requireLease() {
        var _ = waitUntil(WAIT_TIMEOUT, () -> hasLease() || !client.isResuming());
        if (!hasLease()) {
            throw new ZaffreException(ErrorCode.BUSY, describeMissingLease());
        }
    }

    /** Like {@link #requireLease}, but first waits for as long as a cluster takes to start. */
    public void awaitLease() {
        var _ = waitUntil(WAIT_TIMEOUT, this::hasLease);
        requireLease();
    }

    /** Returns whether the current tables are a committed version, though maybe not the latest. */
    public boolean hasTables() {
        return follower.findLoadedVersion() != null && !bootstrap.isClusterUnknown();
    }

    /** Returns whether every later change would notice the absence of the connected worker {@code workerId}. */
    public boolean isWorkerRecorded(String workerId, CatalogState state) {
        return state.workerIds().contains(workerId) || state.drainedWorkerIds().contains(workerId);
    }

    /** Returns null without a lease, or if the files of a table are unknown. */
    public @Nullable Retention findRetention() {
        LoadedVersion version = hasLease() ? follower.findLoadedVersion() : null;
        return version == null || !pins.getCurrent().getUnloadedNames().isEmpty()
                ? null
                : Retention.create(version, self, Map.copyOf(stagedFilesByChangeId));
    }

    /** Returns a lower bound of the generation of every later {@link #findRetention}. */
    long getGeneration() {
        LoadedVersion loaded = follower.findLoadedVersion();
        return loaded == null ? 0 : loaded.version().generation();
    }

    /** Until {@link #untrackFiles}, the open change {@code changeId} protects only {@code files}. */
    void trackFiles(long changeId, StagedFiles files) {
        stagedFilesByChangeId.put(changeId, files);
    }

    /** Until the log has decided it, the change again protects every file that it may have stored. */
    void untrackFiles(long changeId) {
        stagedFilesByChangeId.remove(changeId);
    }

    /** Returns the position of the current tables. Call it after {@link #awaitLease}. */
    public HistoryPosition getHistoryPosition() {
        LoadedVersion loaded = follower.findLoadedVersion();
        VoterGroup group = node.findGroup();
        if (loaded == null || group == null) {
            throw new ZaffreException(ErrorCode.BUSY, describeMissingLease());
        }
        return HistoryPosition.of(group, loaded.version());
    }

    /** See {@link CatalogClient#isMaintenanceCoordinator}. */
    public boolean isMaintenanceCoordinator() {
        return client.isMaintenanceCoordinator();
    }

    /** {@code listener} learns of the commits of this coordinator that have an author. */
    public void setChangeListener(Consumer<CommittedChange> listener) {
        publisher.setChangeListener(listener);
    }

    public void setVersionPreparer(VersionPreparer preparer) {
        follower.setPreparer(preparer);
    }

    /** See {@link CatalogFollower#fetchBlob}. */
    public byte[] fetchBlob(String blobId) throws IOException {
        return follower.fetchBlob(blobId);
    }

    public CatalogChange beginChange() {
        return beginChange(ThreadLocalRandom.current().nextLong());
    }

    CatalogChange beginChange(long changeId) {
        awaitLease();
        convertOutdatedCatalog();
        return publisher.beginChange(changeId);
    }

    private void convertOutdatedCatalog() {
        if (ClusterUpgrade.isOutdated(pins.getCurrent().getState())) {
            try (CatalogChange change =
                    publisher.beginChange(ThreadLocalRandom.current().nextLong())) {
                ClusterUpgrade.convertOutdatedCatalog(change);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns whether the background must leave the files of the table as they are; see {@link RewriteHolds}. */
    public boolean isRewriteHeld(String tableName) {
        LoadedVersion loaded = follower.findLoadedVersion();
        TableEntry table = pins.getCurrent().getState().findEntry(EntryKind.TABLE, tableName);
        return loaded != null && table != null && RewriteHolds.isHeld(loaded.version(), table.id());
    }

    /** Returns the mutable set of the transactions that have begun to write. */
    Set<WriteTransaction> getOpenTransactions() {
        return openTransactions;
    }

    public TemporarySchemas getTemporarySchemas() {
        return temporarySchemas;
    }

    @VisibleForTesting
    void abortAbandonedChanges() {
        publisher.abortAbandonedChanges();
    }

    /** See {@link CatalogPublisher#resolveUndecidedChanges}. */
    public void resolveUndecidedChanges() {
        publisher.resolveUndecidedChanges();
    }

    /**
     * Blocks until a majority of the voters have the current blobs, which the node {@code workerId} may have stored as a voter.
     */
    public void replaceVoter(String workerId) {
        awaitVoterRemoval(workerId);
        for (int attempt = 1; ; attempt++) {
            List<String> voterIds = node.listVoterIds();
            try {
                parts.blobs()
                        .replicateBlobs(
                                Set.copyOf(Sets.intersection(
                                        pins.getBlobIds(), parts.blobs().listBlobIds())),
                                parts.service().listConnections(voterIds),
                                voterIds.size() / 2 + 1);
                return;
            } catch (ZaffreException e) {
                // A concurrent change may have deleted a blob before a voter could copy it.
                if (attempt == MAX_REPLICATION_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** Returns the number of responsive nodes with each of {@code blobIds} that a responsive voter or lease holder lacks. Blocks. */
    public Map<String, Integer> countIncompleteBlobs(Set<String> blobIds) {
        List<String> nodeIds = Stream.concat(
                        node.listParticipantIds().stream().filter(node::isResponsive),
                        Stream.of(node.getSelf().id()))
                .toList();
        return BlobStore.countIncompleteBlobs(
                Sets.union(blobIds, parts.blobs().selectUnstoredIds(pins.getBlobIds())),
                parts.service().listConnections(nodeIds));
    }

    private void awaitVoterRemoval(String workerId) {
        if (!waitUntil(WAIT_TIMEOUT, () -> !node.listVoterIds().contains(workerId))) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "The catalog cannot do without " + workerId + " yet: " + client.describeVoters());
        }
    }

    @Override
    public void close() {
        parts.service().close();
    }

    private String describeMissingLease() {
        String cause = bootstrap.isClusterUnknown()
                ? bootstrap.describeBlocker()
                : follower.findLoadFailure().orElseGet(client::describeVoters);
        return node.getSelf().id() + " has no catalog lease: "
                + client.describeDuplicateId().orElse(cause);
    }

    private boolean isExcludedFromVoting(String nodeId) {
        CatalogState state = pins.getCurrent().getState();
        return state.drainedWorkerIds().contains(nodeId) || state.findEntry(EntryKind.NON_VOTER, nodeId) != null;
    }

    private CatalogAdministration.Initialization initializeCluster() {
        var _ = waitUntil(WORKER_TIMEOUT, () -> node.findClusterId() != null || bootstrap.hasMinimumWorkers());
        boolean isNew = bootstrap.initializeCluster();
        if (isNew) {
            awaitLease();
        }
        return new CatalogAdministration.Initialization(isNew);
    }

    private Empty setNonVoters(Set<String> coordinatorIds) throws IOException {
        while (!pins.getCurrent()
                .getState()
                .getEntries(EntryKind.NON_VOTER)
                .keySet()
                .equals(coordinatorIds)) {
            try (CatalogChange change = beginChange()) {
                CatalogState state = change.readLatestTables().getState();
                CatalogUpdate update = new CatalogUpdate(state);
                state.getEntries(EntryKind.NON_VOTER)
                        .keySet()
                        .forEach(id -> update.putEntry(EntryKind.NON_VOTER, id, null));
                coordinatorIds.forEach(id -> update.putEntry(EntryKind.NON_VOTER, id, Empty.INSTANCE));
                var _ = change.commitUpdate(update);
            }
        }
        coordinatorIds.forEach(this::awaitVoterRemoval);
        return Empty.INSTANCE;
    }

    private CatalogAdministration.Recovery recoverCluster(Set<String> abandonedIds) {
        boolean wasClusterUnknown = bootstrap.isClusterUnknown();
        bootstrap.forceMigration(abandonedIds);
        boolean isRevocable = transport.listConnections().stream()
                .allMatch(connection -> connection.getProtocolVersion() >= ClusterVersions.THIRD);
        boolean isForced = wasClusterUnknown || Futures.getResult(client.recoverCluster(abandonedIds, isRevocable));
        awaitLease();
        return new CatalogAdministration.Recovery(isForced, node.listVoterIds());
    }

    private void runMaintenance() {
        long nextBlobRoundNanos = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            try {
                bootstrap.tryCreateGroup();
                if (hasLease()) {
                    publisher.abortAbandonedChanges();
                    publisher.recordNewWorkers();
                    convertOutdatedCatalog();
                }
                if (System.nanoTime() - nextBlobRoundNanos >= 0) {
                    long startNanos = System.nanoTime();
                    maintainBlobs();
                    nextBlobRoundNanos = startNanos
                            + Math.min(
                                    MAX_BLOB_INTERVAL.toNanos(), BLOB_IDLE_FACTOR * (System.nanoTime() - startNanos));
                }
                if (BulkEntryMigration.isDue(pins.getCurrent()) && isMaintenanceCoordinator()) {
                    try (CatalogChange change = beginChange()) {
                        BulkEntryMigration.moveNextEntries(change);
                    }
                }
            } catch (IOException | RuntimeException e) {
                LOGGER.debug("The maintenance of the catalog failed, and is repeated", e);
            }
            LockSupport.parkNanos(MAINTENANCE_INTERVAL.toNanos());
        }
    }

    /** It has its own thread, because a transaction that replays its operations is locked meanwhile. */
    private void runHeapAccounting() {
        while (!Thread.currentThread().isInterrupted()) {
            openTransactions.forEach(WriteTransaction::chargeDroppedDefinitions);
            LockSupport.parkNanos(MAINTENANCE_INTERVAL.toNanos());
        }
    }

    /** Ends once every table is known to have the current format, which no later change undoes. */
    private void runManifestUpgrade() {
        while (!Thread.currentThread().isInterrupted()) {
            boolean isCurrent = hasLease();
            TableSet tables = pins.getCurrent();
            if (isCurrent && tables.listTables().stream().noneMatch(TableVersion::isOutdated)) {
                return;
            }
            try {
                if (isCurrent && isMaintenanceCoordinator()) {
                    ManifestUpgrade.upgradeManifests(tables, this::beginChange);
                }
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("Cannot store the manifests in the current format yet: {}", e.toString());
                LockSupport.parkNanos(WAIT_TIMEOUT.toNanos());
            }
            LockSupport.parkNanos(MAINTENANCE_INTERVAL.toNanos());
        }
    }

    /** Deletes the unreferenced blobs, and restores the missing ones. */
    private void maintainBlobs() throws IOException {
        BlobStore blobs = parts.blobs();
        blobs.beginCollection();
        List<Horizon> horizons = fetchHorizons();
        if (!horizons.isEmpty()) {
            blobs.deleteGarbage(horizons, pins.selectUnusedBlobIds(blobs.listBlobIds()));
        }
        try {
            follower.restoreBlobs();
        } catch (IOException e) {
            LOGGER.debug("A blob is still missing", e);
        }
    }

    /** Returns nothing without a horizon of this coordinator, whose tables then have every commit that the other horizons know of. */
    private List<Horizon> fetchHorizons() {
        LoadedVersion loaded = follower.findLoadedVersion();
        boolean hasForeignChange = loaded != null
                && !loaded.version().openChanges().stream()
                        .allMatch(change -> change.ownerId().equals(self.nodeId()));
        List<String> peerIds = client.listLeaseHolderIds().stream()
                .filter(id -> hasForeignChange && !id.equals(self.nodeId()) && node.isResponsive(id))
                .toList();
        List<CompletableFuture<Optional<Horizon>>> calls = parts.service().listConnections(peerIds).stream()
                .map(peer -> peer.call(READ_HORIZON, Empty.INSTANCE, HORIZON_TIMEOUT)
                        .handle((horizon, _) -> Optional.ofNullable(horizon)))
                .toList();
        List<Horizon> others =
                calls.stream().flatMap(call -> call.join().stream()).toList();
        var _ = waitUntil(
                HORIZON_TIMEOUT, () -> others.stream().allMatch(other -> other.generation() <= getGeneration()));
        Retention own = findRetention();
        return own == null
                ? List.of()
                : Stream.concat(Stream.of(own.horizon()), others.stream())
                        .filter(horizon -> horizon.generation() <= own.horizon().generation())
                        .toList();
    }

    private static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }
}
