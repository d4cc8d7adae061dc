package dev.zaffre.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.BandwidthBudget;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.attempt.AttemptRunner;
import dev.zaffre.coordinator.attempt.Hedging;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.attempt.RootTask;
import dev.zaffre.coordinator.attempt.StartFlusher;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.result.CollectingTarget;
import dev.zaffre.coordinator.result.MemoryPressure;
import dev.zaffre.coordinator.retry.WorkerHealth;
import dev.zaffre.coordinator.scheduling.AttemptPlanner;
import dev.zaffre.coordinator.scheduling.ViewRegistry;
import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.table.replica.PartPlacement;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.transport.SimulatedNetwork;
import dev.zaffre.transport.SimulatedNetwork.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's real control path, from admission to release, with simulated workers. Worker {@code n} is in rack {@code n %
 * RACK_COUNT}, and file {@code n} is on the workers {@code n} and {@code n + 1}, modulo their count.
 */
final class ControlSimulation implements AutoCloseable {
    static final int WORKER_COUNT = 1_000;
    static final int RACK_COUNT = 10;

    /** Each attempt of a query with this scan time ends one worker: a replica in a backup, and otherwise one of the next rack. */
    static final int CRASHING_SCAN_MILLIS = 333;

    /** {@code error} is absent for a query that has its result. */
    record Result(
            Duration elapsedTime, int retryCount, @Nullable ErrorCode error) {}

    final SimulatedClock clock = new SimulatedClock();
    private final SimulatedNetwork network = new SimulatedNetwork(clock);
    final Node coordinator = network.addNode("coordinator", 1);
    private final OperatorHarness harness = new OperatorHarness(1);
    private final Map<String, SimulatedWorker> workersById = new HashMap<>();
    private final Map<String, SimulatedRoot> rootsByAttemptId = new HashMap<>();
    private final TableSnapshot tables;
    private final ExecutionServices services;
    private long processCount;

    final List<String> crashedAttemptIds = new ArrayList<>();

    /** The time in which the process that a crashing worker starts sends its report, unless a restart takes the file first. */
    private static final Duration CRASH_REPORT_DELAY = Duration.ofSeconds(5);

    /** How long after its crash a worker starts again. */
    Duration restartDelay = Duration.ofSeconds(5);

    ControlSimulation(long seed) throws IOException {
        Configuration configuration = new Configuration(Map.of());
        Metrics metrics = new Metrics();
        TablePins pins = new TablePins();
        ReplicaLocations replicas = new ReplicaLocations(pins);
        CatalogUpdate update = new CatalogUpdate(pins.getCurrent().getState());
        update.createTable("t", TestManifests.createManifest(WORKER_COUNT, this::listHolders));
        tables = new TableSnapshot(
                pins,
                pins.getCurrent()
                        .advanceTo(update.applyTo(pins.getCurrent().getState()), update.getNewBlobs()::get, false));
        Membership membership = new Membership(coordinator, clock, configuration, metrics, _ -> false, _ -> false);
        WorkerHealth health = new WorkerHealth(clock);
        membership.trackHealth(health, id -> "rack-" + Integer.parseInt(id.substring(1)) % RACK_COUNT);
        ViewRegistry views = new ViewRegistry(coordinator, membership, _ -> "", clock);
        Map<PartIndex, PartPlacement> placements = new HashMap<>();
        MemoryPressure memoryPressure = new MemoryPressure(clock::getNanos);
        RootTask.Factory rootTasks = (attemptId, layout, spec, _, openSink) -> {
            SimulatedRoot root = new SimulatedRoot(
                    this,
                    views.getView(false),
                    layout,
                    spec,
                    () -> openSink.apply(new OperatorContext(harness.getFragment())));
            rootsByAttemptId.put(attemptId, root);
            return root;
        };
        services = new ExecutionServices(
                clock,
                replicas,
                () -> tables,
                /* images= */ null,
                Duration.ofSeconds(11),
                health,
                views,
                new AttemptPlanner(
                        part -> placements.computeIfAbsent(part, ControlSimulation::createPlacement),
                        configuration,
                        clock,
                        new Random(seed)::nextLong),
                new AttemptRunner(
                        coordinator,
                        1,
                        new StartFlusher(() -> {}, clock::getNanos),
                        rootTasks,
                        new BarrierPrefetcher(List::of),
                        membership),
                new Hedging(configuration, metrics, clock),
                memoryPressure,
                new AdmissionController(configuration, memoryPressure, clock),
                new BandwidthBudget(1, clock::getNanos));
        IntStream.range(0, WORKER_COUNT).forEach(this::startWorker);
        clock.advanceTime(Duration.ofSeconds(2));
    }

