package dev.zaffre.broadcast;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.ValuesOperator;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.PlanNode.BuildImage;
import dev.zaffre.plan.PlanNode.Scan;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.testing.MappedFiles;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Image stores on loopback transports, and a directory whose fake runner executes a build plan on its builder. */
final class StoreCluster implements AutoCloseable {
    static final long UNLIMITED = 1L << 40;

    /** One worker. The memory pool of {@code harness} is its query memory. */
    record Worker(
            LiveWorker identity,
            Transport transport,
            Metrics metrics,
            ImageStore store,
            OperatorHarness harness,
            Path directory) {
        long getMetric(String name) {
            return getGauge(name + "_total");
        }

        long getGauge(String name) {
            return readSample("zaffre_broadcast_" + name + " ");
        }

        long getConnectionCount() {
            return readSample("zaffre_transport_connections ");
        }

        private long readSample(String prefix) {
            return new String(metrics.formatText(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
                    .findFirst()
                    .orElseThrow();
        }

        long getQueryMemory() {
            return harness.getFragment().memory().getPool().getUsedBytes();
        }

        List<Path> listFiles() {
            try (Stream<Path> files = Files.list(directory)) {
                return files.filter(Files::isRegularFile).toList();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        List<Long> listMappedFiles() {
            return MappedFiles.listAddresses(directory);
        }

        boolean isEmpty() {
            return listFiles().isEmpty() && listMappedFiles().isEmpty() && getQueryMemory() == 0;
        }

        OperatorFactory createJoinFactory(BroadcastJoin node, ImageDescriptor descriptor) {
            return store.createJoinFactory(node, descriptor, harness.getFragment());
        }

        /** Runs one task of {@code probeRows} through {@code node}. */
        List<List<Object>> runJoin(BroadcastJoin node, ImageDescriptor descriptor, List<? extends List<?>> probeRows) {
            OperatorFactory join = createJoinFactory(node, descriptor);
            try {
                return harness.run(OperatorHarness.createSource(node.input().getOutputTypes(), probeRows), join);
            } finally {
                join.close();
            }
        }
    }

    final List<Worker> workers = new ArrayList<>();
    /** The scans of the table builds so far. */
    final List<Scan> scans = new CopyOnWriteArrayList<>();
    /** The results of the plans so far. */
    final List<CompletableFuture<?>> runs = new CopyOnWriteArrayList<>();
    /** Plans start when this completes, and fail if it does. */
    volatile CompletableFuture<Void> runPermission = CompletableFuture.completedFuture(null);

    final Transport coordinatorTransport = TestNodes.startTransport("coordinator");
    final ImageDirectory directory;

    private final Path root;
    private final long cacheLimit;
    private final Configuration configuration;
    private final List<Transport> coordinatorTransports = new ArrayList<>();
    private final List<Worker> liveWorkers = new CopyOnWriteArrayList<>();
    private final Map<String, Function<Scan, OperatorFactory>> scanFactoriesByVersion = new ConcurrentHashMap<>();

    StoreCluster(Path root, int workerCount) {
        this(root, workerCount, 4096, UNLIMITED, Map.of());
    }

    StoreCluster(Path root, int workerCount, int batchSize, long cacheLimit, Map<String, String> settings) {
        this.root = root;
        this.cacheLimit = cacheLimit;
        configuration = new Configuration(settings);
        for (int index = 0; index < workerCount; index++) {
            workers.add(startWorker("worker-" + index, new OperatorHarness(batchSize)));
        }
        liveWorkers.addAll(workers);
        directory = createDirectory(coordinatorTransport);
    }

    private Worker startWorker(String id, OperatorHarness harness) {
        Metrics metrics = new Metrics();
        Transport transport = TestNodes.startTransport(id, metrics);
        ImageStore store = new ImageStore(transport, root.resolve(id), configuration, metrics, cacheLimit);
        LiveWorker identity = new LiveWorker(id, transport.getSelf().incarnation(), transport.getAddress());
        return new Worker(identity, transport, metrics, store, harness, root.resolve(id));
    }

    /** Stops every worker, runs {@code action}, and starts the workers again on their directories. */
    void restartWorkers(Runnable action) {
        liveWorkers.clear();
        stopWorkers();
        action.run();
        workers.replaceAll(worker -> startWorker(worker.identity().id(), worker.harness()));
        workers.forEach(worker -> worker.store().loadActiveImages(List.of()).join());
        liveWorkers.addAll(workers);
    }

    /** Starts a worker with an empty directory. */
    Worker addWorker() {
        Worker worker = startWorker("worker-" + workers.size(), new OperatorHarness(4096));
        workers.add(worker);
        worker.store()
                .loadActiveImages(List.of(coordinatorTransport.getAddress()))
                .join();
        liveWorkers.add(worker);
        return worker;
    }

    void prepareVersion(ImageDirectory coordinator, TestTable table) {
        coordinator
                .prepareVersions(List.of(table.createSchema()), this::runPlan)
                .join();
    }

    /** Returns the directory of another coordinator. */
    ImageDirectory createDirectory() {
        return createDirectory(TestNodes.startTransport("coordinator-" + coordinatorTransports.size()));
    }

    private ImageDirectory createDirectory(Transport transport) {
        coordinatorTransports.add(transport);
        return new ImageDirectory(
                transport,
                configuration,
                new Metrics(),
                this::runPlan,
                () -> liveWorkers.stream().map(Worker::identity).toList());
    }

    void addTable(String version, Function<Scan, OperatorFactory> scanFactory) {
        scanFactoriesByVersion.put(version, scanFactory);
    }

    ImageLease acquireLease(ImageSpec spec) {
        return directory.acquire(List.of(spec)).orTimeout(120, TimeUnit.SECONDS).join();
    }

    ImageDescriptor acquireDescriptor(ImageSpec.TableImage spec) {
        try (ImageLease lease = acquireLease(spec)) {
            return lease.getDescriptors().get(spec.id());
        }
    }

    Worker findSource(ImageDescriptor descriptor) {
        return workers.stream()
                .filter(worker ->
                        worker.identity().address().equals(descriptor.index().source()))
                .findFirst()
                .orElseThrow();
    }

    List<Worker> listWorkersExcept(Worker excluded) {
        return workers.stream().filter(worker -> !worker.equals(excluded)).toList();
    }

    long sumMetric(String name) {
        return workers.stream().mapToLong(worker -> worker.getMetric(name)).sum();
    }

    /** Closes the connections of {@code worker}. The directory still lists it until {@link #removeWorker}. */
    void killWorker(Worker worker) {
        worker.transport().close();
    }

    void removeWorker(Worker worker) {
        liveWorkers.remove(worker);
    }

    static void runConcurrently(Stream<Runnable> actions) {
        actions.map(action -> CompletableFuture.runAsync(action, Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        coordinatorTransports.forEach(Transport::close);
        stopWorkers();
        Polling.waitUntil(
                "every file and all query memory is freed",
                () -> MappedFiles.listAddresses(root).isEmpty()
                        && workers.stream()
                                .allMatch(worker -> worker.listFiles().isEmpty() && worker.getQueryMemory() == 0));
        workers.forEach(worker -> worker.harness().close());
    }

    private void stopWorkers() {
        for (Worker worker : workers) {
            worker.store().close();
            worker.transport().close();
        }
    }

    private CompletableFuture<List<List<Object>>> runPlan(QueryPlan plan) {
        CompletableFuture<List<List<Object>>> result =
                runPermission.thenApplyAsync(_ -> runBuild(plan), Thread.ofPlatform()::start);
        runs.add(result);
        return result;
    }

    private List<List<Object>> runBuild(QueryPlan plan) {
        Fragment fragment = plan.fragments().get(plan.getRoot().id() - 1);
        Worker builder = workers.stream()
                .filter(worker -> worker.identity().id().equals(fragment.requiredWorkerId()))
                .findFirst()
                .orElseThrow();
        if (builder.transport().getScheduler().isShutdown()) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST, "Lost " + builder.identity().id());
        }
        OperatorFactory build = builder.store().createBuildFactory((BuildImage) fragment.root());
        if (fragment.getSource() instanceof PlanNode.Values values) {
            return builder.harness().run(context -> new ValuesOperator(values, context), build);
        }
        PlanNode.CompressStrings compression =
                (PlanNode.CompressStrings) plan.fragments().getFirst().root();
        Scan scan = (Scan) compression.input();
        scans.add(scan);
        OperatorFactory source = scanFactoriesByVersion.get(scan.tableVersion()).apply(scan);
        return builder.harness().run(source, context -> compressEachSplit(compression, context), build);
    }

    /** The source interleaves splits as several scan tasks would, each of which has its own operator. */
    private static Operator compressEachSplit(PlanNode.CompressStrings node, OperatorContext context) {
        return new Operator() {
            private final Map<Integer, Operator> operatorsBySplit = new HashMap<>();
            private Operator current = new CompressStringsOperator(node, context);

            @Override
            public boolean needsInput() {
                return current.needsInput();
            }

            @Override
            public void addInput(Batch batch) {
                current = operatorsBySplit.computeIfAbsent(
                        batch.sourceId(), _ -> new CompressStringsOperator(node, context));
                current.addInput(batch);
            }

            @Override
            public void finishInput() {
                current.finishInput();
            }

            @Override
            public Batch getOutput() {
                return current.getOutput();
            }

            @Override
            public boolean isFinished() {
                return current.isFinished();
            }
        };
    }
}
