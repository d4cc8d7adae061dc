package dev.zaffre.storage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.CatalogState.Import;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.replica.CatalogStore;
import dev.zaffre.storage.replica.Holdings;
import dev.zaffre.storage.replica.Holdings.Worker;
import dev.zaffre.storage.replica.StorageMessages;
import dev.zaffre.storage.replica.StorageMessages.FileCopies;
import dev.zaffre.storage.replica.StorageMessages.FileCopy;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Runs changes of the catalog, one at a time. A change stores every replica, then the manifests and the catalog on the
 * writer's disk, and then on the workers. Queries see it once a worker has stored it, and it is confirmed once half of
 * them have.
 */
final class CatalogPublisher {
    /** A lost worker ends a call earlier, by its connection. */
    static final Duration COPY_TIMEOUT = Duration.ofHours(12);

    static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

    /** Copies files and publishes the successor of {@code state}. */
    interface Change<T> {
        T applyTo(CatalogState state) throws IOException;
    }

    private final CatalogStore store;
    private final TablePins pins;
    private final Holdings holdings;
    private final Executor executor;
    private volatile boolean isChanging;
    private volatile boolean hasConfirmedChange;

    CatalogPublisher(CatalogStore store, TablePins pins, Holdings holdings, Executor executor) {
        this.store = store;
        this.pins = pins;
        this.holdings = holdings;
        this.executor = executor;
    }

    /** Returns whether workers may have files that no catalog assigns to them yet. */
    boolean isChanging() {
        return isChanging;
    }

    /** Returns whether this process has published a catalog that supersedes every change of earlier processes. */
    boolean hasConfirmedChange() {
        return hasConfirmedChange;
    }

    /** Blocks until earlier changes and {@code change} have ended. */
    synchronized <T> T runChange(Change<T> change) throws IOException {
        CatalogState state = store.getState();
        List<String> connectedIds = getIds(holdings.listWorkers());
        if (!includesHalf(connectedIds, state.workerIds())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "A change needs half of the workers %s, but only %s are connected"
                            .formatted(state.workerIds(), connectedIds));
        }
        isChanging = true;
        try {
            return change.applyTo(state);
        } finally {
            isChanging = false;
        }
    }

    /** Returns the connected workers that may be assigned files. */
    List<Worker> listEligibleWorkers(Set<String> drainedWorkerIds) {
        return holdings.listWorkers().stream()
                .filter(worker -> !drainedWorkerIds.contains(worker.id()))
                .toList();
    }

    /** Blocks until each of {@code workers} has stored the files that {@code entries} assign to it. */
    void copyFiles(List<Manifest.Entry> entries, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        callWorkers(workers, worker -> {
            List<FileCopy> copies = entries.stream()
                    .filter(entry -> entry.workerIds().contains(worker.id()))
                    .map(entry -> new FileCopy(
                            entry.file().id(), listSources.apply(entry.file().id())))
                    .toList();
            return worker.connection()
                    .call(StorageMessages.COPY_FILES, new FileCopies(copies), COPY_TIMEOUT)
                    .join();
        });
    }

    /** Blocks until the successor of {@code previous}, whose manifests are stored, is confirmed. */
    void publish(
            CatalogState previous,
            Map<String, String> manifestIds,
            Map<String, Import> imports,
            Set<String> drainedWorkerIds)
            throws IOException {
        List<Worker> workers = holdings.listWorkers();
        List<String> voterIds = getIds(listEligibleWorkers(drainedWorkerIds));
        CatalogState next =
                new CatalogState(computeNextGeneration(previous), voterIds, drainedWorkerIds, manifestIds, imports);
        if (voterIds.isEmpty() || !includesHalf(getIds(workers), previous.workerIds()) || !store.advanceTo(next)) {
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
        if (!includesHalf(storingIds, previous.workerIds()) || !includesHalf(storingIds, voterIds)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The change is visible but not confirmed as durable: only " + storingIds + " have stored it");
        }
        hasConfirmedChange = true;
    }

    /** Runs {@code call} for every worker at once. Throws the first failure, after every call has ended. */
    <T> List<T> callWorkers(List<Worker> workers, Function<Worker, T> call) {
        List<CompletableFuture<T>> results = workers.stream()
                .map(worker -> CompletableFuture.supplyAsync(() -> call.apply(worker), executor))
                .toList();
        CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
        return results.stream().map(CompletableFuture::join).toList();
    }

    static List<String> getIds(List<Worker> workers) {
        return workers.stream().map(Worker::id).toList();
    }

    /** The clock puts it above any unconfirmed change that the writer lost with its disk, and that absent workers have. */
    private static long computeNextGeneration(CatalogState previous) {
        return Math.max(previous.generation() + 1, System.currentTimeMillis());
    }

    /** Returns whether {@code workerIds} has at least one worker, and at least half of {@code voterIds}. */
    private static boolean includesHalf(List<String> workerIds, List<String> voterIds) {
        return !workerIds.isEmpty()
                && 2 * voterIds.stream().filter(workerIds::contains).count() >= voterIds.size();
    }
}
