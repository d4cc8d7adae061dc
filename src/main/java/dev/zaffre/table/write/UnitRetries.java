package dev.zaffre.table.write;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.WorkerFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.transaction.OutageWait;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats one unit of a write after the faults of workers, and keeps later attempts away from them. Not thread-safe. */
final class UnitRetries {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnitRetries.class);
    private static final int MAX_ATTEMPT_COUNT = 12;

    /** All backoffs together outlast the lease of a silent worker, which has then either responded or been dropped. */
    private static final Duration BACKOFF_STEP = Duration.ofMillis(250);

    private final WriteJob job;
    private final ReplicaLocations locations;

    /** The workers whose disk or copy has failed the unit. */
    private final Set<String> faultyIds = new HashSet<>();

    /** The workers that did not respond, or have failed a shuffle. They read only what no other worker can. */
    private final Set<String> suspectedIds = new HashSet<>();

    private final Set<String> attemptWorkerIds = new HashSet<>();
    private @Nullable ZaffreException lastFailure;

    UnitRetries(WriteJob job, ReplicaLocations locations) {
        this.job = job;
        this.locations = locations;
    }

    /** Returns the result of the first call of {@code attempt} that no fault of a worker ends. */
    <T> T runAttempts(Supplier<T> attempt) {
        for (int attemptCount = 1; ; attemptCount++) {
            job.checkCancellation();
            attemptWorkerIds.clear();
            try {
                return attempt.get();
            } catch (ZaffreException e) {
                if (e instanceof FinalFailure || attemptCount == MAX_ATTEMPT_COUNT || !isWorkerFault(e)) {
                    throw e;
                }
                LOGGER.warn("Attempt {} of a unit of a write has failed: {}", attemptCount, e.getMessage());
                lastFailure = e;
                if (!recordFault(e)) {
                    Uninterruptibles.sleepUninterruptibly(BACKOFF_STEP.multipliedBy(attemptCount));
                }
            }
        }
    }

    /** Returns the workers that a later attempt avoids as receivers too, because they may be cut off. */
    Set<String> getSuspectedIds() {
        return suspectedIds;
    }

    /**
     * Returns the worker that reads {@code slices} in this attempt: the first in {@code preference} among the healthiest that
     * can. It throws if none can, and no lost one returns.
     */
    String selectReader(List<InputSlice> slices, Comparator<String> preference) {
        OutageWait.awaitWorkers(locations, () -> {
            job.checkCancellation();
            return streamReaders(slices).findAny().isPresent();
        });
        Set<String> unresponsiveIds = locations.listUnresponsiveWorkerIds();
        String workerId = streamReaders(slices)
                .min(Comparator.comparing((String id) -> suspectedIds.contains(id))
                        .thenComparing(unresponsiveIds::contains)
                        .thenComparing(preference))
                .orElseThrow(() -> lastFailure != null && lastFailure.getCode() != ErrorCode.WORKER_LOST
                        ? new FinalFailure(lastFailure.getCode(), lastFailure.getMessage())
                        : new FinalFailure(
                                ErrorCode.DATA_UNAVAILABLE,
                                "No live worker has a copy of "
                                        + slices.getLast().name()));
        attemptWorkerIds.add(workerId);
        return workerId;
    }

    private Stream<String> streamReaders(List<InputSlice> slices) {
        return locations.listWorkers().stream()
                .filter(worker -> worker.connection().isOpen() && !faultyIds.contains(worker.id()))
                .map(Worker::id)
                .filter(id -> slices.stream().allMatch(slice -> slice.isReadableBy(id, locations)));
    }

    /** Returns whether the next attempt can avoid a worker that it would otherwise use. */
    private boolean recordFault(ZaffreException failure) {
        if (attemptWorkerIds.size() == 1) {
            return (failure.getCode() == ErrorCode.WORKER_LOST ? suspectedIds : faultyIds).addAll(attemptWorkerIds);
        }
        // A shuffle may still need this worker for a file that no other one holds.
        return failure instanceof WorkerFailure fault && suspectedIds.add(fault.getWorkerId());
    }

    static boolean isWorkerFault(ZaffreException failure) {
        return switch (failure.getCode()) {
            case WORKER_LOST, DISK_FULL, DATA_UNAVAILABLE, DATA_CORRUPT -> true;
            default -> false;
        };
    }
}
