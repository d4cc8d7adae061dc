package dev.zaffre.table.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.backup.BackupMessages.FileBatch;
import dev.zaffre.table.backup.BackupMessages.Progress;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.metadata.AssignedFile;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has the workers copy or verify files in batches, and plans the rest again after a failure. It serves one command. */
final class FileTransfers<R> {
    /** Bounds the work that a failure repeats, and that continues after the client has gone. */
    private static final int MAX_BATCH_FILE_COUNT = 32;

    /** Together with the delay, this outlasts the restart of a worker. */
    private static final int MAX_STALLED_ROUND_COUNT = 30;

    private static final Duration ROUND_DELAY = Duration.ofSeconds(1);
    private static final Duration BATCH_TIMEOUT = Duration.ofHours(12);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** The copies that a command needs. */
    interface Plan<R> {
        /**
         * Returns the remaining files of each worker, by its id, or nothing at the end. It throws DATA_UNAVAILABLE if more workers
         * must return first.
         */
        Map<String, List<AssignedFile>> assignFiles(Multiset<String> failedWorkerIds);

        /** One thread for each worker calls it. */
        void recordCopies(String workerId, List<AssignedFile> files, R response);
    }

    private final ReplicaLocations locations;
    private final Connection client;
    private final RequestType<FileBatch, R> requestType;
    private final Function<List<Long>, FileBatch> createBatch;
    private final Multiset<String> failedWorkerIds = ConcurrentHashMultiset.create();
    private final AtomicLong copiedByteCount = new AtomicLong();
    private final AtomicReference<@Nullable ZaffreException> lastFailure = new AtomicReference<>();
    private final AtomicLong nextReportNanos = new AtomicLong(System.nanoTime() + PROGRESS_INTERVAL.toNanos());

    FileTransfers(
            ReplicaLocations locations,
            Connection client,
            RequestType<FileBatch, R> requestType,
            Function<List<Long>, FileBatch> createBatch) {
        this.locations = locations;
        this.client = client;
        this.requestType = requestType;
        this.createBatch = createBatch;
    }

    /** Blocks until {@code plan} has no file left. */
    void copyFiles(Plan<R> plan) throws IOException {
        for (int stalledCount = 0; stalledCount < MAX_STALLED_ROUND_COUNT; stalledCount++) {
            requireClient(client);
            long previousByteCount = copiedByteCount.get();
            Map<String, List<AssignedFile>> filesByWorkerId;
            try {
                filesByWorkerId = plan.assignFiles(failedWorkerIds);
                if (filesByWorkerId.isEmpty()) {
                    return;
                }
            } catch (ZaffreException e) {
                recordFailure(e);
                filesByWorkerId = Map.of();
            }
            long byteCount = previousByteCount
                    + filesByWorkerId.values().stream()
                            .mapToLong(FileTransfers::countBytes)
                            .sum();
            ParallelTasks.runAll(
                    filesByWorkerId.entrySet(),
                    filesByWorkerId.size(),
                    share -> copyShare(share.getKey(), share.getValue(), plan, byteCount));
            if (copiedByteCount.get() > previousByteCount) {
                stalledCount = -1;
            } else {
                LockSupport.parkNanos(ROUND_DELAY.toNanos());
            }
        }
        throw requireNonNull(lastFailure.get());
    }

    /** Gives each file to that of its candidates which has failed least, and then has the fewest bytes. It omits a file without one. */
    static Map<String, List<AssignedFile>> spreadFiles(
            Collection<AssignedFile> files,
            Function<AssignedFile, List<String>> listCandidateIds,
            Multiset<String> failedWorkerIds,
            ReplicaLocations locations) {
        Map<String, Long> byteCounts = new HashMap<>();
        Map<String, List<AssignedFile>> filesByWorkerId = new HashMap<>();
        Set<String> unresponsiveIds = locations.listUnresponsiveWorkerIds();
        Comparator<String> order = Comparator.<String, Boolean>comparing(unresponsiveIds::contains)
                .thenComparingInt(failedWorkerIds::count)
                .thenComparingLong(id -> byteCounts.getOrDefault(id, 0L));
        for (AssignedFile file : files) {
            listCandidateIds.apply(file).stream().min(order).ifPresent(workerId -> {
                byteCounts.merge(workerId, file.size(), Long::sum);
                filesByWorkerId
                        .computeIfAbsent(workerId, _ -> new ArrayList<>())
                        .add(file);
            });
        }
        return filesByWorkerId;
    }

    static long countBytes(List<AssignedFile> files) {
        return files.stream().mapToLong(AssignedFile::size).sum();
    }

    private void copyShare(String workerId, List<AssignedFile> files, Plan<R> plan, long byteCount) {
        for (List<AssignedFile> batch : Lists.partition(files, MAX_BATCH_FILE_COUNT)) {
            requireClient(client);
            R response;
            try {
                Worker worker = locations.findWorker(workerId);
                if (worker == null) {
                    throw new ZaffreException(ErrorCode.WORKER_LOST, "it is not connected");
                }
                FileBatch request = createBatch.apply(List.copyOf(Lists.transform(batch, AssignedFile::fileId)));
                response = Futures.getResult(worker.connection().call(requestType, request, BATCH_TIMEOUT));
            } catch (ZaffreException e) {
                failedWorkerIds.add(workerId);
                recordFailure(new ZaffreException(e.getCode(), workerId + ": " + e.getMessage(), e));
                return;
            }
            plan.recordCopies(workerId, batch, response);
            reportProgress(new Progress(
                    copiedByteCount.addAndGet(countBytes(batch)),
                    byteCount,
                    requestType.equals(BackupMessages.VERIFY_FILES)));
        }
    }

    /** Throws a failure that would only recur: a refusal of the store, or a damaged backup. */
    private void recordFailure(ZaffreException failure) {
        if (failure.getCode() == ErrorCode.INVALID_REQUEST
                || (failure.getCode() == ErrorCode.DATA_CORRUPT && requestType.equals(BackupMessages.DOWNLOAD_FILES))) {
            throw failure;
        }
        lastFailure.set(failure);
    }

    private void reportProgress(Progress progress) {
        long dueNanos = nextReportNanos.get();
        if (System.nanoTime() - dueNanos >= 0
                && nextReportNanos.compareAndSet(dueNanos, System.nanoTime() + PROGRESS_INTERVAL.toNanos())) {
            var _ = client.call(BackupMessages.REPORT_PROGRESS, progress, PROGRESS_INTERVAL);
        }
    }

    static void requireClient(Connection client) {
        if (!client.isOpen() || Thread.currentThread().isInterrupted()) {
            throw new ZaffreException(ErrorCode.CANCELLED, "The command has ended, or its coordinator is stopping");
        }
    }
}
