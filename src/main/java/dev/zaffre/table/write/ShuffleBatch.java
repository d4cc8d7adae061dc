package dev.zaffre.table.write;

import com.google.common.base.Preconditions;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.metadata.Manifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@code slices} in the table's layout, with disjoint ranges. One plan counts the rows of each partition, and another samples
 * the range columns. Each unit then reads all slices, and shuffles, sorts and writes its share of the ranges. Its methods block.
 */
final class ShuffleBatch {
    /** Every worker decodes the fragment of every reader. So each reader beyond this many needs {@link #ROWS_PER_READER} rows. */
    private static final int CHEAP_READER_COUNT = 64;

    private static final int ROWS_PER_READER = 250_000;

    /** Slices of one kind, which {@code workerId} reads in one task unless it fails. */
    private record InputGroup(String workerId, List<InputSlice> slices) {}

    private final UnitRunner runner;
    private final WriteSteps steps;
    private final Semaphore shufflePermits;
    private final List<InputSlice> slices;
    private final List<InputGroup> inputGroups = new ArrayList<>();

    /** The plan that shuffles and writes a unit holds one of {@code shufflePermits}. */
    ShuffleBatch(UnitRunner runner, WriteSteps steps, List<InputSlice> slices, Semaphore shufflePermits) {
        this.shufflePermits = shufflePermits;
        this.runner = runner;
        this.steps = steps;
        this.slices = slices;
    }

    /** Returns the files in the order of their ranges. A unit has about {@code maxUnitRowCount} rows at most. */
    List<Manifest.Entry> writeFiles(long maxUnitRowCount) {
        long rowCount = InputSlice.sumRowCounts(slices);
        if (rowCount == 0) {
            return List.of();
        }
        groupSlices();
        LayoutRanges layout = groupPartitions(rowCount);
        List<LayoutRanges.Range> ranges = layout.listRanges(
                layout.requiresSample() ? readKeys(planner -> planner.planSample(layout)) : List.of(),
                new ShufflePlanner(steps, List.of()).listKeyTypes(),
                inputGroups.size());
        long unitRowCount =
                Math.ceilDiv(rowCount, Math.max(1, Math.round((double) rowCount / (double) maxUnitRowCount + 0.25)));
        List<Manifest.Entry> files = new ArrayList<>();
        long pendingRowCount = 0;
        for (int start = 0, end = 1; end <= ranges.size(); end++) {
            pendingRowCount += ranges.get(end - 1).rowCount();
            if (pendingRowCount >= unitRowCount || end == ranges.size()) {
                files.addAll(writeUnit(layout, ranges, start, end));
                start = end;
                pendingRowCount = 0;
            }
        }
        Preconditions.checkState(
                Manifest.countRows(files) == rowCount,
                "A shuffle has written %s of %s rows",
                Manifest.countRows(files),
                rowCount);
        return files;
    }

    private LayoutRanges groupPartitions(long rowCount) {
        WriteTarget target = steps.target();
        List<List<@Nullable Object>> counts = target.properties().partitioning() == null
                ? List.of(List.of(0L, rowCount))
                : readKeys(ShufflePlanner::planPartitionCounts);
        if (counts.size() > ShufflePlanner.MAX_PARTITION_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "The rows of table %s have more than %d values of partition_by. Partition by a coarser column, or by its date_trunc"
                            .formatted(target.tableName(), ShufflePlanner.MAX_PARTITION_COUNT));
        }
        return LayoutRanges.groupPartitions(
                target.properties(),
                new ShufflePlanner(steps, List.of()).getPartitionValue().type(),
                counts);
    }

    private List<List<@Nullable Object>> readKeys(Function<ShufflePlanner, QueryPlan> createPlan) {
        UnitRetries retries = runner.createRetries();
        return retries.runAttempts(
                () -> runner.readSlices(createPlan.apply(new ShufflePlanner(steps, assignReaders(retries))), slices));
    }

    private List<Manifest.Entry> writeUnit(LayoutRanges layout, List<LayoutRanges.Range> ranges, int start, int end) {
        UnitRetries retries = runner.createRetries();
        List<Manifest.Entry> files = retries.runAttempts(() -> {
            return runner.storeFiles(
                    runShuffle(retries, planner -> planner.planWrite(layout, ranges, start, end)),
                    rangeIndex -> ranges.get(ShufflePlanner.getFirstBoundIndex(start) + rangeIndex)
                            .distribution(),
                    runner::placeFiles,
                    retries);
        });
        runner.job().addCompletedRows(Manifest.countRows(files));
        return InputSlice.inheritLineage(slices, files);
    }

    private List<List<@Nullable Object>> runShuffle(
            UnitRetries retries, Function<ShufflePlanner, QueryPlan> createPlan) {
        // A cancellation ends the plans that hold the permits.
        shufflePermits.acquireUninterruptibly();
        try {
            List<ShufflePlanner.Reader> readers = assignReaders(retries);
            return runner.runJoinedPlan(steps, slices, joined -> createPlan.apply(new ShufflePlanner(joined, readers)));
        } finally {
            shufflePermits.release();
        }
    }

    /** Gives each slice to the least loaded of its preferred workers, and divides each worker's slices among its cores. */
    private void groupSlices() {
        UnitRetries retries = runner.createRetries();
        ListMultimap<String, InputSlice> slicesByWorkerId = ArrayListMultimap.create();
        for (InputSlice slice : slices) {
            Comparator<String> preference = Comparator.comparing(
                            (String id) -> !slice.preferredWorkerIds().contains(id))
                    .thenComparingInt(id -> slicesByWorkerId.get(id).size());
            slicesByWorkerId.put(retries.selectReader(List.of(slice), preference), slice);
        }
        int maxTaskCount = countWorkerReaders(
                InputSlice.sumRowCounts(slices), runner.listReceivers().size());
        for (String workerId : slicesByWorkerId.keySet()) {
            List<InputSlice> ownSlices = slicesByWorkerId.get(workerId);
            int groupSize = Math.ceilDiv(
                    ownSlices.size(), Math.min(maxTaskCount, runner.job().getTaskLimit(workerId)));
            for (Collection<InputSlice> ofOneKind :
                    Multimaps.index(ownSlices, InputSlice::getClass).asMap().values()) {
                Iterables.partition(ofOneKind, groupSize)
                        .forEach(group -> inputGroups.add(new InputGroup(workerId, group)));
            }
        }
    }

    /** Returns the most tasks of each of {@code workerCount} workers that reading {@code rowCount} rows is worth. */
    static int countWorkerReaders(long rowCount, int workerCount) {
        return Math.ceilDiv(Math.clamp(rowCount / ROWS_PER_READER, CHEAP_READER_COUNT, Integer.MAX_VALUE), workerCount);
    }

    /** Divides an input group among other workers if its own cannot read it. */
    private List<ShufflePlanner.Reader> assignReaders(UnitRetries retries) {
        var _ = runner.listReceivers();
        List<ShufflePlanner.Reader> readers = new ArrayList<>();
        for (int index = 0; index < inputGroups.size(); index++) {
            int groupIndex = index;
            InputGroup group = inputGroups.get(index);
            Comparator<String> preference = Comparator.comparing((String id) -> !id.equals(group.workerId()))
                    .thenComparingLong(id -> Hashing.combine(groupIndex, id.hashCode()));
            Multimaps.asMap(Multimaps.index(group.slices(), slice -> retries.selectReader(List.of(slice), preference)))
                    .forEach((workerId, ownSlices) ->
                            readers.add(new ShufflePlanner.Reader(workerId, groupIndex, ownSlices)));
        }
        return readers;
    }
}
