package dev.zaffre.consensus;

import dev.zaffre.consensus.Envelope.CatchUpRequest;
import dev.zaffre.consensus.Envelope.CatchUpResponse;
import dev.zaffre.consensus.Envelope.Heartbeat;
import dev.zaffre.consensus.Envelope.LogRequest;
import dev.zaffre.consensus.Envelope.LogResponse;
import dev.zaffre.consensus.Envelope.RaftPacket;
import dev.zaffre.consensus.Envelope.ValidationRequest;
import dev.zaffre.consensus.Envelope.ValidationResponse;
import dev.zaffre.consensus.Envelope.VoterMessage;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's role as a voter of one group. Raft assumes that a voter never forgets, but a restarted process cannot know
 * that its disk is current. So unless the group names this very process, it first copies the newest log and the highest
 * term from current voters that intersect every quorum, or else from all voters.
 *
 * <p>A vote or an acknowledgment of the earlier process may still complete a quorum after that copy. To prevent this, each
 * message lists the restarts that its sender knows. A voter ignores a message that lacks one, and a candidate or a leader
 * that learns of one discards the votes and acknowledgments that it has counted.
 */
final class Voter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Voter.class);

    private final CatalogNode node;
    private final VoterGroup group;
    private final String ownId;

    private final boolean hasRestarted;
    private final @Nullable VoterLog storedLog;
    private final Set<Long> restartIds = new HashSet<>();
    private final Map<String, CatchUpResponse> responsesByVoterId = new TreeMap<>();

    /** Absent until this voter is current. */
    private @Nullable RaftReplica replica;

    /** The last packet that arrived during the catch-up. Answering it saves the first election a timeout. */
    private @Nullable RaftPacket deferredPacket;

    private boolean hasWriteFailed;
    private boolean isFenced;

    /** It needs no write, because a restarted voter validates no lease. */
    private long noticedGeneration;

    /** {@code lastState} is the state after {@code appliedLog}, so each entry is applied once. */
    private VoterLog appliedLog = VoterLog.EMPTY;

    private LogState lastState;

    Voter(CatalogNode node, VoterGroup group, @Nullable VoterLog storedLog) {
        this.node = node;
        this.group = group;
        this.storedLog = storedLog;
        lastState = group.initialState();
        ownId = node.getSelf().id();

        hasRestarted = !group.voters().contains(node.getSelf());
        if (hasRestarted) {
            restartIds.add(node.getSelf().incarnation());
        }
    }

    Set<Long> getRestartIds() {
        return Set.copyOf(restartIds);
    }

    @Nullable
    VoterLog findLog() {
        return replica != null ? replica.getDurableLog() : storedLog;
    }

    /** Returns the newest state in the durable log, committed or not. */
    LogState getLastState() {
        VoterLog log = findLog();
        if (log != null) {
            lastState = log.advanceState(group, appliedLog, lastState);
            appliedLog = log;
        }
        return lastState;
    }

    /** Returns whether this process may have voted or acknowledged an entry. */
    boolean hasParticipated() {
        return replica != null;
    }

    @Nullable
    String findLeaderId() {
        return replica == null || isFenced || replica.hasFailed() ? null : replica.findLeaderId();
    }

    boolean isLeader() {
        return ownId.equals(findLeaderId());
    }

    /** A fenced voter neither votes nor acknowledges, so its log stays as it is. */
    void setFenced(boolean shouldFence) {
        if (shouldFence) {
            stop();
        } else if (isFenced && replica != null) {
            restartReplica(replica, false);
        }
        isFenced = shouldFence;
    }

    /** Starts the replica, or repeats the step that it waits for. */
    void ensureRunning() {
        if (isFenced) {
            return;
        }
        if (replica == null && !tryStartReplica()) {
            group.listVoterIds().stream()
                    .filter(id -> !id.equals(ownId))
                    .forEach(id -> node.sendMessage(id, new CatchUpRequest()));
        } else if (replica != null && replica.hasFailed()) {
            restartReplica(replica, false);
        }
    }

    /** Takes every message of another voter of the group. */
    void receiveMessage(Envelope envelope) {
        if (isFenced) {
            return;
        }
        String senderId = envelope.sender().id();
        if (restartIds.addAll(envelope.restartIds())) {
            discardResponses();
        }
        if (envelope.body() instanceof CatchUpRequest) {
            node.sendMessage(senderId, new CatchUpResponse(findLog(), replica != null));
        } else if (envelope.body() instanceof VoterMessage
                && !envelope.restartIds().equals(restartIds)) {
            node.sendMessage(senderId, new Heartbeat());
        } else if (envelope.body() instanceof CatchUpResponse response && replica == null) {
            responsesByVoterId.put(senderId, response);
            var _ = tryStartReplica();
        } else if (envelope.body() instanceof RaftPacket packet) {
            if (replica != null) {
                replica.receivePacket(packet);
            } else {
                deferredPacket = packet;
            }
        }
    }

    void serveRequest(String senderId, LogRequest request) {
        String leaderId = findLeaderId();
        if (replica != null && ownId.equals(leaderId)) {
            // The client repeats a request that fails or is ignored.
            if (hasRestarted) {
                // This may be a copy of the cluster, whose commits must be on a branch of their own.
                proposeSuccessor();
            } else {
                var _ = replica.runOperation(request.requestId(), request.operation())
                        .thenAccept(state -> sendResponse(senderId, request, state));
            }
        } else if (leaderId != null && request.mayForward()) {
            node.sendMessage(
                    leaderId,
                    new LogRequest(
                            request.clientId(),
                            request.requestId(),
                            request.operation(),
                            request.baseGeneration(),
                            false));
        }
    }

    /** A restarted voter may lack entries that it has acknowledged, and a recovery may have superseded a fenced one's log. */
    void answerValidation(String senderId, ValidationRequest request) {
        if (findLog() == null || hasRestarted || isFenced) {
            return;
        }
        LogState state = getLastState();
        if (!state.isFinal() && request.lease().equals(state.leases().get(senderId))) {
            node.sendMessage(senderId, new ValidationResponse(request.requestId(), noticedGeneration));
        }
    }

    void receiveNotice(String senderId, Envelope.ExpiryNotice notice) {
        noticedGeneration = Math.max(noticedGeneration, notice.generation());
        node.sendMessage(senderId, new Envelope.NoticeResponse(notice.generation()));
    }

    /** On the leader, tries to end the group in favor of one that names the current processes of the same voters. */
    void proposeSuccessor() {
        // After a restart of all voters, the successor must name no earlier process; see
        // VoterGroup.continuousAncestorCount.
        boolean mayAllHaveRestarted = restartIds.size() >= group.voters().size();
        List<Member> voters = group.voters().stream()
                .map(voter -> node.getPeers()
                        .findMember(voter.id())
                        .orElse(
                                mayAllHaveRestarted
                                        ? new Member(
                                                voter.id(),
                                                node.getSelf().incarnation(),
                                                voter.isCoordinator(),
                                                voter.rack())
                                        : voter))
                .toList();
        LogOperation operation = getLastState().withNextVoters(voters).createMembershipOperation();
        var _ = Objects.requireNonNull(replica).runOperation(node.getSelf().incarnation(), operation.encode());
    }

    void stop() {
        if (replica != null) {
            replica.stop();
        }
    }

    /** A final state may be out of date, so the client repeats its request in the next group. */
    private void sendResponse(String senderId, LogRequest request, LogState state) {
        if (!state.isFinal()) {
            VersionDelta delta = VersionDelta.of(state.version(), request.baseGeneration());
            node.sendMessage(
                    senderId,
                    new LogResponse(request.clientId(), request.requestId(), state.sequence(), state.leases(), delta));
        }
    }

    private void discardResponses() {
        responsesByVoterId.clear();
        deferredPacket = null;
        if (replica != null && ownId.equals(replica.getDurableLog().votedFor())) {
            restartReplica(replica, true);
        }
        ensureRunning();
    }

    private void restartReplica(RaftReplica previous, boolean campaignsAtOnce) {
        previous.stop();
        replica = new RaftReplica(node, group, previous.getDurableLog(), campaignsAtOnce);
    }

    private boolean tryStartReplica() {
        VoterLog log = hasRestarted ? mergeResponses() : VoterLog.EMPTY;
        if (log == null) {
            return false;
        }
        try {
            node.writeGroup(new StoredGroup(group, log));
        } catch (IOException e) {
            if (!hasWriteFailed) {
                LOGGER.warn("This node cannot vote until it can store the catalog log: {}", e.toString());
            }
            hasWriteFailed = true;
            return false;
        }
        replica = new RaftReplica(
                node, group, log, group.listVoterIds().getFirst().equals(ownId));
        if (deferredPacket != null) {
            replica.receivePacket(deferredPacket);
        }
        return true;
    }

    /** Returns a log that keeps every promise of the earlier processes, if the responses suffice for one. */
    private @Nullable VoterLog mergeResponses() {
        long currentCount = responsesByVoterId.values().stream()
                .filter(CatchUpResponse::isCurrent)
                .count();
        List<VoterLog> logs = Stream.concat(
                        responsesByVoterId.values().stream().map(CatchUpResponse::log), Stream.ofNullable(storedLog))
                .filter(Objects::nonNull)
                .toList();
        if (logs.isEmpty()
                || !(group.intersectsEveryQuorum(currentCount)
                        || responsesByVoterId.size() == group.voters().size() - 1)) {
            return null;
        }
        // An earlier process may have voted in the highest term, so this one does not.
        int term = logs.stream().mapToInt(VoterLog::term).max().orElseThrow();
        return Collections.max(logs, VoterLog.RECENCY).withVote(term, Endpoint.ABSENT.nodeId());
    }
}
