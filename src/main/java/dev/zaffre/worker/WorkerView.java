package dev.zaffre.worker;

import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Members;
import dev.zaffre.dispatch.ControlMessages.TableInView;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.WorkerStorage;
import dev.zaffre.transport.Connection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A worker's copy of a coordinator's view: the addresses of all workers, and the splits that this one holds. */
final class WorkerView {

    private final long id;
    private final Members members;
    private final Connection coordinator;
    private final Map<TableInView, CompletableFuture<HeldSplits>> splitsByTable = new ConcurrentHashMap<>();

    WorkerView(long id, Members members, Connection coordinator) {
        this.id = id;
        this.members = members;
        this.coordinator = coordinator;
    }

    int getOwnIndex() {
        return members.ownIndex();
    }

    NodeAddress getAddress(int workerIndex) {
        return members.addresses().get(workerIndex);
    }

    /** Returns this worker's splits of a SOURCE fragment. */
    CompletableFuture<AssignedSplits> findSplits(Fragment fragment, LayoutSpec layout, WorkerStorage storage) {
        PlanNode.Scan scan = (PlanNode.Scan) fragment.getSource();
        ScanSpec spec = Objects.requireNonNull(layout.scansByFragment().get(fragment.id()));
        if (spec.taskCounts()[getOwnIndex()] == 0) {
            return CompletableFuture.completedFuture(AssignedSplits.NONE);
        }
        TableInView table = new TableInView(id, scan.tableName(), scan.tableVersion());
        return Futures.getOrFetch(splitsByTable, table, () -> fetchSplits(table, storage))
                .thenApply(splits -> splits.selectSplits(
                        scan, spec, new SplitAssignment(layout.workers(), getOwnIndex(), Set.of())));
    }

    private CompletableFuture<HeldSplits> fetchSplits(TableInView table, WorkerStorage storage) {
        return coordinator
                .call(ControlMessages.GET_FILES, table, ControlMessages.CALL_TIMEOUT)
                .thenApply(response -> new HeldSplits(response.files(), getOwnIndex(), storage));
    }
}
