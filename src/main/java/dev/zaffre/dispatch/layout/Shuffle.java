package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.zaffre.dispatch.layout.RelayedShuffle.Channel;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the tasks of a PARTITIONED fragment, and connects {@code producers} to them.
 *
 * <p>If the reducers are few, every producer sends to each. Otherwise rows take the two hops of a {@link RelayedShuffle}. In a small
 * cluster, the relays are on the producer's own worker. In a large one, that would take a connection for each pair of workers, so
 * the rows go along their row of the {@link WorkerGrid} to a relay, and along the relay's column to their reducer.
 */
final class Shuffle {
    /** Differs from the seed that chooses a key's worker or column, and from those of hash tables. */
    private static final long SECOND_HASH_SEED = 0x5bd1e995;

    /** Another worker brings its own network link, so it pays for fewer rows than another task on the same one. */
    private static final int MAX_WORKERS_PER_USEFUL_TASK = 4;

    /** The workers of a few producers run all reducers while each gets at most this many times the rows of a task. */
    private static final int MAX_NEAR_TASK_FACTOR = 4;

    private final TaskLayout layout;
    private final LayoutSpec spec;
    private final List<TaskGroupBuilder> producers;
    private final Fragment fragment;

    /** The fragments of a UNION ALL have the same output. */
    private final Fragment producer;

    private final ShuffleSize size;

    /** The workers of the reducers of a shuffle in the grid: {@code workersByColumn}, which {@code findWorker} has found. */
    private record Columns(List<List<Integer>> workersByColumn, ToIntBiFunction<Range, Integer> findWorker) {
        int[] listWorkers() {
            return workersByColumn.stream()
                    .flatMap(List::stream)
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
    }

    Shuffle(TaskLayout layout, List<TaskGroupBuilder> producers, Fragment fragment) {
        this.layout = layout;
        this.producers = producers;
        this.fragment = fragment;
        spec = layout.getSpec();
        producer = producers.getFirst().fragment;
        size = new ShuffleSize(spec.limits(), producer.output(), TaskGroupBuilder.countTasks(producers), fragment);
    }

    /** Returns the groups of {@code fragment}, in partition order. */
    List<TaskGroupBuilder> addReducers() {
        if (producer.output() instanceof Output.Hash hash && hash.buckets() != null) {
            int scanId = hash.buckets().fragmentId();
            BucketOwners owners =
                    requireNonNull(spec.scansByFragment().get(scanId)).bucketOwners();
            if (owners != null) {
                return new BucketShuffle(layout, fragment, hash, scanId, owners)
                        .addReducers(producers, createRelayChain());
            }
        }
        WorkerStates workers = spec.workers();
        int[] healthyIndexes = IntStream.range(0, workers.shares().length)
                .filter(workers::isHealthy)
                .toArray();
        long rowCount = size.estimateRowCount();
        int workerCount = size.countUsefulTasks(rowCount * MAX_WORKERS_PER_USEFUL_TASK, healthyIndexes.length);
        int[] nearIndexes = layout.listNearWorkers(producers);
        int maxPartitionCount = spec.limits().maxPartitionCount();
        int nearCount = Math.min(nearIndexes.length, maxPartitionCount);
        if (nearCount > 0
                && nearIndexes.length < healthyIndexes.length
                && rowCount
                        <= (long) nearCount
                                * MAX_NEAR_TASK_FACTOR
                                * spec.limits().rowsPerTask()) {
            return addDirectReducers(nearIndexes, Math.min(workerCount, nearCount));
        }
        if (spec.getGrid().workerCount() <= maxPartitionCount) {
            return addDirectReducers(healthyIndexes, workerCount);
        }
        return spec.limits().sizesByCores() ? addGridReducers() : addVersion11GridReducers();
    }

    /**
     * Each worker of a producer sends to each of {@code workerCount} of the {@code candidates}. Those get the same number of
     * partitions, so with all workers a key has one owner across queries.
     */
    private List<TaskGroupBuilder> addDirectReducers(int[] candidates, int workerCount) {
        int first = chooseFirst(workerCount, candidates.length);
        int[] workerIndexes = IntStream.range(first, first + workerCount)
                .map(index -> candidates[index % candidates.length])
                .toArray();
        int taskCount =
                countWorkerTasks(workerIndexes, fragment.estimatedInputRowCount(), size.computeMaxReducerCount());
        if (taskCount == 1 || workerCount == 1 || size.canPartitionAtOnce(workerCount * taskCount)) {
            List<TaskGroupBuilder> reducers = addGroups(workerIndexes, taskCount, fragment, null);
            new Hop(producer.output(), reducers).connect(producers);
            return reducers;
        }
        Channel channel = new Channel(Range::start, Ints.asList(workerIndexes));
        return createRelayedShuffle(spec.getGrid().getMaxDepth())
                .addRepartitioningRelays(Collections.nCopies(taskCount, channel), SECOND_HASH_SEED, 0);
    }

