package dev.zaffre.coordinator.execution;

import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryOwner;
import java.util.concurrent.CompletableFuture;

/** The class of one plan, and the permits for its attempts. */
final class PlanAdmission {
    private final QueryOwner owner;
    private final Workload workload;
    private final ClassQueues queues;
    private final MemoryShortage memoryShortage;
    private final int workerCount;

    PlanAdmission(
            QueryOwner owner, Workload workload, ClassQueues queues, MemoryShortage memoryShortage, int workerCount) {
        this.owner = owner;
        this.workload = workload;
        this.queues = queues;
        this.memoryShortage = memoryShortage;
        this.workerCount = workerCount;
    }

    Workload getWorkload() {
        return workload;
    }

    /** Throws BUSY if the workers cannot take another plan of this class soon. */
    void checkCapacity() {
        memoryShortage.checkCapacity(workload.interactive());
        queues.checkCapacity();
    }

    /** Requests the permit to run one attempt. */
    Permit requestPermit() {
        return queues.requestPermit(owner, 1, workerCount);
    }

    /** Returns a future that completes when a rejected attempt may be repeated. {@code acceptance} is that retry's outcome. */
    CompletableFuture<Void> awaitRetry(CompletableFuture<Void> acceptance) {
        return queues.awaitRetry(owner, workerCount, acceptance);
    }
}
