package dev.zaffre.dispatch.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Places the tasks of a PARTITIONED fragment on the workers that read the hash buckets of the fragment {@code scanId}.
 *
 * <p>A producer that has only its own worker's buckets, as both sides of a join may, has streams to that worker's reducers alone.
 * Every other producer computes the
 * bucket of each row, and sends the row to that bucket's reducers.
 */
record BucketShuffle(TaskLayout layout, Fragment fragment, Output.Hash output, int scanId, BucketOwners owners) {
    /** Returns the groups of {@code fragment}. The relays of a large cluster run {@code relayChain}. */
    List<TaskGroupBuilder> addReducers(List<TaskGroupBuilder> producers, PlanNode relayChain) {
        int[] workerIndexes =
                IntStream.of(owners.workersByBucket()).distinct().sorted().toArray();
        List<TaskGroupBuilder> reducers = addGroups(workerIndexes);
        Map<Integer, Set<Integer>> localWorkersByFragment = new HashMap<>();
        Predicate<TaskGroupBuilder> isLocal = producer -> localWorkersByFragment
                .computeIfAbsent(producer.fragment.id(), this::findLocalWorkers)
                .contains(producer.workerIndex);
        Map<Boolean, List<TaskGroupBuilder>> producersByIsDirect = producers.stream()
                .collect(Collectors.partitioningBy(
                        producer -> producer.fragment.id() == scanId || isLocal.test(producer)));
        List<TaskGroupBuilder> directProducers = requireNonNull(producersByIsDirect.get(true));
        List<TaskGroupBuilder> senders = addRelays(
                requireNonNull(producersByIsDirect.get(false)), relayChain, TaskGroupBuilder.countTasks(reducers));
        if (senders.isEmpty() && owners.shufflingWorkers().isEmpty()) {
            // With a hop for each worker, a backup repeats only the reducers of the workers that it replaces.
            Multimaps.asMap(Multimaps.index(directProducers, producer -> producer.workerIndex))
                    .forEach((workerIndex, ownProducers) -> new Hop(
                                    output, List.of(reducers.get(Arrays.binarySearch(workerIndexes, workerIndex))))
                            .connect(ownProducers));
            return reducers;
        }
        for (TaskGroupBuilder producer : directProducers) {
            if (isLocal.test(producer)) {
                producer.setConsumerIndex(Arrays.binarySearch(workerIndexes, producer.workerIndex));
            }
            senders.add(producer);
        }
        List<Integer> reducersByBucket = IntStream.of(owners.workersByBucket())
                .mapToObj(workerIndex -> Arrays.binarySearch(workerIndexes, workerIndex))
                .toList();
        new Hop(output, reducers, 0, 0, 1, reducersByBucket, 0).connect(senders);
        return reducers;
    }

    /** Returns the workers on which the producer {@code fragmentId} has rows only of the buckets that they own. */
    private Set<Integer> findLocalWorkers(int fragmentId) {
        LayoutSpec spec = layout.getSpec();
        Output.Buckets placement = spec.limits().sizesByCores()
                ? requireNonNull(output.buckets()).placementsByFragment().get(fragmentId)
                : null;
        BucketOwners holders = placement != null
                ? requireNonNull(spec.scansByFragment().get(placement.fragmentId()))
                        .bucketOwners()
                : fragmentId == scanId ? owners : null;
        if (holders == null) {
            return Set.of();
        }
        Set<Integer> workers = new HashSet<>(Ints.asList(holders.workersByBucket()));
        // The reducers of an earlier shuffle have received only their own buckets.
        if (placement == null || placement.fragmentId() == fragmentId) {
            workers.removeAll(holders.shufflingWorkers());
        }
        for (int bucket = 0; bucket < holders.workersByBucket().length; bucket++) {
            if (holders.workersByBucket()[bucket] != owners.workersByBucket()[bucket]) {
                workers.remove(holders.workersByBucket()[bucket]);
            }
        }
        return workers;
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
