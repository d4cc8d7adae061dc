package dev.zaffre.table.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileCopies;
import dev.zaffre.table.catalog.StorageMessages.FileCopy;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.replica.Rebalancer;
import dev.zaffre.transport.RequestType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The calls of a table change to the workers. Its methods block. Thread-safe. */
public final class WorkerCalls {
    /** A lost worker ends a call earlier, by its connection. */
    private static final Duration COPY_TIMEOUT = Duration.ofHours(12);

    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCalls.class);
    private static final int MAX_REPETITION_COUNT = 8;
    private static final long MIN_LOGGED_MILLIS = 1_000;

    private static final Duration SUSPICION_POLL_INTERVAL = Duration.ofMillis(100);

    private final ReplicaLocations replicaLocations;

    /** The failure of a call, with the worker that it went to. */
    private static final class WorkerCallException extends ZaffreException {
        private static final long serialVersionUID = 1;

        private final String workerId;

        WorkerCallException(String workerId, ZaffreException cause) {
            super(cause.getCode(), workerId + ": " + cause.getMessage(), cause);
            this.workerId = workerId;
        }
    }

    public WorkerCalls(ReplicaLocations replicaLocations) {
        this.replicaLocations = replicaLocations;
    }

    /** Returns the connected workers that may be assigned files. */
    public List<Worker> listEligibleWorkers(Set<String> drainedWorkerIds) {
        return replicaLocations.listWorkers().stream()
                .filter(worker -> worker.connection().isOpen()
                        && !drainedWorkerIds.contains(worker.id())
                        && !worker.report().hasDiskFailed())
                .toList();
    }

    /** Runs a step that precedes the publication, and again whenever it fails while a worker is lost. */
    public <T> T repeatAfterWorkerLoss(Set<String> drainedWorkerIds, Function<List<Worker>, T> runOnEligibleWorkers) {
        for (int repetitionCount = 0; ; repetitionCount++) {
            List<Worker> workers = replicaLocations.listWorkers();
            try {
                return runOnEligibleWorkers.apply(listEligibleWorkers(drainedWorkerIds));
            } catch (ZaffreException e) {
                if (repetitionCount == MAX_REPETITION_COUNT || !isAnyLost(workers)) {
                    throw e;
                }
                LOGGER.warn("A change continues with the remaining workers: {}", e.getMessage());
            }
        }
    }

    /**
     * Returns {@code entries} with their files on {@code workers} only, once they have stored them. A worker that cannot, as with
     * a full disk, is left out while enough others remain.
     */
    public List<Manifest.Entry> storeReplicas(
            List<Manifest.Entry> entries, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        return repeatWithoutFailingWorkers(workers, targets -> storeOnAll(entries, targets, listSources));
    }

    /** Runs a step on {@code workers}, and again without each one whose call fails, until the step refuses the remaining ones. */
    public static <T> T repeatWithoutFailingWorkers(List<Worker> workers, Function<List<Worker>, T> runOnTargets) {
        List<Worker> targets = new ArrayList<>(workers);
        WorkerCallException lastFailure = null;
        while (true) {
            try {
                return runOnTargets.apply(targets);
            } catch (WorkerCallException e) {
                if (targets.size() <= Math.max(1, workers.size() - MAX_REPETITION_COUNT) || isAnyLost(workers)) {
                    throw e;
                }
                LOGGER.warn("A worker cannot store the files of a change: {}", e.getMessage());
                targets.removeIf(worker -> worker.id().equals(e.workerId));
                lastFailure = e;
            } catch (ZaffreException e) {
                throw lastFailure == null ? e : lastFailure;
            }
        }
    }

    private static boolean isAnyLost(List<Worker> workers) {
        return !workers.stream().allMatch(worker -> worker.connection().isOpen());
    }

    private List<Manifest.Entry> storeOnAll(
            List<Manifest.Entry> entries, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        Rebalancer rebalancer = new Rebalancer(ReplicaLocations.createRing(workers));
        List<Manifest.Entry> assigned = new ArrayList<>();
        for (Manifest.Entry entry : entries) {
            requireWorkers(entry.workerIds().size(), workers.size());
            assigned.add(entry.withWorkerIds(rebalancer.replaceWorkers(entry.workerIds())));
        }
        boolean hasSpareWorker =
                entries.stream().allMatch(entry -> entry.workerIds().size() < workers.size());
        copyFiles(Lists.transform(assigned, Manifest.Entry::toAssignedFile), workers, listSources, hasSpareWorker);
        return assigned;
    }

    /**
     * Returns stored {@code entries} once all of their replicas are on connected workers outside {@code drainedWorkerIds}. Drains
     * and repairs cover only committed files, so a change calls this before each attempt to commit.
     */
    public List<Manifest.Entry> evacuateFiles(List<Manifest.Entry> entries, Set<String> drainedWorkerIds) {
        if (entries.isEmpty()) {
            return entries;
        }
        return repeatAfterWorkerLoss(drainedWorkerIds, _ -> {
            OutageWait.awaitWorkers(replicaLocations, () -> !needsAbsentWorker(entries, drainedWorkerIds));
            List<Worker> workers = listEligibleWorkers(drainedWorkerIds);
            Set<String> eligibleIds = Set.copyOf(getIds(workers));
            List<Manifest.Entry> incomplete = entries.stream()
                    .filter(entry -> !eligibleIds.containsAll(entry.workerIds())
                            || !replicaLocations.getHolders(entry.fileId()).containsAll(entry.workerIds()))
                    .toList();
            if (incomplete.isEmpty()) {
                return entries;
            }
            incomplete.forEach(this::requireLiveCopy);
            Map<Long, Manifest.Entry> incompleteByFileId = Maps.uniqueIndex(incomplete, Manifest.Entry::fileId);
            // The last copy can be deleted during an attempt, and each further receiver would take seconds to fail.
            LongFunction<List<NodeAddress>> listSources = fileId -> {
                requireLiveCopy(requireNonNull(incompleteByFileId.get(fileId)));
                return replicaLocations.listSources(fileId);
            };
            Map<Long, Manifest.Entry> storedByFileId =
                    Maps.uniqueIndex(storeReplicas(incomplete, workers, listSources), Manifest.Entry::fileId);
            return entries.stream()
                    .map(entry -> storedByFileId.getOrDefault(entry.fileId(), entry))
                    .toList();
        });
    }

    /**
     * Like {@link #evacuateFiles}, for {@code outputs} that replace {@code inputs}. If an input is in two racks, it gives each output
     * a second rack or throws.
     */
    public List<Manifest.Entry> evacuateReplacements(
            List<Manifest.Entry> inputs, List<Manifest.Entry> outputs, Set<String> drainedWorkerIds) {
        return inputs.isEmpty() || outputs.isEmpty()
                ? evacuateFiles(outputs, drainedWorkerIds)
                : new RewritePlacement(this, new RackPolicy(replicaLocations, drainedWorkerIds))
                        .placeOutputs(inputs, outputs);
    }

    /**
     * Gives the other racks of {@code inputs} the time of a restart to return, so that {@link #evacuateReplacements} need not refuse
     * their rewrite. Call it before the commit, whose lock would make the table's other writes wait too.
     */
    public void awaitSecondRack(List<Manifest.Entry> inputs, Set<String> drainedWorkerIds, Runnable cancellationCheck) {
        new RewritePlacement(this, new RackPolicy(replicaLocations, drainedWorkerIds))
                .awaitSecondRack(inputs, cancellationCheck);
    }

    /**
     * A drained worker does not return, and an eligible one has reported its files. Workers delete those of an aborted change, which
     * must not wait for them, because it holds the commit lock of its table.
     */
    private boolean needsAbsentWorker(List<Manifest.Entry> entries, Set<String> drainedWorkerIds) {
        Set<String> eligibleIds = Set.copyOf(getIds(listEligibleWorkers(drainedWorkerIds)));
        return entries.stream()
                .anyMatch(entry -> entry.workerIds().size() > eligibleIds.size()
                        || (replicaLocations.getHolders(entry.fileId()).isEmpty()
                                && !Sets.union(drainedWorkerIds, eligibleIds).containsAll(entry.workerIds())));
    }

    private void requireLiveCopy(Manifest.Entry entry) {
        if (replicaLocations.getHolders(entry.fileId()).isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "No live worker has a copy of %s, which was stored on %s; no table was changed"
                            .formatted(entry.name(), entry.workerIds()));
        }
    }

    public static void requireWorkers(int replicaCount, int workerCount) {
        if (replicaCount > workerCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Cannot store " + replicaCount + " replicas on " + workerCount + " connected workers");
        }
    }

    /** Blocks until each of {@code workers} has stored the files that {@code entries} assign to it. */
    public void copyFiles(
            List<AssignedFile> entries, List<Worker> workers, LongFunction<List<NodeAddress>> listSources) {
        copyFiles(entries, workers, listSources, /* hasSpareWorker= */ false);
    }

    /** With {@code hasSpareWorker}, it throws as soon as a receiver is suspected, or {@code listSources} refuses a suspected source. */
    private void copyFiles(
            List<AssignedFile> entries,
            List<Worker> workers,
            LongFunction<List<NodeAddress>> listSources,
            boolean hasSpareWorker) {
        Set<String> workerIds = Set.copyOf(getIds(workers));
        Map<String, List<FileCopy>> copiesByWorkerId = new HashMap<>();
        for (AssignedFile entry : entries) {
            List<String> targetIds =
                    entry.workerIds().stream().filter(workerIds::contains).toList();
            if (!targetIds.isEmpty()) {
                FileCopy copy = new FileCopy(entry.fileId(), listSources.apply(entry.fileId()));
                targetIds.forEach(id -> copiesByWorkerId
                        .computeIfAbsent(id, _ -> new ArrayList<>())
                        .add(copy));
            }
        }
        callWorkers(
                workers.stream()
                        .filter(worker -> copiesByWorkerId.containsKey(worker.id()))
                        .toList(),
                StorageMessages.COPY_FILES,
                worker -> new FileCopies(copiesByWorkerId.getOrDefault(worker.id(), List.of())),
                worker -> {
                    Set<String> suspectedIds = hasSpareWorker ? replicaLocations.listUnresponsiveWorkerIds() : Set.of();
                    if (suspectedIds.contains(worker.id())) {
                        throw new WorkerCallException(
                                worker.id(), new ZaffreException(ErrorCode.WORKER_LOST, "it does not respond"));
                    }
                    if (!suspectedIds.isEmpty()) {
                        entries.forEach(entry -> {
                            var _ = listSources.apply(entry.fileId());
                        });
                    }
                });
    }

    /** Calls every worker at once. Throws the first failure, with the worker's id, after every call has ended. */
    public <H, R> List<R> callWorkers(List<Worker> workers, RequestType<H, R> type, Function<Worker, H> createRequest) {
        return callWorkers(workers, type, createRequest, _ -> {});
    }

    /** {@code checkWait} runs repeatedly for a worker that has not answered, and may throw to leave all calls running. */
    private <H, R> List<R> callWorkers(
            List<Worker> workers,
            RequestType<H, R> type,
            Function<Worker, H> createRequest,
            Consumer<Worker> checkWait) {
        List<CompletableFuture<R>> calls = callAndWait(workers, type, createRequest, checkWait);
        List<R> responses = new ArrayList<>();
        for (CompletableFuture<R> call : calls) {
            if (call.isCompletedExceptionally()) {
                throw new WorkerCallException(
                        workers.get(responses.size()).id(), ZaffreException.from(call.exceptionNow()));
            }
            responses.add(call.resultNow());
        }
        return responses;
    }

    public static List<String> getIds(List<Worker> workers) {
        return workers.stream().map(Worker::id).toList();
    }

    /** Returns whether {@code call} has ended within the interval at which a caller looks for suspected workers. */
    public static boolean awaitCall(CompletableFuture<?> call) {
        return call.handle((_, _) -> true)
                .completeOnTimeout(false, SUSPICION_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Returns the completed call of each worker. */
    private static <H, R> List<CompletableFuture<R>> callAndWait(
            List<Worker> workers,
            RequestType<H, R> type,
            Function<Worker, H> createRequest,
            Consumer<Worker> checkWait) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<R>> calls = workers.stream()
                .map(worker -> worker.report().hasDiskFailed()
                        ? CompletableFuture.<R>failedFuture(
                                new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "its disk has failed"))
                        : worker.connection().call(type, createRequest.apply(worker), COPY_TIMEOUT))
                .toList();
        for (int index = 0; index < calls.size(); index++) {
            while (!awaitCall(calls.get(index))) {
                checkWait.accept(workers.get(index));
            }
        }
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        LOGGER.atLevel(millis < MIN_LOGGED_MILLIS ? Level.DEBUG : Level.INFO)
                .log("{} took {} ms on {} workers", type.name(), millis, workers.size());
        return calls;
    }
}
