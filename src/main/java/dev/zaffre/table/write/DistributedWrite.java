package dev.zaffre.table.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.KeyRange;
import dev.zaffre.table.metadata.LeadingKey;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.WorkerCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one write into units. Only the files of a unit's one successful attempt are returned; the garbage collector deletes all
 * others when the change has ended. Its methods block. Thread-safe.
 */
public final class DistributedWrite {
    /** The rows that each worker sorts in one shuffle, in files. A lost worker makes the cluster repeat that much. */
    private static final int SHUFFLED_FILES_PER_WORKER = 16;
    /** Every worker receives and searches the bounds of all ranges of a shuffle. */
    private static final int MAX_SHUFFLED_FILE_COUNT = 4_096;

    /** A further one would only hold more memory. */
    private static final int MAX_RUNNING_SHUFFLE_COUNT = 2;
    /** Each unit of a batch reads all of its rows. With more units, a second pass costs less. */
    private static final int MAX_BATCH_UNIT_COUNT = 3;

    /** Smaller batches write too many of their rows again. */
    private static final int MIN_BATCH_FILES_PER_WORKER = 4;

    private final WriteJob job;
    private final WriteSteps steps;
    private final WriteTarget target;
    private final UnitRunner runner;

    public DistributedWrite(WriteJob job, WriteSteps steps, WriteServices services) {
        this.job = job;
        target = services.placeBuckets(steps.target(), job);
        this.steps = new WriteSteps(target, steps.rows(), steps.rowCount());
        runner = new UnitRunner(
                job, target, services, new ColumnEstimates(steps.rows().storedColumns()));
    }

    public ColumnEstimates getEstimates() {
        return runner.estimates();
    }

    /** Writes each of {@code slices} to a file of its own. */
    public List<Manifest.Entry> convertSlices(List<InputSlice> slices, FilePlacement placement) {
        List<List<String>> placements = placement.placeSlices(target, runner.createRing(), slices);
        List<List<Manifest.Entry>> files = job.runUnits(
                IntStream.range(0, slices.size()).boxed().toList(),
                index -> placements.get(index).getFirst(),
                index -> writeTask(
                        List.of(slices.get(index)),
                        placements.get(index),
                        false,
                        target.joinsDimension(steps.rowCount())));
        return ImmutableList.copyOf(Iterables.concat(files));
    }

    /**
     * Runs one unit that writes the stored {@code slices} to one file for {@code workerIds}, or to none if no row remains. If no usable
     * worker holds them all, it writes a file for each set of holders.
     */
    List<Manifest.Entry> writeFile(List<InputSlice> slices, List<String> workerIds, boolean removesRows) {
        try {
            return writeTask(slices, workerIds, removesRows, /* joinsDimension= */ !removesRows);
        } catch (FinalFailure e) {
            Map<Set<String>, List<InputSlice>> slicesByReaders = slices.stream()
                    .collect(Collectors.groupingBy(this::listReaderIds, LinkedHashMap::new, Collectors.toList()));
            if (slicesByReaders.size() == 1 || !UnitRetries.isWorkerFault(e)) {
                throw e;
            }
            return slicesByReaders.values().stream()
                    .flatMap(group -> writeFile(group, group.getLast().preferredWorkerIds(), removesRows).stream())
                    .toList();
        }
    }

    private Set<String> listReaderIds(InputSlice slice) {
        ReplicaLocations locations = runner.services().locations();
        return WorkerCalls.getIds(locations.listWorkers()).stream()
                .filter(id -> slice.isReadableBy(id, locations))
                .collect(Collectors.toSet());
    }

    /** Returns whether the filter of {@code scan} is true for any row of {@code files}, which have the same workers. It reads only the filter's columns. */
    boolean hasMatchingRow(List<InputSlice> files, PlanNode.Scan scan) {
        PlanNode matches = new PlanNode.Project(
                InputSlice.createScan(files, scan.columns()), scan.filter(), List.of(Literal.of(Type.BOOLEAN, true)));
        return !readSlices(files, new PlanNode.Limit(matches, 0, 1)).isEmpty();
    }

    /** Writes {@code slices} in the table's layout, in batches of consecutive partitions. */
    public List<Manifest.Entry> distributeSlices(List<InputSlice> slices) {
        LayoutSweep.BatchLimits limits = getBatchLimits();
        if (InputSlice.sumRowCounts(slices) <= limits.minRowCount()) {
            return distributeBatch(slices);
        }
        LeadingKey key = LeadingKey.of(target.properties(), steps.rows().storedColumns());
        LayoutSweep<InputSlice> sweep = new LayoutSweep<>(target.properties(), key);
        List<String> workerIds = runner.createRing().getWorkerIds();
        job.runUnits(
                        slices,
                        slice -> Iterables.getFirst(
                                slice.preferredWorkerIds(),
                                workerIds.get(Math.floorMod(slice.name().hashCode(), workerIds.size()))),
                        slice -> new LayoutSweep.Input<>(slice, slice.countRows(), readRange(slice, key), 0))
                .forEach(sweep::addInput);
        Semaphore shufflePermits = new Semaphore(
                workerIds.stream().mapToInt(job::getTaskLimit).reduce(MAX_RUNNING_SHUFFLE_COUNT, Math::min), true);
        List<Manifest.Entry> files = new ArrayList<>();
        while (!sweep.isEmpty()) {
            files.addAll(distributeIndependentBatches(sweep, limits, shufflePermits));
        }
        return files;
    }