    /** Starts a new process of the worker. */
    void startWorker(int number) {
        String id = formatId(number);
        workersById.put(id, new SimulatedWorker(this, id, network.addNode(id, ++processCount)));
    }

    /** Returns whether {@code worker} is the one that the attempt ends, and then schedules its report and its restart. */
    boolean tryCrash(SimulatedWorker worker, String attemptId) {
        int number = Integer.parseInt(worker.id.substring(1));
        if (crashedAttemptIds.contains(attemptId)
                || !(getRoot(attemptId).isBackup() || number == 501 + 11 * crashedAttemptIds.size())) {
            return false;
        }
        if (restartDelay.compareTo(CRASH_REPORT_DELAY) > 0) {
            clock.schedule(CRASH_REPORT_DELAY, () -> {
                SimulatedNetwork.Node reporter = network.addNode(worker.id, ++processCount);
                var _ = reporter.connect(coordinator)
                        .call(CrashReport.REQUEST, new CrashReport(attemptId), ControlMessages.CALL_TIMEOUT)
                        .thenRun(reporter::kill);
            });
        }
        clock.schedule(restartDelay, () -> {
            startWorker(number);
            getWorker(number).reportCrash(attemptId);
        });
        return crashedAttemptIds.add(attemptId);
    }

    SimulatedWorker getWorker(int number) {
        return getWorker(formatId(number));
    }

    SimulatedWorker getWorker(String id) {
        return workersById.get(id);
    }

    SimulatedRoot getRoot(String attemptId) {
        return rootsByAttemptId.get(attemptId);
    }

    List<String> listHolders(int fileId) {
        return List.of(formatId(fileId), formatId((fileId + 1) % WORKER_COUNT));
    }

    List<Split> listSplits(PlanNode.Scan scan) {
        return tables.listSplits(scan);
    }

    boolean areWorkersIdle() {
        return workersById.values().stream().allMatch(SimulatedWorker::isIdle);
    }

    /** Submits a query that scans the files from {@code firstFileId} on, for {@code scanMillis} on each worker. */
    CompletableFuture<Result> submitQuery(int firstFileId, int scanMillis, boolean isBatch) {
        PlanNode.Scan scan = TestManifests.createScan(ScalarFunction.GREATER_THAN_OR_EQUAL, firstFileId);
        PlanNode source = new PlanNode.RemoteSource(List.of(0), scan.getOutputTypes());
        QueryPlan plan = new QueryPlan(
                scan.columns(),
                List.of(),
                List.of(
                        new Fragment(0, scan, Fragment.Placement.SOURCE, new Output.Gather(source), 1_000, null),
                        new Fragment(1, source, Fragment.Placement.ROOT, new Output.Gather(null), 1, null)),
                false,
                isBatch ? 100_000_000 : 1,
                8);
        // The application's id carries the scan time to the workers.
        QueryScope scope = services.createScope(new QueryOwner("user", ResourceGroup.DEFAULT, scanMillis, 0, 0));
        PlanExecution execution = new PlanExecution(
                Stage.createStage(plan, /* isWrite= */ false, tables, services, scope),
                new PlanMonitor(false),
                Map.of());
        assertThat(execution.getWorkload().interactive()).isNotEqualTo(isBatch);
        CollectingTarget target = new CollectingTarget(scan.getOutputTypes());
        long startNanos = clock.getNanos();
        return CompletableFuture.completedFuture(execution.requestStartPermit())
                .thenComposeAsync(permit -> execution.runAfter(permit, target), scope.getEvents())
                .handle((_, failure) -> {
                    assertThat(target.isComplete()).isEqualTo(failure == null);
                    return new Result(
                            clock.getTimeSince(startNanos),
                            scope.getRetryCount(),
                            failure == null
                                    ? null
                                    : ZaffreException.from(failure).getCode());
                });
    }

    @Override
    public void close() {
        tables.close();
        harness.close();
    }

    private static String formatId(int number) {
        return "w" + Integer.toString(10_000 + number).substring(1);
    }

    private static PartPlacement createPlacement(PartIndex part) {
        return PartPlacement.create(
                part,
                IntStream.range(0, part.getFileCount())
                        .mapToObj(part::getWorkerIds)
                        .toList());
    }
}
