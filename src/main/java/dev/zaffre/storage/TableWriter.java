package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.TableAdministration.Action;
import dev.zaffre.storage.TableAdministration.Source;
import dev.zaffre.storage.TableAdministration.TableChange;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.RoundRobinPlacement;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.CatalogStore;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.DirectoryImport;
import dev.zaffre.storage.replica.StorageMessages.FileCopies;
import dev.zaffre.storage.replica.StorageMessages.FileCopy;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.regex.Pattern;

/**
 * Changes tables, one change at a time. It stores every replica, then the manifest and the catalog on its own disk, and
 * then on the workers. Queries see the change once a worker has stored it, and it is confirmed once half of them have.
 */
final class TableWriter {
    private static final Pattern TABLE_NAME = Pattern.compile("[^/\\p{Cntrl}]{1,128}");
    private static final int MIN_DEFAULT_REPLICA_COUNT = 2;
    /** A lost worker ends a call earlier, by its connection. */
    private static final Duration COPY_TIMEOUT = Duration.ofHours(12);

    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

    private final NodeAddress ownAddress;
    private final StorageDirectory directory;
    private final CatalogStore store;
    private final TablePins pins;
    private final Holdings holdings;
    private final Executor executor;
    private volatile boolean isChanging;

    TableWriter(
            NodeAddress ownAddress,
            StorageDirectory directory,
            CatalogStore store,
            TablePins pins,
            Holdings holdings,
            Executor executor) {
        this.ownAddress = ownAddress;
        this.directory = directory;
        this.store = store;
        this.pins = pins;
        this.holdings = holdings;
        this.executor = executor;
    }

    /** Returns whether workers may have files that no catalog refers to yet. */
    boolean isChanging() {
        return isChanging;
    }

