package dev.zaffre.spool;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Timers;
import dev.zaffre.common.Workload;
import dev.zaffre.memory.MemoryPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;

/** A coordinator's store of query results, in memory and then on disk, with admission by reservation. Thread-safe. */
public final class Spool implements AutoCloseable {
    private static final int IO_THREAD_COUNT = 4;
    /** How often page timeouts, failed writes and spare buffers are checked while nothing else happens. */
    private static final Duration TICK = Duration.ofMillis(100);
    /** The budget enforces the memory limit. The pool also holds pending segments and the buffers of cursors. */
    private static final long POOL_HEADROOM = 256 << 20;

    final SpoolLock lock = new SpoolLock(this::distributeSpace);
    final MemoryPool pool;
    final SegmentStore store;
    final SegmentManager manager;
    final SpaceScheduler scheduler;
    final ResultPersister persister;
    final Duration pageTimeout;

    private final long memoryLimit;
    private final long diskLimit;
    private final SpoolBudget budget;
    private final SegmentAllocator allocator;
    private final ScheduledThreadPoolExecutor ioExecutor;
    private final AtomicReference<List<StoredResult>> storedResults;

    /** A stalled disk can block every thread of {@link #ioExecutor}. */
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("spool-timer").daemon().factory());

    /** Creates a spool that owns {@code directory}, and removes all from it but the results that were persisted. */
    public Spool(Path directory, Configuration configuration, Metrics metrics) {
        this(new FileSegmentStore(directory), configuration, metrics);
    }

    Spool(SegmentStore store, Configuration configuration, Metrics metrics) {
        memoryLimit = configuration.get(SpoolSettings.MEMORY_LIMIT);
        SpoolRecovery recovery = SpoolRecovery.recoverResults(store);
        storedResults = new AtomicReference<>(recovery.results());
        diskLimit = configuration
                .get(SpoolSettings.DISK_LIMIT)
                .orElseGet(() -> (store.getFreeBytes() + recovery.computeDiskBytes()) / 2);
        this.store = store;
        pool = new MemoryPool(SpoolSettings.MEMORY_LIMIT.key() + " with its headroom", memoryLimit + POOL_HEADROOM);
        budget = new SpoolBudget(memoryLimit, diskLimit);
        ioExecutor = new ScheduledThreadPoolExecutor(
                IO_THREAD_COUNT,
                Thread.ofPlatform().name("spool-io-", 0).daemon().factory(),
                // A write that ends during close still deletes its file.
                (task, _) -> task.run());
        allocator = new SegmentAllocator(lock, pool, ioExecutor);
        manager = new SegmentManager(lock, budget, allocator, store, ioExecutor, recovery.nextSegmentId());
        persister = new ResultPersister(lock, manager, store);
        pageTimeout = configuration.get(SpoolSettings.PAGE_TIMEOUT);
        scheduler = new SpaceScheduler(budget, manager, pageTimeout);
        Timers.scheduleRepeatedly(timer, TICK, () -> lock.update(allocator::freeIdleSpares));
        metrics.registerGauge(
                "zaffre_spool_memory_bytes",
                "Memory that holds result rows.",
                () -> getUsage().memoryBytes());
        metrics.registerGauge(
                "zaffre_spool_disk_bytes",
                "Disk space that holds result rows.",
                () -> getUsage().diskBytes());
        metrics.registerGauge(
                "zaffre_spool_committed_bytes",
                "Spool space that is used or reserved.",
                () -> getUsage().committedBytes());
        metrics.registerGauge(
                "zaffre_spool_allocated_bytes",
                "Memory of result rows, of frames that wait for spool space, and of fetches.",
                pool::getUsedBytes);
    }

    /**
     * Reserves space for a result of about {@code expectedBytes} encoded bytes, or throws BUSY. All results of the
     * workload's user may hold {@code userLimit} bytes.
     */
    public SpooledResult admitResult(List<Type> types, long expectedBytes, Workload workload, long userLimit) {
        ResultState state = lock.updateAndGet(() -> {
            SpoolAccount account = budget.openAccount(workload, userLimit, expectedBytes, manager.isDiskFull());
            return new ResultState(lock, new SegmentLog(budget, manager, account), account);
        });
        return new SpooledResult(this, state, types);
    }

    /** Returns, once, the results that an earlier process has persisted. The caller restores each. */
    public List<StoredResult> takeStoredResults() {
        return storedResults.getAndSet(List.of());
    }

    /** Opens a result of {@link #takeStoredResults}, which is spooled and persisted. It is never refused for space. */
    public SpooledResult restoreResult(StoredResult stored, Workload workload, long userLimit) {
        ResultState state = lock.updateAndGet(() -> {
            SpoolAccount account = budget.openEmptyAccount(workload, userLimit, stored.index.byteCount());
            ResultState restored = new ResultState(lock, new SegmentLog(budget, manager, account), account);
            restored.restoreRows(stored.index);
            return restored;
        });
        persister.deleteIndexOnAbort(stored.name, state);
        return new SpooledResult(this, state, stored.index.types());
    }

    public long getMemoryLimit() {
        return memoryLimit;
    }

    public long getDiskLimit() {
        return diskLimit;
    }

    public SpoolUsage getUsage() {
        return lock.read(budget::getUsage);
    }

    /** Waits for the I/O in progress. Abort every result first, so that its files are deleted. */
    @Override
    public void close() {
        timer.close();
        persister.close();
        ioExecutor.close();
        lock.update(allocator::freeSpares);
        pool.trim();
    }

    private void distributeSpace() {
        scheduler.distributeSpace();
    }
}
