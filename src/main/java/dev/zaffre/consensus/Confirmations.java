package dev.zaffre.consensus;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.Envelope.ApplyRequest;
import dev.zaffre.consensus.Envelope.ExpiryNotice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until every other lease holder uses a committed version, or its lease has expired. The voters extend a lease without
 * regard to their logs' versions, so the wait for the expiry starts once a majority has a notice of this one.
 */
final class Confirmations {
    /** After this time without a response, the link to a holder may be cut, so the voters relay the request too. */
    private static final Duration RELAY_DELAY = Duration.ofMillis(200);

    /** A writer that reaches no majority for this long leaves its change in doubt. */
    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(12);

    /** {@code noticeNanos} completes with the time from which no lease is extended without the version. */
    private record Confirmation(
            LogState state,
            VoterGroup group,
            long startNanos,
            Set<String> pendingIds,
            Set<String> noticedVoterIds,
            CompletableFuture<Long> noticeNanos,
            CompletableFuture<CatalogVersion> result) {}

    private final CatalogNode node;
    private final Environment environment;
    private final List<Confirmation> confirmations = new ArrayList<>();

    Confirmations(CatalogNode node) {
        this.node = node;
        environment = node.getEnvironment();
    }

    /** A lease that {@code state} does not list, or that is renewed later, is granted with at least its version. */
    CompletableFuture<CatalogVersion> confirmState(LogState state) {
        Set<String> pendingIds = new TreeSet<>(state.leases().keySet());
        pendingIds.remove(node.getSelf().id());
        Confirmation confirmation = new Confirmation(
                state,
                requireNonNull(node.findGroup()),
                environment.getNanos(),
                pendingIds,
                new HashSet<>(),
                new CompletableFuture<>(),
                new CompletableFuture<>());
        confirmations.removeIf(earlier -> earlier.result().isDone());
        confirmations.add(confirmation);
        pollHolders(confirmation);
        return confirmation.result();
    }

    void recordAppliedGeneration(String holderId, long generation) {
        for (Confirmation confirmation : List.copyOf(confirmations)) {
            if (generation >= confirmation.state().version().generation()) {
                confirmation.pendingIds().remove(holderId);
                completeIfConfirmed(confirmation);
            }
        }
    }

    void recordNotice(String voterId, long generation) {
        for (Confirmation confirmation : confirmations) {
            if (generation >= confirmation.state().version().generation()
                    && confirmation.noticedVoterIds().add(voterId)
                    && confirmation.group().isMajority(confirmation.noticedVoterIds())) {
                confirmation.noticeNanos().complete(environment.getNanos());
            }
        }
    }

    private void pollHolders(Confirmation confirmation) {
        long nowNanos = environment.getNanos();
        // A group that has ended validates no lease, and its successor starts with the version.
        if (!confirmation.group().equals(node.findGroup())) {
            confirmation.noticeNanos().complete(nowNanos);
        }
        boolean hasExpired = nowNanos - confirmation.noticeNanos().getNow(nowNanos) >= Lease.EXPIRY_DELAY.toNanos();
        Set<String> pendingIds = confirmation.pendingIds();
        confirmation.state().leases().forEach((holderId, lease) -> {
            if ((hasExpired && lease.kind() != Lease.Kind.UNLIMITED)
                    || !node.getCommittedState().leases().containsKey(holderId)) {
                pendingIds.remove(holderId);
            }
        });
        completeIfConfirmed(confirmation);
        if (confirmation.result().isDone()) {
            return;
        }
        if (hasExpired) {
            confirmation
                    .result()
                    .completeExceptionally(new ZaffreException(
                            ErrorCode.BUSY,
                            "Cannot confirm a change: " + String.join(", ", pendingIds)
                                    + " ran as the only coordinator and does not respond."
                                    + " Start it, or run 'zaffre cluster recover' if it has stopped permanently"));
        } else if (!confirmation.noticeNanos().isDone()
                && nowNanos - confirmation.startNanos() > NOTICE_TIMEOUT.toNanos()) {
            confirmation
                    .result()
                    .completeExceptionally(new ZaffreException(
                            ErrorCode.BUSY,
                            "Cannot confirm a change: neither " + String.join(", ", pendingIds)
                                    + " nor a majority of the voters respond"));
        } else {
            pendingIds.forEach(id -> sendVersion(id, confirmation));
            environment.schedule(CatalogNode.TICK.dividedBy(2), () -> pollHolders(confirmation));
        }
    }

    /** A holder that lags too far for the delta does not respond until a renewal of its lease has brought the version. */
    private void sendVersion(String holderId, Confirmation confirmation) {
        CatalogVersion version = confirmation.state().version();
        long baseGeneration = Math.max(
                version.recentWrites().startGeneration(),
                node.getPeers()
                        .findStatus(holderId)
                        .map(NodeStatus::committedGeneration)
                        .orElse(0L));
        ApplyRequest request = new ApplyRequest(VersionDelta.of(version, baseGeneration));
        node.sendMessage(holderId, request);
        if (!node.isResponsive(holderId)
                || environment.getNanos() - confirmation.startNanos() > RELAY_DELAY.toNanos()) {
            node.relayMessage(holderId, request);
            // So a voter that stops extending the lease has also forwarded the version with which it would.
            if (!confirmation.noticeNanos().isDone()) {
                confirmation
                        .group()
                        .listVoterIds()
                        .forEach(id -> node.sendMessage(id, new ExpiryNotice(version.generation())));
            }
        }
    }

    private static void completeIfConfirmed(Confirmation confirmation) {
        if (confirmation.pendingIds().isEmpty()) {
            confirmation.result().complete(confirmation.state().version());
        }
    }
}
