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
    }

    /**
     * Adds a statement, or throws BUSY. The caller completes the result when its planning starts. The statement is not admitted
     * yet, so the result fails with BUSY if it has waited for the whole limit, and many others wait too.
     */
    public CompletableFuture<Boolean> addStatement(QueryOwner owner) {
        if (backlog.refusesQuery(owner, Backlog.MIN_COUNT)) {
            throw createRefusal();
        }
        Backlog.Entry entry = backlog.addQuery(owner);
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        var _ = start.thenRun(entry::complete).whenComplete((_, _) -> entry.close());
        clock.runOnTimeout(start, maxWait, () -> {
            if (backlog.getCount() >= Backlog.MIN_COUNT) {
                start.completeExceptionally(createRefusal());
            }
        });
        return start;
    }

    private static ZaffreException createRefusal() {
        return new ZaffreException(
                ErrorCode.BUSY,
                "Statements arrive faster than the coordinator plans them, and this one would exceed their waiting time from "
                        + SchedulingSettings.MAX_QUEUE_WAIT.key());
    }
}
