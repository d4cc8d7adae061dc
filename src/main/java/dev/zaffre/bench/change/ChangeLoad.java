package dev.zaffre.bench.change;

import com.google.common.util.concurrent.Futures;
import dev.zaffre.bench.change.TableWorkload.ChangeSource;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.Event;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes tables of its own, and reads them on every coordinator: right after each confirmation, and in an open loop, so
 * that reads also start while earlier ones are blocked. Call {@link #startClients}, then {@link #stopClients}.
 */
public final class ChangeLoad {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeLoad.class);
    private static final int MAX_CHANGE_PAUSE_MS = 1500;
    private static final Duration READ_INTERVAL = Duration.ofMillis(400);

    private final ChangeSender sender;
    private final List<TableReader> readers;
    private final Consumer<Event> history;
    private final SplittableRandom clientSeeds;
    private final ZaffreClient sqlClient;
    private List<TableWorkload> workloads;
    private final Set<String> existingTables = ConcurrentHashMap.newKeySet();
    private final ExecutorService executor = BlockingTasks.createExecutor("change");
    private final List<Future<?>> clients = new ArrayList<>();

    private volatile boolean isStopped;

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    /** If {@code sender} has no client, the load does nothing. */
    public ChangeLoad(ChangeSender sender, RecordingClient client, List<URI> coordinatorUrls, long seed) {
        this.sender = sender;
        readers = coordinatorUrls.stream()
                .map(url -> new TableReader(url.resolve("/"), client.openFor(url)))
                .toList();
        history = client.history();
        clientSeeds = new SplittableRandom(seed);
        String prefix = "audit_" + HistoryClock.getMillis() + "_";
        sqlClient = client.client();
        workloads = sender.clients().isEmpty()
                ? List.of()
                : List.of(
                        LifecycleChanges.createWorkload(prefix + "lifecycle"),
                        PartitionChanges.createWorkload(prefix + "partitions", clientSeeds),
                        DimensionChanges.createWorkload(prefix + "dimension", prefix + "facts", clientSeeds),
                        AuditView.createPartitionWorkload(prefix + "viewed_partitions", clientSeeds),
                        AuditView.createDimensionWorkload(
                                prefix + "viewed_dimension", prefix + "viewed_facts", clientSeeds),
                        TransactionChanges.createWorkload(prefix + "transactions", clientSeeds));
    }

    public void startClients() throws IOException, InterruptedException {
        for (TableWorkload workload : workloads) {
            for (PlannedChange addition : workload.additions()) {
                ChangeTrace trace = sendChange(addition, clientSeeds);
                if (!trace.isApplied()) {
                    throw new IOException(
                            "Cannot add table " + addition.request().table() + ": "
                                    + trace.attempts().getLast().failure());
                }
            }
        }
        createViews();
        for (TableWorkload workload : workloads) {
            RandomGenerator readRandom = clientSeeds.split();
            clients.add(startTask(() -> runReads(workload, readRandom)));
            for (ChangeSource source : workload.sources()) {
                RandomGenerator random = clientSeeds.split();
                clients.add(startTask(() -> runChanges(workload, source, random)));
            }
        }
    }

    /** Waits for the last changes, runs every statement once more on each coordinator, and drops the tables. */
    public void stopClients() throws IOException, InterruptedException {
        isStopped = true;
        try (executor) {
            clients.forEach(Futures::getUnchecked);
            workloads.forEach(workload -> workload.statements().forEach(this::startReads));
        }
        readers.forEach(TableReader::close);
        for (AuditView view : listViews()) {
            runWrite(view.formatRemoval());
        }
        for (String table : List.copyOf(existingTables)) {
            sendChange(PlannedChange.ofDrop(table), clientSeeds);
        }
    }

    /** Only an admin may create views, so the run of any other user omits their workloads. */
    private void createViews() throws IOException {
        try {
            for (AuditView view : listViews()) {
                runWrite(view.formatCreation());
            }
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
                throw e;
            }
            LOGGER.warn("Materialized views are not checked: {}", e.getMessage());
            workloads = workloads.stream()
                    .filter(workload -> workload.views().isEmpty())
                    .toList();
        }
    }

    private List<AuditView> listViews() {
        return workloads.stream().flatMap(workload -> workload.views().stream()).toList();
    }

    private void runWrite(String sql) throws IOException {
        try (Query query = sqlClient.submit(QueryRequest.of(sql))) {
            var _ = query.fetchPage(FetchRequest.of(0, 1), new JsonRowsDecoder());
        }
    }

    /** Ends early after a change with an unknown outcome, because the next one would have no expected contents. */
    private void runChanges(TableWorkload workload, ChangeSource source, RandomGenerator random)
            throws IOException, InterruptedException {
        while (!isStopped && sendChange(source.drawChange(random), random).isApplied()) {
            startReads(drawStatement(workload, random));
            Thread.sleep(random.nextInt(MAX_CHANGE_PAUSE_MS));
        }
    }

    private void runReads(TableWorkload workload, RandomGenerator random) throws InterruptedException {
        while (!isStopped) {
            startReads(drawStatement(workload, random));
            Thread.sleep(READ_INTERVAL);
        }
    }

    private ChangeTrace sendChange(PlannedChange change, RandomGenerator random)
            throws IOException, InterruptedException {
        ChangeTrace trace = sender.sendChange(change, random);
        history.accept(trace);
        if (change.request().operation() == Operation.DROP) {
            existingTables.remove(change.request().table());
        } else if (trace.isApplied()) {
            existingTables.add(change.request().table());
        }
        return trace;
    }

    private void startReads(ReadStatement statement) {
        for (TableReader reader : readers) {
            var _ = startTask(() -> reader.readTable(statement));
        }
    }

    private Future<?> startTask(Task task) {
        return executor.submit(() -> {
            task.run();
            return null;
        });
    }

    private static ReadStatement drawStatement(TableWorkload workload, RandomGenerator random) {
        return workload.statements().get(random.nextInt(workload.statements().size()));
    }
}
