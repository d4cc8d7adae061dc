package dev.zaffre.worker;

import dev.zaffre.dispatch.layout.FileCopies;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.Split;
import dev.zaffre.storage.SplitIndex;
import dev.zaffre.storage.WorkerStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The splits of one table version that this worker holds. Thread-safe. */
final class HeldSplits {
    /** The ids of the splits that this worker reads while the workers have {@code shares}. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Assignment(byte[] shares, int[] sortedIds) {}

    private final List<FileCopies> files;
    private final SplitIndex index;
    private final int ownIndex;
    private volatile Assignment lastAssignment = new Assignment(new byte[0], new int[0]);

    /** {@code files} are in table order. */
    HeldSplits(List<FileCopies> files, int ownIndex, WorkerStorage storage) {
        this.files = files;
        this.ownIndex = ownIndex;
        index = storage.indexSplits(
                files.stream().flatMap(file -> file.listSplits().stream()).toList());
    }

    AssignedSplits selectSplits(PlanNode.Scan scan, ScanSpec spec, WorkerStates workers) {
        int[] ownIds = listOwnIds(workers);
        int[] ids = spec.splitIds() == null
                ? ownIds
                : IntStream.of(ownIds)
                        .filter(BitSet.valueOf(spec.splitIds())::get)
                        .toArray();
        List<Split> scanned = new ArrayList<>(index.listCandidates(scan));
        scanned.removeIf(split -> Arrays.binarySearch(ids, split.id()) < 0);
        return new AssignedSplits(scanned, ids.length - scanned.size());
    }

    /** The holders of a split agree on which of them reads it, because they apply the same rule to the same states. */
    private int[] listOwnIds(WorkerStates workers) {
        Assignment assignment = lastAssignment;
        if (!Arrays.equals(assignment.shares(), workers.shares())) {
            assignment = new Assignment(
                    workers.shares(),
                    files.stream()
                            .flatMap(file -> file.listSplits().stream()
                                    .filter(split -> workers.chooseHolder(file.holders(), split) == ownIndex))
                            .mapToInt(Split::id)
                            .toArray());
            lastAssignment = assignment;
        }
        return assignment.sortedIds();
    }
}
