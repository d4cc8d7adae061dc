package dev.zaffre.dispatch.layout;

import static dev.zaffre.table.metadata.FileDistribution.NO_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.dispatch.layout.LayoutSpec.Limits;
import dev.zaffre.dispatch.layout.TaskGroup.Destination;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.metadata.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskLayoutTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT);
    private static final Output GATHER = new Output.Gather(null);
    private static final Limits DEFAULT_LIMITS = new Limits(32, 64, 100_000);

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyInputHasOneStreamAndEveryKeyHasOneReducer(@ForAll long seed) {
        Random random = new Random(seed);
        boolean isRange = random.nextBoolean();
        long rowCount = 1L << random.nextInt(30);
        PlanNode combiner =
                random.nextBoolean() ? null : new PlanNode.Limit(new PlanNode.RemoteSource(List.of(), TYPES), 0, 1);
        Output output = isRange ? new Output.Range(List.of()) : new Output.Hash(List.of(0), combiner, rowCount);
        Limits limits = new Limits(
                2 + random.nextInt(8), 1 + random.nextInt(60), 1_000, random.nextInt(3) * random.nextInt(200));
        WorkerStates workers = createRandomStates(random, 1 + random.nextInt(60));
        TaskLayout layout = new TaskLayout(createSpec(output, rowCount, workers, limits, seed));
        int partitionCount = layout.countPartitions(layout.getSpec().fragments().getFirst());
        Map<Integer, TaskGroup> groupsByTask = indexByTask(layout, partitionCount);

        assertEachInputHasOneStream(groupsByTask);
        assertThat(layout.findWorkers().stream()).allMatch(workers::isHealthy);

        List<Integer> reducers = groupsByTask.keySet().stream()
                .filter(taskId -> isTaskOf(groupsByTask.get(taskId), 1))
                .toList();
        for (long key = 0; key < partitionCount; key++) {
            Set<Integer> owners = new HashSet<>();
            for (TaskGroup group : groupsByTask.values()) {
                if (isTaskOf(group, 0)) {
                    owners.add(findReducer(group, key, groupsByTask));
                }
            }
            assertThat(owners).hasSize(1);
            if (isRange) {
                assertThat(owners).containsExactly(reducers.get((int) key));
            }
        }
    }

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyRowOfABucketReachesOneGroupOfReducersAlsoInABackup(@ForAll long seed) {
        Random random = new Random(seed);
        int workerCount = 3 + random.nextInt(30);
        int[] owners = random.ints(1 + random.nextInt(40), 0, workerCount).toArray();
        Set<Integer> shufflingWorkers =
                random.ints(random.nextInt(3), 0, workerCount).boxed().collect(Collectors.toSet());
        byte[] taskCounts = new byte[workerCount];
        IntStream.concat(IntStream.of(owners), shufflingWorkers.stream().mapToInt(index -> index))
                .forEach(worker -> taskCounts[worker] = (byte) (1 + random.nextInt(3)));
        Output output = new Output.Hash(
                List.of(0), null, 1_000, new Output.Buckets(0, List.of(0), List.of("key"), owners.length));
        WorkerStates workers = createStates(workerCount);
        Limits limits = new Limits(2 + random.nextInt(8), 64, 1_000);
        ScanSpec scan = new ScanSpec(
                taskCounts, List.of(), SplitSet.EMPTY, false, new BucketOwners(owners, shufflingWorkers), Map.of());
        TaskLayout primary = new TaskLayout(new LayoutSpec(
                createSpec(output, 1_000, workers, limits, seed).fragments(),
                Map.of(0, scan),
                Map.of(),
                workers,
                limits,
                seed));
        int replaced = owners[0];
        List<BackupSpec.ReplicaScan> replicas = List.of(
                new BackupSpec.ReplicaScan(0, replaced, (replaced + 1) % workerCount, 2),
                new BackupSpec.ReplicaScan(0, replaced, (replaced + 2) % workerCount, 1));
        TaskLayout backup = new TaskLayout(
                primary, new BackupSpec("primary", Set.of(replaced), replicas, 0, random.nextBoolean(), Set.of()));

        assertThat(backup.findWorkers().get(replaced)).isFalse();
        for (TaskLayout layout : List.of(primary, backup)) {
            assertEachInputHasOneStream(indexByTask(layout, 1));
            SetMultimap<Integer, Destination> reducersByBucket = HashMultimap.create();
            for (int worker = 0; worker < workerCount; worker++) {
                List<Integer> primaryIndexes = new ArrayList<>();
                TaskLayout.LocalInputs inputs = (_, primaryIndex) -> {
                    primaryIndexes.add(primaryIndex);
                    return TaskGroup.AssignedSplits.NONE;
                };
                for (TaskGroup group : layout.listGroups(worker, inputs, Map.of())) {
                    int reader = isTaskOf(group, 0) ? primaryIndexes.removeFirst() : WorkerStates.NO_WORKER;
                    for (int bucket = 0; bucket < owners.length; bucket++) {
                        if (shufflingWorkers.contains(reader) || owners[bucket] == reader) {
                            int index = shufflingWorkers.contains(reader)
                                    ? group.route().destinationsByBucket().get(bucket)
                                    : 0;
                            reducersByBucket.put(
                                    bucket, group.route().destinations().get(index));
                        }
                    }
                }
            }
            assertThat(reducersByBucket.get(0)).hasSize(1);
            assertThat(reducersByBucket.asMap().values()).allMatch(reducers -> reducers.size() == 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"300, 1000", "300, 1000000000", "1000, 1000", "1000, 3000000", "1000, 1000000000"})
    void aWorkerSendsOnlyToItsRowAndItsColumnWhateverTheQuery(int workerCount, long rowCount) {
        Output output = new Output.Hash(List.of(0), null, rowCount);
        Map<Integer, Set<Integer>> peersByWorker = new HashMap<>();
        for (int seed = 0; seed < 200; seed++) {
            TaskLayout layout =
                    new TaskLayout(createSpec(output, rowCount, createStates(workerCount), DEFAULT_LIMITS, seed));
            for (int worker = 0; worker < workerCount; worker += 37) {
                Set<Integer> peers = peersByWorker.computeIfAbsent(worker, _ -> new HashSet<>());
                for (TaskGroup group : layout.listGroups(worker, TaskLayout.LocalInputs.NONE, Map.of())) {
                    group.route().destinations().forEach(destination -> peers.add(destination.workerIndex()));
                }
            }
        }
        assertThat(peersByWorker.values()).allMatch(peers -> peers.size() <= 3 * DEFAULT_LIMITS.fanIn());
    }

    @ParameterizedTest
    @CsvSource({"3, 16, 48", "30, 16, 480", "64, 16, 1024", "100, 2, 192", "300, 16, 4800"})
    void aLargeShuffleUsesTheCoresWithFewStreamsForEachTask(int workerCount, byte coreCount, int reducerCount) {
        long rowCount = 2_400_000_000L;
        WorkerStates workers = createStates(workerCount);
        Arrays.fill(workers.taskLimits(), coreCount);
        for (Output output : List.of(
                new Output.Hash(List.of(0), null, rowCount), new Output.Range(List.of()), new Output.Modulo(0, 1))) {
            TaskLayout layout = new TaskLayout(createSpec(output, rowCount, workers, DEFAULT_LIMITS, 1));
            Map<Integer, TaskGroup> groupsByTask = indexByTask(layout, reducerCount);

            assertThat(layout.countPartitions(layout.getSpec().fragments().getFirst()))
                    .isEqualTo(reducerCount);
            assertThat(groupsByTask.values())
                    .allMatch(group -> listConsumers(group).size() <= 150);
            for (int worker = 0; worker < workerCount; worker += 7) {
                assertThat(layout.listGroups(worker, TaskLayout.LocalInputs.NONE, Map.of()).stream()
                                .filter(group -> isTaskOf(group, 1))
                                .mapToInt(TaskGroup::taskCount)
                                .sum())
                        .isLessThanOrEqualTo(coreCount);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 100", "3, 3000000", "40, 3000000", "300, 100", "300, 3000000", "300, 20000000"})
    void aSmallShuffleIsNoWiderThanInVersion11(int workerCount, long rowCount) {
        WorkerStates workers = createStates(workerCount);
        Arrays.fill(workers.taskLimits(), (byte) 16);
        for (Output output : List.of(new Output.Hash(List.of(0), null, rowCount), new Output.Range(List.of()))) {
            TaskLayout layout = new TaskLayout(createSpec(output, rowCount, workers, DEFAULT_LIMITS, 1));
            TaskLayout earlier = new TaskLayout(createSpec(output, rowCount, workers, DEFAULT_LIMITS.toVersion11(), 1));

            assertThat(indexByTask(layout, 1_000)).hasSameSizeAs(indexByTask(earlier, 1_000));
        }
    }

    @Test
    void theCoordinatorGetsNoFramesOfLaterSortedRangesBeforeItReadsThem() {
        WorkerStates workers = createStates(300);
        TaskLayout layout =
                new TaskLayout(createSpec(new Output.Range(List.of()), 2_400_000_000L, workers, DEFAULT_LIMITS, 1));

        assertThat(indexByTask(layout, 1_000).values().stream().filter(group -> isTaskOf(group, 1)))
                .hasSize(288)
                .allMatch(group -> group.route().awaitsDemand() == group.route().firstInputIndex() >= 64);
    }

    @Test
    void slowWorkersAreNotReducersOrHeadsOfASmallQuery() {
        WorkerStates workers = createStates(300);
        for (int seed = 0; seed < 10; seed++) {
            TaskLayout layout = new TaskLayout(
                    createSpec(new Output.Hash(List.of(0), null, 800_000), 800_000, workers, DEFAULT_LIMITS, seed));
            LayoutSpec spec = layout.getSpec();

            assertThat(spec.getGrid().listRows().stream().map(spec::findHead)).noneMatch(workers::isSlow);
            assertThat(IntStream.range(0, 300)
                            .filter(worker -> layout.listGroups(worker, TaskLayout.LocalInputs.NONE, Map.of()).stream()
                                    .anyMatch(group -> isTaskOf(group, 1))))
                    .hasSize(8)
                    .noneMatch(workers::isSlow);
        }
    }

    @ParameterizedTest
    @CsvSource({"SINGLE", "PARTITIONED"})
    void theConsumersOfASmallScanRunOnItsWorkers(Placement placement) {
        WorkerStates workers = createStates(300);
        byte[] taskCounts = new byte[300];
        taskCounts[5] = taskCounts[200] = 1;
        Output output = placement == Placement.SINGLE ? GATHER : new Output.Hash(List.of(0), null, 700_000);
        for (int seed = 0; seed < 10; seed++) {
            List<Fragment> fragments = new ArrayList<>(
                    createSpec(output, 700_000, workers, DEFAULT_LIMITS, seed).fragments());
            fragments.set(1, new Fragment(1, fragments.get(1).root(), placement, GATHER, 700_000, null));
            Map<Integer, ScanSpec> scans = Map.of(0, new ScanSpec(taskCounts, List.of(), SplitSet.EMPTY));

            assertThat(new TaskLayout(new LayoutSpec(fragments, scans, Map.of(), workers, DEFAULT_LIMITS, seed))
                            .findWorkers().stream())
                    .containsExactly(5, 200);
        }
    }

    @Test
    void theRelaysOfAScanOfSomeWorkersRunOnThoseWorkers() {
        WorkerStates workers = createStates(300);
        byte[] taskCounts = new byte[300];
        int[] holders = IntStream.range(0, 43).map(index -> 7 * index + 1).toArray();
        IntStream.of(holders).forEach(index -> taskCounts[index] = 4);
        List<Fragment> fragments = List.of(
                createSpec(GATHER, 100, workers, DEFAULT_LIMITS, 0).fragments().getFirst(),
                new Fragment(1, new PlanNode.RemoteSource(List.of(0), TYPES), Placement.ROOT, GATHER, 100, null));
        Map<Integer, ScanSpec> scans = Map.of(0, new ScanSpec(taskCounts, List.of(), SplitSet.EMPTY));
        for (int seed = 0; seed < 10; seed++) {
            TaskLayout layout =
                    new TaskLayout(new LayoutSpec(fragments, scans, Map.of(), workers, DEFAULT_LIMITS, seed));
            assertThat(layout.hasConsumerOnWorker()).isTrue();
            assertThat(layout.findWorkers().stream().toArray()).isEqualTo(holders);
        }
    }

    @Test
    void aSplitGoesToAnUnresponsiveWorkerOnlyIfNoOtherHoldsIt() {
        byte[] shares = {WorkerStates.LOST, WorkerStates.UNRESPONSIVE, WorkerStates.AVOIDED, 1};
        WorkerStates workers = new WorkerStates(shares, shares, new byte[0]);
        for (int splitId = 0; splitId < 12; splitId++) {
            ReadUnit unit = ReadUnit.of(new Split(splitId, 0, splitId, 1), NO_BUCKET, false, Map.of());
            assertThat(workers.chooseHolder(List.of(0), unit)).isEqualTo(WorkerStates.NO_WORKER);
            assertThat(workers.chooseHolder(List.of(0, 1), unit)).isEqualTo(1);
            assertThat(workers.chooseHolder(List.of(0, 1, 2), unit)).isEqualTo(2);
            assertThat(new SplitAssignment(workers, 3, Set.of(3)).chooseReader(List.of(0, 1, 2, 3), unit))
                    .isEqualTo(2);
        }
    }

    /** All workers are healthy, and every seventh is slow. */
    private static WorkerStates createStates(int workerCount) {
        byte[] shares = new byte[workerCount];
        Arrays.fill(shares, WorkerStates.FULL_SHARE);
        byte[] taskLimits = new byte[workerCount];
        Arrays.fill(taskLimits, (byte) 1);
        BitSet slowWorkers = new BitSet();
        IntStream.range(0, workerCount / 7).forEach(index -> slowWorkers.set(7 * index));
        return new WorkerStates(shares, taskLimits, slowWorkers.toByteArray());
    }

    private static WorkerStates createRandomStates(Random random, int workerCount) {
        byte[] choices = {WorkerStates.LOST, WorkerStates.AVOIDED, 30, WorkerStates.FULL_SHARE, WorkerStates.FULL_SHARE
        };
        byte[] shares = new byte[workerCount];
        byte[] taskLimits = new byte[workerCount];
        for (int index = 0; index < workerCount; index++) {
            shares[index] = choices[random.nextInt(choices.length)];
            taskLimits[index] = (byte) (2 + random.nextInt(3));
        }
        shares[random.nextInt(workerCount)] = 1;
        byte[] slowWorkers = new byte[workerCount / Byte.SIZE];
        random.nextBytes(slowWorkers);
        return new WorkerStates(shares, taskLimits, slowWorkers);
    }

    /** Returns a scan on every healthy worker, a partitioned fragment and a root. */
    private static LayoutSpec createSpec(Output output, long rowCount, WorkerStates workers, Limits limits, long seed) {
        PlanNode scan = new PlanNode.Scan("t", "v", List.of(new Column("key", Type.BIGINT)), null, List.of(0));
        Output result = output instanceof Output.Range ? new Output.Concatenate() : new Output.Merge(List.of());
        List<Fragment> fragments = List.of(
                new Fragment(0, scan, Placement.SOURCE, output, rowCount, null),
                new Fragment(
                        1, new PlanNode.RemoteSource(List.of(0), TYPES), Placement.PARTITIONED, result, rowCount, null),
                new Fragment(2, new PlanNode.RemoteSource(List.of(1), TYPES), Placement.ROOT, GATHER, rowCount, null));
        byte[] taskCounts = new byte[workers.shares().length];
        for (int index = 0; index < taskCounts.length; index++) {
            taskCounts[index] = workers.isHealthy(index) ? workers.taskLimits()[index] : 0;
        }
        return new LayoutSpec(
                fragments,
                Map.of(0, new ScanSpec(taskCounts, List.of(), SplitSet.EMPTY)),
                Map.of(),
                workers,
                limits,
                seed);
    }

    /** The bounds give key {@code k} the range partition {@code k}. */
    private static Map<Integer, TaskGroup> indexByTask(TaskLayout layout, int partitionCount) {
        List<List<Literal>> bounds = LongStream.range(0, partitionCount - 1)
                .mapToObj(bound -> List.of(Literal.of(Type.BIGINT, bound)))
                .toList();
        Map<Integer, TaskGroup> groupsByTask = new TreeMap<>();
        for (int worker = TaskLayout.COORDINATOR;
                worker < layout.getSpec().getGrid().workerCount();
                worker++) {
            for (TaskGroup group : layout.listGroups(worker, TaskLayout.LocalInputs.NONE, Map.of(0, bounds))) {
                IntStream.range(0, group.taskCount())
                        .forEach(task -> groupsByTask.put(group.firstTaskId() + task, group));
            }
        }
        return groupsByTask;
    }

    private static int findReducer(TaskGroup producer, long key, Map<Integer, TaskGroup> groupsByTask) {
        List<Integer> consumers = listConsumers(producer);
        long partition = producer.route().output() instanceof Output.Range
                ? producer.route().rangeBounds().stream()
                        .filter(bound -> (Long) bound.getFirst().getValue() < key)
                        .count()
                : ((Hashing.combine(producer.route().hashSeed(), key) >>> 32)
                                * producer.route().countPartitions())
                        >>> 32;
        int forwardedCount = producer.route().forwardedPartitionCount();
        int consumer = consumers.get((int) partition / Math.max(1, forwardedCount));
        TaskGroup group = groupsByTask.get(consumer);
        assertThat(group.forwardsFrames()).isEqualTo(forwardedCount > 0);
        if (group.forwardsFrames()) {
            return listConsumers(group).get((int) partition % forwardedCount);
        }
        return group.inner() ? findReducer(group, key, groupsByTask) : consumer;
    }

    private static List<Integer> listConsumers(TaskGroup group) {
        List<Integer> taskIds = new ArrayList<>();
        for (Destination destination : group.route().destinations()) {
            IntStream.range(0, destination.taskCount()).forEach(task -> taskIds.add(destination.firstTaskId() + task));
        }
        return taskIds;
    }

    private static boolean isTaskOf(TaskGroup group, int fragmentId) {
        return group.fragmentId() == fragmentId && !group.inner();
    }

    private static void assertEachInputHasOneStream(Map<Integer, TaskGroup> groupsByTask) {
        Map<Integer, List<Integer>> inputsByTask = new HashMap<>();
        groupsByTask.forEach((taskId, group) -> listConsumers(group)
                .forEach(consumer -> inputsByTask
                        .computeIfAbsent(consumer, _ -> new ArrayList<>())
                        .add(group.route().firstInputIndex() + taskId - group.firstTaskId())));
        groupsByTask.forEach((taskId, group) -> assertThat(
                        inputsByTask.getOrDefault(taskId, List.of()).stream().sorted())
                .isEqualTo(
                        IntStream.range(0, group.input().streamCount()).boxed().toList()));
    }
}