    /**
     * Writes the next batches of {@code sweep}, up to one whose outputs may be inputs again. They overlap, so that workers shuffle one
     * while another is sampled or replicated, or waits for its slowest worker.
     */
    private List<Manifest.Entry> distributeIndependentBatches(
            LayoutSweep<InputSlice> sweep, LayoutSweep.BatchLimits limits, Semaphore shufflePermits) {
        List<List<LayoutSweep.Input<InputSlice>>> batches = new ArrayList<>();
        do {
            batches.add(sweep.takeBatch(limits));
        } while (!sweep.isEmpty() && !sweep.mayRepeatOutputs(batches.getLast()));
        List<List<Manifest.Entry>> outputs = job.runConcurrently(
                batches,
                shufflePermits.availablePermits() + 1,
                batch -> new ShuffleBatch(
                                runner, steps, Lists.transform(batch, LayoutSweep.Input::value), shufflePermits)
                        .writeFiles(getUnitRowCount()));
        List<Manifest.Entry> finalFiles = sweep.repeatOverlappingFiles(
                batches.getLast(),
                outputs.getLast(),
                file -> InputSlice.ofEntries(List.of(file)).getFirst());
        job.addPendingRows(Manifest.countRows(outputs.getLast()) - Manifest.countRows(finalFiles));
        return ImmutableList.copyOf(
                Iterables.concat(Iterables.concat(outputs.subList(0, outputs.size() - 1)), finalFiles));
    }

    /** Writes {@code slices}, which are within the {@link #getBatchLimits}, in the table's layout. */
    List<Manifest.Entry> distributeBatch(List<InputSlice> slices) {
        return new ShuffleBatch(runner, steps, slices, new Semaphore(1)).writeFiles(getUnitRowCount());
    }

    /** The smallest batch has about one file for each task, which sorts it without spilling. Only ranges gain from a whole partition. */
    LayoutSweep.BatchLimits getBatchLimits() {
        long unitRowCount = getUnitRowCount();
        TableProperties properties = target.properties();
        long fileCount = Math.max(
                properties.getBucketCount(),
                runner.listReceivers().stream()
                        .mapToLong(worker -> Math.max(MIN_BATCH_FILES_PER_WORKER, job.getTaskLimit(worker.id()) - 1))
                        .sum());
        return new LayoutSweep.BatchLimits(
                Math.min(fileCount * properties.fileRowCount(), unitRowCount),
                (properties.usesRanges() ? MAX_BATCH_UNIT_COUNT : 1) * unitRowCount);
    }

    /** Runs a result of {@link QueryWritePlanner} as one unit. */
    List<Manifest.Entry> writeQuery(QueryPlan plan) {
        UnitRetries retries = runner.createRetries();
        return retries.runAttempts(() -> {
            var _ = runner.listReceivers();
            // The executor has repeated the plan as far as that is useful, so only the loss of its files remains.
            return runner.storeFiles(
                    runner.runPlan(plan, _ -> true), _ -> describeUnshuffledFile(), runner::placeFiles, retries);
        });
    }

    private List<Manifest.Entry> writeTask(
            List<InputSlice> slices, List<String> workerIds, boolean removesRows, boolean joinsDimension) {
        UnitRetries retries = runner.createRetries();
        Function<WriteSteps, QueryPlan> createPlan =
                joined -> runner.planTask(retries, slices, workerIds, joined.writeSlices(slices, removesRows));
        List<Manifest.Entry> files = retries.runAttempts(() -> {
            var _ = runner.listReceivers();
            return runner.storeFiles(
                    joinsDimension
                            ? runner.runJoinedPlan(steps, slices, createPlan)
                            : runner.readSlices(createPlan.apply(steps), slices),
                    _ -> describeUnshuffledFile(),
                    written -> Collections.nCopies(written.size(), workerIds),
                    retries);
        });
        job.addCompletedRows(InputSlice.sumRowCounts(slices));
        return InputSlice.inheritLineage(slices, files);
    }

    private FileDistribution describeUnshuffledFile() {
        TableProperties properties = target.properties();
        return (properties.requiresShuffle() ? FileDistribution.TAIL : FileDistribution.NONE)
                .withLayoutId(properties.layoutId());
    }

    /** Reads the column, because a source file's own statistics may be absent or incorrect. */
    private KeyRange readRange(InputSlice slice, LeadingKey key) {
        Column column = key.column();
        if (column == null) {
            return KeyRange.ALL;
        }
        List<AggregateCall> calls = Stream.of(AggregateCall.Function.MIN, AggregateCall.Function.MAX)
                .map(function -> new AggregateCall(function, 0, column.type()))
                .toList();
        PlanNode scan = InputSlice.createScan(List.of(slice), List.of(column));
        List<@Nullable Object> bounds = readSlices(
                        List.of(slice), new PlanNode.Aggregate(scan, List.of(), calls, /* partial= */ false))
                .getFirst();
        return key.createRange(bounds.getFirst(), bounds.getLast());
    }

    private List<List<@Nullable Object>> readSlices(List<InputSlice> slices, PlanNode chain) {
        UnitRetries retries = runner.createRetries();
        return retries.runAttempts(() -> runner.readSlices(
                runner.planTask(retries, slices, slices.getFirst().preferredWorkerIds(), chain), slices));
    }

    private long getUnitRowCount() {
        return (long) target.properties().fileRowCount()
                * Math.min(
                        MAX_SHUFFLED_FILE_COUNT,
                        SHUFFLED_FILES_PER_WORKER * runner.listReceivers().size());
    }
}
