package dev.zaffre.coordinator.admission;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the wait for a planning thread by the rules of the interactive class. If the coordinator itself is the bottleneck, the
 * backlog is here, where the queues of the classes cannot see it. Thread-safe.
 */
public final class PlanningBacklog {
    /** With the limit of the interactive class, a query waits for less than half of the setting. */
    private static final int WAIT_DIVISOR = 6;

    /** In an overload, this delay adds to that on the workers, which is three times as long. */
    private static final int OVERLOAD_WAIT_DIVISOR = 600;

    private static final int MIN_OVERLOAD_COUNT = 80;

    private final EventClock clock;
    private final Duration maxWait;
    private final Backlog backlog;

    public PlanningBacklog(Configuration configuration, EventClock clock) {
        this.clock = clock;
        Duration maxQueueWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT);
        maxWait = maxQueueWait.dividedBy(WAIT_DIVISOR);
        backlog = new Backlog(
                clock,
                maxWait,
                maxQueueWait.dividedBy(OVERLOAD_WAIT_DIVISOR),
                new InteractiveLoad(/* blockedCount= */ () -> 0));
        // The timeout bounds this wait, so only a surge defers a statement.
        backlog.setMinCounts(new Backlog.MinCounts(Backlog.MIN_COUNT, Integer.MAX_VALUE, MIN_OVERLOAD_COUNT));
    }

    /**
     * Adds a statement, and returns a future that completes when it may wait for a thread, or with BUSY. The caller completes {@code
     * start} when its planning starts. It is not admitted yet, so {@code start} fails with BUSY if it has waited for the whole limit,
     * and many others wait too.
     */
    public CompletableFuture<?> addStatement(QueryOwner owner, CompletableFuture<?> start) {
        if (backlog.refusesQuery(owner)) {
            return CompletableFuture.failedFuture(createRefusal());
        }
        Backlog.Entry entry = backlog.requestAdmission(owner, Duration.ZERO);
        long deadlineNanos = clock.getNanos() + maxWait.toNanos();
        return entry.whenAdmitted(PlanningBacklog::createRefusal).thenRun(() -> {
            var _ = start.thenRun(entry::complete).whenComplete((_, _) -> entry.close());
            clock.runOnTimeout(start, Duration.ofNanos(deadlineNanos - clock.getNanos()), () -> {
                if (backlog.getCount() >= Backlog.MIN_COUNT) {
                    start.completeExceptionally(createRefusal());
                }
            });
        });
    }

    private static ZaffreException createRefusal() {
        return new ZaffreException(
                ErrorCode.BUSY,
                "Statements arrive faster than the coordinator plans them, and this one would exceed their waiting time from "
                        + SchedulingSettings.MAX_QUEUE_WAIT.key());
    }
}
