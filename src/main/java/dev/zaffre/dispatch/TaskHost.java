package dev.zaffre.dispatch;

import dev.zaffre.common.Futures;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.Timers;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.ExchangeService;
import dev.zaffre.exchange.RetainedOutputs;
import dev.zaffre.execution.AllocationMeter;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.TaskScheduler;
import dev.zaffre.execution.WorkClass;
import dev.zaffre.memory.MemoryArbiter;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.memory.SpillSpace;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The threads, memory and streams with which a node runs tasks. */
public final class TaskHost implements AutoCloseable {

    private static final int IDLE_SECONDS_BEFORE_TRIM = 120;
    private static final Duration RECLAIM_INTERVAL = Duration.ofSeconds(1);

    /** Small writes use this memory, in addition to the pool's, while queries leave them none. */
    private static final long WRITE_RESERVE_BYTES = 64 << 20;

    private final MemoryPool writeReserve = new MemoryPool("the reserve for small writes", WRITE_RESERVE_BYTES);
    private final MemoryArbiter writeReserveArbiter = new MemoryArbiter(writeReserve);
    private final MemoryPool pool;
    private final MemoryArbiter arbiter;
    private final TaskScheduler scheduler;
    private final ExchangeService exchanges;
    private final IoThreads ioThreads;
    private final SpillSpace spillSpace;
    private final int batchSize;
    private final Set<LocalAttempt> attempts = ConcurrentHashMap.newKeySet();
    private volatile long lastStartNanos = System.nanoTime();

    public TaskHost(NodeOptions options, Transport transport, MemoryPool pool, int threadCount, Metrics metrics) {
        this.pool = pool;
        batchSize = options.configuration().get(DispatchSettings.BATCH_SIZE);
        Path spillDirectory =
                ScratchDirectories.prepareDirectory(options.directory().resolve("spill"), "*");
        long spillLimit = options.configuration()
                .get(DispatchSettings.SPILL_LIMIT)
                .orElse(spillDirectory.toFile().getTotalSpace() / 2);
        spillSpace = new SpillSpace(spillDirectory, DispatchSettings.SPILL_LIMIT.key(), spillLimit);

        arbiter = new MemoryArbiter(pool);
        scheduler = new TaskScheduler(threadCount);
        exchanges = new ExchangeService(transport, threadCount);
        ioThreads = new IoThreads(threadCount);
        metrics.registerGauge(
                "zaffre_active_tasks",
                "Tasks of any query, running or blocked.",
                () -> attempts.stream()
                        .mapToLong(LocalAttempt::countActiveTasks)
                        .sum());
        metrics.registerGauge("zaffre_spill_bytes", "Disk space of spill files.", spillSpace::getUsedBytes);
        Timers.scheduleRepeatedly(transport.getScheduler(), RECLAIM_INTERVAL, this::reclaimMemory);
        Timers.scheduleRepeatedly(transport.getScheduler(), MemoryArbiter.TICK_INTERVAL, () -> {
            arbiter.resolveWaits();
            writeReserveArbiter.resolveWaits();
        });
    }

    public AllocationMeter getAllocations() {
        return scheduler.getAllocations();
    }

    public MemoryArbiter getMemoryArbiter() {
        return arbiter;
    }

    /** See {@link TaskScheduler#executePreparation}. */
    public void executePreparation(Runnable preparation) {
        scheduler.executePreparation(preparation);
    }

    /** Runs {@code listener} whenever the short queries have no more work for the moment. */
    public void setBurstEndListener(Runnable listener) {
        scheduler.setBurstEndListener(listener);
    }

    /**
     * Returns the arbiter that has the minimum memory of {@code taskCount} tasks, or throws BUSY. Queries that wait for their
     * clients may fill the pool for minutes, which must not delay a small write.
     */
    public MemoryArbiter admitTasks(Workload workload, int taskCount, boolean isSmallWrite) {
        try {
            arbiter.checkAdmission(workload, taskCount);
            return arbiter;
        } catch (ZaffreException e) {
            if (!isSmallWrite) {
                throw e;
            }
            writeReserveArbiter.checkAdmission(workload, taskCount);
            return writeReserveArbiter;
        }
    }

