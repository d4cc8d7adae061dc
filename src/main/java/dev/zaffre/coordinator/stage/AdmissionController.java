package dev.zaffre.coordinator.stage;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.SystemClock;
import dev.zaffre.common.Workload;
import dev.zaffre.coordinator.admission.ClassQueues;
import dev.zaffre.coordinator.admission.QueryClassifier;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.result.MemoryPressure;
import dev.zaffre.coordinator.routing.LimitTrials;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;
import java.time.Duration;

/** Classifies plans as interactive or batch, and assigns them to the queues of their class. Thread-safe. */
final class AdmissionController {
    private final EventClock clock;
    private final QueryClassifier classifier;
    private final MemoryPressure memoryPressure;
    private final Duration maxWait;
    private final ClassQueues interactiveQueues;
    private final ClassQueues batchQueues;

    /** The long plans of a load would otherwise hold all permits of batch queries. */
    private final ClassQueues writeQueues;

    /** Interactive queries wait for the images of tables, so their builds do not yield to them. */
    private final ClassQueues sharedBuildQueues;

    AdmissionController(Configuration configuration, MemoryPressure memoryPressure) {
        this(configuration, memoryPressure, SystemClock.INSTANCE);
    }

    AdmissionController(Configuration configuration, MemoryPressure memoryPressure, EventClock clock) {
        this.clock = clock;
        this.memoryPressure = memoryPressure;
        classifier = new QueryClassifier(clock::getNanos);
        maxWait = configuration.get(SchedulingSettings.MAX_QUEUE_WAIT);
        int smallCount = configuration.get(SchedulingSettings.RUNNING_SMALL_QUERIES);
        int largeCount = configuration.get(SchedulingSettings.RUNNING_LARGE_QUERIES);
        interactiveQueues = ClassQueues.createInteractive(clock, smallCount, maxWait);
        batchQueues = interactiveQueues.createBatch(largeCount, maxWait);
        writeQueues = interactiveQueues.createBatch(largeCount, maxWait);
        sharedBuildQueues = ClassQueues.createIndependent(clock, largeCount, maxWait);
    }

    PlanAdmission admitPlan(QueryPlan plan, StageKind kind, TableSnapshot tables, QueryOwner owner, int workerCount) {
        long scannedRowCount = 0;
        for (Fragment fragment : plan.fragments()) {
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                // A filter on the files' order leaves a split of every file, but only a few blocks of each.
                scannedRowCount += Math.round((double) tables.countCandidateRows(scan)
                        * AttemptPlanner.estimateRowCost(fragment, scan, tables));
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
        ClassQueues queues = switch (kind) {
            case ASSIGNED_WRITE -> ClassQueues.createIndependent(clock, /* minRunningCount= */ 1, maxWait);
            case WRITE -> writeQueues;
            case QUERY, IMAGE_BUILD -> owner.equals(QueryOwner.SYSTEM) ? sharedBuildQueues : getQueues(workload);
        };
        return new PlanAdmission(this, owner, workload, queues, scannedRowCount, workerCount);
    }

    ClassQueues getQueues(Workload workload) {
        return workload.interactive() ? interactiveQueues : batchQueues;
    }

    EventClock getClock() {
        return clock;
    }

    QueryClassifier getClassifier() {
        return classifier;
    }

    MemoryPressure getMemoryShortage() {
        return memoryPressure;
    }
}
