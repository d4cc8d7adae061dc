package dev.zaffre.table.catalog;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.consensus.CatalogCommand;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.consensus.CatalogVersion;
import dev.zaffre.consensus.CatalogVersion.OpenChange;
import dev.zaffre.consensus.Member;
import dev.zaffre.consensus.RackCoverage;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Peer;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the changes of one coordinator. A change has two log entries: one begins it, before it stores any file, and one
 * publishes or aborts it. Before the second, a majority of the voters store its manifests. Thread-safe.
 */
public final class CatalogPublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPublisher.class);

    /** To a coordinator: see {@link CatalogFollower#prepareTables}. */
    private static final RequestType<CatalogFollower.Proposal, Empty> PREPARE_TABLES =
            new RequestType<>("storage.prepare_tables", CatalogFollower.Proposal.class, Empty.class);

    private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(1);
    /** A write may still be waiting for a worker this long after its loss. */
    private static final Duration OUTAGE_TIME = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The result of a commit, which this coordinator uses. {@code awaitConfirmation} blocks until every lease holder does. */
    record LocalCommit(boolean isCommitted, Runnable awaitConfirmation) {}

    private final Peer self;
    private final CatalogService catalog;
    private final CatalogClient client;
    private final CatalogFollower follower;
    private final BlobStore blobs;
    private final TablePins pins;
    private final ReplicaLocations replicaLocations;
    private volatile Consumer<CommittedChange> changeListener = _ -> {};
    private final Set<Long> runningChangeIds = ConcurrentHashMap.newKeySet();

    /** The changes of the {@link ChangeGroup}s that are committing. */
    private final Set<Long> retainedChangeIds = ConcurrentHashMap.newKeySet();

    private final Set<TableReservations> reservationHolders = ConcurrentHashMap.newKeySet();

    /** Large commits conflict with each other, and several in one batch would make it too long. */
    private final Lock largeCommitLock = new ReentrantLock(true);

    /** The log accepts one of the simultaneous attempts that share a limit, so without a queue a commit could lose every round. */
    private final Map<String, Lock> locksByLimitName = new ConcurrentHashMap<>();

    /** The changes that may have been committed, although the tables of this coordinator do not show them. */
    private final Set<Long> undecidedChangeIds = ConcurrentHashMap.newKeySet();

    public CatalogPublisher(
            BlockingHandlers handlers,
            CatalogService catalog,
            CatalogClient client,
            CatalogFollower follower,
            BlobStore blobs,
            TablePins pins,
            ReplicaLocations replicaLocations) {
        this.catalog = catalog;
        this.client = client;
        this.follower = follower;
        this.blobs = blobs;
        this.pins = pins;
        this.replicaLocations = replicaLocations;

        self = handlers.transport().getSelf();
        handlers.register(PREPARE_TABLES, (writer, proposal) -> {
            follower.prepareTables(proposal, writer);
            return Empty.INSTANCE;
        });
    }

    /** Blocks until every lease holder knows of the change, because one that does not lets workers delete its files. The caller closes it. */
    public CatalogChange beginChange(long changeId) {
        runningChangeIds.add(changeId);
        try {
            List<CatalogCommand> commands = new ArrayList<>(listWorkerRegistrations());
            commands.add(new CatalogCommand.Begin(changeId, self.nodeId(), self.incarnation()));
            confirmCommands(commands);
            return new CatalogChange(this, changeId, pins);
        } catch (RuntimeException e) {
            endChange(changeId);
            throw e;
        }
    }

    Consumer<CommittedChange> getChangeListener() {
        return changeListener;
    }

    public void setChangeListener(Consumer<CommittedChange> listener) {
        changeListener = listener;
    }

    /** Unless the change was committed, {@link #abortAbandonedChanges} then aborts it. */
    void endChange(long changeId) {
        runningChangeIds.remove(changeId);
    }

    /** Prevents the abort of {@code changeIds} until {@link #releaseChanges}, and returns the oldest. Throws BUSY unless all are running. */
    long retainChanges(List<Long> changeIds) {
        retainedChangeIds.addAll(changeIds);
        CatalogFollower.LoadedVersion loaded = follower.findLoadedVersion();
        List<OpenChange> changes = Optional.ofNullable(loaded).stream()
                .flatMap(version -> version.version().openChanges().stream())
                .filter(change -> changeIds.contains(change.id()) && runningChangeIds.contains(change.id()))
                .toList();
        if (changes.size() < changeIds.size()) {
            releaseChanges(changeIds);
            throw createAbortedException();
        }
        return Collections.min(changes, Comparator.comparingLong(OpenChange::generation))
                .id();
    }

    void releaseChanges(List<Long> changeIds) {
        changeIds.forEach(retainedChangeIds::remove);
    }

    /** The future completes once this coordinator knows the reservations {@code ids}. The caller ends them, even if it fails. */
    CompletableFuture<?> beginReservations(TableReservations holder, Set<Long> ids, Set<String> fencedKeys) {
        reservationHolders.add(holder);
        runningChangeIds.addAll(ids);
        List<CatalogCommand> commands = new ArrayList<>();
        ids.forEach(id -> commands.add(new CatalogCommand.Begin(id, self.nodeId(), self.incarnation())));
        if (!fencedKeys.isEmpty()) {
            commands.add(new CatalogCommand.Commit(ids.iterator().next(), 0, Set.of(), Map.of(), fencedKeys));
        }
        return client.submitCommands(commands).thenCompose(CatalogClient.Outcome::localConfirmation);
    }

    /** It does not block. If the log does not get the aborts, {@link #abortAbandonedChanges} repeats them. */
    void endReservations(TableReservations holder, List<Long> ids) {
        if (holder.isEmpty()) {
            reservationHolders.remove(holder);
        }
        ids.forEach(this::endChange);
        var _ = client.submitCommands(Lists.transform(ids, CatalogCommand.Abort::new));
    }

    /** See {@link ReservationQueue#isBlocked}. An aborted change waits for nothing, so that its commit fails. */
    boolean isBlocked(long changeId, long token, Set<ReservationQueue.Target> targets) {
        CatalogFollower.LoadedVersion loaded = follower.findLoadedVersion();
        return loaded != null
                && ReservationQueue.isBlocked(
                        loaded.version().openChanges(), token, targets, change -> isOwn(change) && isAbandoned(change))
                && loaded.version().isOpen(changeId);
    }

    CompletableFuture<Boolean> whenNextVersionLoaded() {
        return follower.whenNextVersionLoaded();
    }

    /** Blocks until {@code nextVersion} completes, or for {@link #POLL_INTERVAL}. Throws BUSY without a quorum. */
    void awaitVersion(CompletableFuture<Boolean> nextVersion) {
        if (!client.hasLease()) {
            confirmCommands(List.of());
        }
        awaitResult(nextVersion.copy().completeOnTimeout(false, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
    }

    /**
     * See {@link CatalogChange#commitUpdate}. {@code isBlocked} counts like a conflict. {@code checkPrecondition} runs just before each
     * attempt, and throws to prevent it.
     */
    LocalCommit commitUpdate(long changeId, CatalogUpdate update, BooleanSupplier isBlocked, Runnable checkPrecondition)
            throws IOException {
        if (follower.findLoadedVersion() == null) {
            throw createAbortedException();
        }
        TableSet tables = pins.getCurrent();
        if (update.conflictsWith(tables.getState()) || isBlocked.getAsBoolean()) {
            return createConflict();
        }
        CatalogUsage growth = update.getValuesByKey().isEmpty() ? CatalogUsage.NONE : prepareCommit(tables, update);
        List<Lock> locks = new ArrayList<>();
        for (String name : update.listLimitNames()) {
            locks.add(locksByLimitName.computeIfAbsent(name, _ -> new ReentrantLock(true)));
        }
        if (CatalogLimits.isLarge(update, growth)) {
            locks.add(largeCommitLock);
        }
        locks.forEach(Lock::lock);
        try {
            return commitPrepared(changeId, update, growth, isBlocked, checkPrecondition);
        } finally {
            locks.forEach(Lock::unlock);
        }
    }

    private LocalCommit commitPrepared(
            long changeId,
            CatalogUpdate update,
            CatalogUsage growth,
            BooleanSupplier isBlocked,
            Runnable checkPrecondition) {
        boolean isLarge = CatalogLimits.isLarge(update, growth);
        // The log also refuses a commit after a fence, which leaves the entries as they are.
        while (true) {
            CatalogFollower.LoadedVersion loaded = follower.findLoadedVersion();
            TableSet tables = pins.getCurrent();
            if (loaded == null) {
                throw createAbortedException();
            }
            if (update.conflictsWith(tables.getState()) || isBlocked.getAsBoolean()) {
                return createConflict();
            }
            CatalogLimits.DEFAULT.requireCapacity(tables, growth);
            checkPrecondition.run();
            CatalogClient.Outcome outcome = submitCommit(
                    changeId, update.createCommand(changeId, loaded.version().generation(), isLarge));
            if (outcome.committedChangeIds().contains(changeId)) {
                return new LocalCommit(true, () -> awaitResult(outcome.confirmation()));
            }
            if (!outcome.version().isOpen(changeId)) {
                throw createAbortedException();
            }
        }
    }

    private LocalCommit createConflict() {
        return new LocalCommit(false, () -> confirmCommands(List.of()));
    }

    /** Aborts the changes that have failed here, and those of the coordinators that have lost their leases. Blocks. */
    public void abortAbandonedChanges() {
        if (!reservationHolders.isEmpty() && replicaLocations.hasRecentLoss(OUTAGE_TIME)) {
            reservationHolders.forEach(TableReservations::releaseIfStalled);
        }
        if (!listAbandonedIds().isEmpty()) {
            commitAborts();
        }
    }

    /**
     * Blocks until each change in doubt is either in the current tables or aborted. An open change of another coordinator may be one, and
     * a commit decides whatever the logs have of it. Throws BUSY without a quorum.
     */
    public void resolveUndecidedChanges() {
        CatalogFollower.LoadedVersion loaded = follower.findLoadedVersion();
        if (!undecidedChangeIds.isEmpty()
                || (loaded != null && !loaded.version().openChanges().stream().allMatch(this::isOwn))) {
            commitAborts();
            // That wait may have ended the lease of a change's owner, whose proposal could still arrive.
            abortAbandonedChanges();
        }
    }

    private void commitAborts() {
        Set<Long> ids = new HashSet<>(listAbandonedIds());
        CatalogFollower.LoadedVersion loaded = follower.findLoadedVersion();
        if (loaded != null
                && loaded.version().openChanges().stream()
                        .anyMatch(change -> !isOwn(change) && ids.contains(change.id()))) {
            // A version can arrive before the lease of a coordinator that has just started. A commit returns the
            // current leases.
            confirmCommands(List.of());
            ids.retainAll(listAbandonedIds());
        }
        confirmCommands(
                ids.stream().<CatalogCommand>map(CatalogCommand.Abort::new).toList());
        undecidedChangeIds.removeAll(ids);
    }

    private Set<Long> listAbandonedIds() {
        Stream<Long> openIds = Optional.ofNullable(follower.findLoadedVersion()).stream()
                .flatMap(loaded -> loaded.version().openChanges().stream())
                .filter(this::isAbandoned)
                .map(OpenChange::id);
        return Stream.concat(openIds, undecidedChangeIds.stream().filter(this::hasEnded))
                .collect(Collectors.toSet());
    }

    /** Commits the ids of the workers that have joined since the last commit. Blocks. */
    public void recordNewWorkers() {
        List<CatalogCommand> commands = listWorkerRegistrations();
        if (!commands.isEmpty()) {
            confirmCommands(commands);
        }
    }

    private List<CatalogCommand> listWorkerRegistrations() {
        CatalogState state = pins.getCurrent().getState();
        Map<String, String> valuesByKey = listKnownWorkerIds().stream()
                .filter(id -> state.findEntry(EntryKind.WORKER, id) == null)
                .distinct()
                .collect(Collectors.toMap(
                        EntryKind.WORKER::createKey, _ -> EntryKind.WORKER.encodeValue(new WorkerEntry(false))));
        return valuesByKey.isEmpty()
                ? List.of()
                : List.of(
                        new CatalogCommand.Register(ClusterUpgrade.createInitialValues(state)),
                        new CatalogCommand.Register(valuesByKey));
    }

    /** A coordinator that restarts before it has recorded an absent worker knows of it only as a voter. */
    private List<String> listKnownWorkerIds() {
        Stream<String> voterIds = Optional.ofNullable(catalog.getNode().findGroup()).stream()
                .flatMap(group -> group.voters().stream())
                .filter(voter -> !voter.isCoordinator())
                .map(Member::id);
        return Stream.concat(replicaLocations.listJoinedWorkerIds().stream(), voterIds)
                .toList();
    }

    private boolean isOwn(OpenChange change) {
        return change.ownerId().equals(self.nodeId()) && change.ownerIncarnation() == self.incarnation();
    }

    /** In this order of the reads, it is false for every change that {@link #retainChanges} has accepted. */
    private boolean hasEnded(long changeId) {
        return !runningChangeIds.contains(changeId) && !retainedChangeIds.contains(changeId);
    }

    private boolean isAbandoned(OpenChange change) {
        return isOwn(change)
                ? hasEnded(change.id())
                : !client.isLeaseHolder(change.ownerId(), change.ownerIncarnation());
    }

    /** Stores the blobs of {@code update}, and returns what it adds to {@code tables}. */
    private CatalogUsage prepareCommit(TableSet tables, CatalogUpdate update) throws IOException {
        Map<String, Supplier<byte[]>> newBlobs = update.collectBlobs();
        blobs.writeBlobs(newBlobs.values());
        CatalogUsage growth =
                follower.verifyTables(tables, update.applyTo(tables.getState())).getGrowth();
        CatalogLimits.DEFAULT.requireCapacity(tables, growth);
        CatalogFollower.Proposal proposal = new CatalogFollower.Proposal(update.getValuesByKey(), newBlobs.keySet());

        Map<String, CompletableFuture<?>> preparations = new HashMap<>();
        for (String holderId : client.listLeaseHolderIds()) {
            catalog.listConnections(List.of(holderId))
                    .forEach(holder ->
                            preparations.put(holderId, holder.call(PREPARE_TABLES, proposal, PREPARATION_TIMEOUT)));
        }
        List<String> voterIds = catalog.getNode().listVoterIds();
        Set<String> holderIds =
                blobs.replicateBlobs(proposal.newBlobIds(), catalog.listConnections(voterIds), voterIds.size() / 2 + 1);
        long deadlineNanos = System.nanoTime() + RackCoverage.TIMEOUT.toNanos();
        while (!RackCoverage.isCovered(catalog.getNode(), holderIds::contains)
                && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(RackCoverage.POLL_INTERVAL);
        }
        preparations.forEach((holderId, preparation) -> {
            while (!preparation.isDone() && catalog.getNode().isReachable(holderId)) {
                preparation
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                        .join();
            }
        });
        return growth;
    }

    /** Blocks until this coordinator uses the outcome, and for at most {@link #HOLDER_TIMEOUT} until the others do. */
    private CatalogClient.Outcome submitCommit(long changeId, CatalogCommand commit) {
        LOGGER.info("Committing the change {}", Long.toHexString(changeId));
        undecidedChangeIds.add(changeId);
        try {
            CatalogClient.Outcome outcome = awaitResult(client.submitCommands(List.of(commit)));
            CatalogVersion version = awaitResult(outcome.localConfirmation());
            awaitResult(outcome.confirmation()
                    .copy()
                    .completeOnTimeout(version, HOLDER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
            undecidedChangeIds.remove(changeId);
            return outcome;
        } catch (ZaffreException e) {
            throw CatalogChange.createInDoubtException(e);
        }
    }

    private void confirmCommands(List<CatalogCommand> commands) {
        awaitResult(client.submitCommands(commands).thenCompose(CatalogClient.Outcome::confirmation));
    }

    private ZaffreException createAbortedException() {
        return new ZaffreException(
                ErrorCode.BUSY, "The change was aborted while " + self.nodeId() + " had no catalog lease; repeat it");
    }

    @CanIgnoreReturnValue
    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw ZaffreException.from(e);
        } catch (InterruptedException e) {
            // The futures of a closed catalog never complete, so the wait ends with an interrupt.
            Thread.currentThread().interrupt();
            throw new ZaffreException(ErrorCode.BUSY, "The coordinator is stopping", e);
        }
    }
}
