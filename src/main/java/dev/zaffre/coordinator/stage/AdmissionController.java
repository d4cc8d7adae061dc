package dev.zaffre.coordinator.stage;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryClassifier;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.routing.LimitTrials;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.metadata.TableSnapshot;
import java.time.Duration;

/** Classifies plans as interactive or batch, and assigns them to the queues of their class. Thread-safe. */
final class AdmissionController {
    /** An admitted interactive query must finish well within a client's usual timeout of a minute. */
    private static final int INTERACTIVE_WAIT_DIVISOR = 4;

    private final QueryClassifier classifier = new QueryClassifier(System::nanoTime);
    private final MemoryPressure memoryPressure;
    private final ClassQueues interactiveQueues;
    private final ClassQueues batchQueues;

    AdmissionController(Configuration configuration, MemoryPressure memoryPressure) {
        this.memoryPressure = memoryPressure;
        Duration maxWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT);
        int smallCount = configuration.get(SchedulingSettings.RUNNING_SMALL_QUERIES);
        interactiveQueues = new ClassQueues(
                smallCount,
                /* maxMultiplier= */ 2,
                Math.ceilDiv(smallCount, 3),
                maxWait.dividedBy(INTERACTIVE_WAIT_DIVISOR));
        batchQueues = new ClassQueues(
                configuration.get(SchedulingSettings.RUNNING_LARGE_QUERIES),
                /* maxMultiplier= */ 16,
                Integer.MAX_VALUE,
                maxWait);
    }

    PlanAdmission admitPlan(QueryPlan plan, StageKind kind, TableSnapshot tables, QueryOwner owner, int workerCount) {
        long scannedRowCount = 0;
        for (Fragment fragment : plan.fragments()) {
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                scannedRowCount += tables.countCandidateRows(scan);
            }
        }
        // A write holds its workers as long as a large result does, whatever it returns.
        long resultRowCount = kind.isWrite() ? Long.MAX_VALUE : plan.estimatedRowCount();
        Workload workload = classifier.classifyPlan(owner, scannedRowCount, resultRowCount, workerCount);
        if (!workload.interactive() && kind == StageKind.QUERY) {
            // A small limit over a large table usually ends with its first trial.
            scannedRowCount = new LimitTrials(tables)
                    .planTrial(plan, /* hasUniqueKeys= */ _ -> true)
                    .map(LimitTrials.Trial::countScannedRows)
                    .orElse(scannedRowCount);
            workload = classifier.classifyPlan(owner, scannedRowCount, resultRowCount, workerCount);
        }
        ClassQueues queues = kind == StageKind.ASSIGNED_WRITE ? ClassQueues.createPrivate() : getQueues(workload);
        return new PlanAdmission(this, owner, workload, queues, scannedRowCount, workerCount);
    }

    ClassQueues getQueues(Workload workload) {
        return workload.interactive() ? interactiveQueues : batchQueues;
    }

    QueryClassifier getClassifier() {
        return classifier;
    }

    MemoryPressure getMemoryShortage() {
        return memoryPressure;
    }
}
