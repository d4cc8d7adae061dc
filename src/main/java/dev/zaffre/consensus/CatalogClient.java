package dev.zaffre.consensus;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.Envelope.ApplyRequest;
import dev.zaffre.consensus.Envelope.ApplyResponse;
import dev.zaffre.consensus.Envelope.ClientMessage;
import dev.zaffre.consensus.Envelope.LogResponse;
import dev.zaffre.consensus.Envelope.RecoveryResponse;
import dev.zaffre.consensus.Envelope.ValidationResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's access to the catalog. While it {@linkplain #hasLease has a lease}, its {@link VersionListener} has
 * applied every version that was confirmed, by any coordinator. The public methods are thread-safe.
 */
public final class CatalogClient {

    /** Part of each result of {@link #describeDivergence}. */
    public static final String DIVERGENCE_PHRASE = " has diverged from that of ";

    private static final Duration QUORUM_PROBE_TIMEOUT = Duration.ofSeconds(5);

    /** Receives committed versions, repeatedly and in any order. */
    public interface VersionListener {
        /** Must not block. The future completes once new statements use {@code version} or a later one of its history. */
        CompletableFuture<?> applyVersion(long historyId, CatalogVersion version);

        /** Must not block. The next versions are of another branch, so their generations may be lower. */
        void discardVersions();
    }

    /**
     * The result of {@link #submitCommands}.
     *
     * @param version a committed version that includes the commands
     * @param committedChangeIds the changes whose {@link CatalogCommand.Commit} was valid
     * @param localConfirmation completes once this coordinator uses that version, and no unlimited lease lacks it
     * @param confirmation completes once every lease holder uses that version
     */
    public record Outcome(
            CatalogVersion version,
            Set<Long> committedChangeIds,
            CompletableFuture<CatalogVersion> localConfirmation,
            CompletableFuture<CatalogVersion> confirmation) {}

    private final CatalogNode node;
    private final Environment environment;
    private final VersionListener listener;
    private final LogClient log;
    private final CommandQueue commands;
    private final LeaseValidator validator;
    private final LeaseManager leases;
    private final Confirmations confirmations;
    private final VoterManager voters;
    private @Nullable ForcedRecovery recovery;

    /**
     * Creates a client, which is idle until {@link #start}.
     *
     * @param isDrained tells by its id whether a node must not be a voter
     * @param isSoleCoordinator whether the node was started without the address of another coordinator
     */
    public CatalogClient(
            CatalogNode node, VersionListener listener, Predicate<String> isDrained, boolean isSoleCoordinator) {

        this.node = node;
        this.listener = listener;

        environment = node.getEnvironment();
        log = new LogClient(node);
        commands = new CommandQueue(node, log, this::confirmBatch);
        validator = new LeaseValidator(node);
        leases = new LeaseManager(node, log, validator, this::applyVersion, isSoleCoordinator);
        confirmations = new Confirmations(node);
        voters = new VoterManager(node, log, isDrained);
    }

    public void start() {
        environment.execute(() -> {
            node.setClient(this);
            leases.renewRepeatedly();
            leases.extendRepeatedly();
            manageVoters();
        });
    }

    public boolean hasLease() {
        return leases.hasLease() && !node.getBranches().blocksStatements();
    }

    /** Returns whether this coordinator's commands wait for a quorum. */
    public boolean isAwaitingQuorum() {
        return commands.isStalled();
    }

    /** See {@link LeaseManager#isResuming}. */
    public boolean isResuming() {
        return leases.isResuming();
    }

    /** Explains that another running process has this coordinator's id, if one has. */
    public Optional<String> describeDuplicateId() {
        return Optional.ofNullable(leases.findDuplicateAddress())
                .map(address -> "the coordinator at " + address + " has the same id. Give each node its own --id");
    }

    /**
     * Names the nodes that do not join this coordinator's history, if there are any, and says what an operator can do. It also
     * names the absent voters, which may show that this history is merely old.
     */
    public Optional<String> describeDivergence() {
        List<String> divergedIds = List.copyOf(node.getBranches().listDivergedIds());
        if (divergedIds.isEmpty()) {
            return Optional.empty();
        }
        List<String> absentIds = node.listVoterIds().stream()
                .filter(id -> !node.isResponsive(id) && !divergedIds.contains(id))
                .toList();
        List<String> laterIds = node.getBranches().listLaterIds();
        String divergence = laterIds.isEmpty()
                ? describeDivergence(divergedIds, node.getSelf().id())
                : describeLaterCatalog(laterIds);
        return Optional.of(
                absentIds.isEmpty() ? divergence : "the voters " + absentIds + " do not respond, and " + divergence);
    }

