package dev.zaffre.coordinator.admission;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;

/**
 * Bounds the wait for a planning thread by the rules of the interactive class. If the coordinator itself is the bottleneck, the
 * backlog is here, where the queues of the classes cannot see it. Thread-safe.
 */
public final class PlanningBacklog {
    private final Duration maxWait;
    private final InteractiveLoad load;

    /** It grants no permit, and only measures the waits and each owner's demand. */
    private final AdmissionQueue statements;

    public PlanningBacklog(Configuration configuration, EventClock clock) {
        maxWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT).dividedBy(2);
        load = InteractiveLoad.create(configuration, clock);
        statements = new AdmissionQueue(clock, null);
    }

    /** Adds a statement, or throws BUSY. The caller runs the result when its planning starts. */
    public Runnable addStatement(QueryOwner owner) {
        if (statements.estimateWait(owner).compareTo(maxWait) > 0
                || (load.isFull() && statements.hasTypicalDemand(owner))) {
            load.recordRefusal();
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Statements arrive faster than the coordinator plans them, and this one would exceed their waiting time from "
                            + SchedulingSettings.MAX_QUEUE_WAIT.key());
        }
        load.addQuery();
        Permit permit = statements.requestPermit(owner, 1);
        return () -> {
            permit.close();
            load.removeQuery(/* hasRun= */ true);
        };
    }
}
