package dev.zaffre.worker;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.Futures;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.WorkerStorage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The splits and the retained output that the tasks of one attempt can read on this worker. */
record AttemptInputs(
        AttemptSpec spec, Map<Integer, CompletableFuture<HeldSplits>> splitsByFragment, boolean hasRetainedOutputs)
        implements TaskLayout.LocalInputs {
    /** Returns the inputs once the files of the tables that this worker scans are known. */
    static CompletableFuture<AttemptInputs> fetchInputs(
            AttemptSpec spec, WorkerView view, WorkerStorage storage, boolean hasRetainedOutputs) {
        Map<Integer, CompletableFuture<HeldSplits>> splits = new HashMap<>();
        BackupSpec backup = spec.backup();
        spec.layout().scansByFragment().forEach((fragmentId, scan) -> {
            if (scan.taskCounts()[view.getOwnIndex()] > 0
                    || (backup != null
                            && backup.replicaScans().stream()
                                    .anyMatch(replica -> replica.fragmentId() == fragmentId
                                            && replica.workerIndex() == view.getOwnIndex()))) {
                splits.put(fragmentId, view.getHeldSplits(scan, storage));
            }
        });
        return Futures.whenAllSucceed(splits.values())
                .thenApply(_ -> new AttemptInputs(spec, splits, hasRetainedOutputs));
    }

    @Override
    public AssignedSplits selectSplits(Fragment fragment, int primaryIndex) {
        ScanSpec scan = requireNonNull(spec.layout().scansByFragment().get(fragment.id()));
        CompletableFuture<HeldSplits> splits = splitsByFragment.get(fragment.id());
        // The tasks of a replaced worker without splits move to a worker that need not take part in the scan.
        if (splits == null || scan.taskCounts()[primaryIndex] == 0) {
            return AssignedSplits.NONE;
        }
        BackupSpec backup = spec.backup();
        Set<Integer> replacedWorkers =
                backup != null && backup.replacedWorkers().contains(primaryIndex) ? backup.replacedWorkers() : Set.of();
        SplitAssignment assignment = new SplitAssignment(spec.layout().workers(), primaryIndex, replacedWorkers);
        return splits.join().selectSplits((PlanNode.Scan) fragment.getSource(), assignment);
    }
}
