package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Grants a limited number of permits at a time, in the order of a {@link FairQueue}. Thread-safe. */
public final class AdmissionQueue {
    private final Duration permitTimeout;

    @GuardedBy("this")
    private final FairQueue<Permit> waitingPermits = new FairQueue<>();

    @GuardedBy("this")
    private final SequencedSet<Permit> waitingPermitsByAge = new LinkedHashSet<>();

    @GuardedBy("this")
    private int grantedCount;

    @GuardedBy("this")
    private int limit;

    /** A permit that is held for longer than {@code permitTimeout} no longer counts toward the limit. */
    public AdmissionQueue(Duration permitTimeout) {
        this.permitTimeout = permitTimeout;
    }

    /** Requests one of {@code currentLimit} permits for work of a positive {@code cost}. */
    public Permit requestPermit(QueryOwner owner, double cost, int currentLimit) {
        Permit permit = new Permit(owner, cost);
        synchronized (this) {
            limit = currentLimit;
            waitingPermits.add(permit);
            waitingPermitsByAge.add(permit);
        }
        grantPermits();
        return permit;
    }

    /** Returns how long the oldest request has waited; zero if none waits. */
    public synchronized Duration getLongestWait() {
        return waitingPermitsByAge.isEmpty()
                ? Duration.ZERO
                : Duration.ofNanos(System.nanoTime() - waitingPermitsByAge.getFirst().requestNanos);
    }

    private void grantPermits() {
        for (Permit permit = pollPermit(); permit != null; permit = pollPermit()) {
            permit.notifyHolder();
        }
    }

    private synchronized @Nullable Permit pollPermit() {
        if (grantedCount >= limit || waitingPermits.isEmpty()) {
            return null;
        }
        Permit permit = waitingPermits.removeFirst();
        waitingPermitsByAge.remove(permit);
        grantedCount++;
        return permit;
    }

    private void releasePermit(Permit permit) {
        synchronized (this) {
            if (waitingPermitsByAge.remove(permit)) {
                waitingPermits.remove(permit);
            } else {
                grantedCount--;
            }
        }
        grantPermits();
    }

    /** A request that waits or has been granted. */
    public final class Permit implements FairQueue.Entry, AutoCloseable {
        private final QueryOwner owner;
        private final double cost;
        private final long requestNanos = System.nanoTime();
        private final CompletableFuture<Void> grant = new CompletableFuture<>();
        private final CompletableFuture<@Nullable Void> release = new CompletableFuture<>();

        private Permit(QueryOwner owner, double cost) {
            this.owner = owner;
            this.cost = cost;
            var _ = release.thenRun(() -> releasePermit(this));
        }

        @Override
        public QueryOwner getOwner() {
            return owner;
        }

        @Override
        public double getCost() {
            return cost;
        }

        public CompletableFuture<Void> whenGranted() {
            return grant;
        }

        /** Releases the permit, or withdraws the request. It is idempotent. */
        @Override
        public void close() {
            release.complete(null);
        }

        private void notifyHolder() {
            var _ = release.completeOnTimeout(null, permitTimeout.toNanos(), TimeUnit.NANOSECONDS);
            grant.complete(null);
        }
    }
}
