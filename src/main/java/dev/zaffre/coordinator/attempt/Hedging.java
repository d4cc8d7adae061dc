package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.scheduling.HedgingMode;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.coordinator.scheduling.StragglerPenalties;
import dev.zaffre.plan.QueryPlan;
import java.util.concurrent.atomic.LongAdder;

/** What the hedged attempts of a coordinator share. */
public record Hedging(
        HedgingMode mode,
        HedgePolicy policy,
        StragglerPenalties penalties,
        LongAdder backupCount,
        LongAdder backupCommitCount) {
    public Hedging(Configuration configuration, Metrics metrics, EventClock clock) {
        this(
                configuration.get(SchedulingSettings.HEDGING),
                new HedgePolicy(configuration.get(SchedulingSettings.HEDGE_BUDGET), clock::getNanos),
                new StragglerPenalties(),
                metrics.registerCounter("zaffre_backup_attempts_total", "Backup attempts for late or failed workers."),
                metrics.registerCounter("zaffre_backup_commits_total", "Backup attempts that delivered the result."));
    }

    /** Returns whether the attempts of {@code plan} may have backups.  */
    public boolean isHedged(QueryPlan plan, Workload workload) {
        return plan.requiresWorkers()
                && (mode == HedgingMode.ALWAYS || (mode == HedgingMode.ON && workload.interactive()));
    }
}
