package dev.zaffre.consensus;

import com.google.common.collect.Iterables;
import dev.zaffre.common.Metrics;
import dev.zaffre.consensus.Envelope.Body;
import dev.zaffre.consensus.Envelope.ClientMessage;
import dev.zaffre.consensus.Envelope.GroupRefusal;
import dev.zaffre.consensus.Envelope.GroupUpdate;
import dev.zaffre.consensus.Envelope.Heartbeat;
import dev.zaffre.consensus.Envelope.LogRequest;
import dev.zaffre.consensus.Envelope.LogResponse;
import dev.zaffre.consensus.Envelope.RecoveryRequest;
import dev.zaffre.consensus.Envelope.RecoveryResponse;
import dev.zaffre.consensus.Envelope.Relay;
import dev.zaffre.consensus.Envelope.ValidationRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the catalog protocol that runs on every coordinator and worker. It learns and stores the cluster's newest
 * {@link VoterGroup}, and votes while that names it. The public methods are thread-safe; all others run on the
 * environment's thread.
 */
public final class CatalogNode {
    static final Duration TICK = Duration.ofMillis(500);

    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogNode.class);

    /** Voters and lease holders exchange heartbeats at each tick; coordinators and other workers at every fourth. */
    private static final int TICKS_PER_DISCOVERY = 4;

    private final Member self;
    private final Environment environment;
    private final @Nullable LegacyVersion legacyVersion;
    private final boolean hasStartedEmpty;
    private final DiskOrigin diskOrigin;
    private final PeerDirectory peers;
    private final BranchTracker branches;

    /** The groups in which this process has voted before it left them. It has forgotten these votes, so it never returns. */
    private final Set<Long> formerFingerprints = new HashSet<>();

    private volatile @Nullable VoterGroup group;

    /** The newest state that this node knows to be committed. Only coordinators follow every change. */
    private volatile LogState committedState = LogState.of(CatalogVersion.EMPTY);

    private @Nullable Voter voter;
    private @Nullable CatalogClient client;
    private final RecoveryFence fence = new RecoveryFence(this, this::setFenced);
    private long tickCount;
    private long lastWriteNanos;

    /** The shorter of the last two writes, so that a pause does not look like a slow disk. */
    private long writeNanos;

    /** The log with which this node entered its group. */
    private @Nullable VoterLog initialLog;

    /** False from a start without a log until a group names this process, because an earlier process may have voted in any other. */
    private boolean hasKeptDisk;

    private volatile boolean hasWriteFailed;
    private volatile BooleanSupplier isDiskUnusable = () -> false;
    private volatile boolean isLeader;

    /** A node has at most one of {@code stored} and {@code legacyVersion}. */
    CatalogNode(
            Member self,
            Environment environment,
            @Nullable StoredGroup stored,
            @Nullable LegacyVersion legacyVersion,
            DiskOrigin diskOrigin) {
        this.diskOrigin = diskOrigin;
        this.self = self;
        this.environment = environment;
        this.legacyVersion = legacyVersion;
        hasStartedEmpty = stored == null && legacyVersion == null;
        peers = new PeerDirectory(self);
        branches = new BranchTracker(environment, peers);
        if (stored != null) {
            hasKeptDisk = stored.log() != null;
            enterGroup(stored.group(), stored.log());
        }
    }

    public Member getSelf() {
        return self;
    }

    public @Nullable VoterGroup findGroup() {
        return group;
    }

    /** Returns the id of the node's cluster, unless it has none or a provisional one. */
    public @Nullable Long findClusterId() {
        VoterGroup current = group;
        if (current != null && !current.id().isProvisional()) {
            return current.id().clusterId();
        }
        return legacyVersion == null ? null : legacyVersion.clusterId();
    }

    public List<String> listVoterIds() {
        VoterGroup current = group;
        return current == null ? List.of() : current.listVoterIds();
    }

    /** Returns the voters and the lease holders, without this node. */
    public Set<String> listParticipantIds() {
        Set<String> ids = new TreeSet<>(listVoterIds());
        ids.addAll(committedState.leases().keySet());
        ids.remove(self.id());
        return ids;
    }

    public boolean isResponsive(String nodeId) {
        return peers.isResponsive(nodeId);
    }

    /** Returns whether the node is responsive, and does not report that it receives no messages. */
    public boolean isReachable(String nodeId) {
        return peers.isResponsive(nodeId) && !peers.isIsolated(nodeId);
    }

    /** While {@code condition} holds, the node votes only for lack of others, as after a failed write of its log. */
    public void setUnusableDiskCondition(BooleanSupplier condition) {
        isDiskUnusable = condition;
    }

    /** Writes the node's group and log again, after a file of theirs was deleted or damaged. */
    public void restoreGroupFile() {
        environment.execute(this::rewriteGroup);
    }

    public void registerMetrics(Metrics metrics) {
        CatalogMetrics.registerGauges(metrics, this, () -> isLeader);
    }

    void start() {
        environment.execute(this::runTick);
    }

    Environment getEnvironment() {
        return environment;
    }

    PeerDirectory getPeers() {
        return peers;
    }

    BranchTracker getBranches() {
        return branches;
    }

    RecoveryFence getFence() {
        return fence;
    }

    LogState getCommittedState() {
        return committedState;
    }

    /** The membership and the version advance independently. */
    void recordCommittedState(LogState state) {
        CatalogVersion version = committedState.version();
        committedState = (state.sequence() > committedState.sequence() ? state : committedState)
                .withVersion(state.version().generation() > version.generation() ? state.version() : version);
    }

    void setClient(CatalogClient catalogClient) {
        client = catalogClient;
    }

    void sendMessage(String nodeId, Body body) {
        Envelope envelope = createEnvelope(body);
        if (nodeId.equals(self.id())) {
            environment.execute(() -> receiveMessage(envelope));
        } else {
            environment.sendMessage(nodeId, envelope);
        }
    }

    /** Sends {@code message} to another coordinator through each voter. */
    void relayMessage(String coordinatorId, ClientMessage message) {
        listVoterIds().stream()
                .filter(id -> !id.equals(self.id()) && !id.equals(coordinatorId))
                .forEach(id -> sendMessage(id, new Relay(self.id(), coordinatorId, message)));
    }

    void writeGroup(StoredGroup stored) throws IOException {
        long startNanos = environment.getNanos();
        try {
            environment.writeGroup(stored);
        } catch (IOException e) {
            hasWriteFailed = true;
            throw e;
        }
        hasWriteFailed = false;
        long durationNanos = environment.getNanos() - startNanos;
        writeNanos = Math.min(lastWriteNanos, durationNanos);
        lastWriteNanos = durationNanos;
    }

    /** Returns whether the disk of a node is known to be full or failed. Thread-safe. */
    boolean isUnwritable(String nodeId) {
        return nodeId.equals(self.id())
                ? hasWriteFailed || isDiskUnusable.getAsBoolean()
                : peers.findStatus(nodeId).filter(NodeStatus::isUnwritable).isPresent();
    }

    /** See {@link PeerDirectory#estimateMajorityWriteNanos}. */
    long estimateQuorumWriteNanos() {
        return peers.estimateMajorityWriteNanos(listVoterIds(), writeNanos);
    }

    /** Returns whether the catalog names this very process, as a voter or a lease holder. Thread-safe. */
    boolean isRecordedProcess(Member member) {
        VoterGroup current = group;
        Lease lease = committedState.leases().get(member.id());
        return lease != null
                ? lease.incarnation() == member.incarnation()
                : current != null && current.voters().contains(member);
    }

    /** Another node ignores this one, because the process at {@code address} has its id. */
    void handleDuplicateId(String address) {
        if (client != null) {
            client.handleDuplicateId(address);
        }
    }

    void contactCoordinators() {
        environment.sendToCoordinators(createEnvelope(new Heartbeat()));
    }

    /** Adopts a group that this node has created, and sends it to the nodes that it knows. */
    void announceGroup(VoterGroup next) {
        Map<String, Member> recipientsById = new TreeMap<>();
        Iterables.concat(next.voters(), peers.listResponsiveMembers())
                .forEach(member -> recipientsById.put(member.id(), member));
        if (mayAdopt(next.id())) {
            adoptBranch(Branch.startGroup(next), recipientsById.values());
        }
    }

    void receiveMessage(Envelope envelope) {
        Member sender = envelope.sender();
        if (envelope.body() instanceof GroupRefusal refusal) {
            branches.recordDivergedNode(sender, null, refusal.hasOwnCommits(), /* hasAllCommits= */ false);
            return;
        }
        if (envelope.body() instanceof GroupUpdate update && !isFromOwnGroup(envelope)) {
            receiveGroupUpdate(sender, update);
        }
        VoterGroup current = group;
        GroupId senderGroupId = envelope.groupId();
        if (isFromOwnGroup(envelope)) {
            if (envelope.status() != null) {
                branches.recordStatus(sender.id(), envelope.status());
            }
            if (peers.recordContact(sender, envelope.status())) {
                sendMessage(sender.id(), new Heartbeat());
                ensureVoterRunning();
            }
            dispatchMessage(envelope);
        } else if (current != null
                && (isOfOwnCluster(senderGroupId) || current.id().supersedes(senderGroupId))) {
            if (!(envelope.body() instanceof GroupUpdate update) || update.requestsReply()) {
                sendBranch(sender, createBranch(current), !(envelope.body() instanceof GroupUpdate));
            }
        } else if (senderGroupId != null && mayAdopt(senderGroupId) && !(envelope.body() instanceof GroupUpdate)) {
            sendMessage(sender.id(), new Heartbeat());
        }
    }

    private void sendBranch(Member recipient, Branch branch, boolean requestsReply) {
        sendMessage(
                recipient.id(),
                new GroupUpdate(
                        branch.group().requiresEntries(recipient) ? branch : branch.withoutEntries(),
                        requestsReply,
                        diskOrigin.firstGroupId()));
    }

    private boolean isFromOwnGroup(Envelope envelope) {
        VoterGroup current = group;
        NodeStatus status = envelope.status();
        return Objects.equals(envelope.groupId(), findGroupId())
                && (current == null || status == null || status.fingerprint() == current.computeFingerprint());
    }

    /** Returns whether {@code id} and this node's group are of one cluster, and neither is provisional. */
    private boolean isOfOwnCluster(@Nullable GroupId id) {
        GroupId ownId = findGroupId();
        return id != null
                && ownId != null
                && id.clusterId() == ownId.clusterId()
                && !id.isProvisional()
                && !ownId.isProvisional();
    }

    private void receiveGroupUpdate(Member sender, GroupUpdate update) {
        Branch other = update.branch();
        VoterGroup next = other.group();
        List<Member> recipients = next.listVoterIds().contains(self.id()) ? next.voters() : List.of();
        boolean isAdoptable = (next.hasEntries() || !next.requiresEntries(self))
                && !formerFingerprints.contains(next.computeFingerprint());
        if (!isOfOwnCluster(next.id())) {
            if (mayAdopt(next.id()) && !keepsEarlierFormat(sender, other, isAdoptable) && isAdoptable) {
                adoptBranch(other, recipients);
            }
            return;
        }
        Branch own = createBranch(Objects.requireNonNull(group));
        boolean isRecovered = fence.findRecoveryId()
                .filter(id -> other.includes(own) || next.id().historyId() == id)
                .isPresent();
        // A node that has its group only from other nodes has no commits to protect.
        boolean hasNoClaim = hasStartedEmpty
                && !hasKeptDisk
                && !own.isProven()
                && !own.continues(other)
                && (other.continues(own) || other.isProven());
        // The later branch is no stray copy if a voter has continued it on the files that it had in this disk's group.
        boolean isOldCopy = diskOrigin.isCopy()
                && !own.isProven()
                && update.diskGroupId() != null
                && update.diskGroupId().compareTo(own.group().id()) <= 0
                && listVoterIds().contains(sender.id())
                && other.includes(own);
        if ((isRecovered
                        || isOldCopy
                        || hasNoClaim
                        || (other.continues(own) && next.voters().contains(self))
                        || own.yieldsTo(other, branches.listHolderIds(sender, other)))
                && isAdoptable) {
            adoptBranch(other, recipients);
        } else if (!own.includes(other) || !own.isProven()) {
            branches.recordDivergedNode(sender, other, own.lacksCommitsOf(other), other.includes(own));
        }
    }

    /** Refuses a group that may remain from an undone upgrade.  */
    private boolean keepsEarlierFormat(Member sender, Branch other, boolean isAdoptable) {
        VoterGroup next = other.group();
        if (legacyVersion == null || next.voters().contains(self)) {
            return false;
        }
        if (isAdoptable && legacyVersion.yieldsTo(other, branches.listHolderIds(sender, other))) {
            return false;
        }
        branches.recordDivergedNode(sender, other, /* hasOwnCommits= */ true, /* hasAllCommits= */ false);
        sendMessage(sender.id(), new GroupRefusal(legacyVersion.hasCommitsAfter(next)));
        return true;
    }

    private Branch createBranch(VoterGroup current) {
        CatalogVersion committed = committedState.version();
        CatalogVersion stored = voter == null ? committed : voter.getLastState().version();
        branches.recordStatus(self.id(), createStatus(current));
        return branches.createBranch(current, stored.generation() > committed.generation() ? stored : committed);
    }

    private void dispatchMessage(Envelope envelope) {
        String senderId = envelope.sender().id();
        if (voter != null && listVoterIds().contains(senderId)) {
            voter.receiveMessage(envelope);
        }
        Body body = envelope.body();
        if (body instanceof LogRequest request && voter != null) {
            voter.serveRequest(senderId, request);
        } else if (body instanceof ValidationRequest request && voter != null) {
            voter.answerValidation(senderId, request);
        } else if (body instanceof Envelope.ExpiryNotice notice && voter != null) {
            voter.receiveNotice(senderId, notice);
        } else if (body instanceof LogResponse response && !response.clientId().equals(self.id())) {
            sendMessage(response.clientId(), response);
        } else if (body instanceof Heartbeat heartbeat && heartbeat.requestsReply()) {
            sendMessage(senderId, new Heartbeat());
        } else if (body instanceof RecoveryRequest request) {
            fence.receiveRequest(senderId, request);
        } else if (body instanceof Envelope.RecoveryDecision decision) {
            fence.receiveDecision(senderId, decision);
        } else if (body instanceof Envelope.RecoveryVote vote) {
            fence.receiveVote(senderId, vote);
        } else if (body instanceof Relay relay && !relay.targetId().equals(self.id())) {
            sendMessage(relay.targetId(), relay);
        } else if (body instanceof Relay relay && client != null) {
            client.receiveMessage(relay.sourceId(), relay.message(), true);
        } else if (body instanceof ClientMessage message && client != null) {
            client.receiveMessage(senderId, message, false);
        }
    }

    private void setFenced(boolean isFenced) {
        if (voter != null) {
            voter.setFenced(isFenced);
        }
    }

    RecoveryResponse createRecoveryResponse(long recoveryId) {
        return new RecoveryResponse(
                voter == null ? null : voter.findLog(),
                Objects.requireNonNull(group).hasEntries() ? committedState.version() : null,
                recoveryId);
    }

    private boolean mayAdopt(GroupId id) {
        return id.supersedes(findGroupId()) && (legacyVersion == null || legacyVersion.clusterId() == id.clusterId());
    }

    /** {@code recipients} get the group before any message of its election. */
    private void adoptBranch(Branch branch, Collection<Member> recipients) {
        VoterGroup next = branch.group();
        boolean hasDiverged =
                isOfOwnCluster(next.id()) && !branch.includes(createBranch(Objects.requireNonNull(group)));
        if (hasDiverged) {
            try {
                environment.retainFiles();
            } catch (IOException e) {
                LOGGER.warn("Cannot leave a diverged catalog yet: {}", e.toString());
                return;
            }
            LOGGER.warn("The catalog of this node has diverged, and is replaced by that of {}", next.listVoterIds());
        }
        GroupId previousId = findGroupId();
        if (!next.listVoterIds().equals(listVoterIds())) {
            LOGGER.info("The voters of the catalog are {}", next.listVoterIds());
        }
        // Without a log, a voter shows that it has lost its disk. If all have, the group's commits are unknown.
        hasKeptDisk = next.voters().contains(self)
                || ((hasKeptDisk || (voter != null && voter.hasParticipated()))
                        && !hasDiverged
                        && previousId != null
                        && previousId.clusterId() == next.id().clusterId());
        VoterLog log = hasKeptDisk ? VoterLog.EMPTY : null;
        // The lease of another history must end before any thread can see the new group.
        if (client != null
                && (hasDiverged
                        || previousId == null
                        || previousId.historyId() != next.id().historyId())) {
            client.discardHistory();
        }
        enterGroup(next, log);
        branches.enterBranch(branch);
        recipients.forEach(recipient -> sendBranch(recipient, branch, false));
        try {
            writeGroup(new StoredGroup(next, log));
        } catch (IOException e) {
            // Like any old disk, this one is corrected after a restart.
            LOGGER.warn("Cannot store the voters of the catalog: {}", e.toString());
        }
        ensureVoterRunning();
        contactCoordinators();
        if (client != null) {
            client.handleNewGroup();
        }
    }

    private void enterGroup(VoterGroup next, @Nullable VoterLog log) {
        if (voter != null && voter.hasParticipated()) {
            voter.stop();
            formerFingerprints.add(Objects.requireNonNull(group).computeFingerprint());
        }
        fence.clearFence();
        group = next;
        initialLog = log;
        committedState = next.initialState();
        voter = next.listVoterIds().contains(self.id()) ? new Voter(this, next, log) : null;
    }

    private void runTick() {
        environment.schedule(TICK, this::runTick);
        isLeader = voter != null && voter.isLeader();

        peers.setTime(TICK.multipliedBy(tickCount));
        Set<String> recipientIds = new TreeSet<>();
        if (self.isCoordinator()) {
            recipientIds.addAll(listParticipantIds());
        } else if (voter != null) {
            recipientIds.addAll(listVoterIds());
        }
        if (tickCount++ % TICKS_PER_DISCOVERY == 0) {
            retryFailedWrite();
            contactCoordinators();
            if (self.isCoordinator()) {
                peers.listResponsiveMembers().forEach(member -> recipientIds.add(member.id()));
            }
        }
        recipientIds.remove(self.id());
        recipientIds.forEach(id -> sendMessage(id, new Heartbeat()));
        branches.removeSilentNodes();
        fence.runTick();
        ensureVoterRunning();
        if (voter != null && isLeader && hasCopyOfGroup(Objects.requireNonNull(group))) {
            voter.proposeSuccessor();
        }
    }

    /** No node returns to an earlier group, so the node of a started copy can join only a successor of {@code current}. */
    private boolean hasCopyOfGroup(VoterGroup current) {
        long fingerprint = current.computeFingerprint();
        return branches.hasSuccessorOf(current)
                || listParticipantIds().stream()
                        .flatMap(id -> peers.findStatus(id).stream())
                        .anyMatch(status -> status.hasMetSuccessor() && status.fingerprint() == fingerprint);
    }

    /** A replaced voter writes nothing else, so only this shows that its disk has recovered. */
    private void retryFailedWrite() {
        if (hasWriteFailed) {
            rewriteGroup();
        }
    }

    private void rewriteGroup() {
        VoterGroup current = group;
        if (current != null) {
            try {
                writeGroup(new StoredGroup(current, voter == null ? initialLog : voter.findLog()));
            } catch (IOException e) {
                LOGGER.debug("The catalog still cannot be stored", e);
            }
        }
    }

    private void ensureVoterRunning() {
        if (voter != null) {
            voter.ensureRunning();
        }
    }

    private @Nullable GroupId findGroupId() {
        VoterGroup current = group;
        return current == null ? null : current.id();
    }

    private Envelope createEnvelope(Body body) {
        VoterGroup current = group;
        return new Envelope(
                self,
                findGroupId(),
                voter == null ? Set.of() : voter.getRestartIds(),
                body,
                current == null ? null : createStatus(current));
    }

    private NodeStatus createStatus(VoterGroup current) {
        return new NodeStatus(
                current.computeFingerprint(),
                voter != null && voter.findLeaderId() != null,
                branches.hasSuccessorOf(current),
                committedState.version().generation(),
                committedState.version().revision().number(),
                voter == null || self.rack().isEmpty()
                        ? 0
                        : voter.getLastState().version().generation(),
                writeNanos,
                isUnwritable(self.id()),
                isIsolated(),
                client == null ? 0 : client.getReleasedLeaseSequence());
    }

    boolean isIsolated() {
        Set<String> participantIds = listParticipantIds();
        return !participantIds.isEmpty() && participantIds.stream().allMatch(peers::hasTimedOut);
    }
}
