package dev.zaffre.coordinator.execution;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.storage.TableSnapshot;
import java.time.Duration;

/** Classifies plans as interactive or batch, and assigns them to the queues of their class. Thread-safe. */
final class AdmissionController {
    private final MemoryShortage memoryShortage;
    private final ClassQueues interactiveQueues;
    private final ClassQueues batchQueues;

    AdmissionController(Configuration configuration, MemoryShortage memoryShortage) {
        this.memoryShortage = memoryShortage;
        Duration maxWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT);
        interactiveQueues = new ClassQueues(configuration.get(SchedulingSettings.RUNNING_SMALL_QUERIES), maxWait);
        batchQueues = new ClassQueues(configuration.get(SchedulingSettings.RUNNING_LARGE_QUERIES), maxWait);
    }

    PlanAdmission admitPlan(QueryPlan plan, TableSnapshot tables, QueryOwner owner, int workerCount) {
        boolean isInteractive = QuerySize.isSmall(plan, tables, workerCount);
        ResourceGroup group = owner.group();
        Workload workload = new Workload(
                owner.user(),
                group.name(),
                group.priority(),
                group.memoryLimit(),
                owner.application(),
                isInteractive,
                Workload.SYSTEM.interactiveCpuNanos());
        return new PlanAdmission(
                owner, workload, isInteractive ? interactiveQueues : batchQueues, memoryShortage, workerCount);
    }
}
