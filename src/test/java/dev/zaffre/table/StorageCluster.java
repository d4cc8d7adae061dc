package dev.zaffre.table;

import static org.assertj.core.api.Assertions.fail;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.GroupId;
import dev.zaffre.consensus.LegacyVersion;
import dev.zaffre.consensus.StoredGroup;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.consensus.VoterLog;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.scan.ScanFactory;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.load.NodeStore;
import dev.zaffre.table.load.SourceHost;
import dev.zaffre.table.load.SourceScanner;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableList;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.transaction.CatalogAdministration;
import dev.zaffre.table.write.LocalSegments;
import dev.zaffre.table.write.SingleTaskExecutor;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The storage of coordinators and workers in one process, connected by sockets. */
public final class StorageCluster implements AutoCloseable {
    public static final String WRITER = "coordinator-0";

    record Coordinator(Transport transport, CoordinatorStorage storage) {}

    public record Worker(Transport transport, WorkerStorage storage, MemoryPool cachePool, Metrics metrics) {}

    private final Path root;
    private final Map<String, String> settings = new HashMap<>(Map.of("transport.threads", "1"));
    private final Map<String, Coordinator> coordinators = new TreeMap<>();
    private final Map<String, Worker> workers = new TreeMap<>();
    private long cacheLimit = 256 << 20;

    public StorageCluster(Path root) {
        this.root = root;
    }

    public void setCacheLimit(long limit) {
        cacheLimit = limit;
    }

    public void setSetting(String key, String value) {
        settings.put(key, value);
    }

    public Path getDataDirectory() {
        return root.resolve("data");
    }

    public Path getNodeDirectory(String nodeId) {
        return root.resolve(nodeId);
    }

    /** Starts the stopped cluster, imports the data directory as {@code cluster start} does, and stops it. Returns the warnings. */
    public List<String> importTables(int workerCount, int replicaCount, String... lookupTableNames) {
        return importTables(new DirectoryImport.Request(
                getDataDirectory(), Set.of(lookupTableNames), listWorkerIds(workerCount), replicaCount));
    }

    public List<String> importTables(DirectoryImport.Request request) {
        try {
            startNodes(request.workerIds().size());
            return call(WRITER, DirectoryImport.IMPORT_TABLES, request).messages();
        } finally {
            close();
        }
    }

    /** Starts the writer and the workers, initializes the cluster if it is new, and waits until they serve. */
    public void startNodes(int workerCount) {
        startCoordinator(WRITER);
        listWorkerIds(workerCount).forEach(this::startWorker);
        initializeCluster();
        workers.keySet().forEach(this::waitUntilCaughtUp);
        waitForLease(getWriter());
    }

    public void initializeCluster() {
        call(WRITER, CatalogAdministration.INITIALIZE_CLUSTER, Empty.INSTANCE);
    }

    /** Starts a coordinator, and waits until it serves. */
    public CoordinatorStorage addCoordinator(String id) {
        CoordinatorStorage coordinator = startCoordinator(id);
        waitForLease(coordinator);
        return coordinator;
    }

    public static void waitForLease(CoordinatorStorage coordinator) {
        Polling.waitUntil("the coordinator has a lease", coordinator::hasLease);
    }

    public CoordinatorStorage startCoordinator(String id) {
        Transport transport = new Transport(createOptions(id), new Metrics());
        Coordinator coordinator = new Coordinator(transport, new CoordinatorStorage(createOptions(id), transport, 1));
        coordinator
                .storage()
                .setWriteExecutor(new SingleTaskExecutor(coordinator.storage().getReplicaLocations()));
        transport.start();
        coordinators.put(id, coordinator);
        workers.values().forEach(worker -> connect(worker, coordinator));
        return coordinator.storage();
    }

    public List<NodeAddress> listCoordinatorAddresses() {
        return coordinators.values().stream()
                .map(coordinator -> coordinator.transport().getAddress())
                .toList();
    }

    public void startWorker(String id) {
        startWorker(id, List.of());
    }

    public void startWorker(String id, List<NodeAddress> coordinatorAddresses) {
        Metrics metrics = new Metrics();
        Transport transport = new Transport(createOptions(id), metrics);
        MemoryPool pool = new MemoryPool("worker.cache_limit", cacheLimit);
        Worker worker = new Worker(
                transport,
                new WorkerStorage(createOptions(id, coordinatorAddresses), transport, pool, metrics),
                pool,
                metrics);
        SingleTaskExecutor.registerHandler(transport, worker.storage().getWriteOperators());
        transport.start();
        workers.put(id, worker);
        coordinators.values().forEach(coordinator -> connect(worker, coordinator));
    }