    /** Each column has a channel for each task of its workers. */
    private List<TaskGroupBuilder> addGridReducers() {
        List<Range> rows = spec.getGrid().listRows();
        long rowCount = size.estimateRowCount();
        Columns columns = chooseColumns(Math.min(rowCount, size.estimateRowCount(rows.size())));
        int columnCount = columns.workersByColumn().size();
        int reducerCount = columns.workersByColumn().getFirst().size();
        int maxChannelCount = Math.min(size.countUsefulStreams(), size.computeMaxReducerCount() / reducerCount);
        int taskCount = limitTasks(
                columns.listWorkers(),
                size.countUsefulTasks(rowCount / rows.size() / columnCount, maxChannelCount / columnCount));
        List<Channel> channels = new ArrayList<>();
        for (int index = 0; index < columnCount * taskCount; index++) {
            // Few values of a modulo reach all columns. A hash keeps its column whatever the task count.
            int column = producer.output() instanceof Output.Modulo ? index % columnCount : index / taskCount;
            channels.add(new Channel(
                    row -> columns.findWorker().applyAsInt(row, column),
                    columns.workersByColumn().get(column)));
        }
        if (columnCount == spec.getGrid().workerCount() / rows.size() && reducerCount == rows.size()) {
            channels.addAll(listSurplusChannels(columns, taskCount));
        }
        RelayedShuffle shuffle = createRelayedShuffle(1);
        return !size.hasCombiner() && size.canPartitionAtOnce(channels.size() * reducerCount)
                ? shuffle.addForwardingRelays(channels)
                : shuffle.addRepartitioningRelays(channels, 0, SECOND_HASH_SEED);
    }

    /** Some rows have a worker after the last of all {@code columns}. Returns the channels that the tasks of those workers fill. */
    private List<Channel> listSurplusChannels(Columns columns, int taskCount) {
        List<Range> rows = spec.getGrid().listRows();
        int columnCount = columns.workersByColumn().size();
        WorkerStates workers = spec.workers();
        Set<Integer> usedWorkers = Set.copyOf(Ints.asList(columns.listWorkers()));
        List<Integer> surplusWorkers = rows.stream()
                .filter(row -> row.size() > columnCount)
                .map(row -> row.end() - 1)
                .filter(index -> workers.shares()[index] == WorkerStates.FULL_SHARE
                        && workers.taskLimits()[index] >= taskCount
                        && !usedWorkers.contains(index))
                .toList();
        List<Integer> taskWorkers = Collections.nCopies(taskCount, surplusWorkers).stream()
                .flatMap(List::stream)
                .toList();
        return IntStream.range(0, taskWorkers.size() / rows.size())
                .mapToObj(index -> new Channel(
                        row -> spec.findWorkerAt(row, row.size() > columnCount ? columnCount : index),
                        taskWorkers.subList(index * rows.size(), (index + 1) * rows.size())))
                .toList();
    }

