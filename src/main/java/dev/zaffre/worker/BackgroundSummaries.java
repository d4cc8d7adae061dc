package dev.zaffre.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.FileOrders;
import dev.zaffre.dispatch.TaskHost;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.WorkClass;
import dev.zaffre.join.JoinIndex;
import dev.zaffre.memory.MemoryArbiter;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.scan.SummaryWriter;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summarizes this worker's files of tables with a cluster_join while an execution thread is idle, so that their first query already
 * skips blocks; journal/joined-column-summaries.md. It visits each file once in a process, the latest first.
 */
final class BackgroundSummaries implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundSummaries.class);
    private static final int MAX_REQUEST_FILE_COUNT = 256;

    /** A response may wait for the build of an image. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(5);

    /** For the decoded keys of one split. */
    private static final long MEMORY_LIMIT_BYTES = 64 << 20;

    private final DataServices services;
    private final FileStore files;
    private final TaskHost host;
    private final MemoryPool pool = new MemoryPool("the memory for summaries", MEMORY_LIMIT_BYTES);
    private final MemoryArbiter arbiter = new MemoryArbiter(pool);
    private final Thread thread;

    @GuardedBy("this")
    private final SequencedSet<Long> pendingFileIds = new LinkedHashSet<>();

    /** {@code findCoordinator} returns nothing while the worker is not ready. A round without progress is followed by {@code interval}. */
    BackgroundSummaries(
            DataServices services,
            TaskHost host,
            Supplier<Optional<Connection>> findCoordinator,
            Duration interval,
            Metrics metrics) {
        this.services = services;
        this.host = host;
        files = services.storage().getFiles();
        metrics.registerGauge(
                "zaffre_summary_pending_files",
                "Files that the worker has yet to summarize, or to find without a cluster_join.",
                this::countPendingFiles);
        thread = Thread.ofPlatform().name("summaries").daemon().unstarted(() -> runRounds(findCoordinator, interval));
        if (services.usesJoinIndexes()) {
            files.followFiles(this::addFile);
            thread.start();
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        pool.trim();
    }

    private void runRounds(Supplier<Optional<Connection>> findCoordinator, Duration interval) {
        try {
            while (true) {
                Optional<Connection> coordinator = findCoordinator.get();
                List<Long> fileIds = listNextFiles();
                if (fileIds.isEmpty() || coordinator.isEmpty() || !tryVisitFiles(fileIds, coordinator.orElseThrow())) {
                    pool.trim();
                    Thread.sleep(interval);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether any of {@code fileIds} is complete. */
    private boolean tryVisitFiles(List<Long> fileIds, Connection coordinator) throws InterruptedException {
        FileOrders orders;
        try {
            orders = coordinator
                    .call(FileOrders.LIST_FILE_ORDERS, new FileOrders.Request(fileIds), REQUEST_TIMEOUT)
                    .get();
        } catch (ExecutionException e) {
            LOGGER.debug("Cannot list the orders of {} files", fileIds.size(), e);
            return false;
        }
        SequencedSet<Long> deferredIds = new LinkedHashSet<>(orders.deferredFileIds());
        for (FileOrders.Group group : orders.groups()) {
            try {
                summarizeGroup(group);
            } catch (ExecutionException | RuntimeException e) {
                LOGGER.warn("Cannot summarize {} files now: {}", group.fileIds().size(), e.toString());
                deferredIds.addAll(group.fileIds());
            }
        }
        for (long fileId : fileIds) {
            endVisit(fileId, deferredIds.contains(fileId));
        }
        return deferredIds.size() < fileIds.size();
    }

    private void summarizeGroup(FileOrders.Group group) throws InterruptedException, ExecutionException {
        PlanNode.BroadcastJoin join = (PlanNode.BroadcastJoin) group.join();
        JoinedScan scan = new JoinedScan((PlanNode.Scan) join.input());
        if (!scan.canAbsorb(join, group.image())) {
            return;
        }
        try (QueryMemory memory = arbiter.openQuery(Workload.SYSTEM, 1)) {
            FragmentContext fragment = host.createFragment("summaries", memory, Workload.SYSTEM, WorkClass.BATCH);
            try (JoinIndex index = services.images().openJoinIndex(join, null, group.image(), fragment)) {
                index.whenLoaded().get();
                scan.absorb(join, group.image(), index);
                SummaryWriter writer = new SummaryWriter(
                        scan.toScan().columns(),
                        scan.getDerivedColumns(),
                        services.storage().getScanResources(),
                        new OperatorContext(fragment),
                        this::awaitIdleThread);
                for (long fileId : group.fileIds()) {
                    summarizeFile(fileId, writer);
                }
            }
        }
    }

    /** A file that fails is left to the queries. Its repaired copy is visited again. */
    private void summarizeFile(long fileId, SummaryWriter writer) throws InterruptedException {
        try {
            writer.summarizeFile(files.getFile(fileId));
        } catch (ZaffreException e) {
            LOGGER.debug("Cannot summarize the file with id {}", fileId, e);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The yield affects only latency.
    private void awaitIdleThread() throws InterruptedException {
        // The threads of the network and of the compiler go first too.
        Thread.yield();
        while (Thread.currentThread().isInterrupted() || !host.hasIdleThread()) {
            Thread.sleep(BUSY_POLL_INTERVAL);
        }
    }

    private synchronized void addFile(long fileId) {
        pendingFileIds.addFirst(fileId);
    }

    private synchronized List<Long> listNextFiles() {
        return pendingFileIds.stream().limit(MAX_REQUEST_FILE_COUNT).toList();
    }

    private synchronized void endVisit(long fileId, boolean isDeferred) {
        pendingFileIds.remove(fileId);
        if (isDeferred && files.hasFile(fileId)) {
            pendingFileIds.addLast(fileId);
        }
    }

    private synchronized long countPendingFiles() {
        return pendingFileIds.size();
    }
}