    /** Connects a worker without files, which dies at its first request of {@code fatalType}. The caller closes it. */
    public Transport startDyingWorker(String id, RequestType<?, ?> fatalType) {
        Transport transport = new Transport(createOptions(id), new Metrics());
        transport.registerHandler(fatalType, (connection, _, _) -> {
            connection.close("the worker has died");
            return new CompletableFuture<>();
        });
        if (!fatalType.equals(SourceScanner.LIST_FILES)) {
            SourceScanner.registerHandlers(
                    new BlockingHandlers(transport, Thread::startVirtualThread), root.resolve(id));
        }
        if (!fatalType.equals(SourceHost.OPEN_SOURCE)) {
            SourceHost.registerHandlers(transport, BlockingTasks::start);
            SingleTaskExecutor.registerHandler(
                    transport, LocalSegments.createOperators(id, root.resolve(id), new NodeStore(transport, null)));
        }
        return joinWithoutFiles(transport, Long.MAX_VALUE);
    }

    /** Connects a worker without files, which has no space for any. The caller closes it. */
    public Transport startFullWorker(String id) {
        Transport transport = new Transport(createOptions(id), new Metrics());
        for (RequestType<?, ?> type : List.of(StorageMessages.COPY_FILES, SingleTaskExecutor.RUN_CHAIN)) {
            transport.registerSyncHandler(type, (_, _) -> {
                throw new ZaffreException(ErrorCode.DISK_FULL, "No space left on device");
            });
        }
        transport.registerHandler(StorageMessages.RECONCILE, (_, _, _) -> {});
        return joinWithoutFiles(transport, 0);
    }

    /** Connects a worker that completes {@code copyCount} with the size of its first copy request, and never responds. */
    public Transport startCountingWorker(String id, long availableBytes, CompletableFuture<Integer> copyCount) {
        Transport transport = new Transport(createOptions(id), new Metrics());
        transport.registerHandler(StorageMessages.COPY_FILES, (_, request, _) -> {
            copyCount.complete(request.copies().size());
            return new CompletableFuture<>();
        });
        transport.registerHandler(StorageMessages.RECONCILE, (_, _, _) -> {});
        return joinWithoutFiles(transport, availableBytes);
    }

    private Transport joinWithoutFiles(Transport transport, long availableBytes) {
        transport.start();
        transport
                .connect(coordinators.get(WRITER).transport().getAddress())
                .call(
                        StorageMessages.REPORT,
                        new StorageMessages.Report(
                                transport.getAddress(),
                                settings.getOrDefault("node.rack", ""),
                                null,
                                Set.of(),
                                Set.of(),
                                StorageMessages.FileIds.of(Set.of()),
                                StorageMessages.FileIds.of(Set.of()),
                                Set.of(),
                                false,
                                availableBytes,
                                Long.MAX_VALUE),
                        Duration.ofSeconds(30))
                .join();
        return transport;
    }

    public void waitUntilCaughtUp(String workerId) {
        getWorker(workerId)
                .storage()
                .whenCaughtUp()
                .orTimeout(30, TimeUnit.SECONDS)
                .join();
    }

    public void stopNode(String id) {
        Coordinator coordinator = coordinators.remove(id);
        if (coordinator != null) {
            coordinator.transport().close();
            coordinator.storage().close();
            return;
        }
        Worker worker = workers.remove(id);
        worker.transport().close();
        worker.storage().close();
        worker.cachePool().trim();
        coordinators
                .values()
                .forEach(remaining ->
                        Polling.waitUntil(id + " is forgotten", () -> !holdsAnyFile(remaining.storage(), id)));
    }

    public Worker getWorker(String id) {
        return workers.get(id);
    }

    public CoordinatorStorage getWriter() {
        return coordinators.get(WRITER).storage();
    }

    public NodeAddress getWriterAddress() {
        return coordinators.get(WRITER).transport().getAddress();
    }

    public TableList changeTable(String coordinatorId, TableChange change) {
        return call(coordinatorId, TableAdministration.CHANGE_TABLE, change);
    }

    public <H, R> R call(String coordinatorId, RequestType<H, R> type, H request) {
        try (Transport client = TestNodes.startTransport("client")) {
            return client.connect(coordinators.get(coordinatorId).transport().getAddress())
                    .call(type, request, Duration.ofMinutes(10))
                    .join();
        } catch (CompletionException e) {
            throw ZaffreException.from(e);
        }
    }

    /** Returns a scan of every column. */
    public static PlanNode.Scan createScan(TableSnapshot snapshot, String tableName, Expression filter) {
        TableSchema table = snapshot.listTables().stream()
                .filter(schema -> schema.name().equals(tableName))
                .findFirst()
                .orElseThrow();
        List<Column> columns = table.columns().stream()
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        return new PlanNode.Scan(
                tableName,
                table.version(),
                columns,
                filter,
                IntStream.range(0, columns.size()).boxed().toList());
    }