    /** Blocks until the change is confirmed. */
    synchronized void applyChange(TableChange change) throws IOException {
        CatalogState state = store.getState();
        String name = resolveName(change, state);
        List<Worker> workers = holdings.listWorkers();
        if (!includesHalf(getIds(workers), state.workerIds())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "A table change needs half of the workers %s, but only %s are connected"
                            .formatted(state.workerIds(), getIds(workers)));
        }
        isChanging = true;
        try {
            Map<String, String> manifestIds = new HashMap<>(state.manifestIds());
            if (change.action() == Action.DROP) {
                manifestIds.remove(name);
            } else {
                Source source = requireNonNull(change.source());
                manifestIds.put(name, store.writeManifest(storeFiles(name, source, workers, state)));
            }
            publish(state, manifestIds);
        } finally {
            isChanging = false;
            directory.deleteLinks();
        }
    }

    /** Returns the name in the spelling of the existing table, because SQL ignores the case of names. */
    private static String resolveName(TableChange change, CatalogState state) {
        String name = change.tableName();
        if (!TABLE_NAME.matcher(name).matches()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid table name '" + name + "': expected 1 to 128 characters without a slash");
        }
        List<String> matches = state.manifestIds().keySet().stream()
                .filter(name::equalsIgnoreCase)
                .toList();
        if (matches.isEmpty() != (change.action() == Action.ADD)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Table " + name + (matches.isEmpty() ? " does not exist" : " already exists"));
        }
        return matches.isEmpty() || matches.contains(name) ? name : matches.getFirst();
    }

    /** Returns the manifest of a new version, once each worker has stored the files that it assigns. */
    private Manifest storeFiles(String name, Source source, List<Worker> workers, CatalogState state)
            throws IOException {
        int replicaCount = chooseReplicaCount(source, workers.size(), state);
        if (source.onWorkers()) {
            DirectoryImport request = new DirectoryImport(name, source.directory());
            List<Manifest> shards = callWorkers(
                    workers,
                    worker -> worker.connection()
                            .call(StorageMessages.IMPORT_DIRECTORY, request, COPY_TIMEOUT)
                            .join());
            ShardMerger merger = new ShardMerger(getIds(workers), shards);
            Manifest manifest = merger.merge(replicaCount);
            copyFiles(
                    manifest,
                    workers,
                    id -> workers.get(merger.getSourceIndex(id)).report().address());
            return manifest;
        }
        SourceTable table = SourceTable.open(name, Path.of(source.directory()));
        Manifest manifest = RoundRobinPlacement.assignWorkers(table.createManifest(), getIds(workers), replicaCount);
        for (SourceFile file : table.getFiles()) {
            directory.writeLink(file.getIndex(), file.path());
        }
        copyFiles(manifest, workers, _ -> ownAddress);
        return manifest;
    }

    private int chooseReplicaCount(Source source, int workerCount, CatalogState state) {
        int replicaCount = source.replicaCount();
        if (replicaCount <= 0) {
            int usualCount = pins.getCurrent().listManifests().stream()
                    .mapToInt(Manifest::replicaCount)
                    .reduce(MIN_DEFAULT_REPLICA_COUNT, Math::max);
            replicaCount = Math.min(usualCount, Math.max(MIN_DEFAULT_REPLICA_COUNT, workerCount));
            replicaCount = Math.min(
                    replicaCount, Math.max(workerCount, state.workerIds().size()));
        }
        if (replicaCount > workerCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store " + replicaCount + " replicas on " + workerCount + " connected workers");
        }
        return replicaCount;
    }

    private void copyFiles(Manifest manifest, List<Worker> workers, LongFunction<NodeAddress> getSource) {
        callWorkers(workers, worker -> {
            List<FileCopy> copies = manifest.entries().stream()
                    .filter(entry -> entry.workerIds().contains(worker.id()))
                    .map(entry -> new FileCopy(
                            entry.file().id(),
                            List.of(getSource.apply(entry.file().id()))))
                    .toList();
            return worker.connection()
                    .call(StorageMessages.COPY_FILES, new FileCopies(copies), COPY_TIMEOUT)
                    .join();
        });
    }

    private void publish(CatalogState previous, Map<String, String> manifestIds) throws IOException {
        List<Worker> workers = holdings.listWorkers();
        CatalogState next =
                new CatalogState(previous.generation() + 1, getIds(workers), manifestIds, previous.imports());
        if (!includesHalf(next.workerIds(), previous.workerIds()) || !store.advanceTo(next)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "The workers or the catalog changed meanwhile; no table was changed");
        }
        List<Boolean> results = callWorkers(
                workers,
                worker -> worker.connection()
                        .call(StorageMessages.PULL_CATALOG, Empty.INSTANCE, PUBLICATION_TIMEOUT)
                        .handle((_, failure) -> failure == null)
                        .join());
        pins.activateStoredCatalog();
        List<String> storingIds = new ArrayList<>();
        for (int index = 0; index < workers.size(); index++) {
            if (results.get(index)) {
                storingIds.add(workers.get(index).id());
            }
        }
        if (!includesHalf(storingIds, previous.workerIds()) || !includesHalf(storingIds, next.workerIds())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The change is visible but not confirmed as durable: only " + storingIds + " have stored it");
        }
    }

    /** Runs {@code call} for every worker at once. Throws the first failure, after every call has ended. */
    private <T> List<T> callWorkers(List<Worker> workers, Function<Worker, T> call) {
        List<CompletableFuture<T>> results = workers.stream()
                .map(worker -> CompletableFuture.supplyAsync(() -> call.apply(worker), executor))
                .toList();
        CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** Returns whether {@code workerIds} has at least one worker, and at least half of {@code voterIds}. */
    private static boolean includesHalf(List<String> workerIds, List<String> voterIds) {
        return !workerIds.isEmpty()
                && 2 * voterIds.stream().filter(workerIds::contains).count() >= voterIds.size();
    }

    private static List<String> getIds(List<Worker> workers) {
        return workers.stream().map(Worker::id).toList();
    }
}
