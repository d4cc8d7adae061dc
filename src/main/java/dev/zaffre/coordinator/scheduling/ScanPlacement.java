package dev.zaffre.coordinator.scheduling;

import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.ScanSpec.GroupRanges;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.table.metadata.BitRanges;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.SplitSelection.PartSplits;
import dev.zaffre.table.replica.PartPlacement;
import dev.zaffre.table.replica.PartPlacement.WorkerFiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The splits of one scan that the coordinator's pruning has left, and the members of a view that hold them. Immutable. */
public final class ScanPlacement {
    /** Bounds a {@link ScanSpec}. Beyond it, each part has one range, and the workers prune its gaps. */
    private static final int MAX_RANGE_COUNT = 32_768;

    /** Beyond it, the workers prune within files. The gaps of a large table's sampled splits would make a start 60 KB long. */
    private static final int MAX_EXACT_RANGE_COUNT = 256;

    private record Group(PartPlacement placement, int firstSplitId, BitSet splitIndexes) {
        boolean isWhole() {
            return splitIndexes.nextClearBit(0) == placement.getPart().getSplitCount();
        }

        FileDistribution getDistribution(int fileIndex) {
            return placement.getPart().getDistribution(fileIndex);
        }

        /** Returns the selected splits of one file. */
        List<Split> listSplits(int fileIndex) {
            return toSplits().listSplits(fileIndex);
        }

        /** Visits the index of each file that has a selected split. */
        void forEachFile(IntConsumer action) {
            toSplits().listFileIndexes().forEach(action::accept);
        }

        private PartSplits toSplits() {
            return new PartSplits(placement.getPart(), firstSplitId, splitIndexes);
        }
    }

    /** The rows that each worker reads, and an upper bound of its splits. */
    private static final class WorkerLoads {
        final WorkerStates workers;
        final long[] rowCounts;
        final int[] splitCounts;
        final @Nullable BucketReaders buckets;

        WorkerLoads(WorkerStates workers, @Nullable BucketReaders buckets) {
            this.buckets = buckets;
            this.workers = workers;
            rowCounts = new long[workers.shares().length];
            splitCounts = new int[rowCounts.length];
        }

        void addLoad(int workerIndex, FileDistribution distribution, long rowCount, int splitCount) {
            if (buckets != null && splitCount > 0) {
                buckets.addRows(distribution, workerIndex, rowCount);
            }
            rowCounts[workerIndex] += rowCount;
            splitCounts[workerIndex] += splitCount;
        }
    }

    private final SplitSelection selection;
    private final WorkerNumbering numbering;
    private final boolean keepsFilesWhole;
    private final Map<Integer, Integer> holderIndexesByBucket;
    private final List<Group> groups = new ArrayList<>();

    ScanPlacement(
            SplitSelection candidates,
            Function<PartIndex, PartPlacement> getPlacement,
            WorkerNumbering numbering,
            boolean keepsFilesWhole,
            Map<Integer, Integer> holderIndexesByBucket) {
        this.holderIndexesByBucket = holderIndexesByBucket;
        this.keepsFilesWhole = keepsFilesWhole;
        selection = candidates.getRangeCount() > MAX_EXACT_RANGE_COUNT ? candidates.widenToFiles() : candidates;
        this.numbering = numbering;
        for (PartSplits part : selection.getParts()) {
            BitSet indexes = part.splitIndexes();
            if (selection.getRangeCount() > MAX_RANGE_COUNT && selection.getScope() == SplitSelection.Scope.TABLE) {
                indexes = (BitSet) indexes.clone();
                indexes.set(indexes.nextSetBit(0), indexes.length());
            }
            groups.add(new Group(getPlacement.apply(part.part()), part.firstSplitId(), indexes));
        }
    }

    /**
     * Gives tasks to the readers of the splits; with more than {@code maxListedSplitCount} splits, to every worker that may read
     * one of their files. Throws DATA_UNAVAILABLE if a file has no live holder.
     */
    ScanSpec createSpec(WorkerStates workers, long rowsPerTask, int maxListedSplitCount) {
        return createSpec(workers, rowsPerTask, maxListedSplitCount, null);
    }

    /** Like the other overload. With {@code buckets}, it also chooses the owners of the scan's buckets. */
    ScanSpec createSpec(
            WorkerStates workers, long rowsPerTask, int maxListedSplitCount, @Nullable BucketReaders buckets) {
        WorkerLoads loads = new WorkerLoads(workers, buckets);
        List<GroupRanges> ranges = new ArrayList<>();
        SplitSet expectedSplits = SplitSet.EMPTY;
        for (Group group : groups) {
            if (selection.size() <= maxListedSplitCount) {
                group.forEachFile(fileIndex -> addSplits(group, fileIndex, loads));
            } else if (buckets == null && group.isWhole() && !group.placement().hasFileWithoutHolder()) {
                addWholePart(group, loads);
            } else {
                group.forEachFile(fileIndex -> addFile(group, fileIndex, loads));
            }
            List<Integer> bounds = new ArrayList<>();
            BitRanges.forEachRange(group.splitIndexes(), (start, end) -> Collections.addAll(bounds, start, end));
            for (int index = 0; index < bounds.size(); index += 2) {
                expectedSplits = expectedSplits.add(SplitSet.ofRange(
                        group.firstSplitId() + bounds.get(index), group.firstSplitId() + bounds.get(index + 1)));
            }
            ranges.add(new GroupRanges(group.placement().getId(), group.firstSplitId(), bounds));
        }
        return new ScanSpec(
                countTasks(loads, rowsPerTask),
                ranges,
                expectedSplits,
                keepsFilesWhole,
                buckets == null ? null : buckets.chooseOwners(),
                holderIndexesByBucket);
    }

