package dev.zaffre.coordinator.admission;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SystemClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Enforces {@code max_running_queries} for the users whose group sets it. Thread-safe. */
public final class ConcurrencyLimits {
    private record UserQueue(AdmissionQueue permits, Backlog backlog) {}

    private final Map<String, UserQueue> queuesByUser = new ConcurrentHashMap<>();
    private final Duration maxWait;

    public ConcurrencyLimits(Duration maxWait) {
        this.maxWait = maxWait;
    }

    /** Throws BUSY if a query of {@code owner} would be queued for longer than {@code maxWait}. */
    public void checkCapacity(QueryOwner owner) {
        UserQueue queue = queuesByUser.get(owner.user());
        if (queue != null && queue.backlog().refusesQuery(owner)) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Queries of user %s would wait longer than %s for max_running_queries=%d of resource group %s"
                            .formatted(
                                    owner.user(),
                                    SchedulingSettings.MAX_QUEUE_WAIT.key(),
                                    owner.group().maxRunningQueries(),
                                    owner.group().name()));
        }
    }

    /** Runs {@code start} when the user may run another query, which counts until {@code end} completes. */
    public void scheduleQuery(QueryOwner owner, Runnable start, CompletableFuture<?> end) {
        int limit = owner.group().maxRunningQueries();
        if (limit == Integer.MAX_VALUE) {
            start.run();
            return;
        }
        UserQueue queue = queuesByUser.computeIfAbsent(owner.user(), _ -> createQueue());
        queue.permits().setLimits(limit, limit);
        Backlog.Entry entry = queue.backlog().addQuery(owner);
        Permit permit = queue.permits().requestPermit(owner, 1);
        var _ = end.thenRun(entry::close).thenRun(permit::close);
        var _ = permit.whenGranted().thenRun(entry::complete).thenRun(start);
    }

    private UserQueue createQueue() {
        Backlog backlog = new Backlog(SystemClock.INSTANCE, maxWait);
        backlog.setMinCounts(new Backlog.MinCounts(1));
        return new UserQueue(new AdmissionQueue(SystemClock.INSTANCE, null), backlog);
    }
}
