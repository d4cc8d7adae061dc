package dev.zaffre.catalog;

import dev.zaffre.catalog.Envelope.Body;
import dev.zaffre.catalog.Envelope.ClientMessage;
import dev.zaffre.catalog.Envelope.GroupUpdate;
import dev.zaffre.catalog.Envelope.Heartbeat;
import dev.zaffre.catalog.Envelope.LogRequest;
import dev.zaffre.catalog.Envelope.LogResponse;
import dev.zaffre.catalog.Envelope.RecoveryRequest;
import dev.zaffre.catalog.Envelope.RecoveryResponse;
import dev.zaffre.common.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
    private final @Nullable Long requiredClusterId;
    private final PeerDirectory peers;
    private volatile @Nullable VoterGroup group;

    /** The newest state that this node knows to be committed. Only coordinators follow every change. */
    private volatile LogState committedState = LogState.of(CatalogVersion.EMPTY);

    private @Nullable Voter voter;
    private @Nullable CatalogClient client;
    private long tickCount;
    private volatile boolean isLeader;

    /** A node whose tables are in an earlier format has no {@code stored} group, and joins only {@code requiredClusterId}. */
    CatalogNode(Member self, Environment environment, @Nullable StoredGroup stored, @Nullable Long requiredClusterId) {
        this.self = self;
        this.environment = environment;
        this.requiredClusterId = requiredClusterId;
        peers = new PeerDirectory(self);
        if (stored != null) {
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
        return current == null || current.id().isProvisional()
                ? requiredClusterId
                : Long.valueOf(current.id().clusterId());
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

    public void registerMetrics(Metrics metrics) {
        metrics.registerGauge(
                "zaffre_catalog_leader", "1 on the leader of the catalog's voters.", () -> isLeader ? 1 : 0);
        if (self.isCoordinator()) {
            metrics.registerGauge(
                    "zaffre_catalog_voters",
                    "Voters of the catalog.",
                    () -> listVoterIds().size());
            metrics.registerGauge(
                    "zaffre_catalog_responsive_voters",
                    "Voters that respond to this coordinator.",
                    () -> listVoterIds().stream().filter(this::isResponsive).count());
        }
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

    LogState getCommittedState() {
        return committedState;
    }

    void recordCommittedState(LogState state) {
        if (state.sequence() > committedState.sequence()) {
            committedState = state;
        }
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

    void contactCoordinators() {
        environment.sendToCoordinators(createEnvelope(new Heartbeat()));
    }

    /** Adopts a group that this node has created, and sends it to the nodes that it knows. */
    void announceGroup(VoterGroup next) {
        Set<String> recipientIds = new TreeSet<>(next.listVoterIds());
        peers.listResponsiveMembers().forEach(member -> recipientIds.add(member.id()));
        adoptGroup(next, recipientIds);
    }

    void receiveMessage(Envelope envelope) {
        Member sender = envelope.sender();
        if (envelope.body() instanceof GroupUpdate(VoterGroup next)) {
            adoptGroup(next, next.listVoterIds().contains(self.id()) ? next.listVoterIds() : List.of());
        }
        VoterGroup current = group;
        GroupId senderGroupId = envelope.groupId();
        if (Objects.equals(senderGroupId, findGroupId())) {
            if (peers.recordContact(sender)) {
                sendMessage(sender.id(), new Heartbeat());
                ensureVoterRunning();
            }
            dispatchMessage(envelope);
        } else if (current != null && current.id().supersedes(senderGroupId)) {
            sendMessage(sender.id(), new GroupUpdate(current));
        } else if (senderGroupId != null && mayAdopt(senderGroupId)) {
            sendMessage(sender.id(), new Heartbeat());
        }
    }

    private void dispatchMessage(Envelope envelope) {
        String senderId = envelope.sender().id();
        if (voter != null && listVoterIds().contains(senderId)) {
            voter.receiveMessage(envelope);
        }
        Body body = envelope.body();
        if (body instanceof LogRequest request && voter != null) {
            voter.serveRequest(senderId, request);
        } else if (body instanceof LogResponse response && !response.clientId().equals(self.id())) {
            sendMessage(response.clientId(), response);
        } else if (body instanceof RecoveryRequest) {
            sendMessage(
                    senderId, new RecoveryResponse(voter == null ? null : voter.findLog(), committedState.version()));
        } else if (body instanceof ClientMessage message && client != null) {
            client.receiveMessage(senderId, message);
        }
    }

    private boolean mayAdopt(GroupId id) {
        return id.supersedes(findGroupId()) && (requiredClusterId == null || requiredClusterId == id.clusterId());
    }

    /** {@code recipientIds} get the group before any message of its election. */
    private void adoptGroup(VoterGroup next, Collection<String> recipientIds) {
        if (!mayAdopt(next.id())) {
            return;
        }
        GroupId previousId = findGroupId();
        if (!next.listVoterIds().equals(listVoterIds())) {
            LOGGER.info("The voters of the catalog are {}", next.listVoterIds());
        }
        // Without a log, a voter shows that it has lost its disk. If all have, the group's commits are unknown.
        boolean hasKeptDisk =
                previousId != null && previousId.clusterId() == next.id().clusterId();
        VoterLog log = hasKeptDisk || next.voters().contains(self) ? VoterLog.createEmpty(next) : null;
        // The lease of another history must end before any thread can see the new group.
        if (client != null
                && (previousId == null || previousId.historyId() != next.id().historyId())) {
            client.invalidateLease();
        }
        enterGroup(next, log);
        recipientIds.forEach(id -> sendMessage(id, new GroupUpdate(next)));
        try {
            environment.writeGroup(new StoredGroup(next, log));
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
        if (voter != null) {
            voter.stop();
        }
        group = next;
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
            contactCoordinators();
            if (self.isCoordinator()) {
                peers.listResponsiveMembers().forEach(member -> recipientIds.add(member.id()));
            }
        }
        recipientIds.remove(self.id());
        recipientIds.forEach(id -> sendMessage(id, new Heartbeat()));
        ensureVoterRunning();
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
        return new Envelope(self, findGroupId(), voter == null ? Set.of() : voter.getRestartIds(), body);
    }
}
