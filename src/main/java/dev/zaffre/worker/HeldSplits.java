package dev.zaffre.worker;

import dev.zaffre.dispatch.layout.FileCopies;
import dev.zaffre.dispatch.layout.FileGroup;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.ScanSpec.GroupRanges;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.WorkerStorage;
import dev.zaffre.table.metadata.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The splits of {@code spec} that this worker holds. {@code groups} has its files for each of the specification's groups. */
record HeldSplits(
        ScanSpec spec, List<FileGroup> groups, WorkerNumbering numbering, int ownIndex, WorkerStorage storage) {
    /** Reads the indexes of only those files in which this worker has a split of the specification. */
    AssignedSplits selectSplits(PlanNode.Scan scan, SplitAssignment assignment) {
        // The splits of a bucket are consecutive, so that its groups and its dimension rows stay in the CPU cache.
        Map<Integer, List<Split>> splitsByBucket = new TreeMap<>();
        for (int index = 0; index < groups.size(); index++) {
            GroupRanges ranges = spec.groups().get(index);
            for (FileCopies file : groups.get(index).files()) {
                if (ranges.intersects(
                        file.firstSplitIndex(),
                        file.firstSplitIndex() + file.splitRowCounts().size())) {
                    addOwnSplits(
                            file,
                            ranges,
                            assignment,
                            splitsByBucket.computeIfAbsent(file.bucket(), _ -> new ArrayList<>()));
                }
            }
        }
        List<Split> ownSplits =
                splitsByBucket.values().stream().flatMap(List::stream).toList();
        return new AssignedSplits(
                storage.pruneSplits(ownSplits, scan),
                SplitSet.of(ownSplits.stream().mapToInt(Split::id)));
    }

    private void addOwnSplits(FileCopies file, GroupRanges ranges, SplitAssignment assignment, List<Split> ownSplits) {
        List<Integer> holders = numbering.findIndexes(file.holderIds());
        for (int index = 0; index < file.splitRowCounts().size(); index++) {
            int indexInGroup = file.firstSplitIndex() + index;
            Split split = new Split(
                    ranges.firstSplitId() + indexInGroup,
                    file.fileId(),
                    index,
                    file.splitRowCounts().get(index));
            if (ranges.intersects(indexInGroup, indexInGroup + 1)
                    && assignment.chooseReader(
                                    holders,
                                    ReadUnit.of(
                                            split, file.bucket(), spec.keepsFilesWhole(), spec.holderIndexesByBucket()))
                            == ownIndex) {
                ownSplits.add(split);
            }
        }
    }
}
