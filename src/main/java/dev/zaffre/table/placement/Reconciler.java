package dev.zaffre.table.placement;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogNode;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.storage.file.ChangeTracker;
import dev.zaffre.storage.file.DiskMonitor;
import dev.zaffre.storage.file.DiskReserve.DiskFullException;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.FileTransfer;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.storage.file.Scrubber;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileCopy;
import dev.zaffre.table.catalog.StorageMessages.Garbage;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.table.replica.GarbageCollector;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a worker's disk in line with its coordinators, in rounds: report, then copy the missing
 * files and delete the unneeded ones. A round depends on no earlier one, so a failed round is simply repeated.
 */
public final class Reconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);

    private static final Duration CATCH_UP_ROUND_INTERVAL = Duration.ofMillis(500);
    private static final long UNLIMITED_RATE = Long.MAX_VALUE;
    /** A copy waits in turn for the link and for the disk, so several at once keep both busy. */
    private static final int CONCURRENT_COPY_COUNT = 4;

    private static final int COPY_RETRY_COUNT = 4;
    private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(500);

    /** A round may take hours, during which other files may be left with one copy. */
    private static final Duration QUEUE_REFRESH_INTERVAL = Duration.ofSeconds(30);

    /** A worker with a failed disk is usually refused, and each attempt to join lists all of its files. */
    private static final Executor DELAYED_JOINS = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

    private interface Step {
        void run() throws IOException;
    }

    private final Transport transport;

    private final CatalogService catalogService;
    private final CatalogNode catalog;
    private final BlobStore blobs;
    private final GarbageCollector<Long> collector;
    private final FileStore files;
    private final Scrubber scrubber;
    private final DiskMonitor disk;
    private final Reporter reporter;
    private final SourceFailures sourceFailures = new SourceFailures(System::nanoTime);
    private final Semaphore roundRequests = new Semaphore(0);
    private final CompletableFuture<Boolean> verified = new CompletableFuture<>();
    private final CompletableFuture<Boolean> sourceWaitExpired = new CompletableFuture<>();
    private final CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    private final Duration recoveryTimeout;
    private final long repairRate;
    private volatile long roundStartNanos = System.nanoTime();

    /**
     * {@code recoveryTimeout} is how long the catch-up waits for a source of a missing file. After the catch-up the worker
     * serves queries, so it copies missing files at no more than {@code repairRate} bytes a second.
     */
    public Reconciler(
            Transport transport,
            CatalogService catalogService,
            BlobStore blobs,
            StorageDirectory directory,
            DiskMonitor disk,
            int coordinatorCount,
            Duration recoveryTimeout,
            long repairRate)
            throws IOException {
        this.transport = transport;
        this.catalogService = catalogService;
        catalog = catalogService.getNode();
        this.blobs = blobs;
        this.disk = disk;
        this.recoveryTimeout = recoveryTimeout;
        this.repairRate = repairRate;
        reporter = new Reporter(coordinatorCount, this::createReport);
        collector = GarbageCollector.ofDataFiles(directory);
        files = new FileStore(directory, collector::protectFile, () -> {
            reporter.reportToAll();
            requestRound();
        });
        scrubber = new Scrubber(files, repairRate);
    }

    /** Starts the verification of every copy and the rounds. Interrupting the executor's threads stops them. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stages cannot fail.
    public void start(Executor executor, Duration roundInterval, Duration verificationTimeout) {
        // That ends the queries and the steps of changes that wait for this disk.
        disk.start(files, () -> reporter.closeConnections("the disk of this worker has failed"));
        verified.completeOnTimeout(false, verificationTimeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(this::requestRound);
        executor.execute(() -> {
            files.loadIndexes();
            scrubber.runPass(verified::isDone);
            verified.complete(true);
            scrubber.repeatPasses();
        });
        executor.execute(() -> runRounds(roundInterval));
        executor.execute(() -> pullBlobsDuringLongRounds(roundInterval));
    }

    public FileStore getFiles() {
        return files;
    }

    public Scrubber getScrubber() {
        return scrubber;
    }

    public CompletableFuture<?> whenCaughtUp() {
        return caughtUp.copy();
    }

    public CompletableFuture<?> addCoordinator(Connection coordinator) {
        if (!disk.hasFailed()) {
            return sendFirstReport(coordinator);
        }
        return CompletableFuture.completedFuture(coordinator).thenComposeAsync(this::sendFirstReport, DELAYED_JOINS);
    }

    public void requestRound() {
        roundRequests.release();
    }

    /** Blocks until the files are stored durably, and the coordinators that respond know it. Throws DISK_FULL if they do not fit. */
    public void copyFiles(List<FileCopy> copies) throws IOException {
        // The fewer the files, the less it costs the coordinator to choose another worker.
        long deadlineNanos = System.nanoTime()
                + FileTransfer.TIMEOUT
                        .multipliedBy(copies.size() - 1)
                        .plus(COPY_RETRY_DELAY.multipliedBy(COPY_RETRY_COUNT))
                        .toNanos();
        AtomicReference<@Nullable IOException> firstFailure = new AtomicReference<>();
        List<CompletableFuture<Void>> results;
        try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_COPY_COUNT)) {
            results = copies.stream()
                    .map(copy -> CompletableFuture.runAsync(
                            () -> {
                                if (firstFailure.get() == null) {
                                    copyWithRetries(copy, deadlineNanos)
                                            .ifPresent(e -> firstFailure.compareAndSet(null, e));
                                }
                            },
                            executor))
                    .toList();
        }
        results.forEach(CompletableFuture::join);
        reportFiles();
        IOException failure = firstFailure.get();
        if (failure instanceof DiskFullException) {
            throw new ZaffreException(ErrorCode.DISK_FULL, IoErrors.describeError(failure), failure);
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Blocks until the coordinators that respond know this worker's files. */
    public void reportFiles() {
        reporter.reportToConnected();
    }

    /** Counts the queries that may use this drained worker. A coordinator that does not respond counts as one. Blocks. */
    public int countQueries() {
        int queryCount = 0;
        for (Instructions response : reporter.reportToAll().values()) {
            queryCount += response == null ? 1 : response.queryCount();
        }
        return queryCount;
    }

    private CompletableFuture<Void> sendFirstReport(Connection coordinator) {
        if (disk.getState() == DiskMonitor.State.READS_STALLED) {
            return CompletableFuture.failedFuture(
                    new ZaffreException(ErrorCode.WORKER_LOST, "the disk of this worker has stalled"));
        }
        return reporter.addCoordinator(coordinator).thenRun(this::requestRound);
    }

    private Report createReport(Connection coordinator) {
        ChangeTracker.Changes<String> blobChanges = blobs.drainChanges(coordinator);
        ChangeTracker.Changes<Long> fileChanges = files.drainChanges(coordinator);

        return new Report(
                transport.getAddress(),
                catalog.getSelf().rack(),
                catalog.findClusterId(),
                Set.copyOf(blobChanges.added()),
                Set.copyOf(blobChanges.removed()),
                StorageMessages.FileIds.of(fileChanges.added()),
                StorageMessages.FileIds.of(fileChanges.removed()),
                files.listDamagedFileIds(),
                disk.hasFailed(),
                disk.getAvailableBytes(),
                repairRate);
    }

    private void runRounds(Duration roundInterval) {
        try {
            while (true) {
                Duration interval = caughtUp.isDone() ? roundInterval : CATCH_UP_ROUND_INTERVAL;
                var _ = roundRequests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
                roundRequests.drainPermits();
                roundStartNanos = System.nanoTime();
                runStep(this::runRound);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The loss of a voter starts a repair, which may take hours, and then makes another worker a voter. */
    private void pullBlobsDuringLongRounds(Duration roundInterval) {
        try {
            while (true) {
                long observedStartNanos = roundStartNanos;
                Thread.sleep(roundInterval);
                if (roundStartNanos == observedStartNanos
                        && catalog.listVoterIds().contains(catalog.getSelf().id())) {
                    runStep(() -> pullMissingBlobs(reporter.reportToAll()));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether no blob is missing any more. The other voters may have one that a coordinator has lost. */
    @CanIgnoreReturnValue
    private boolean pullMissingBlobs(Map<Connection, @Nullable Instructions> responses) {
        Set<String> missingIds = new HashSet<>();
        responses.forEach((coordinator, instructions) -> {
            if (instructions != null) {
                missingIds.addAll(instructions.missingBlobIds());
                runStep(() -> blobs.pullBlobs(instructions.missingBlobIds(), coordinator));
            }
        });
        return runStep(
                () -> blobs.fetchBlobs(missingIds, () -> catalogService.listConnections(catalog.listParticipantIds())));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // completeOnTimeout returns its receiver.
    private void runRound() {
        boolean wasVerified = verified.isDone();
        collector.beginRound();
        blobs.beginCollection();
        Map<Connection, @Nullable Instructions> responses = reporter.reportToAll();
        List<Instructions> applicable =
                responses.values().stream().filter(Objects::nonNull).toList();
        // A coordinator whose catalog has diverged from that of this worker is not responsive in its group.
        Map<Connection, @Nullable Instructions> groupResponses = new HashMap<>(responses);
        groupResponses
                .keySet()
                .removeIf(coordinator -> !coordinator.wasEstablished()
                        || !catalog.isResponsive(coordinator.getPeer().nodeId()));
        if (groupResponses.size() == responses.size() && reporter.includesEveryCoordinator(responses.keySet())) {
            runStep(() -> deleteGarbage(applicable, responses.size()));
        }
        boolean hasAllBlobs = pullMissingBlobs(responses);
        boolean isComplete = copyMissingFiles(responses) && hasAllBlobs;
        if (wasVerified
                && !caughtUp.isDone()
                && groupResponses.values().stream().anyMatch(response -> response != null && response.isReady())) {
            if (isComplete || sourceWaitExpired.isDone()) {
                caughtUp.complete(isComplete);
            } else {
                sourceWaitExpired.completeOnTimeout(true, recoveryTimeout.toNanos(), TimeUnit.NANOSECONDS);
            }
        }
    }

    /** Returns whether the step has succeeded. One that fails, as on a full disk, does not prevent the others. */
    @CanIgnoreReturnValue
    private static boolean runStep(Step step) {
        try {
            step.run();
            return true;
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot reconcile the table files: {}", e.toString());
            return false;
        }
    }

    /** Returns whether no file is missing any more. A source that does not respond is left to the next round. */
    private boolean copyMissingFiles(Map<Connection, @Nullable Instructions> responses) {
        long startNanos = System.nanoTime();
        RepairQueue queue = new RepairQueue();
        queue.addMissingFiles(responses.values());
        Stopwatch queueAge = Stopwatch.createStarted();
        boolean isComplete = true;
        int copiedCount = 0;
        for (FileCopy next = queue.pollCopy(); next != null; next = queue.pollCopy()) {
            FileCopy copy = new FileCopy(next.fileId(), sourceFailures.excludeFailedSince(next.sources(), startNanos));
            Optional<IOException> failure = tryCopyFile(copy, caughtUp.isDone() ? repairRate : UNLIMITED_RATE);
            isComplete &= failure.isEmpty();
            // Each response lists every missing file, so reports become rarer as the copying proceeds.
            if (failure.isEmpty() && Integer.bitCount(++copiedCount) == 1) {
                reporter.reportToAll();
            }
            if (queueAge.elapsed().compareTo(QUEUE_REFRESH_INTERVAL) > 0) {
                queue.addMissingFiles(reporter.reportToAll().values());
                queueAge.reset().start();
            }
            if (failure.isPresent() && !copy.sources().isEmpty()) {
                LOGGER.warn("Cannot restore a file: {}", failure.get().getMessage());
            }
        }
        if (copiedCount > 0) {
            reporter.reportToAll();
        }
        return isComplete;
    }

    /** No later round repeats a copy of a table change, and one slow source among many must not fail the change. */
    private Optional<IOException> copyWithRetries(FileCopy copy, long deadlineNanos) {
        Optional<IOException> failure = tryCopyFile(copy, UNLIMITED_RATE);
        for (int retry = 0;
                retry < COPY_RETRY_COUNT && failure.isPresent() && System.nanoTime() - deadlineNanos < 0;
                retry++) {
            LockSupport.parkNanos(COPY_RETRY_DELAY.toNanos());
            failure = tryCopyFile(copy, UNLIMITED_RATE);
        }
        return failure;
    }

    /** Returns the failure, if the disk is full or no source worked. */
    private Optional<IOException> tryCopyFile(FileCopy copy, long bytesPerSecond) {
        if (files.restoreFromDisk(copy.fileId())) {
            return Optional.empty();
        }
        List<String> failures = new ArrayList<>();
        for (NodeAddress source : sourceFailures.sortSources(copy.sources())) {
            try {
                files.download(copy.fileId(), transport.connect(source), bytesPerSecond);
                sourceFailures.recordSuccess(source);
                return Optional.empty();
            } catch (DiskFullException e) {
                return Optional.of(e);
            } catch (IOException e) {
                if (FileTransfer.isSourceFailure(e)) {
                    sourceFailures.recordFailure(source);
                }
                disk.recordCopyFailure();
                failures.add(source + ": " + Objects.toString(e.getMessage(), e.toString()));
            }
        }
        return Optional.of(
                new IOException("no source of " + StorageDirectory.getDataName(copy.fileId()) + " worked " + failures));
    }

    /** Deletes nothing unless each of {@code coordinatorCount} coordinators has a lease in the same history. */
    private void deleteGarbage(List<Instructions> instructions, int coordinatorCount) throws IOException {
        List<Garbage> views = instructions.stream()
                .map(Instructions::garbage)
                .filter(Objects::nonNull)
                .toList();
        if (views.isEmpty() || views.size() < coordinatorCount) {
            return;
        }
        List<GarbageCollector.Horizon> horizons =
                views.stream().map(Garbage::horizon).toList();
        collector.deleteGarbage(
                horizons,
                intersectIds(views, Garbage::unreferencedFileIds),
                intersectIds(views, Garbage::surplusFileIds),
                fileId -> {
                    files.deleteFile(fileId);
                    requestRound();
                });
        blobs.deleteGarbage(horizons, intersectIds(views, Garbage::unreferencedBlobIds));
    }

    private static <T> Set<T> intersectIds(List<Garbage> views, Function<Garbage, Set<T>> getIds) {
        return views.stream().map(getIds).reduce(Sets::intersection).orElseThrow();
    }
}
