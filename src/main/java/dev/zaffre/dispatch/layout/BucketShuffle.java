package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Places the tasks of a PARTITIONED fragment on the workers that read the hash buckets of the fragment {@code scanId}.
 *
 * <p>A scan of only its own worker's buckets has streams to that worker's reducers alone. Every other producer computes the
 * bucket of each row, and sends the row to that bucket's reducers.
 */
record BucketShuffle(TaskLayout layout, Fragment fragment, Output.Hash output, int scanId, BucketOwners owners) {
    /** Returns the groups of {@code fragment}. The relays of a large cluster run {@code relayChain}. */
    List<TaskGroupBuilder> addReducers(List<TaskGroupBuilder> producers, PlanNode relayChain) {
        int[] workerIndexes =
                IntStream.of(owners.workersByBucket()).distinct().sorted().toArray();
        List<TaskGroupBuilder> reducers = addGroups(workerIndexes);
        Map<Boolean, List<TaskGroupBuilder>> producersByIsScan =
                producers.stream().collect(Collectors.partitioningBy(producer -> producer.fragment.id() == scanId));
        List<TaskGroupBuilder> scans = requireNonNull(producersByIsScan.get(true));
        List<TaskGroupBuilder> senders = addRelays(
                requireNonNull(producersByIsScan.get(false)), relayChain, TaskGroupBuilder.countTasks(reducers));
        if (senders.isEmpty() && owners.shufflingWorkers().isEmpty()) {
            // With a hop for each worker, a backup repeats only the reducers of the workers that it replaces.
            for (TaskGroupBuilder scan : scans) {
                TaskGroupBuilder reducer = reducers.get(Arrays.binarySearch(workerIndexes, scan.workerIndex));
                new Hop(output, List.of(reducer)).connect(List.of(scan));
            }
            return reducers;
        }
        for (TaskGroupBuilder scan : scans) {
            if (!owners.shufflingWorkers().contains(scan.workerIndex)) {
                scan.setConsumerIndex(Arrays.binarySearch(workerIndexes, scan.workerIndex));
            }
            senders.add(scan);
        }
        List<Integer> reducersByBucket = IntStream.of(owners.workersByBucket())
                .mapToObj(workerIndex -> Arrays.binarySearch(workerIndexes, workerIndex))
                .toList();
        new Hop(output, reducers, 0, 0, 1, reducersByBucket, 0).connect(senders);
        return reducers;
    }

    private List<TaskGroupBuilder> addGroups(int[] workerIndexes) {
        LayoutSpec spec = layout.getSpec();
        int maxTaskCount = IntStream.of(workerIndexes)
                .map(index -> spec.workers().taskLimits()[index])
                .min()
                .orElseThrow();
        long rowCount = fragment.estimatedInputRowCount() / workerIndexes.length;
        int taskCount = Math.clamp(rowCount / spec.limits().rowsPerTask(), 1, maxTaskCount);
        return IntStream.of(workerIndexes)
                .mapToObj(index -> layout.addGroup(index, taskCount, fragment, null))
                .toList();
    }

    /** Returns the groups that send the rows of {@code producers} to all reducers: in a large cluster, a few for each grid row. */
    private List<TaskGroupBuilder> addRelays(List<TaskGroupBuilder> producers, PlanNode relayChain, int reducerCount) {
        LayoutSpec spec = layout.getSpec();
        if (spec.getGrid().workerCount() <= spec.limits().maxPartitionCount()) {
            return new ArrayList<>(producers);
        }
        List<TaskGroupBuilder> relays = new ArrayList<>();
        Map<Range, List<TaskGroupBuilder>> producersByRow = TaskGroupBuilder.groupByRange(producers, spec.getGrid(), 1);
        long senderCount = countUsefulSenders(producers, reducerCount);
        producersByRow.forEach((row, rowProducers) -> {
            int relayCount = Math.clamp(senderCount / producersByRow.size(), 1, rowProducers.size());
            for (List<TaskGroupBuilder> children :
                    Lists.partition(rowProducers, Math.ceilDiv(rowProducers.size(), relayCount))) {
                int workerIndex = relayCount == 1 ? spec.findWorker(row, 0) : children.getFirst().workerIndex;
                relays.add(layout.addGroup(workerIndex, 1, children.getFirst().fragment, relayChain));
                new Hop(new Output.Gather(null), List.of(relays.getLast())).connect(children);
            }
        });
        return relays;
    }

    /** Returns how many tasks the rows of {@code producers} give a useful stream to each of {@code reducerCount} tasks. */
    private long countUsefulSenders(List<TaskGroupBuilder> producers, int reducerCount) {
        LayoutSpec.Limits limits = layout.getSpec().limits();
        Map<Integer, Long> rowCountsByFragment = new HashMap<>();
        producers.forEach(producer ->
                rowCountsByFragment.put(producer.fragment.id(), producer.fragment.estimatedInputRowCount()));
        long rowCount = rowCountsByFragment.values().stream().reduce(0L, LongMath::saturatedAdd);
        return limits.sizesByCores()
                ? ShuffleSize.countStreams(Math.min(rowCount, fragment.estimatedInputRowCount()), limits) / reducerCount
                : 1;
    }
}