    private String describeLaterCatalog(List<String> laterIds) {
        List<String> earlierIds = Stream.concat(
                        node.listVoterIds().stream(), Stream.of(node.getSelf().id()))
                .filter(id -> !node.getBranches().listDivergedIds().contains(id))
                .distinct()
                .toList();
        return "the catalog of " + Iterables.limit(laterIds, 10) + DIVERGENCE_PHRASE
                + node.getSelf().id()
                + ": it is newer, and has all changes of the older one. Keep it, unless you know it to be from a copy of the cluster."
                + " To continue with it, stop the nodes with old disks, such as " + earlierIds
                + ", delete their tables/catalog files, and start them";
    }

    public static String describeDivergence(Collection<String> nodeIds, String otherNodeId) {
        return "the catalog of " + Iterables.limit(nodeIds, 10) + DIVERGENCE_PHRASE + otherNodeId
                + " through a recovery, a copy or an undone upgrade."
                + " If this remains while all nodes run, stop the nodes whose changes to discard, delete their tables/catalog files, and start them";
    }

    /** Explains why there may be no quorum, and what an operator can do. */
    public String describeVoters() {
        Optional<String> divergence = describeDivergence();
        if (divergence.isPresent()) {
            return divergence.get();
        }
        Optional<String> recoveringId = node.getFence().findCoordinatorId().filter(id -> !node.isResponsive(id));
        if (recoveringId.isPresent()) {
            return "the voters wait for a recovery that " + recoveringId.get()
                    + " has not finished. Start it, or make sure that it has stopped and run 'zaffre cluster recover' again";
        }
        List<String> voterIds = node.listVoterIds();
        List<String> missingIds =
                voterIds.stream().filter(id -> !node.isResponsive(id)).toList();
        return missingIds.isEmpty()
                ? "the voters " + voterIds
                        + " have not formed a quorum yet, which is normal for a few seconds after a pause or a restart."
                        + " Retry; if this persists, check the logs of the voters"
                : "of the voters %s, %s do not respond. Start them, or run 'zaffre cluster recover' if they have stopped permanently"
                        .formatted(voterIds, missingIds);
    }

    /**
     * Returns whether this is the first of the reachable lease holders, of which those with a full or failed disk are last, because a
     * commit stores its manifest locally. In a partition, or when a disk's state changes, there may briefly be two.
     */
    public boolean isMaintenanceCoordinator() {
        return hasLease()
                && listLeaseHolderIds().stream()
                        .filter(node::isReachable)
                        .min(Comparator.comparing(node::isUnwritable).thenComparing(Comparator.naturalOrder()))
                        .equals(Optional.of(node.getSelf().id()));
    }

    /** Returns the sorted ids of the coordinators that may have a lease. */
    public Set<String> listLeaseHolderIds() {
        return node.getCommittedState().leases().keySet();
    }

    /** Returns whether this process of a coordinator may have a lease. */
    public boolean isLeaseHolder(String nodeId, long incarnation) {
        Lease lease = node.getCommittedState().leases().get(nodeId);
        return lease != null && lease.incarnation() == incarnation;
    }

    /** Returns the responsive nodes of this node's group or, if it has none, those that have none either. */
    public List<Member> listVoterCandidates() {
        return voters.listCandidates();
    }

    /** Announces the first group of a cluster, unless the node has joined one that has commits. */
    public CompletableFuture<?> foundCluster(VoterGroup first) {
        return CompletableFuture.runAsync(
                () -> {
                    VoterGroup group = node.findGroup();
                    if (group == null
                            || (group.id().isProvisional() && !first.id().isProvisional())) {
                        node.announceGroup(first);
                    }
                },
                environment);
    }

    /**
     * Adds {@code newCommands} to the log, exactly once and together. The list may be empty. If the future fails with BUSY,
     * they may still take effect, but not after those of a later call.
     */
    public CompletableFuture<Outcome> submitCommands(List<CatalogCommand> newCommands) {
        return runOnNodeThread(() -> commands.submitCommands(newCommands).exceptionally(failure -> {
            throw failure.getCause() instanceof TimeoutException
                    ? new ZaffreException(ErrorCode.BUSY, "The catalog has no quorum: " + describeVoters())
                    : ZaffreException.from(failure);
        }));
    }

    /**
     * Continues without the unresponsive nodes, which must have stopped. With a quorum, it only removes their unlimited
     * leases. Without one, it replaces the voters, and the result is true: commits that only they had are lost.
     * That takes the logs of half of the voters, unless {@code abandonedIds} names every absent one.
     *
     * @param isRevocable whether every node has cluster version 12, and so can continue if this coordinator stops meanwhile
     */
    public CompletableFuture<Boolean> recoverCluster(Set<String> abandonedIds, boolean isRevocable) {
        return runOnNodeThread(() -> log.updateMembership(QUORUM_PROBE_TIMEOUT, this::removeAbandonedLeases)
                .thenApply(_ -> false)
                .exceptionallyCompose(
                        _ -> forceRecovery(abandonedIds, isRevocable).thenApply(_ -> true)));
    }

