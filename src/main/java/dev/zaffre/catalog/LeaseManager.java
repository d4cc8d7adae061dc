package dev.zaffre.catalog;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Renews a coordinator's own lease, and removes the leases of the coordinators that have stopped responding. */
final class LeaseManager {
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(3);

    private record Grant(long expiryNanos, boolean isUnlimited) {}

    private final CatalogNode node;
    private final Environment environment;
    private final LogClient log;
    private final Function<CatalogVersion, CompletableFuture<?>> applyVersion;
    private final boolean isSoleCoordinator;

    /** When this node first saw each revoked lease in a committed state. */
    private final Map<Lease, Long> revocationNanos = new HashMap<>();

    private volatile @Nullable Grant grant;
    private long invalidationCount;

    LeaseManager(
            CatalogNode node,
            LogClient log,
            Function<CatalogVersion, CompletableFuture<?>> applyVersion,
            boolean isSoleCoordinator) {
        this.node = node;
        this.log = log;
        this.applyVersion = applyVersion;
        this.isSoleCoordinator = isSoleCoordinator;
        environment = node.getEnvironment();
    }

    /** Thread-safe. */
    boolean hasLease() {
        Grant current = grant;
        return current != null && (current.isUnlimited() || environment.getNanos() - current.expiryNanos() < 0);
    }

    /** Gives up the lease, and the result of a running renewal. */
    void invalidateLease() {
        grant = null;
        invalidationCount++;
    }

    /** Renews the lease now, and then after each tick. */
    void renewRepeatedly() {
        long expiryNanos = environment.getNanos() + Lease.DURATION.toNanos();
        long expectedInvalidationCount = invalidationCount;
        revocationNanos.keySet().retainAll(node.getCommittedState().leases().values());
        var _ = log.updateState(RENEWAL_TIMEOUT, state -> addOwnLease(expireOtherLeases(state)))
                .thenCompose(state -> applyVersion
                        .apply(state.version())
                        .thenRunAsync(
                                () -> {
                                    if (invalidationCount == expectedInvalidationCount) {
                                        grant = new Grant(expiryNanos, chooseKind(state) == Lease.Kind.UNLIMITED);
                                    }
                                },
                                environment))
                .whenCompleteAsync(
                        (_, failure) -> environment.schedule(
                                failure == null && !hasLease() ? Duration.ZERO : CatalogNode.TICK,
                                this::renewRepeatedly),
                        environment);
    }

    private LogState addOwnLease(LogState state) {
        Member self = node.getSelf();
        Lease.Kind kind = chooseKind(state);
        Grant current = grant;
        // Other coordinators may rely on the expiry as soon as the proposal is committed.
        if (kind == Lease.Kind.TIMED && current != null) {
            grant = new Grant(current.expiryNanos(), false);
        }
        Lease lease = state.leases().get(self.id());
        return lease != null && lease.incarnation() == self.incarnation() && lease.kind() == kind
                ? state
                : state.withLease(self.id(), self.incarnation(), kind);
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
        long nowNanos = environment.getNanos();
        for (Map.Entry<String, Lease> entry : state.leases().entrySet()) {
            Lease lease = entry.getValue();
            if (lease.kind() == Lease.Kind.TIMED && node.getPeers().hasTimedOut(entry.getKey())) {
                next = next.withLease(entry.getKey(), lease.incarnation(), Lease.Kind.REVOKED);
            } else if (lease.kind() == Lease.Kind.REVOKED
                    && nowNanos - revocationNanos.computeIfAbsent(lease, _ -> nowNanos)
                            >= Lease.EXPIRY_DELAY.toNanos()) {
                next = next.withoutLease(entry.getKey());
            }
        }
        return next;
    }
}
