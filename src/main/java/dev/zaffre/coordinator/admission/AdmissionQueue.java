package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.UsageLedger.Account;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Grants a limited number of permits at a time, in the order of a {@link FairQueue}. A permit cannot be preempted, so an
 * owner within its fair share of the soft limit does not wait for those above theirs, up to the hard limit. Thread-safe.
 */
public final class AdmissionQueue {
    /** A burst or a short stall says little about the rate, so an estimate is at most this multiple of an observed wait. */
    private static final double MAX_EXTRAPOLATION_FACTOR = 3;

    private static final int OVERLOAD_APPLICATION = Integer.MIN_VALUE;

    private final EventClock clock;
    private final @Nullable Duration permitTimeout;

    /** The permits that have been granted after a wait. */
    @GuardedBy("this")
    private long dequeuedCount;

    @GuardedBy("this")
    private final FairQueue<Permit> waitingPermits = new FairQueue<>();

    @GuardedBy("this")
    private final SequencedMap<Permit, FairQueue.Entry<Permit>> entriesByAge = new LinkedHashMap<>();

    /** Counts the permits that wait or are granted. */
    @GuardedBy("this")
    private final UsageLedger demand = new UsageLedger();

    @GuardedBy("this")
    private int grantedCount;

    @GuardedBy("this")
    private int softLimit;

    @GuardedBy("this")
    private int hardLimit;

    private volatile long congestionEndNanos;

    /** A permit that is held for longer than {@code permitTimeout}, if there is one, no longer counts toward the limits. */
    AdmissionQueue(EventClock clock, @Nullable Duration permitTimeout) {
        this.clock = clock;
        congestionEndNanos = clock.getNanos();
        this.permitTimeout = permitTimeout;
    }

    /** Returns whether a permit has timed out, or {@link #recordCongestion} was called, within two permit timeouts. */
    boolean isCongested() {
        return clock.getNanos() - congestionEndNanos < 0;
    }

    void recordCongestion() {
        congestionEndNanos =
                clock.getNanos() + 2 * Objects.requireNonNull(permitTimeout).toNanos();
    }

    /** Sets the limits, and grants the permits for which they make room. */
    void setLimits(int newSoftLimit, int newHardLimit) {
        synchronized (this) {
            softLimit = newSoftLimit;
            hardLimit = newHardLimit;
        }
        grantPermits();
    }

    /** Returns whether another request would give {@code owner} at least half of the mean demand of users and of its user's applications. */
    synchronized boolean hasTypicalDemand(QueryOwner owner) {
        try (Account account = owner.openAccount(demand)) {
            account.setAmount(1);
            return 2 * account.getUserAmount() * demand.getUserCount() >= demand.getTotalAmount()
                    && 2 * account.getApplicationAmount() * account.getApplicationCount() >= account.getUserAmount();
        }
    }

    /** Requests a permit for work of a positive {@code cost}. */
    Permit requestPermit(QueryOwner owner, double cost) {
        return requestPermit(owner, cost, /* isOverloaded= */ false);
    }

    /**
     * If {@code isOverloaded}, the requests of a user's applications with typical demand wait in their order of arrival. Admission
     * bounds only the length of their backlog, of which an expensive application would drain its part many times more slowly.
     */
    Permit requestPermit(QueryOwner owner, double cost, boolean isOverloaded) {
        Permit permit;
        boolean isGranted;
        synchronized (this) {
            QueryOwner flow = isOverloaded && hasTypicalDemand(owner)
                    ? new QueryOwner(owner.user(), owner.group(), OVERLOAD_APPLICATION, 0, 0)
                    : owner;
            permit = new Permit(owner.openAccount(demand), dequeuedCount);
            // Requests wait only while the soft limit is reached, so this overtakes none that has an equal claim.
            isGranted = grantedCount < getLimit(permit.account);
            if (isGranted) {
                grantedCount++;
            } else {
                entriesByAge.put(permit, waitingPermits.add(permit, flow, cost));
            }
        }
        if (isGranted) {
            permit.notifyHolder();
        }
        return permit;
    }

    /**
     * Returns the time to drain the queue at the rate that its oldest request has seen, and at least that request's wait. It
     * is zero if {@code owner} would demand less than that request's owner: a backlog does not delay those that demand less.
     */
    synchronized Duration estimateWait(QueryOwner owner) {
        if (entriesByAge.isEmpty()) {
            return Duration.ZERO;
        }
        Permit oldest = entriesByAge.firstEntry().getKey();
        try (Account account = owner.openAccount(demand)) {
            account.setAmount(1);
            double factor =
                    (double) entriesByAge.size() / Math.max(1, dequeuedCount - oldest.initialDequeuedCount + softLimit);
            return getDemand(account) < getDemand(oldest.account)
                    ? Duration.ZERO
                    : Duration.ofNanos((long) ((clock.getNanos() - oldest.requestNanos)
                            * Math.clamp(factor, 1, MAX_EXTRAPOLATION_FACTOR)));
        }
    }

    private static long getDemand(Account account) {
        return account.getUserAmount() + account.getApplicationAmount();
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
        entriesByAge.remove(permit);
        dequeuedCount++;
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
            FairQueue.Entry<Permit> entry = entriesByAge.remove(permit);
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
        private final long initialDequeuedCount;
        private final long requestNanos = clock.getNanos();
        private final CompletableFuture<Void> grant = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> release = new CompletableFuture<>();

        private Permit(Account account, long initialDequeuedCount) {
            this.initialDequeuedCount = initialDequeuedCount;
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

        /** If the request still waits, moves it before the others of its application. */
        public void promoteRequest() {
            synchronized (AdmissionQueue.this) {
                FairQueue.Entry<Permit> entry = entriesByAge.get(this);
                if (entry != null) {
                    waitingPermits.promoteEntry(entry);
                }
            }
        }

        /** Releases the permit, or withdraws the request. It is idempotent. */
        @Override
        public void close() {
            release.complete(null);
        }

        /** Returns how many permits of this one's queue are granted now. */
        public int countGrantedPermits() {
            synchronized (AdmissionQueue.this) {
                return grantedCount;
            }
        }

        /** Returns how many permits, this one included, its application held or awaited at the request. */
        long getConcurrentCount() {
            return concurrentCount;
        }

        private void notifyHolder() {
            if (permitTimeout != null) {
                clock.runOnTimeout(release, permitTimeout, () -> {
                    recordCongestion();
                    close();
                });
            }
            grant.complete(null);
        }
    }
}
