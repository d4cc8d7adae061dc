package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Workload;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in time slices on a fixed number of threads.
 *
 * <p>The CPU is divided by weight among the {@link WorkClass}es, then among users, then among a user's applications, and then
 * among levels. A query moves up a level whenever its CPU time quadruples, and the lowest level that has work gets most of
 * the time, so short queries go first at any data size and long ones keep a share. Within a level the oldest query runs
 * first, in turns of several seconds, which keeps few queries half done and holding memory. {@link BatchThreadLimit} keeps
 * batch tasks off some threads. Under a lasting backlog those shares leave a query with almost no time, so interactive ones leave
 * their application at {@link Workload#OVERDUE_AGE_NANOS}, and run in the order of their submission; journal/overdue-queries.md.
 */
public final class TaskScheduler implements AutoCloseable {
    private static final long SHORT_SLICE_NANOS = 1_000_000;
    /** While no interactive task waits, a task keeps its core for longer, and its hash table stays in that core's cache. */
    private static final long LONG_SLICE_NANOS = 10_000_000;

    /** Of interactive work and of shared builds, against 1 for batch work. */
    private static final double PRIORITY_WEIGHT = 16;
    /** Of interactive work whose queue never drains: priority no longer gives it low latency, and would starve the rest. */
    private static final double SATURATED_WEIGHT = 0.75;

    /** Of small writes, which a load of many small files can keep queued, so it stays far below that of interactive work. */
    private static final double SMALL_WRITE_WEIGHT = 2;

    private static final double SATURATED_SMALL_WRITE_WEIGHT = 0.25;

    /** The classes that count toward the {@link BatchThreadLimit}. */
    private static final Set<WorkClass> LIMITED_CLASSES = Set.of(WorkClass.BATCH, WorkClass.SMALL_WRITE);

    /** Of batch work whose rows leave as they are scanned, against 1 for the user's other applications. */
    private static final double STREAMING_WEIGHT = 0.25;

    /** An interactive application precedes those of its user that have had more of the time, until it has caught up by this much. */
    private static final long APPLICATION_CREDIT_NANOS = 500_000_000;

    private record Entry(
            Task task,
            CpuAccount account,
            FairQueue<Entry> leaf,
            long rank,
            long sequence,
            WorkClass workClass,
            long queuedNanos) {
        boolean isInteractive() {
            return workClass == WorkClass.INTERACTIVE;
        }

        boolean isLimited() {
            return LIMITED_CLASSES.contains(workClass);
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final int threadCount;

    private final AllocationMeter allocations = new AllocationMeter();
    private final AtomicInteger queuedInteractiveCount = new AtomicInteger();
    private volatile Runnable burstEndListener = () -> {};

    @GuardedBy("lock")
    private final BacklogMeter interactiveBacklog = new BacklogMeter(System.nanoTime());

    @GuardedBy("lock")
    private final FairQueue<Entry> queue =
            new FairQueue<>(Comparator.comparingLong(Entry::rank).thenComparingLong(Entry::sequence));

    @GuardedBy("lock")
    private final ArrayDeque<Runnable> preparations = new ArrayDeque<>();

    /** The last to become idle is first. A Condition would wake the threads of a burst one after another. */
    @GuardedBy("lock")
    private final ArrayDeque<Thread> idleThreads = new ArrayDeque<>();

    @GuardedBy("lock")
    private final BatchThreadLimit batchLimit;

    @GuardedBy("lock")
    private final BurstPriority burstPriority = new BurstPriority(System.nanoTime());

    @GuardedBy("lock")
    private int runningBatchCount;

    private volatile boolean exceedsBatchLimit;

    @GuardedBy("lock")
    private long nextSequence;

    @GuardedBy("lock")
    private boolean closed;

    public TaskScheduler(int threadCount) {
        this(threadCount, ThreadPriorities::createNiceValueSetter);
    }

    /** Each thread calls {@code createNiceValueSetter} for itself. */
    TaskScheduler(int threadCount, Supplier<IntConsumer> createNiceValueSetter) {
        this.threadCount = threadCount;
        batchLimit = new BatchThreadLimit(threadCount, System.nanoTime());
        for (int index = 0; index < threadCount; index++) {
            Thread.ofPlatform().name("execution-" + index).daemon().start(() -> runTasks(createNiceValueSetter.get()));
        }
    }

    public AllocationMeter getAllocations() {
        return allocations;
    }

    /** Runs {@code listener} after each slice of an interactive task that leaves no such task queued. */
    public void setBurstEndListener(Runnable listener) {
        burstEndListener = listener;
    }

    /**
     * Runs {@code preparation}, which creates tasks, ahead of all tasks. It must be short, and must neither block nor throw.
     * The starts of a burst are so prepared on all cores, each on a thread that can go on with its tasks.
     */
    public void executePreparation(Runnable preparation) {
        Thread idleThread;
        lock.lock();
        try {
            if (closed) {
                throw new RejectedExecutionException("The task scheduler is closed");
            }
            preparations.add(preparation);
            addQueuedInteractiveCount(1);
            idleThread = idleThreads.poll();
        } finally {
            lock.unlock();
        }
        LockSupport.unpark(idleThread);
    }

    /** Returns whether a thread waits for a task. */
    public boolean hasIdleThread() {
        lock.lock();
        try {
            return !idleThreads.isEmpty();
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether every thread is busy, and work other than a batch task runs, or an interactive task waits. */
    public boolean isBusyWithInteractiveWork() {
        lock.lock();
        try {
            return idleThreads.isEmpty() && (queuedInteractiveCount.get() > 0 || runningBatchCount < threadCount);
        } finally {
            lock.unlock();
        }
    }

    /** Lets the threads end once no task is queued. */
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            burstPriority.removeThreads();
            idleThreads.forEach(LockSupport::unpark);
        } finally {
            lock.unlock();
        }
    }

    void enqueue(Task task, CpuAccount account) {
        submit(task, account, false);
    }

    void enqueueUrgently(Task task, CpuAccount account) {
        submit(task, account, true);
    }

    private void submit(Task task, CpuAccount account, boolean urgent) {
        Thread idleThread;
        lock.lock();
        try {
            addEntry(task, account, urgent);
            idleThread = idleThreads.poll();
        } finally {
            lock.unlock();
        }
        LockSupport.unpark(idleThread);
    }

    @GuardedBy("lock")
    private void addEntry(Task task, CpuAccount account, boolean urgent) {
        WorkClass workClass = urgent ? WorkClass.INTERACTIVE : account.getWorkClass();
        Workload workload = urgent ? Workload.SYSTEM : account.getWorkload();
        boolean interactive = workClass == WorkClass.INTERACTIVE;
        addQueuedInteractiveCount(interactive ? 1 : 0);
        if (interactive && !urgent) {
            batchLimit.recordInteractiveTask(System.nanoTime());
        }
        FairQueue<Entry> user =
                queue.getChild(workClass, getWeight(workClass)).getChild(workload.user(), workload.weight());
        long nowNanos = System.nanoTime();
        boolean isOverdue =
                interactive && !urgent && nowNanos - account.getSubmissionNanos() > Workload.OVERDUE_AGE_NANOS;
        // A user's overdue queries and all its others have equal shares.
        FairQueue<Entry> group = user.getChild(isOverdue);
        user.setMaxCredit(interactive ? APPLICATION_CREDIT_NANOS : 0);
        group.setMaxCredit(interactive ? APPLICATION_CREDIT_NANOS : 0);
        FairQueue<Entry> leaf = isOverdue
                ? group
                : group.getChild(workload.application(), !interactive && account.isStreaming() ? STREAMING_WEIGHT : 1)
                        .getChild(new FairQueue.Priority(urgent ? 0 : computeLevel(account.getUsedNanos())));
        long rank = urgent ? Long.MIN_VALUE : isOverdue ? account.getSubmissionNanos() : account.getTurnStartNanos();
        leaf.add(new Entry(task, account, leaf, rank, nextSequence++, workClass, nowNanos));
    }

    @GuardedBy("lock")
    private double getWeight(WorkClass workClass) {
        return switch (workClass) {
            case INTERACTIVE -> interactiveBacklog.isSaturated() ? SATURATED_WEIGHT : PRIORITY_WEIGHT;
            case BATCH -> 1;
            case SMALL_WRITE -> interactiveBacklog.isSaturated() ? SATURATED_SMALL_WRITE_WEIGHT : SMALL_WRITE_WEIGHT;
            case SHARED_BUILD -> PRIORITY_WEIGHT;
        };
    }

    /** Level 0 lasts for four short slices on each thread. */
    private int computeLevel(long usedNanos) {
        long sliceCount = Math.max(1, usedNanos / (threadCount * SHORT_SLICE_NANOS));
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(sliceCount)) / 2;
    }

    @GuardedBy("lock")
    private void addQueuedInteractiveCount(int addedCount) {
        interactiveBacklog.recordState(queuedInteractiveCount.getAndAdd(addedCount) > 0, System.nanoTime());
        if (addedCount > 0) {
            burstPriority.recordState(/* hasInteractiveWork= */ true, System.nanoTime());
        }
    }

    /** Returns the classes whose tasks may not start now. */
    @GuardedBy("lock")
    private Set<WorkClass> updateBatchLimit() {
        int limit = batchLimit.computeLimit(System.nanoTime());
        exceedsBatchLimit = runningBatchCount > limit;
        return runningBatchCount >= limit ? LIMITED_CLASSES : Set.of();
    }

    private void runTasks(IntConsumer niceValueSetter) {
        lock.lock();
        try {
            if (!closed) {
                burstPriority.addThread(niceValueSetter);
            }
        } finally {
            lock.unlock();
        }
        AllocationMeter.ThreadMeter meter = allocations.addThread();
        Entry entry = takeEntry(null, 0, false);
        while (entry != null) {
            SliceEvent event = new SliceEvent();
            event.beginSlice();
            long startNanos = System.nanoTime();
            long startCpuNanos = CpuAccount.readThreadCpuNanos();
            entry.account().beginSlice(startNanos);
            meter.beginSlice(entry.task().getAttemptId());
            boolean isRunnable = entry.task().runSlice(() -> System.nanoTime() - startNanos < getSliceNanos());
            meter.endSlice();
            long elapsedNanos = System.nanoTime() - startNanos;
            entry.account().endSlice(startNanos, elapsedNanos, CpuAccount.readThreadCpuNanos() - startCpuNanos);
            event.endSlice(entry.task(), entry.isInteractive(), entry.queuedNanos());
            if (entry.isInteractive() && !isRunnable && queuedInteractiveCount.get() == 0) {
                burstEndListener.run();
            }
            entry = takeEntry(entry, elapsedNanos, isRunnable);
        }
    }

    @GuardedBy("lock")
    private void runPreparation() {
        Runnable preparation = preparations.remove();
        addQueuedInteractiveCount(-1);
        lock.unlock();
        try {
            preparation.run();
        } finally {
            lock.lock();
        }
    }

    @GuardedBy("lock")
    private void awaitWork(long timeoutNanos) {
        idleThreads.push(Thread.currentThread());
        lock.unlock();
        // An operator may have left the flag set, with which parking returns at once.
        var _ = Thread.interrupted();
        LockSupport.parkNanos(this, timeoutNanos);
        lock.lock();
        idleThreads.remove(Thread.currentThread());
    }

    private long getSliceNanos() {
        return queuedInteractiveCount.get() > 0 || exceedsBatchLimit ? SHORT_SLICE_NANOS : LONG_SLICE_NANOS;
    }

    /**
     * Charges the previous slice, and waits for the next task; absent once closed. A runnable task is
     * queued without waking another thread, which would move it to a core with a cold cache.
     */
    private @Nullable Entry takeEntry(@Nullable Entry previous, long elapsedNanos, boolean isPreviousRunnable) {
        lock.lock();
        try {
            if (previous != null) {
                previous.leaf().chargeTime(elapsedNanos);
                runningBatchCount -= previous.isLimited() ? 1 : 0;
                if (isPreviousRunnable) {
                    addEntry(previous.task(), previous.account(), false);
                }
            }
            while (true) {
                if (!preparations.isEmpty()) {
                    runPreparation();
                    continue;
                }
                if (queuedInteractiveCount.get() == 0) {
                    burstPriority.recordState(/* hasInteractiveWork= */ false, System.nanoTime());
                }
                Set<WorkClass> heldClasses = updateBatchLimit();
                if (queue.hasElementExcept(heldClasses)) {
                    Entry entry = queue.removeExcept(heldClasses);
                    runningBatchCount += entry.isLimited() ? 1 : 0;
                    addQueuedInteractiveCount(entry.isInteractive() ? -1 : 0);
                    if (entry.isLimited() && queue.hasElementExcept(updateBatchLimit())) {
                        // No thread may be waiting for the tasks that the limit has held.
                        LockSupport.unpark(idleThreads.poll());
                    }
                    return entry;
                }
                if (closed && queue.isEmpty()) {
                    return null;
                }
                awaitWork(queue.isEmpty() ? Long.MAX_VALUE : BatchThreadLimit.BURST_NANOS / 2);
            }
        } finally {
            lock.unlock();
        }
    }
}
