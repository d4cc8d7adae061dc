package dev.zaffre.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.DispatchTree;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.dispatch.layout.BackupSpec;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Workers and a network on a simulated clock, which run the real layouts of an {@link AttemptRace}. Each execution of a
 * scan gives its rows other partition keys, so a result that mixes two executions lacks rows and repeats others.
 */
final class SimulatedCluster implements AttemptRace.Cluster {
    static final long MILLISECOND = 1_000_000;
    static final long NEVER = Long.MAX_VALUE / 4;

    private static final int SPLITS_PER_WORKER = 3;
    private static final int ROWS_PER_SPLIT = 4;

    private record Delivery(long nanos, long sequence, Runnable action) {}

    private record Row(int id, long key) {}

    private record TaskResult(long endNanos, List<Row> rows) {}

    final RetryBudget retries = createRetryBudget();
    private final Random random;
    private final int workerCount;
    private final TaskLayout layout;
    private final long[] stallStarts;
    private final long[] stallEnds;
    private final Map<Integer, ErrorCode> failuresByWorker = new TreeMap<>();
    private final List<SimulatedAttempt> attempts = new ArrayList<>();
    private final PriorityQueue<Delivery> deliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::nanos).thenComparingLong(Delivery::sequence));
    private final Set<Integer> waitingWorkers = new TreeSet<>();
    private IntToLongFunction scanTimes = _ -> 0;
    private boolean hasBuckets;
    private AttemptRace race;
    private long nowNanos;
    private long deliveryCount;
    private List<Row> result;

    SimulatedCluster(Random random, int workerCount) {
        this(random, workerCount, createRandomSpec(random, workerCount));
    }

    private SimulatedCluster(Random random, int workerCount, LayoutSpec spec) {
        this.random = random;
        this.workerCount = workerCount;
        stallStarts = new long[workerCount];
        stallEnds = new long[workerCount];
        layout = new TaskLayout(spec);
    }

    /** Returns a cluster whose query gathers the rows of all workers through a tree with the default fan-in. */
    static SimulatedCluster createWithGather(Random random, int workerCount) {
        LayoutSpec spec = Stream.generate(() -> createRandomSpec(random, workerCount))
                .filter(candidate -> candidate.fragments().size() == 2)
                .findFirst()
                .orElseThrow();
        return new SimulatedCluster(
                random,
                workerCount,
                new LayoutSpec(
                        spec.fragments(),
                        spec.scansByFragment(),
                        Map.of(),
                        spec.workers(),
                        new LayoutSpec.Limits(32, 64, 1_000),
                        spec.seed()));
    }

    static RetryBudget createRetryBudget() {
        return new RetryBudget(new WorkerHealth(new SimulatedClock()), Duration.ZERO);
    }

    /** Each execution of a scan takes the {@code nanos} of its worker, and any other task a twentieth of that. */
    void setScanTimes(IntToLongFunction nanos) {
        scanTimes = nanos;
    }

    /** Makes the splits of each worker one bucket, with replicas on both of its neighbors. */
    void useBuckets() {
        hasBuckets = true;
    }

    /** The worker does nothing from {@code startNanos} to {@code endNanos}. */
    void stallWorker(int workerIndex, long startNanos, long endNanos) {
        stallStarts[workerIndex] = startNanos;
        stallEnds[workerIndex] = endNanos;
    }

    /** The worker waits for the lookup store from the start until {@code endNanos}. */
    void delayLookups(int workerIndex, long endNanos) {
        stallWorker(workerIndex, 0, endNanos);
        waitingWorkers.add(workerIndex);
    }

    /** The tasks of the worker fail with {@code code} from {@code nanos} on. */
    void failWorker(int workerIndex, long nanos, ErrorCode code) {
        stallWorker(workerIndex, nanos, NEVER);
        failuresByWorker.put(workerIndex, code);
    }

    /** The first backup fails at {@code nanos}, because the worker has discarded the outputs that it replays. */
    void discardOutputs(int workerIndex, long nanos) {
        ZaffreException failure = new ZaffreException(ErrorCode.WORKER_LOST, "The output is no longer retained");
        deliver(nanos, () -> race.handleEvent(new AttemptEvent.Failed(1, workerIndex, failure)));
    }

    /** Returns the outcome; null if the race would wait forever. */
    AttemptOutcome runRace(HedgePolicy policy) {
        race = new AttemptRace(this, retries, policy.recordAttempt(0, workerCount), this::getNanos);
        startAttempt(layout, Set.of());
        while (race.getOutcome() == null) {
            long timeoutNanos = nowNanos + Math.min(NEVER, race.getTimeoutNanos());
            if (!deliveries.isEmpty() && deliveries.peek().nanos() <= timeoutNanos) {
                nowNanos = deliveries.peek().nanos();
                deliveries.remove().action().run();
            } else if (timeoutNanos < NEVER) {
                nowNanos = timeoutNanos;
                race.handleTimeout();
            } else {
                break;
            }
        }
        return race.getOutcome();
    }

    long getNanos() {
        return nowNanos;
    }

    int countBackups() {
        return attempts.size() - 1;
    }

    void assertEveryRowOnce() {
        assertThat(result.stream().mapToInt(Row::id).sorted().toArray())
                .isEqualTo(IntStream.range(0, workerCount * SPLITS_PER_WORKER * ROWS_PER_SPLIT)
                        .toArray());
    }

    @Override
    public BitSet getWorkers(int attemptIndex) {
        return attempts.get(attemptIndex).workers;
    }

    @Override
    public String getWorkerId(int workerIndex) {
        return "worker-" + workerIndex;
    }

    @Override
    public boolean hasConsumerOnWorker() {
        return layout.hasConsumerOnWorker();
    }

    @Override
    public boolean haveScansEnded() {
        SimulatedAttempt primary = attempts.getFirst();
        return primary.childrenByWorker.get(TaskLayout.COORDINATOR).stream()
                .allMatch(child -> primary.computeAcknowledgement(child) <= nowNanos);
    }

    @Override
    public boolean tryStartBackup(Set<Integer> replacedWorkers, int shift) {
        Set<BackupSpec.ReplicaScan> scans = new LinkedHashSet<>();
        for (Split split : listSplits()) {
            int primary = listHolders(split).getFirst();
            int reader = chooseReader(split, primary, replacedWorkers);
            if (reader == WorkerStates.NO_WORKER) {
                return false;
            }
            if (reader != primary) {
                scans.add(new BackupSpec.ReplicaScan(0, primary, reader, 1));
            }
        }
        Set<Integer> receivedInputs = Maps.filterValues(
                        attempts.getFirst().getRootInputs(),
                        input -> input.get().endNanos() <= nowNanos)
                .keySet();
        BackupSpec backup = new BackupSpec("", replacedWorkers, List.copyOf(scans), shift, true, receivedInputs);
        startAttempt(new TaskLayout(layout, backup), replacedWorkers);
        return true;
    }

    @Override
    public void findStragglers(Duration timeout) {
        Set<Integer> stragglers = new TreeSet<>();
        attempts.getFirst().addStragglers(TaskLayout.COORDINATOR, stragglers);
        attempts.getLast().addStragglers(TaskLayout.COORDINATOR, stragglers);
        AttemptEvent event = new AttemptEvent.StragglersFound(stragglers, waitingWorkers);
        deliver(nowNanos + timeout.toNanos(), () -> race.handleEvent(event));
    }

    @Override
    public boolean canReschedule() {
        return false;
    }

    @Override
    public void handleCommit(int attemptIndex, Set<Integer> replacedWorkers) {
        assertThat(replacedWorkers).noneMatch(getWorkers(attemptIndex)::get);
    }

    private void startAttempt(TaskLayout attemptLayout, Set<Integer> replacedWorkers) {
        int index = attempts.size();
        SimulatedAttempt attempt = new SimulatedAttempt(attemptLayout, replacedWorkers);
        attempts.add(attempt);
        failuresByWorker.forEach((worker, code) -> {
            AttemptEvent event = new AttemptEvent.Failed(index, worker, new ZaffreException(code, "Simulated"));
            deliver(
                    addLatency(Math.max(stallStarts[worker], attempt.getArrival(worker))),
                    () -> race.handleEvent(event));
        });
        TaskResult root = attempt.runTask(attempt.getRootTaskId());
        deliver(root.endNanos(), () -> {
            result = root.rows();
            race.handleEvent(new AttemptEvent.Committed(index));
            race.handleEvent(new AttemptEvent.RootEnded(index));
        });
        if (index == AttemptRace.PRIMARY) {
            long[] times = attempt.childrenByWorker.get(TaskLayout.COORDINATOR).stream()
                    .mapToLong(attempt::computeAcknowledgement)
                    .sorted()
                    .toArray();
            deliver(times[(times.length - 1) / 2], () -> race.handleEvent(new AttemptEvent.QuorumReached()));
        }
    }

    private void deliver(long nanos, Runnable action) {
        if (nanos < NEVER) {
            deliveries.add(new Delivery(nanos, deliveryCount++, action));
        }
    }

    private long addLatency(long nanos) {
        return nanos + random.nextLong(2 * MILLISECOND);
    }

    private long skipStall(int worker, long nanos) {
        return worker != TaskLayout.COORDINATOR && nanos >= stallStarts[worker]
                ? Math.max(nanos, stallEnds[worker])
                : nanos;
    }

    private List<Split> listSplits() {
        return IntStream.range(0, workerCount * SPLITS_PER_WORKER)
                .mapToObj(id -> new Split(id, id, 0, ROWS_PER_SPLIT))
                .toList();
    }

    private List<Integer> listHolders(Split split) {
        if (hasBuckets) {
            return IntStream.of(0, 1, -1)
                    .mapToObj(offset -> Math.floorMod(split.id() + offset, workerCount))
                    .toList();
        }
        return List.of(split.id() % workerCount, (split.id() + 1 + split.id() / workerCount % 2) % workerCount);
    }

    private int chooseReader(Split split, int primary, Set<Integer> replacedWorkers) {
        return new SplitAssignment(layout.getSpec().workers(), primary, replacedWorkers)
                .chooseReader(
                        listHolders(split),
                        ReadUnit.of(
                                split,
                                hasBuckets ? split.id() % workerCount : FileDistribution.NO_BUCKET,
                                false,
                                Map.of()));
    }

    /** Returns a scan, up to two shuffles or single tasks, and a root, on a flat cluster or a tree. */
    private static LayoutSpec createRandomSpec(Random random, int workerCount) {
        List<Fragment> fragments = new ArrayList<>();
        PlanNode combiner = new PlanNode.RemoteSource(List.of(), List.of());
        PlanNode source = new PlanNode.Scan("t", "v", List.of(), null, List.of());
        Fragment.Placement placement = Fragment.Placement.SOURCE;
        for (int remainingCount = random.nextInt(3); remainingCount >= 0; remainingCount--) {
            long rowCount = 1L << random.nextInt(20);
            boolean isShuffled = remainingCount > 0 && random.nextBoolean();
            Output output = isShuffled ? new Output.Hash(List.of(0), combiner, rowCount) : new Output.Gather(combiner);
            fragments.add(new Fragment(fragments.size(), source, placement, output, rowCount, null));
            source = new PlanNode.RemoteSource(List.of(fragments.size() - 1), List.of());
            placement = isShuffled ? Fragment.Placement.PARTITIONED : Fragment.Placement.SINGLE;
        }
        fragments.add(
                new Fragment(fragments.size(), source, Fragment.Placement.ROOT, new Output.Gather(null), 1, null));
        byte[] shares = new byte[workerCount];
        Arrays.fill(shares, WorkerStates.FULL_SHARE);
        byte[] taskCounts = new byte[workerCount];
        Arrays.fill(taskCounts, (byte) (1 + random.nextInt(2)));
        return new LayoutSpec(
                fragments,
                Map.of(0, new ScanSpec(taskCounts, List.of(), SplitSet.EMPTY)),
                Map.of(),
                new WorkerStates(shares, taskCounts, new byte[0]),
                new LayoutSpec.Limits(
                        2 + random.nextInt(10), 2 + random.nextInt(20), 1_000, random.nextInt(3) * random.nextInt(20)),
                random.nextLong());
    }

    private final class SimulatedAttempt {
        private final BitSet workers;
        private final LayoutSpec dispatchSpec;
        private final Map<Integer, Long> arrivalsByWorker = new HashMap<>();
        private final Map<Integer, List<Integer>> childrenByWorker = new HashMap<>();
        private final Map<Integer, List<TaskGroup>> groupsByWorker = new TreeMap<>();
        private final Map<Integer, Supplier<TaskResult>> tasksById = new HashMap<>();
        private final Map<Integer, Map<Integer, Supplier<TaskResult>>> inputsByTask = new HashMap<>();

        SimulatedAttempt(TaskLayout attemptLayout, Set<Integer> replacedWorkers) {
            workers = attemptLayout.findWorkers();
            dispatchSpec =
                    attempts.isEmpty() ? layout.getSpec() : layout.getSpec().withoutRelays();
            sendStart(TaskLayout.COORDINATOR, 0, nowNanos);
            for (int worker : arrivalsByWorker.keySet()) {
                groupsByWorker.put(
                        worker, attemptLayout.listGroups(worker, createInputs(worker, replacedWorkers), Map.of()));
                groupsByWorker
                        .get(worker)
                        .forEach(group ->
                                IntStream.range(0, group.taskCount()).forEach(index -> addTask(worker, group, index)));
            }
            attemptLayout
                    .getPrimaryInputsByInput()
                    .forEach((input, primaryInput) -> assertThat(getRootInputs()
                                    .put(
                                            input,
                                            attempts.getFirst().getRootInputs().get(primaryInput)))
                            .isNull());
        }

        int getRootTaskId() {
            return groupsByWorker.get(TaskLayout.COORDINATOR).getFirst().firstTaskId();
        }

        Map<Integer, Supplier<TaskResult>> getRootInputs() {
            return inputsByTask.computeIfAbsent(getRootTaskId(), _ -> new TreeMap<>());
        }

        long getArrival(int worker) {
            return arrivalsByWorker.getOrDefault(worker, NEVER);
        }

        TaskResult runTask(int taskId) {
            return tasksById.get(taskId).get();
        }

        long computeAcknowledgement(int worker) {
            return skipStall(
                    worker,
                    childrenByWorker.get(worker).stream()
                            .mapToLong(this::computeAcknowledgement)
                            .reduce(computeSourceEnd(worker), Math::max));
        }

        void addStragglers(int parent, Set<Integer> stragglers) {
            for (int child : childrenByWorker.get(parent)) {
                if (computeAcknowledgement(child) > nowNanos) {
                    boolean isStalled = skipStall(child, nowNanos) > nowNanos;
                    if (isStalled || computeSourceEnd(child) > nowNanos) {
                        stragglers.add(child);
                    }
                    if (!isStalled) {
                        addStragglers(child, stragglers);
                    }
                }
            }
        }

        private long computeSourceEnd(int worker) {
            return groupsByWorker.get(worker).stream()
                    .filter(group -> group.input().streamCount() == 0)
                    .flatMapToInt(
                            group -> IntStream.range(group.firstTaskId(), group.firstTaskId() + group.taskCount()))
                    .mapToLong(taskId -> runTask(taskId).endNanos())
                    .reduce(getArrival(worker), Math::max);
        }

        private void sendStart(int worker, int depth, long arrivalNanos) {
            arrivalsByWorker.put(worker, arrivalNanos);
            Start start = new Start(
                    "",
                    0,
                    FinishedAttempts.NONE,
                    0,
                    0,
                    dispatchSpec.getGrid(),
                    workers.toByteArray(),
                    0,
                    false,
                    0,
                    depth);
            List<DispatchTree.Child> children =
                    new DispatchTree(start, worker, dispatchSpec::findHead, _ -> null).getChildren();
            childrenByWorker.put(
                    worker,
                    children.stream().map(DispatchTree.Child::workerIndex).toList());
            children.forEach(child ->
                    sendStart(child.workerIndex(), child.depth(), addLatency(skipStall(worker, arrivalNanos))));
        }

        private TaskLayout.LocalInputs createInputs(int worker, Set<Integer> replacedWorkers) {
            return new TaskLayout.LocalInputs() {
                @Override
                public AssignedSplits selectSplits(Fragment fragment, int primaryIndex) {
                    return new AssignedSplits(
                            listSplits().stream()
                                    .filter(split -> chooseReader(split, primaryIndex, replacedWorkers) == worker)
                                    .toList(),
                            SplitSet.EMPTY);
                }

                @Override
                public boolean hasRetainedOutputs() {
                    return attempts.getFirst().getArrival(worker) <= getArrival(worker);
                }
            };
        }

        private void addTask(int worker, TaskGroup group, int taskIndex) {
            int taskId = group.firstTaskId() + taskIndex;
            tasksById.put(taskId, Suppliers.memoize(() -> computeResult(worker, group, taskIndex)));
            int[] consumers = group.route().destinations().stream()
                    .flatMapToInt(
                            target -> IntStream.range(target.firstTaskId(), target.firstTaskId() + target.taskCount()))
                    .toArray();
            for (int consumer : consumers) {
                Predicate<Row> isSent = row ->
                        consumers[Math.floorMod(Hashing.combine(group.route().hashSeed(), row.key()), consumers.length)]
                                == consumer;
                assertThat(inputsByTask
                                .computeIfAbsent(consumer, _ -> new TreeMap<>())
                                .put(
                                        group.route().firstInputIndex() + taskIndex,
                                        () -> new TaskResult(
                                                runTask(taskId).endNanos(),
                                                runTask(taskId).rows().stream()
                                                        .filter(isSent)
                                                        .toList())))
                        .isNull();
            }
        }

        private TaskResult computeResult(int worker, TaskGroup group, int taskIndex) {
            List<TaskResult> inputs = new ArrayList<>();
            if (group.isReplay()) {
                inputs.add(attempts.getFirst().runTask(group.firstReplayedTaskId() + taskIndex));
            }
            for (int inputIndex = 0; inputIndex < group.input().streamCount(); inputIndex++) {
                inputs.add(inputsByTask
                        .get(group.firstTaskId() + taskIndex)
                        .get(inputIndex)
                        .get());
            }
            List<Row> rows = new ArrayList<>();
            inputs.forEach(input -> rows.addAll(input.rows()));
            for (int index = taskIndex; index < group.splits().scanned().size(); index += group.taskCount()) {
                int firstRow = group.splits().scanned().get(index).id() * ROWS_PER_SPLIT;
                IntStream.range(firstRow, firstRow + ROWS_PER_SPLIT)
                        .forEach(id -> rows.add(new Row(id, random.nextLong())));
            }
            long startNanos = inputs.stream().mapToLong(TaskResult::endNanos).reduce(getArrival(worker), Math::max);
            long scanNanos = worker == TaskLayout.COORDINATOR
                    ? 0
                    : scanTimes.applyAsLong(worker) / (group.splits().scanned().isEmpty() ? 20 : 1);
            return new TaskResult(skipStall(worker, addLatency(skipStall(worker, startNanos) + scanNanos)), rows);
        }
    }
}
