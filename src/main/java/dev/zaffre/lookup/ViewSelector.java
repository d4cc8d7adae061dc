package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Chooses the view from which a worker derives its {@link PeerTopology}. Coordinators can differ for good, as in the lost workers
 * that they keep, so all workers prefer the one with the lowest id while its attempts arrive. Thread-safe.
 */
final class ViewSelector {
    /** A worker learns of a coordinator's new view only from an attempt. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final LongSupplier clock;

    @GuardedBy("this")
    private long coordinatorId;

    @GuardedBy("this")
    private long viewId;

    @GuardedBy("this")
    private long expiryNanos;

    ViewSelector(LongSupplier clock) {
        this.clock = clock;
        expiryNanos = clock.getAsLong();
    }

    /** Records an attempt, and runs {@code selection} if its view is to be used. */
    synchronized void offerView(long newCoordinatorId, long newViewId, Runnable selection) {
        long nowNanos = clock.getAsLong();
        if (nowNanos - expiryNanos >= 0
                || newCoordinatorId < coordinatorId
                || (newCoordinatorId == coordinatorId && newViewId >= viewId)) {
            coordinatorId = newCoordinatorId;
            viewId = newViewId;
            expiryNanos = nowNanos + MAX_IDLE_NANOS;
            selection.run();
        }
    }
}
