package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.UsageLedger.Account;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Grants a limited number of permits at a time, in the order of a {@link FairQueue}. A permit cannot be preempted, so an
 * owner within its fair share of the soft limit does not wait for those above theirs, up to the hard limit. Thread-safe.
 */
public final class AdmissionQueue {
    private final EventClock clock;
    private final @Nullable Duration permitTimeout;

    /** Guarded by this. */
    private final FairQueue<Permit> waitingPermits = new FairQueue<>();

    /** Counts the permits that wait or are granted. */
    @GuardedBy("this")
    private final UsageLedger demand = new UsageLedger();

    @GuardedBy("this")
    private int grantedCount;

    @GuardedBy("this")
    private int softLimit;

    @GuardedBy("this")
    private int hardLimit;

    /** A permit that is held for longer than {@code permitTimeout}, if there is one, no longer counts toward the limits. */
    AdmissionQueue(EventClock clock, @Nullable Duration permitTimeout) {
        this.clock = clock;
        this.permitTimeout = permitTimeout;
    }

    /** Sets the limits, and grants the permits for which they make room. */
    void setLimits(int newSoftLimit, int newHardLimit) {
        synchronized (this) {
            softLimit = newSoftLimit;
            hardLimit = newHardLimit;
        }
        grantPermits();
    }

    /** Requests a permit for work of a positive {@code cost}. */
    Permit requestPermit(QueryOwner owner, double cost) {
        return requestPermit(owner, permit -> waitingPermits.add(permit, owner, cost));
    }

    /** Like {@link #requestPermit}, but such requests precede the others of their application, by {@code waitStartNanos}. */
    Permit requestPermitByAge(QueryOwner owner, double cost, long waitStartNanos) {
        return requestPermit(owner, permit -> waitingPermits.addByAge(permit, owner, cost, waitStartNanos));
    }

    synchronized int countGrantedPermits() {
        return grantedCount;
    }

    private Permit requestPermit(QueryOwner owner, Function<Permit, FairQueue.Entry<Permit>> enqueue) {
        Permit permit;
        synchronized (this) {
            permit = new Permit(owner.openAccount(demand));
            // Requests wait only while the soft limit is reached, so this overtakes none that has an equal claim.
            if (grantedCount >= getLimit(permit.account)) {
                permit.waitingEntry = enqueue.apply(permit);
                return permit;
            }
            grantedCount++;
        }
        permit.notifyHolder();
        return permit;
    }

    private void grantPermits() {
        for (Permit permit = pollPermit(); permit != null; permit = pollPermit()) {
            permit.notifyHolder();
        }
    }

    private synchronized @Nullable Permit pollPermit() {
        if (waitingPermits.isEmpty() || grantedCount >= getLimit(waitingPermits.getFirst().account)) {
            return null;
        }
        Permit permit = waitingPermits.removeFirst();
        permit.waitingEntry = null;
        grantedCount++;
        return permit;
    }

    /** The applications of a user above its share get only half of the excess, so that the rest stays for other users. */
    @GuardedBy("this")
    private int getLimit(Account account) {
        int userShare = softLimit / demand.getUserCount();
        if (account.getUserAmount() <= userShare) {
            return hardLimit;
        }
        int applicationShare = Math.ceilDiv(userShare, account.getApplicationCount());
        return account.getApplicationAmount() <= applicationShare ? (softLimit + hardLimit) / 2 : softLimit;
    }

    private void releasePermit(Permit permit) {
        synchronized (this) {
            FairQueue.Entry<Permit> entry = permit.waitingEntry;
            if (entry != null) {
                waitingPermits.remove(entry);
            } else {
                grantedCount--;
            }
            permit.account.close();
        }
        grantPermits();
    }

    /** A request that waits or has been granted. */
    public final class Permit implements AutoCloseable {
        private final Account account;
        private final long concurrentCount;
        private final CompletableFuture<Void> grant = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> release = new CompletableFuture<>();

        /** Guarded by the queue. */
        private FairQueue.@Nullable Entry<Permit> waitingEntry;

        private volatile boolean hasExpired;

        private Permit(Account account) {
            this.account = account;
            account.setAmount(1);
            concurrentCount = account.getApplicationAmount();
            var _ = release.thenRun(() -> releasePermit(this));
        }

        public CompletableFuture<Void> whenGranted() {
            return grant;
        }

        public CompletableFuture<?> whenReleased() {
            return release;
        }

        public boolean hasExpired() {
            return hasExpired;
        }

        /** Releases the permit, or withdraws the request. It is idempotent. */
        @Override
        public void close() {
            release.complete(null);
        }

        /** Returns how many permits of this one's queue are granted now. */
        public int countGrantedPermits() {
            return AdmissionQueue.this.countGrantedPermits();
        }

        /** Returns how many permits, this one included, its application held or awaited at the request. */
        long getConcurrentCount() {
            return concurrentCount;
        }

        private void notifyHolder() {
            if (permitTimeout != null) {
                clock.runOnTimeout(release, permitTimeout, () -> {
                    hasExpired = true;
                    close();
                });
            }
            grant.complete(null);
        }
    }
}
