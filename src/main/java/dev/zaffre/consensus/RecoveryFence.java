package dev.zaffre.consensus;

import dev.zaffre.consensus.Envelope.RecoveryDecision;
import dev.zaffre.consensus.Envelope.RecoveryRequest;
import dev.zaffre.consensus.Envelope.RecoveryVote;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in a {@link ForcedRecovery}, which is a two-phase commit that its participants finish without the coordinator.
 *
 * <p>A request fences the node. Until it has accepted the recovery's decision, it revokes that fence when the coordinator falls silent, and
 * then refuses the decision. A node that has accepted stays fenced and asks the other participants. It starts the new epoch once all have
 * accepted, and votes again once one has refused. A restarted participant cannot know its answer, and gives none.
 */
final class RecoveryFence {
    private record Fence(String coordinatorId, long recoveryId, boolean isRevocable) {}

    private final CatalogNode node;
    private final Consumer<Boolean> setFenced;
    private final Set<Long> revokedIds = new HashSet<>();
    private final Set<String> acceptorIds = new HashSet<>();
    private volatile @Nullable Fence fence;
    private @Nullable RecoveryDecision decision;

    RecoveryFence(CatalogNode node, Consumer<Boolean> setFenced) {
        this.node = node;
        this.setFenced = setFenced;
    }

    /** Thread-safe. */
    Optional<String> findCoordinatorId() {
        return Optional.ofNullable(fence).map(Fence::coordinatorId);
    }

    /** Returns the id of the recovery that has read this node's log. */
    Optional<Long> findRecoveryId() {
        return Optional.ofNullable(fence).map(Fence::recoveryId);
    }

    /** Call it when the node enters another group. */
    void clearFence() {
        fence = null;
        decision = null;
        acceptorIds.clear();
    }

    /** A node serves one recovery at a time, so that two cannot both continue from its log. */
    void receiveRequest(String coordinatorId, RecoveryRequest request) {
        Fence current = fence;
        if (request.isCancellation()) {
            if (isFencedBy(request.recoveryId()) && decision == null) {
                replaceFence(null);
            }
        } else if (!isFencedBy(request.recoveryId())
                && !revokedIds.contains(request.recoveryId())
                && (current == null
                        || current.coordinatorId().equals(coordinatorId)
                        || !node.isResponsive(current.coordinatorId()))) {
            replaceFence(new Fence(coordinatorId, request.recoveryId(), request.isRevocable()));
        }
    }

    /** Only a node that has accepted {@code proposed} sends it. */
    void receiveDecision(String senderId, RecoveryDecision proposed) {
        long recoveryId = proposed.next().id().historyId();
        if (revokedIds.contains(recoveryId)) {
            node.sendMessage(senderId, new RecoveryVote(recoveryId, false));
        } else if (isFencedBy(recoveryId)) {
            boolean isNew = decision == null;
            decision = proposed;
            acceptorIds.add(findCoordinatorId().orElseThrow());
            acceptorIds.add(node.getSelf().id());
            node.sendMessage(senderId, new RecoveryVote(recoveryId, true));
            receiveVote(senderId, new RecoveryVote(recoveryId, true));
            if (isNew) {
                sendDecision();
            }
        }
    }

    void receiveVote(String senderId, RecoveryVote vote) {
        RecoveryDecision accepted = decision;
        if (accepted == null || !isFencedBy(vote.recoveryId())) {
            return;
        }
        if (vote.isAccepted()) {
            acceptorIds.add(senderId);
            if (acceptorIds.containsAll(accepted.participantIds())) {
                node.announceGroup(accepted.next());
            }
        } else if (accepted.participantIds().contains(senderId)) {
            // No node can have all acceptances, so this one may refuse the decision too.
            decision = null;
            replaceFence(null);
        }
    }

    void runTick() {
        Fence current = fence;
        if (current != null
                && current.isRevocable()
                && decision == null
                && node.getPeers().hasTimedOut(current.coordinatorId())) {
            replaceFence(null);
        }
        sendDecision();
        sendResponse();
    }

    private boolean isFencedBy(long recoveryId) {
        return findRecoveryId().equals(Optional.of(recoveryId));
    }

    private void replaceFence(@Nullable Fence next) {
        if (decision == null) {
            findRecoveryId().ifPresent(revokedIds::add);
        }
        clearFence();
        fence = next;
        setFenced.accept(next != null);
        sendResponse();
    }

    private void sendDecision() {
        RecoveryDecision accepted = decision;
        if (accepted != null) {
            accepted.participantIds().stream()
                    .filter(id -> !acceptorIds.contains(id))
                    .forEach(id -> node.sendMessage(id, accepted));
        }
    }

    /** The response is repeated, and its coordinator cancels a recovery that has ended. */
    private void sendResponse() {
        Fence current = fence;
        if (current != null && decision == null) {
            node.sendMessage(current.coordinatorId(), node.createRecoveryResponse(current.recoveryId()));
        }
    }
}
