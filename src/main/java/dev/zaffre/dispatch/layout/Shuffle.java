package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the tasks of a PARTITIONED fragment, and connects {@code producers} to them.
 *
 * <p>In a small cluster every producer sends to every reducer. In a large one, that would take a connection for each
 * pair of workers, or overload a few reducers. Rows then take two hops in the {@link WorkerGrid}: along their row to a
 * relay, which combines them if it can, and along the relay's column to their reducer.
 */
record Shuffle(TaskLayout layout, List<TaskGroupBuilder> producers, Fragment fragment) {
    /** Differs from the seeds of the first hop and of hash tables. */
    private static final long SECOND_HOP_SEED = 0x5bd1e995;

    /** Another worker brings its own network link, so it pays for fewer rows than another task on the same one. */
    private static final int MAX_WORKERS_PER_USEFUL_TASK = 4;

    /** The workers of a few producers run all reducers while each gets at most this many times the rows of a task. */
    private static final int MAX_NEAR_TASK_FACTOR = 4;

    /** Returns the groups of {@code fragment}, in partition order. */
    List<TaskGroupBuilder> addReducers() {
        LayoutSpec spec = layout.getSpec();
        if (getProducer().output() instanceof Output.Hash hash && hash.buckets() != null) {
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
        int reducerCount =
                countUsefulTasks(estimateShuffledRowCount() * MAX_WORKERS_PER_USEFUL_TASK, healthyIndexes.length);
        int[] nearIndexes = layout.listNearWorkers(producers);
        int maxPartitionCount = spec.limits().maxPartitionCount();
        int nearCount = Math.min(nearIndexes.length, maxPartitionCount);
        if (nearCount > 0
                && nearIndexes.length < healthyIndexes.length
                && estimateShuffledRowCount()
                        <= (long) nearCount
                                * MAX_NEAR_TASK_FACTOR
                                * spec.limits().rowsPerTask()) {
            return addOneHop(nearIndexes, Math.min(reducerCount, nearCount));
        }
        return spec.getGrid().workerCount() <= maxPartitionCount
                ? addOneHop(healthyIndexes, reducerCount)
                : addTwoHops();
    }

    /** Every reducer gets the same number of partitions, so with all workers a key has one owner across queries. */
    private List<TaskGroupBuilder> addOneHop(int[] workerIndexes, int reducerCount) {
        int first = chooseFirst(reducerCount, workerIndexes.length);
        int[] reducerIndexes = IntStream.range(first, first + reducerCount)
                .map(index -> workerIndexes[index % workerIndexes.length])
                .toArray();
        int maxPartitionCount = layout.getSpec().limits().maxPartitionCount();
        List<TaskGroupBuilder> reducers =
                addGroups(reducerIndexes, fragment.estimatedInputRowCount(), maxPartitionCount, fragment, null);
        new Hop(getProducer().output(), reducers).connect(producers);
        return reducers;
    }

    /** The number of columns and of rows follows the data. With all of them, a key has one owner across queries. */
    private List<TaskGroupBuilder> addTwoHops() {
        LayoutSpec spec = layout.getSpec();
        List<Range> rows = spec.getGrid().listRows();
        int maxPartitionCount = spec.limits().maxPartitionCount();
        int maxColumnCount = Math.min(spec.getGrid().workerCount() / rows.size(), maxPartitionCount);
        long rowCount = estimateShuffledRowCount();
        boolean isRange = getProducer().output() instanceof Output.Range;
        // Sorted rows are wider than groups, and no relay combines them.
        long weightedRowCount = isRange ? rowCount * MAX_WORKERS_PER_USEFUL_TASK : rowCount;
        int columnCount = countUsefulTasks(weightedRowCount / rows.size(), maxColumnCount);
        // The root reads range partitions one after the other, so many small ones would leave it waiting.
        int maxColumnTaskCount = isRange ? maxPartitionCount / columnCount : maxPartitionCount;
        int reducerCount = countUsefulTasks(weightedRowCount / columnCount, Math.min(rows.size(), maxColumnTaskCount));
        int firstRow = chooseFirst(reducerCount, rows.size());
        ToIntBiFunction<Range, Integer> findWorker =
                columnCount == maxColumnCount ? spec::findWorkerAt : spec::findWorker;

        int[] reducerIndexes = IntStream.range(0, columnCount)
                .flatMap(column -> IntStream.of(
                        layout.selectInColumn(rows, firstRow, reducerCount, row -> findWorker.applyAsInt(row, column))))
                .toArray();
        List<TaskGroupBuilder> reducers =
                addGroups(reducerIndexes, rowCount, maxColumnTaskCount * columnCount, fragment, null);
        int columnTaskCount = TaskGroupBuilder.countTasks(reducers) / columnCount;
        List<List<TaskGroupBuilder>> relaysByRow = new ArrayList<>();
        TaskGroupBuilder.groupByRange(producers, spec.getGrid(), 1).forEach((row, rowProducers) -> {
            int[] relayIndexes = IntStream.range(0, columnCount)
                    .map(column -> findWorker.applyAsInt(row, column))
                    .toArray();
            int maxTaskCount = isRange ? columnCount : maxPartitionCount;
            relaysByRow.add(
                    addGroups(relayIndexes, rowCount / rows.size(), maxTaskCount, getProducer(), createRelayChain()));
            new Hop(getProducer().output(), relaysByRow.getLast(), 0, 0, columnTaskCount).connect(rowProducers);
        });
        // The values that reach one column have equal remainders, and consecutive quotients.
        Output secondOutput = getProducer().output() instanceof Output.Modulo modulo
                ? new Output.Modulo(modulo.column(), columnCount)
                : getProducer().output();
        for (int column = 0; column < columnCount; column++) {
            List<TaskGroupBuilder> relays = new ArrayList<>();
            for (List<TaskGroupBuilder> rowRelays : relaysByRow) {
                relays.add(rowRelays.get(column));
            }
            List<TaskGroupBuilder> consumers = reducers.subList(column * reducerCount, (column + 1) * reducerCount);
            new Hop(secondOutput, consumers, SECOND_HOP_SEED, column * columnTaskCount, 1).connect(relays);
        }
        return reducers;
    }

    /** Adds the same number of tasks on each of the workers, as many as {@code rowCount} rows in all are worth. */
    private List<TaskGroupBuilder> addGroups(
            int[] workerIndexes, long rowCount, int maxTaskCount, Fragment owner, @Nullable PlanNode innerChain) {
        int taskCount = countUsefulTasks(rowCount / workerIndexes.length, maxTaskCount / workerIndexes.length);
        for (int workerIndex : workerIndexes) {
            taskCount = Math.min(taskCount, layout.getSpec().workers().taskLimits()[workerIndex]);
        }
        List<TaskGroupBuilder> groups = new ArrayList<>();
        for (int workerIndex : workerIndexes) {
            groups.add(layout.addGroup(workerIndex, taskCount, owner, innerChain));
        }
        return groups;
    }

    /** Returns where a run of {@code count} out of {@code maxCount} starts, so that different queries load different workers. */
    private int chooseFirst(int count, int maxCount) {
        return count == maxCount ? 0 : (int) (layout.getSpec().drawFraction(2 + fragment.id()) * maxCount);
    }

    private int countUsefulTasks(long rowCount, int maxCount) {
        return Math.clamp(rowCount / layout.getSpec().limits().rowsPerTask(), 1, maxCount);
    }

    /** Each producer of a partial aggregation may emit every group. */
    private long estimateShuffledRowCount() {
        long rowCount = fragment.estimatedInputRowCount();
        return getProducer().output() instanceof Output.Hash hash
                ? (long) Math.min(
                        (double) hash.uncombinedRowCount(), (double) rowCount * TaskGroupBuilder.countTasks(producers))
                : rowCount;
    }

    private PlanNode createRelayChain() {
        PlanNode combiner = getProducer().output() instanceof Output.Hash hash ? hash.combiner() : null;
        return combiner != null
                ? combiner
                : new PlanNode.RemoteSource(List.of(), getProducer().root().getOutputTypes());
    }

    /** The fragments of a UNION ALL have the same output. */
    private Fragment getProducer() {
        return producers.getFirst().fragment;
    }
}