    /** Every task of a relay sends to every task of its column, which bounds both by {@code exchange.max_partitions}. */
    private List<TaskGroupBuilder> addVersion11GridReducers() {
        long rowCount = size.estimateRowCount();
        Columns columns = chooseColumns(rowCount);
        int columnCount = columns.workersByColumn().size();
        int reducerCount = columns.workersByColumn().getFirst().size();
        int maxPartitionCount = spec.limits().maxPartitionCount();
        boolean isRange = producer.output() instanceof Output.Range;
        int[] reducerIndexes = columns.listWorkers();
        int taskCount = countWorkerTasks(reducerIndexes, rowCount, maxPartitionCount * (isRange ? 1 : columnCount));
        List<TaskGroupBuilder> reducers = addGroups(reducerIndexes, taskCount, fragment, null);
        int columnTaskCount = reducerCount * taskCount;

        long relayedRowCount = rowCount / spec.getGrid().listRows().size();
        List<List<TaskGroupBuilder>> relaysByRow = new ArrayList<>();
        TaskGroupBuilder.groupByRange(producers, spec.getGrid(), 1).forEach((row, rowProducers) -> {
            int[] relayIndexes = IntStream.range(0, columnCount)
                    .map(column -> columns.findWorker().applyAsInt(row, column))
                    .toArray();
            int relayTaskCount =
                    countWorkerTasks(relayIndexes, relayedRowCount, isRange ? columnCount : maxPartitionCount);
            relaysByRow.add(addGroups(relayIndexes, relayTaskCount, producer, createRelayChain()));
            new Hop(producer.output(), relaysByRow.getLast(), 0, 0, columnTaskCount).connect(rowProducers);
        });
        // The values that reach one column have equal remainders, and consecutive quotients.
        Output secondOutput = producer.output() instanceof Output.Modulo modulo
                ? new Output.Modulo(modulo.column(), columnCount)
                : producer.output();
        for (int column = 0; column < columnCount; column++) {
            List<TaskGroupBuilder> relays = new ArrayList<>();
            for (List<TaskGroupBuilder> rowRelays : relaysByRow) {
                relays.add(rowRelays.get(column));
            }
            List<TaskGroupBuilder> consumers = reducers.subList(column * reducerCount, (column + 1) * reducerCount);
            new Hop(secondOutput, consumers, SECOND_HASH_SEED, column * columnTaskCount, 1).connect(relays);
        }
        return reducers;
    }

    /**
     * The columns follow the rows of the producers, and their length the {@code relayedRowCount} rows that leave the relays. With the
     * whole grid, a key has one owner across queries.
     */
    private Columns chooseColumns(long relayedRowCount) {
        List<Range> rows = spec.getGrid().listRows();
        int maxColumnCount = Math.min(
                spec.getGrid().workerCount() / rows.size(), spec.limits().maxPartitionCount());
        boolean isRange = producer.output() instanceof Output.Range;
        // Sorted rows are wider than groups, and no relay combines them.
        int rowWeight = isRange ? MAX_WORKERS_PER_USEFUL_TASK : 1;
        int columnCount = size.countUsefulTasks(size.estimateRowCount() * rowWeight / rows.size(), maxColumnCount);
        int reducerCount = size.countUsefulTasks(
                relayedRowCount * rowWeight / columnCount,
                Math.min(rows.size(), size.computeMaxReducerCount() / (isRange ? columnCount : 1)));
        int firstRow = chooseFirst(reducerCount, rows.size());
        ToIntBiFunction<Range, Integer> findWorker =
                columnCount == maxColumnCount ? spec::findWorkerAt : spec::findWorker;
        return new Columns(
                IntStream.range(0, columnCount)
                        .mapToObj(column -> Ints.asList(layout.selectInColumn(
                                rows, firstRow, reducerCount, row -> findWorker.applyAsInt(row, column))))
                        .toList(),
                findWorker);
    }

    /** The producers in one range at {@code depth} of the grid share their relays. */
    private RelayedShuffle createRelayedShuffle(int depth) {
        return new RelayedShuffle(
                layout, fragment, TaskGroupBuilder.groupByRange(producers, spec.getGrid(), depth), createRelayChain());
    }

    /** Returns the tasks on each of the workers that {@code rowCount} rows in all are worth. */
    private int countWorkerTasks(int[] workerIndexes, long rowCount, int maxTotalCount) {
        return limitTasks(
                workerIndexes,
                size.countUsefulTasks(rowCount / workerIndexes.length, maxTotalCount / workerIndexes.length));
    }

    private int limitTasks(int[] workerIndexes, int taskCount) {
        return IntStream.of(workerIndexes)
                .map(index -> spec.workers().taskLimits()[index])
                .reduce(taskCount, Math::min);
    }

    private List<TaskGroupBuilder> addGroups(
            int[] workerIndexes, int taskCount, Fragment owner, @Nullable PlanNode innerChain) {
        return IntStream.of(workerIndexes)
                .mapToObj(index -> layout.addGroup(index, taskCount, owner, innerChain))
                .toList();
    }

    /** Returns where a run of {@code count} out of {@code maxCount} starts, so that different queries load different workers. */
    private int chooseFirst(int count, int maxCount) {
        return count == maxCount ? 0 : (int) (spec.drawFraction(2 + fragment.id()) * maxCount);
    }

    private PlanNode createRelayChain() {
        PlanNode combiner = producer.output() instanceof Output.Hash hash ? hash.combiner() : null;
        return combiner != null
                ? combiner
                : new PlanNode.RemoteSource(List.of(), producer.root().getOutputTypes());
    }
}