    /** Returns the workers that read, under {@code assignment}, the splits of its primary {@code workerId}; absent if a file has none. */
    @Nullable
    Set<Integer> findReplicas(String workerId, SplitAssignment assignment) {
        Set<Integer> readers = new HashSet<>();
        for (Group group : groups) {
            for (int fileIndex : group.placement().listFileIndexes(workerId).toArray()) {
                List<Integer> holders = listHolders(group, fileIndex);
                List<Integer> replicas = assignment.listReplicas(holders);
                if (!replicas.isEmpty() && readers.containsAll(replicas)) {
                    continue;
                }
                for (Split split : group.listSplits(fileIndex)) {
                    ReadUnit unit = getReadUnit(group, fileIndex, split);
                    if (assignment.workers().chooseHolder(holders, unit) == assignment.primaryIndex()) {
                        readers.add(assignment.chooseReader(holders, unit));
                    }
                }
            }
        }
        return readers.contains(WorkerStates.NO_WORKER) ? null : readers;
    }

    private void addSplits(Group group, int fileIndex, WorkerLoads loads) {
        List<Integer> holders = listHolders(group, fileIndex);
        for (Split split : group.listSplits(fileIndex)) {
            int workerIndex = loads.workers.chooseHolder(holders, getReadUnit(group, fileIndex, split));
            if (workerIndex == WorkerStates.NO_WORKER) {
                throw createUnavailableError(group, fileIndex);
            }
            loads.addLoad(workerIndex, group.getDistribution(fileIndex), split.rowCount(), 1);
        }
    }

    private void addFile(Group group, int fileIndex, WorkerLoads loads) {
        List<Integer> holders = listHolders(group, fileIndex);
        PartIndex part = group.placement().getPart();
        int splitCount = part.getFirstSplitIndex(fileIndex + 1) - part.getFirstSplitIndex(fileIndex);
        int minShare = loads.workers.computeMinShare(holders);
        List<Integer> readers = holders;
        if (splitCount > 0
                && (keepsFilesWhole || group.getDistribution(fileIndex).bucket() != FileDistribution.NO_BUCKET)) {
            Split first = part.createSplit(group.firstSplitId(), fileIndex, part.getFirstSplitIndex(fileIndex));
            readers = List.of(loads.workers.chooseHolder(holders, getReadUnit(group, fileIndex, first)));
        }
        boolean hasReader = splitCount == 0;
        for (int workerIndex : readers) {
            if (workerIndex != WorkerStates.NO_WORKER && loads.workers.shares()[workerIndex] >= minShare) {
                loads.addLoad(
                        workerIndex,
                        group.getDistribution(fileIndex),
                        part.countRows(fileIndex) / readers.size(),
                        splitCount);
                hasReader = true;
            }
        }
        if (!hasReader) {
            throw createUnavailableError(group, fileIndex);
        }
    }

    /** Visits only the files whose holders are all unhealthy. */
    private void addWholePart(Group group, WorkerLoads loads) {
        for (WorkerFiles files : group.placement().listWorkers()) {
            int workerIndex = numbering.findIndex(files.workerId());
            if (workerIndex != WorkerStates.NO_WORKER && loads.workers.isHealthy(workerIndex)) {
                loads.addLoad(
                        workerIndex,
                        FileDistribution.NONE,
                        files.rowCount(),
                        group.placement().getPart().getSplitCount());
            } else {
                files.fileIndexes().stream()
                        .filter(fileIndex -> !Iterables.any(listHolders(group, fileIndex), loads.workers::isHealthy))
                        .forEach(fileIndex -> addFile(group, fileIndex, loads));
            }
        }
    }

    /** Scales the loads to the rows that are expected to remain after the workers have pruned. */
    private byte[] countTasks(WorkerLoads loads, long rowsPerTask) {
        double tasksPerRow = (double) selection.getEstimatedRowCount()
                / (double) Math.max(1, LongStream.of(loads.rowCounts).sum())
                / (double) rowsPerTask;
        byte[] taskCounts = new byte[loads.rowCounts.length];
        for (int index = 0; index < taskCounts.length; index++) {
            if (loads.splitCounts[index] > 0) {
                int maxCount = Math.min(loads.splitCounts[index], loads.workers.taskLimits()[index]);
                if (loads.buckets != null) {
                    maxCount = Math.min(maxCount, loads.buckets.computeMaxTaskCount(index, loads.rowCounts[index]));
                }
                taskCounts[index] =
                        (byte) Math.clamp((long) Math.ceil((double) loads.rowCounts[index] * tasksPerRow), 1, maxCount);
            }
        }
        return taskCounts;
    }

    private ReadUnit getReadUnit(Group group, int fileIndex, Split split) {
        return ReadUnit.of(split, group.getDistribution(fileIndex).bucket(), keepsFilesWhole, holderIndexesByBucket);
    }

    private List<Integer> listHolders(Group group, int fileIndex) {
        return numbering.findIndexes(group.placement().getHolders(fileIndex));
    }

    private static ZaffreException createUnavailableError(Group group, int fileIndex) {
        return new ZaffreException(
                ErrorCode.DATA_UNAVAILABLE,
                "No live worker has a copy of "
                        + group.placement().getPart().getEntry(fileIndex).name());
    }
}
