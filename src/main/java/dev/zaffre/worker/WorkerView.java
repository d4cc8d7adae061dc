package dev.zaffre.worker;

import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Members;
import dev.zaffre.dispatch.ControlMessages.TableInView;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.WorkerStorage;
import dev.zaffre.transport.Connection;
import java.util.Map;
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

    /** Returns this worker's splits of the table version that {@code scan} reads. */
    CompletableFuture<HeldSplits> getHeldSplits(PlanNode.Scan scan, WorkerStorage storage) {
        TableInView table = new TableInView(id, scan.tableName(), scan.tableVersion());
        return Futures.getOrFetch(splitsByTable, table, () -> fetchSplits(table, storage));
    }

    private CompletableFuture<HeldSplits> fetchSplits(TableInView table, WorkerStorage storage) {
        return coordinator
                .call(ControlMessages.GET_FILES, table, ControlMessages.CALL_TIMEOUT)
                .thenApply(response -> new HeldSplits(response.files(), getOwnIndex(), storage));
    }
}
