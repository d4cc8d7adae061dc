package dev.zaffre.worker;

import com.google.common.collect.Lists;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.ControlMessages.Members;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.PeerTopology;
import dev.zaffre.table.WorkerStorage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A worker's copy of a coordinator's view: the ids and addresses of all workers. */
final class WorkerView {
    private final Members members;
    private final WorkerNumbering numbering;
    private final HeldGroups groups;
    private volatile @Nullable PeerTopology lookupTopology;

    WorkerView(Members members, HeldGroups groups) {
        this.members = members;
        this.groups = groups;
        numbering = new WorkerNumbering(members.workerIds());
    }

    int getOwnIndex() {
        return members.ownIndex();
    }

    /** Lets {@code lookups} choose its peers among these workers, which are the view of {@code start}. */
    void announceMembers(LookupService lookups, Start start) {
        lookups.offerTopology(start.coordinator(), start.viewId(), () -> getLookupTopology(lookups));
    }

    NodeAddress getAddress(int workerIndex) {
        return members.addresses().get(workerIndex);
    }

    /** Returns this worker's share of the splits of {@code scan}. */
    CompletableFuture<HeldSplits> getHeldSplits(ScanSpec scan, WorkerStorage storage) {
        return groups.fetchGroups(Lists.transform(scan.groups(), ScanSpec.GroupRanges::groupId))
                .thenApply(files -> new HeldSplits(scan, files, numbering, getOwnIndex(), storage));
    }

    private PeerTopology getLookupTopology(LookupService lookups) {
        PeerTopology topology = lookupTopology;
        if (topology == null) {
            topology = lookups.createTopology(members.workerIds(), members.addresses(), members.racks(), getOwnIndex());
            lookupTopology = topology;
        }
        return topology;
    }
}