    /** Creates the tasks of {@code groups}. The caller starts or cancels them. */
    public LocalAttempt createAttempt(
            String attemptId,
            List<TaskGroup> groups,
            NodeBindings bindings,
            Workload workload,
            WorkClass workClass,
            boolean isTimed) {
        return createAttempt(attemptId, groups, bindings, workload, workClass, isTimed, arbiter);
    }

    /** Like the other overload, with the memory of {@code memorySource}, a result of {@link #admitTasks}. */
    public LocalAttempt createAttempt(
            String attemptId,
            List<TaskGroup> groups,
            NodeBindings bindings,
            Workload workload,
            WorkClass workClass,
            boolean isTimed,
            MemoryArbiter memorySource) {
        long startNanos = System.nanoTime();
        lastStartNanos = startNanos;
        int taskCount = groups.stream().mapToInt(TaskGroup::taskCount).sum();
        QueryMemory memory = memorySource.openQuery(workload, taskCount);
        FragmentContext fragment = createFragment(attemptId, memory, workload, workClass);
        LocalAttempt attempt =
                new LocalAttempt(fragment, exchanges.openAttempt(attemptId), groups, bindings, scheduler, isTimed);
        SpanEvent.recordSpan("creation", attemptId, startNanos);
        attempts.add(attempt);
        var _ = attempt.getEnd().whenComplete((_, _) -> {
            attempts.remove(attempt);
            exchanges.removeIfDrained(attemptId);
        });
        return attempt;
    }

    public FragmentContext createFragment(
            String attemptId, QueryMemory memory, Workload workload, WorkClass workClass) {
        CpuAccount account = new CpuAccount(workload, workClass);
        return new FragmentContext(
                attemptId,
                batchSize,
                memory,
                account,
                operation -> ioThreads
                        .getExecutor(workload.user(), account.isInteractive())
                        .execute(operation),
                ioThreads.getSpillExecutor(workload.user()),
                spillSpace.createAccount(memory));
    }

    public boolean hasIdleThread() {
        return scheduler.hasIdleThread();
    }

    public boolean isBusyWithInteractiveWork() {
        return scheduler.isBusyWithInteractiveWork();
    }

    /** See {@link ExchangeService#acquireRetainedOutputs}. */
    public RetainedOutputs acquireRetainedOutputs(String attemptId, CompletableFuture<?> end) {
        return exchanges.acquireRetainedOutputs(attemptId, end);
    }

    /** Starts to retain the outputs of an attempt, which backups can find until {@code end}. The caller discards them. */
    public RetainedOutputs retainOutputs(String attemptId, CompletableFuture<?> end) {
        RetainedOutputs outputs = acquireRetainedOutputs(attemptId, end);
        outputs.open(pool);
        return outputs;
    }

    /** Returns the streams of an attempt that has been created here and has not ended. */
    public AttemptExchanges getExchanges(String attemptId) {
        return exchanges.openAttempt(attemptId);
    }

    /** Drops the frames that have arrived, and that still arrive, for an attempt that will not start here. */
    public void discardFrames(String attemptId) {
        exchanges.openAttempt(attemptId).close();
    }

    /** Cancels every task, and waits until it has ended. */
    @Override
    public void close() {
        attempts.forEach(LocalAttempt::cancel);
        Futures.whenAllEnd(attempts.stream().map(LocalAttempt::getEnd).toList()).join();
        scheduler.close();
        ioThreads.close();
        pool.trim();
        writeReserve.trim();
    }

    private void reclaimMemory() {
        attempts.forEach(LocalAttempt::checkBackpressure);
        if (System.nanoTime() - lastStartNanos > TimeUnit.SECONDS.toNanos(IDLE_SECONDS_BEFORE_TRIM)) {
            Executor ioExecutor = ioThreads.getExecutor(Workload.SYSTEM.user(), /* isInteractive= */ false);
            ioExecutor.execute(pool::trim);
            ioExecutor.execute(writeReserve::trim);
        }
    }
}
