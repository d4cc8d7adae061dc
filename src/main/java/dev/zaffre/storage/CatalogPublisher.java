package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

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
import dev.zaffre.storage.replica.StorageMessages.Preparation;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs changes of the catalog, one at a time. A change stores every replica. It then prepares the workers, which store
 * their manifest stripes and reserve the generation, so that any catalog that exists has durable manifests and a unique
 * generation. Last it stores the catalog on the writer's disk, and then on the workers. Queries see it once a worker has
 * stored it, and it is confirmed once half of them have.
 */
final class CatalogPublisher {
    /** A lost worker ends a call earlier, by its connection. */
    private static final Duration COPY_TIMEOUT = Duration.ofHours(12);

    static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPublisher.class);
    private static final int MAX_REPETITION_COUNT = 8;
    private static final int MAX_LISTED_WORKER_COUNT = 5;

    /** Copies files and publishes the successor of {@code state}. */
    interface Change<T> {
        T applyTo(CatalogState state) throws IOException;
    }

    private final CatalogStore store;
    private final TablePins pins;
    private final Holdings holdings;
    private final AtomicLong reservedGeneration = new AtomicLong();
    private volatile boolean isChanging;
    private volatile boolean hasConfirmedChange;

    CatalogPublisher(CatalogStore store, TablePins pins, Holdings holdings) {
        this.store = store;
        this.pins = pins;
        this.holdings = holdings;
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
        if (connectedIds.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, "A change needs half of the workers, but none is connected");
        }
        if (!includesHalf(connectedIds, state.workerIds())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "A change needs half of the workers, but " + describeAbsent(connectedIds, state.workerIds())
                            + " are not connected");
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
                .filter(worker -> worker.connection().isOpen() && !drainedWorkerIds.contains(worker.id()))
                .toList();
    }

    /** Runs a step that precedes the publication, and again whenever it fails while a worker is lost. */
    <T> T repeatAfterWorkerLoss(Set<String> drainedWorkerIds, Function<List<Worker>, T> runOnEligibleWorkers) {
        for (int repetitionCount = 0; ; repetitionCount++) {
            List<Worker> workers = holdings.listWorkers();
            try {
                return runOnEligibleWorkers.apply(listEligibleWorkers(drainedWorkerIds));
            } catch (ZaffreException e) {
                if (repetitionCount == MAX_REPETITION_COUNT
                        || workers.stream()
                                .allMatch(worker -> worker.connection().isOpen())) {
                    throw e;
                }
                LOGGER.warn("A change continues with the remaining workers: {}", e.getMessage());
            }
        }
    }

    /** Blocks until each of {@code workers} has stored the files that {@code entries} assign to it. */
    void copyFiles(List<Manifest.Entry> entries, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        Map<String, List<FileCopy>> copiesByWorkerId = new HashMap<>();
        for (Manifest.Entry entry : entries) {
            FileCopy copy = new FileCopy(entry.fileId(), listSources.apply(entry.fileId()));
            entry.workerIds()
                    .forEach(id -> copiesByWorkerId
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(copy));
        }
        callWorkers(
                workers,
                StorageMessages.COPY_FILES,
                worker -> new FileCopies(copiesByWorkerId.getOrDefault(worker.id(), List.of())));
    }

    /** Publishes {@code manifests} in place of those with the same table versions. */
    void publishRevisions(
            CatalogState previous, Collection<Manifest> manifests, List<String> voterIds, Set<String> drainedWorkerIds)
            throws IOException {
        Map<String, String> manifestIds = new HashMap<>(previous.manifestIds());
        Map<String, Import> imports = new HashMap<>(previous.imports());
        for (Manifest manifest : manifests) {
            String manifestId = store.writeManifest(manifest);
            String previousId = manifestIds.put(manifest.schema().name(), manifestId);
            // To the next local import, a revised table is still the one that it imported.
            imports.computeIfPresent(
                    manifest.schema().name(),
                    (_, last) -> last.manifestId().equals(previousId)
                            ? new Import(last.sourceFingerprint(), manifestId)
                            : last);
        }
        publish(previous, manifestIds, imports, voterIds, drainedWorkerIds);
    }

    /** Blocks until the successor of {@code previous}, whose manifests are stored, is confirmed. */
    void publish(
            CatalogState previous,
            Map<String, String> manifestIds,
            Map<String, Import> imports,
            List<String> voterIds,
            Set<String> drainedWorkerIds)
            throws IOException {
        List<Worker> workers = holdings.listWorkers();
        Map<String, List<String>> stripeIds = new HashMap<>();
        for (String manifestId : manifestIds.values()) {
            stripeIds.put(manifestId, store.writeStripes(manifestId, voterIds.size()));
        }
        CatalogState next = new CatalogState(
                previous.chooseNextClusterId(),
                reserveGeneration(previous),
                voterIds,
                drainedWorkerIds,
                manifestIds,
                stripeIds,
                imports);
        if (voterIds.isEmpty() || !prepareWorkers(workers, previous, next) || !store.advanceTo(next)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Too few workers could store the change, or the catalog changed meanwhile; no table was changed");
        }
        List<String> storingIds = listSucceedingWorkers(workers, StorageMessages.PULL_CATALOG, _ -> Empty.INSTANCE);
        pins.activateStoredCatalog();
        if (!includesHalf(storingIds, previous.workerIds()) || !includesHalf(storingIds, voterIds)) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The change is visible but not confirmed as durable: " + describeAbsent(storingIds, getIds(workers))
                            + " have not stored it");
        }
        hasConfirmedChange = true;
    }

    /** Calls every worker at once. Throws the first failure, with the worker's id, after every call has ended. */
    <H, R> List<R> callWorkers(List<Worker> workers, RequestType<H, R> type, Function<Worker, H> createRequest) {
        List<CompletableFuture<R>> calls = callAndWait(workers, type, createRequest, COPY_TIMEOUT);
        List<R> responses = new ArrayList<>();
        for (CompletableFuture<R> call : calls) {
            if (call.isCompletedExceptionally()) {
                ZaffreException cause = ZaffreException.from(call.exceptionNow());
                String workerId = workers.get(responses.size()).id();
                throw new ZaffreException(cause.getCode(), workerId + ": " + cause.getMessage(), cause);
            }
            responses.add(call.resultNow());
        }
        return responses;
    }

    static List<String> getIds(List<Worker> workers) {
        return workers.stream().map(Worker::id).toList();
    }

    /** Returns whether half of the previous workers, and half of the holders of each stripe, are prepared. */
    private boolean prepareWorkers(List<Worker> workers, CatalogState previous, CatalogState next) {
        Map<String, List<String>> stripesByWorkerId = next.assignStripes(getIds(workers));
        List<String> preparedIds = listSucceedingWorkers(
                workers,
                StorageMessages.PREPARE_CATALOG,
                worker -> new Preparation(
                        previous.generation(), next.generation(), requireNonNull(stripesByWorkerId.get(worker.id()))));
        Map<String, List<String>> preparedHolders = next.groupByStripe(preparedIds);
        return includesHalf(preparedIds, previous.workerIds())
                && next.groupByStripe(next.workerIds()).entrySet().stream()
                        .allMatch(holders -> includesHalf(
                                preparedHolders.getOrDefault(holders.getKey(), List.of()), holders.getValue()));
    }

    /** Calls every worker at once, and returns the ids of those that succeed. */
    private static <H> List<String> listSucceedingWorkers(
            List<Worker> workers, RequestType<H, Empty> type, Function<Worker, H> createRequest) {
        List<CompletableFuture<Empty>> calls = callAndWait(workers, type, createRequest, PUBLICATION_TIMEOUT);
        return IntStream.range(0, workers.size())
                .filter(index -> !calls.get(index).isCompletedExceptionally())
                .mapToObj(index -> workers.get(index).id())
                .toList();
    }

    /** Returns the completed call of each worker. */
    private static <H, R> List<CompletableFuture<R>> callAndWait(
            List<Worker> workers, RequestType<H, R> type, Function<Worker, H> createRequest, Duration timeout) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<R>> calls = workers.stream()
                .map(worker -> worker.connection().call(type, createRequest.apply(worker), timeout))
                .toList();
        calls.forEach(call -> call.handle((_, _) -> Empty.INSTANCE).join());
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        LOGGER.info("{} took {} ms on {} workers", type.name(), millis, workers.size());
        return calls;
    }

    /**
     * Returns a generation above that of any unconfirmed change that the writer lost with its disk and that absent workers
     * have. The reservations of a majority ensure that; the clock covers workers that have lost theirs too.
     */
    private long reserveGeneration(CatalogState previous) {
        long usedGeneration = Math.max(previous.generation(), holdings.getReservedGeneration());
        return reservedGeneration.updateAndGet(
                last -> Math.max(Math.max(last, usedGeneration) + 1, System.currentTimeMillis()));
    }

    /** Returns whether {@code workerIds} has at least one worker, and at least half of {@code voterIds}. */
    static boolean includesHalf(List<String> workerIds, List<String> voterIds) {
        return !workerIds.isEmpty() && 2 * listAbsent(workerIds, voterIds).size() <= voterIds.size();
    }

    private static List<String> listAbsent(List<String> workerIds, List<String> expectedIds) {
        Set<String> presentIds = Set.copyOf(workerIds);
        return expectedIds.stream().filter(id -> !presentIds.contains(id)).toList();
    }

    private static String describeAbsent(List<String> workerIds, List<String> expectedIds) {
        List<String> absentIds = listAbsent(workerIds, expectedIds);
        return "%d of %d, such as %s,"
                .formatted(
                        absentIds.size(),
                        expectedIds.size(),
                        absentIds.subList(0, Math.min(absentIds.size(), MAX_LISTED_WORKER_COUNT)));
    }
}