    public List<List<Object>> runScan(String workerId, PlanNode.Scan scan, List<Split> splits, int batchSize) {
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            ScanFactory factory = createScanFactory(workerId, scan, splits, harness);
            try {
                List<List<Object>> rows = harness.run(factory);
                if (factory.getCompletedSplitCount() != splits.size()) {
                    fail("Completed %d of %d splits", factory.getCompletedSplitCount(), splits.size());
                }
                return rows;
            } finally {
                factory.close();
            }
        }
    }

    /** Reads each split of a table from the first worker that holds its file. */
    public List<List<Object>> readTable(TableSnapshot snapshot, String tableName) {
        PlanNode.Scan scan = createScan(snapshot, tableName, null);
        List<List<Object>> rows = new ArrayList<>();
        for (Split split : snapshot.listSplits(scan)) {
            rows.addAll(runScan(getWriter().getHolders(split.fileId()).getFirst(), scan, List.of(split), 4096));
        }
        return rows;
    }

    public List<List<Object>> readTable(String tableName) {
        try (TableSnapshot snapshot = getWriter().pinTables()) {
            return readTable(snapshot, tableName);
        }
    }

    /** Returns the files of a node whose names end with {@code suffix}. */
    public List<Path> listFiles(String nodeId, String suffix) {
        try (Stream<Path> paths = Files.list(root.resolve(nodeId).resolve("tables"))) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds a table to the catalog of the stopped voters, without the checks of a commit. */
    public void writeTableEntry(String name, TableEntry table) throws IOException {
        writeEntries(Map.of(EntryKind.TABLE.createKey(name), EntryKind.TABLE.encodeValue(table)));
    }

    /** Like {@link #writeTableEntry}, for any entries in the form of the log. */
    public void writeEntries(Map<String, String> valuesByKey) throws IOException {
        StoredGroup stored = new CatalogFile(new StorageDirectory(root.resolve(WRITER))).readGroup();
        Map<String, String> entries = new HashMap<>(stored.computeLastVersion().entries());
        entries.putAll(valuesByKey);
        GroupId id = stored.group().id();
        VoterGroup group = VoterGroup.createMigrated(
                new LegacyVersion(id.clusterId(), 1),
                id.historyId(),
                stored.group().voters(),
                entries);
        for (String nodeId : group.listVoterIds()) {
            new CatalogFile(new StorageDirectory(root.resolve(nodeId)))
                    .writeGroup(new StoredGroup(group, VoterLog.EMPTY));
        }
    }

    public GroupId readGroupId(String nodeId) {
        return new CatalogFile(new StorageDirectory(root.resolve(nodeId)))
                .readGroup()
                .group()
                .id();
    }

    /** Renames the directory, because a traversal would race with the temporary files of a stopped node's interrupted threads. */
    public void eraseDisk(String nodeId) throws IOException {
        Files.move(
                root.resolve(nodeId), Files.createTempDirectory(root, "erased").resolve("disk"));
    }

    public void copyDisk(String sourceId, String targetId) throws IOException {
        Path target = Files.createDirectories(root.resolve(targetId).resolve("tables"));
        for (Path path : listFiles(sourceId, "")) {
            Files.copy(path, target.resolve(path.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    public ScanFactory createScanFactory(
            String workerId, PlanNode.Scan scan, List<Split> splits, OperatorHarness harness) {
        WorkerStorage storage = getWorker(workerId).storage();
        return new ScanFactory(
                scan,
                List.of(),
                List.of(),
                null,
                storage.resolveSplits(splits),
                /* laneCount= */ 1,
                harness.getFragment(),
                storage.getScanResources());
    }

    @Override
    public void close() {
        List.copyOf(workers.keySet()).forEach(this::stopNode);
        List.copyOf(coordinators.keySet()).forEach(this::stopNode);
    }

    private boolean holdsAnyFile(CoordinatorStorage coordinator, String workerId) {
        return listFiles(workerId, ".index").stream()
                .map(path -> HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, 16))
                .anyMatch(fileId -> coordinator.getHolders(fileId).contains(workerId));
    }

    public static List<String> listWorkerIds(int workerCount) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
    }

    private static void connect(Worker worker, Coordinator coordinator) {
        worker.storage()
                .connect(worker.transport().connect(coordinator.transport().getAddress()))
                .join();
    }

    private NodeOptions createOptions(String id) {
        return createOptions(id, List.of());
    }

    private NodeOptions createOptions(String id, List<NodeAddress> coordinatorAddresses) {
        return new NodeOptions(
                id,
                root.resolve(id),
                "127.0.0.1",
                "127.0.0.1",
                0,
                0,
                null,
                coordinatorAddresses,
                new Configuration(settings));
    }
}