    /** The response to a message that {@code isRelayed} is relayed too. */
    void receiveMessage(String senderId, ClientMessage message, boolean isRelayed) {
        switch (message) {
            case LogResponse response -> {
                log.receiveResponse(response);
                validator.completeValidations();
            }
            case ValidationResponse response -> validator.receiveResponse(senderId, response);
            case ApplyRequest(VersionDelta delta) -> acknowledgeVersion(senderId, delta, isRelayed);
            case ApplyResponse(long generation) -> confirmations.recordAppliedGeneration(senderId, generation);
            case Envelope.NoticeResponse(long generation) -> confirmations.recordNotice(senderId, generation);
            case RecoveryResponse response -> {
                if (recovery == null || !recovery.tryAddResponse(senderId, response)) {
                    node.sendMessage(senderId, new Envelope.RecoveryRequest(response.recoveryId(), true, false));
                }
            }
        }
    }

    long getReleasedLeaseSequence() {
        return leases.getReleasedSequence();
    }

    void discardHistory() {
        leases.discardHistory();
        listener.discardVersions();
    }

    void handleDuplicateId(String address) {
        leases.handleDuplicateId(address);
    }

    void handleNewGroup() {
        log.restartUpdates();
        if (recovery != null) {
            recovery.handleNewGroup();
        }
    }

    private Outcome confirmBatch(LogState state) {
        CatalogVersion version = state.version();
        CompletableFuture<CatalogVersion> holderConfirmation = confirmations.confirmState(state);
        CompletableFuture<CatalogVersion> localConfirmation = applyVersion(version)
                .thenCombine(RackCoverage.awaitLogs(node, version.generation()), (_, _) -> version);
        CompletableFuture<CatalogVersion> confirmation =
                holderConfirmation.thenCombine(localConfirmation, (_, _) -> version);
        boolean hasUnlimitedLease = state.leases().values().stream()
                .anyMatch(lease -> lease.kind() == Lease.Kind.UNLIMITED
                        && lease.incarnation() != node.getSelf().incarnation());
        return new Outcome(
                version,
                requireNonNull(version.receipts().get(node.getSelf().id())).committedChangeIds(),
                hasUnlimitedLease ? confirmation : localConfirmation,
                confirmation);
    }

    /** A holder that cannot apply the version gives up its lease, so the writer need not wait for the expiry. */
    private void acknowledgeVersion(String writerId, VersionDelta delta, boolean isRelayed) {
        LogState state = node.getCommittedState();
        if (!delta.isApplicableTo(state.version())) {
            return;
        }
        CatalogVersion version = delta.applyTo(state.version());
        // Reading the commit would require a leader, which may be lost.
        node.recordCommittedState(state.withVersion(version));
        validator.completeValidations();
        var _ = applyVersion(version)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                leases.invalidateLease();
                            }
                            ApplyResponse response = new ApplyResponse(version.generation());
                            if (isRelayed) {
                                node.relayMessage(writerId, response);
                            } else {
                                node.sendMessage(writerId, response);
                            }
                        },
                        environment);
    }

    private CompletableFuture<?> applyVersion(CatalogVersion version) {
        return listener.applyVersion(requireNonNull(node.findGroup()).id().historyId(), version);
    }

    private LogState removeAbandonedLeases(LogState state) {
        return state.leases().entrySet().stream()
                .filter(entry -> entry.getValue().kind() == Lease.Kind.UNLIMITED
                        && node.getPeers().hasTimedOut(entry.getKey()))
                .findFirst()
                .map(entry -> state.withoutLease(entry.getKey()))
                .orElse(state);
    }

    private CompletableFuture<VoterGroup> forceRecovery(Set<String> abandonedIds, boolean isRevocable) {
        VoterGroup group = node.findGroup();
        if (group == null) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "No connected node has a catalog to recover");
        }
        if (node.getBranches().hasDivergedCommits()) {
            throw new ZaffreException(ErrorCode.BUSY, "Nothing was recovered: " + describeVoters());
        }
        if (recovery == null || recovery.getResult().isDone()) {
            recovery = new ForcedRecovery(node, group, voters, abandonedIds, isRevocable);
        }
        return recovery.getResult();
    }

    private void manageVoters() {
        environment.schedule(CatalogNode.TICK, this::manageVoters);
        VoterGroup group = node.findGroup();
        if (group != null && isMaintenanceCoordinator()) {
            voters.updateVoters(group);
        }
    }

    private <T> CompletableFuture<T> runOnNodeThread(Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.completedFuture(action).thenComposeAsync(Supplier::get, environment);
    }
}
