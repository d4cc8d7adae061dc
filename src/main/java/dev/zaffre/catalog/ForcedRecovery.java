package dev.zaffre.catalog;

import dev.zaffre.catalog.Envelope.RecoveryRequest;
import dev.zaffre.catalog.Envelope.RecoveryResponse;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Starts a new era from the newest version that the responsive nodes have, after an operator has given up the others. */
final class ForcedRecovery {
    private static final Duration COLLECTION_TIME = Duration.ofSeconds(2);

    private final CatalogNode node;
    private final VoterGroup group;
    private final Map<String, RecoveryResponse> responsesByNodeId = new TreeMap<>();
    private final CompletableFuture<VoterGroup> result = new CompletableFuture<>();

    ForcedRecovery(CatalogNode node, VoterGroup group, VoterManager voters) {
        this.node = node;
        this.group = group;
        node.getPeers().listResponsiveMembers().forEach(member -> node.sendMessage(member.id(), new RecoveryRequest()));
        node.getEnvironment().schedule(COLLECTION_TIME, () -> startEra(voters.listCandidates()));
    }

    CompletableFuture<VoterGroup> getResult() {
        return result;
    }

    void addResponse(String senderId, RecoveryResponse response) {
        responsesByNodeId.put(senderId, response);
    }

    private void startEra(List<Member> candidates) {
        if (!group.equals(node.findGroup())
                || !group.listVoterIds().stream().filter(node::isResponsive).allMatch(responsesByNodeId::containsKey)) {
            result.completeExceptionally(new ZaffreException(
                    ErrorCode.BUSY,
                    "The responsive voters changed during the recovery, which had no effect; repeat it"));
            return;
        }
        CatalogVersion version = responsesByNodeId.values().stream()
                .map(response -> new StoredGroup(group, response.log()))
                .max(StoredGroup.RECENCY)
                .orElseThrow()
                .computeLastVersion();
        for (RecoveryResponse response : responsesByNodeId.values()) {
            if (response.committedVersion().generation() >= version.generation()) {
                version = response.committedVersion();
            }
        }
        VoterGroup next = group.createNextEra(
                node.getEnvironment().getRandom().nextLong(), VoterSelector.selectVoters(candidates), version);
        node.announceGroup(next);
        result.complete(next);
    }
}
