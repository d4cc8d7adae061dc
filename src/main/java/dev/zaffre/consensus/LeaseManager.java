package dev.zaffre.consensus;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews a coordinator's own lease, and removes the leases of the coordinators that have stopped responding. */
final class LeaseManager {
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(3);

    /** The age of a lease above which its renewal through the leader is overdue. */
    private static final Duration MAX_RENEWAL_INTERVAL = CatalogNode.TICK.plusMillis(100);

    /** Above the interval at which workers contact a coordinator. */
    private static final Duration DUPLICATE_TIMEOUT = Duration.ofMillis(2_500);

    /** After a pause, the workers connect again and may elect a leader, and a renewal that began before it times out. */
    private static final Duration RESUMPTION_TIME = Duration.ofSeconds(8);

    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseManager.class);

    private record Grant(long expiryNanos, boolean isUnlimited) {}

    private record Duplicate(String address, long reportNanos) {}

    private final CatalogNode node;
    private final Environment environment;
    private final LogClient log;
    private final LeaseValidator validator;
    private final Function<CatalogVersion, CompletableFuture<?>> applyVersion;
    private final boolean isSoleCoordinator;

    /** When this node first saw each revoked lease in a committed state. */
    private final Map<Lease, Long> revocationNanos = new HashMap<>();

    private volatile @Nullable Grant grant;
    private volatile @Nullable Duplicate duplicate;
    private long invalidationCount;
    private long releasedSequence;

    LeaseManager(
            CatalogNode node,
            LogClient log,
            LeaseValidator validator,
            Function<CatalogVersion, CompletableFuture<?>> applyVersion,
            boolean isSoleCoordinator) {
        this.node = node;
        this.log = log;
        this.validator = validator;
        this.applyVersion = applyVersion;
        this.isSoleCoordinator = isSoleCoordinator;
        environment = node.getEnvironment();
    }

    /** Thread-safe. */
    boolean hasLease() {
        Grant current = grant;
        // During a long pause, another process may have taken over this id and its lease.
        return current != null
                && (environment.getNanos() - current.expiryNanos() < 0
                        || (current.isUnlimited() && !environment.hasPausedSince(current.expiryNanos())));
    }

    /** Returns whether this is the only coordinator, and has resumed from a pause so recently that a renewal is due. Thread-safe. */
    boolean isResuming() {
        return isSoleCoordinator && environment.hasPausedSince(environment.getNanos() - RESUMPTION_TIME.toNanos());
    }

    /** Returns the address of another process that has this coordinator's id now. Thread-safe. */
    @Nullable
    String findDuplicateAddress() {
        Duplicate last = duplicate;
        return last != null && environment.getNanos() - last.reportNanos() < DUPLICATE_TIMEOUT.toNanos()
                ? last.address()
                : null;
    }

    void handleDuplicateId(String address) {
        if (findDuplicateAddress() == null) {
            LOGGER.error(
                    "The coordinator at {} already has the id {}",
                    address,
                    node.getSelf().id());
        }
        duplicate = new Duplicate(address, environment.getNanos());
        limitGrant();
    }

    /** Gives up the lease, and the result of a running renewal. */
    void invalidateLease() {
        grant = null;
        invalidationCount++;
    }

    /** Another history may lack a revocation, so its holder may have renewed that lease since. */
    void discardHistory() {
        invalidateLease();
        revocationNanos.clear();
    }

    /** See {@link NodeStatus#releasedLeaseSequence}. */
    long getReleasedSequence() {
        return releasedSequence;
    }

    /** Renews the lease now, and then after each tick. */
    void renewRepeatedly() {
        revocationNanos.keySet().retainAll(node.getCommittedState().leases().values());
        var _ = renewLease(() -> log.updateMembership(RENEWAL_TIMEOUT, state -> addOwnLease(expireOtherLeases(state))))
                .whenCompleteAsync(
                        (_, failure) -> environment.schedule(
                                failure == null && !hasLease() && findDuplicateAddress() == null
                                        ? Duration.ZERO
                                        : CatalogNode.TICK,
                                this::renewRepeatedly),
                        environment);
    }

    /** At each tick, renews an overdue lease without the leader, which may be lost or busy with writes. These reads overlap. */
    void extendRepeatedly() {
        // Overlapping renewals could restore an unlimited lease after limitGrant.
        if (isSoleCoordinator) {
            return;
        }
        environment.schedule(CatalogNode.TICK, this::extendRepeatedly);
        Grant current = grant;
        VoterGroup group = node.findGroup();
        Lease lease = node.getCommittedState().leases().get(node.getSelf().id());
        if (current != null && lease != null && !hasLease() && node.isIsolated()) {
            // In a one-way partition, this tells the writers that they need not wait for the expiry.
            invalidateLease();
            releasedSequence = lease.sequence();
        } else if (current != null
                && group != null
                && lease != null
                && current.expiryNanos() - environment.getNanos()
                        < Lease.DURATION.minus(MAX_RENEWAL_INTERVAL).toNanos()) {
            var _ = renewLease(() -> validator.validateLease(group, lease));
        }
    }

    /** {@code readState} returns a state whose version no confirmation, and whose own lease no commit, before its call has superseded. */
    private CompletableFuture<?> renewLease(Supplier<CompletableFuture<LogState>> readState) {
        long expiryNanos = environment.getNanos() + Lease.DURATION.toNanos();
        long expectedInvalidationCount = invalidationCount;
        return readState
                .get()
                .thenCompose(state -> applyVersion
                        .apply(state.version())
                        .thenRunAsync(
                                () -> {
                                    Grant current = grant;
                                    if (invalidationCount == expectedInvalidationCount
                                            && containsOwnLease(state)
                                            && (current == null || expiryNanos - current.expiryNanos() >= 0)) {
                                        grant = new Grant(expiryNanos, chooseKind(state) == Lease.Kind.UNLIMITED);
                                    }
                                },
                                environment));
    }

    private LogState addOwnLease(LogState state) {
        Member self = node.getSelf();
        Lease.Kind kind = chooseKind(state);
        // Other coordinators may rely on the expiry as soon as the proposal is committed.
        if (kind == Lease.Kind.TIMED) {
            limitGrant();
        }
        if (isHeldByDuplicate(state)) {
            invalidateLease();
            return state;
        }
        return containsOwnLease(state) ? state : state.withLease(self.id(), self.incarnation(), kind);
    }

    private boolean containsOwnLease(LogState state) {
        Lease lease = state.leases().get(node.getSelf().id());
        return lease != null
                && lease.incarnation() == node.getSelf().incarnation()
                && lease.sequence() != releasedSequence
                && lease.kind() == chooseKind(state);
    }

    private boolean isHeldByDuplicate(LogState state) {
        Lease lease = state.leases().get(node.getSelf().id());
        return lease != null && lease.incarnation() != node.getSelf().incarnation() && findDuplicateAddress() != null;
    }

    private void limitGrant() {
        Grant current = grant;
        if (current != null) {
            grant = new Grant(current.expiryNanos(), false);
        }
    }

    private Lease.Kind chooseKind(LogState state) {
        return isSoleCoordinator
                        && state.leases().keySet().stream()
                                .allMatch(node.getSelf().id()::equals)
                ? Lease.Kind.UNLIMITED
                : Lease.Kind.TIMED;
    }

    private LogState expireOtherLeases(LogState state) {
        LogState next = state;
        PeerDirectory peers = node.getPeers();
        long nowNanos = environment.getNanos();
        for (Map.Entry<String, Lease> entry : state.leases().entrySet()) {
            Lease lease = entry.getValue();
            if (lease.kind() == Lease.Kind.TIMED
                    && (peers.hasTimedOut(entry.getKey()) || peers.isIsolated(entry.getKey()))) {
                next = next.withLease(
                        entry.getKey(), new Lease(lease.incarnation(), Lease.Kind.REVOKED, lease.sequence()));
            } else if (lease.kind() == Lease.Kind.REVOKED
                    && (peers.hasReleasedLease(entry.getKey(), lease)
                            || nowNanos - revocationNanos.computeIfAbsent(lease, _ -> nowNanos)
                                    >= Lease.EXPIRY_DELAY.toNanos())) {
                next = next.withoutLease(entry.getKey());
            }
        }
        return next;
    }
}
