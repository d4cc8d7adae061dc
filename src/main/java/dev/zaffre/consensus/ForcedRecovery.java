package dev.zaffre.consensus;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.Envelope.RecoveryDecision;
import dev.zaffre.consensus.Envelope.RecoveryRequest;
import dev.zaffre.consensus.Envelope.RecoveryResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Starts a new epoch from the newest version that the responsive nodes have, after an operator has given up the others. Each
 * node is fenced before it responds, so once half of the voters have, the group commits nothing that their logs lack.
 */
public final class ForcedRecovery {
    private static final Duration COLLECTION_TIME = Duration.ofSeconds(2);
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(5);

    private final CatalogNode node;
    private final VoterGroup group;
    private final Set<String> abandonedIds;
    private final boolean isRevocable;
    private final long id;
    private final Map<String, RecoveryResponse> responsesByNodeId = new TreeMap<>();
    private final CompletableFuture<VoterGroup> result = new CompletableFuture<>();

    ForcedRecovery(
            CatalogNode node, VoterGroup group, VoterManager voters, Set<String> abandonedIds, boolean isRevocable) {
        this.node = node;
        this.group = group;
        this.abandonedIds = abandonedIds;
        this.isRevocable = isRevocable;
        id = node.getEnvironment().getRandom().nextLong();
        node.getPeers()
                .listResponsiveMembers()
                .forEach(member -> node.sendMessage(member.id(), new RecoveryRequest(id, false, isRevocable)));
        node.getEnvironment().schedule(COLLECTION_TIME, () -> startEpoch(voters.listCandidates()));
    }

    CompletableFuture<VoterGroup> getResult() {
        return result;
    }

    /** Call it when the node has entered another group. */
    void handleNewGroup() {
        VoterGroup current = Objects.requireNonNull(node.findGroup());
        if (current.id().historyId() == id) {
            result.complete(current);
        }
    }

    /** Returns false if {@code response} is not for this recovery, or if that has ended. */
    boolean tryAddResponse(String senderId, RecoveryResponse response) {
        if (response.recoveryId() != id || result.isDone()) {
            return false;
        }
        responsesByNodeId.put(senderId, response);
        return true;
    }

    private void startEpoch(List<Member> candidates) {
        if (!group.equals(node.findGroup())
                || !group.listVoterIds().stream().filter(node::isResponsive).allMatch(responsesByNodeId::containsKey)) {
            result.completeExceptionally(createInterruption());
            return;
        }
        LogState state = findLastState();
        Set<String> participantIds = new TreeSet<>(group.listVoterIds());
        try {
            requireEnoughLogs(group);
            if (state.isFinal()) {
                // The next voters may have committed without these nodes.
                VoterGroup successor = group.createSuccessor(state);
                requireEnoughLogs(successor);
                participantIds.addAll(successor.listVoterIds());
            }
        } catch (ZaffreException e) {
            result.completeExceptionally(e);
            return;
        }
        // The voters may have extended a timed lease until they were fenced, so it remains until it expires.
        for (Map.Entry<String, Lease> entry : state.leases().entrySet()) {
            if (entry.getValue().kind() == Lease.Kind.UNLIMITED && !responsesByNodeId.containsKey(entry.getKey())) {
                state = state.withoutLease(entry.getKey());
            }
        }
        VoterGroup next = group.createNextEpoch(id, VoterSelector.selectVoters(candidates), state);
        if (isRevocable) {
            participantIds.retainAll(responsesByNodeId.keySet());
            node.getFence()
                    .receiveDecision(node.getSelf().id(), new RecoveryDecision(next, List.copyOf(participantIds)));
        } else {
            node.announceGroup(next);
        }
        node.getEnvironment().schedule(DECISION_TIMEOUT, () -> result.completeExceptionally(createInterruption()));
    }

    private static ZaffreException createInterruption() {
        return new ZaffreException(ErrorCode.BUSY, "The responsive voters changed during the recovery; repeat it");
    }

    private LogState findLastState() {
        LogState state = responsesByNodeId.values().stream()
                .map(RecoveryResponse::log)
                .filter(Objects::nonNull)
                .max(VoterLog.RECENCY)
                .map(log -> log.computeLastState(group))
                .orElse(group.initialState());
        for (RecoveryResponse response : responsesByNodeId.values()) {
            if (response.committedVersion() != null
                    && response.committedVersion().generation()
                            >= state.version().generation()) {
                state = state.withVersion(response.committedVersion());
            }
        }
        return state;
    }

    private void requireEnoughLogs(VoterGroup source) {
        List<String> voterIds = source.listVoterIds();
        long logCount = voterIds.stream()
                .map(responsesByNodeId::get)
                .filter(response -> response != null && response.log() != null)
                .count();
        if (!source.intersectsEveryQuorum(logCount)) {
            requireAbandoned(voterIds, responsesByNodeId.keySet(), abandonedIds);
        }
    }

    /** For a recovery that has fewer than half of the catalogs, throws BUSY unless every absent voter is abandoned. */
    public static void requireAbandoned(
            Collection<String> voterIds, Collection<String> responderIds, Set<String> abandonedIds) {
        List<String> absentIds = voterIds.stream()
                .filter(voterId -> !responderIds.contains(voterId))
                .toList();
        if (!abandonedIds.containsAll(absentIds)) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Nothing was recovered: fewer than half of the voters " + voterIds
                            + " responded with a catalog. Start "
                            + absentIds + " and repeat the command. If their disks are lost, add '--abandon "
                            + String.join(",", absentIds)
                            + "', which loses the changes that only they have stored");
        }
    }
}
