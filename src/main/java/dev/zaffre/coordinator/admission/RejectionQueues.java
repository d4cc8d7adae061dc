package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A queue for each application whose attempts the workers reject. All of its queries pass it, the one that has waited longest first,
 * so new queries cannot starve rejected ones. The limit starts at 1, rises with each attempt that the workers accept, and is halved
 * by each rejection. The queue ends when it is empty. Thread-safe.
 */
public final class RejectionQueues {
    private final EventClock clock;

    @GuardedBy("this")
    private final Map<Object, ApplicationQueue> queuesByApplication = new HashMap<>();

    private static final class ApplicationQueue {
        final AdmissionQueue permits;
        int requestCount;

        ApplicationQueue(EventClock clock) {
            permits = new AdmissionQueue(clock, null);
            permits.setLimits(1, 1);
        }
    }

    RejectionQueues(EventClock clock) {
        this.clock = clock;
    }

    /**
     * Requests the permit for an attempt of a query that has waited since {@code waitStartNanos}. None is needed unless it {@code
     * wasRejected} or its application has a queue.
     */
    public @Nullable Permit requestPermit(QueryOwner owner, long waitStartNanos, boolean wasRejected) {
        ApplicationQueue queue = addRequest(owner, wasRejected);
        if (queue == null) {
            return null;
        }
        Permit permit = queue.permits.requestPermitByAge(owner, 1, waitStartNanos);
        var _ = permit.whenReleased().thenRun(() -> removeRequest(owner, queue));
        return permit;
    }

    /** Records whether the workers have accepted an attempt of {@code owner}. */
    public void recordAttempt(QueryOwner owner, boolean isAccepted) {
        ApplicationQueue queue;
        synchronized (this) {
            queue = queuesByApplication.get(owner.getApplicationKey());
        }
        if (queue != null) {
            int grantedCount = queue.permits.countGrantedPermits();
            int limit = Math.max(1, isAccepted ? grantedCount + 1 : grantedCount / 2);
            queue.permits.setLimits(limit, limit);
        }
    }

    private synchronized @Nullable ApplicationQueue addRequest(QueryOwner owner, boolean wasRejected) {
        ApplicationQueue queue = wasRejected
                ? queuesByApplication.computeIfAbsent(owner.getApplicationKey(), _ -> new ApplicationQueue(clock))
                : queuesByApplication.get(owner.getApplicationKey());
        if (queue != null) {
            queue.requestCount++;
        }
        return queue;
    }

    private synchronized void removeRequest(QueryOwner owner, ApplicationQueue queue) {
        if (--queue.requestCount == 0) {
            queuesByApplication.remove(owner.getApplicationKey());
        }
    }
}
