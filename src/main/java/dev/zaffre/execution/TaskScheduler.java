package dev.zaffre.execution;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in time slices on a fixed number of threads.
 *
 * <p>A query is demoted by its {@link CpuAccount} as it uses CPU. The levels that have work share the CPU
 * by weight (stride scheduling), so short queries go first and long ones keep a guaranteed share. Within a level the
 * oldest query runs first, which keeps few queries half done and holding memory; no query waits long, because the older
 * ones leave the level. In levels 4 and 5, which no query leaves, queries take turns of several seconds. Level 6
 * is for shared builds.
 */
public final class TaskScheduler implements AutoCloseable {
    private static final long SHORT_SLICE_NANOS = 1_000_000;
    /** While no interactive task waits, a task keeps its core for longer, and its hash table stays in that core's cache. */
    private static final long LONG_SLICE_NANOS = 10_000_000;

    private static final int[] LEVEL_WEIGHTS = {256, 96, 12, 8, 8, 2, 256};

    /** The share of the threads' time that interactive tasks may use at their level's full weight. */
    private static final double INTERACTIVE_SHARE = 0.3;
    /** The least budget. On one core, a slice's time includes that of the network thread, which preempts it. */
    private static final double MIN_INTERACTIVE_CORE_COUNT = 0.5;
    /** For each thread, the time beyond that share that a burst of interactive tasks may use. */
    private static final long INTERACTIVE_BURST_NANOS = 4_000_000_000L;
    /** How many times more a level is charged for time beyond the budget. */
    private static final int OVER_BUDGET_PENALTY = 128;

    private record Entry(Task task, CpuAccount account, Level level, long rank, long sequence, boolean interactive) {}

    private static final class Level {
        final PriorityQueue<Entry> queue =
                new PriorityQueue<>(Comparator.comparingLong(Entry::rank).thenComparingLong(Entry::sequence));
        final int weight;
        long virtualNanos;

        Level(int weight) {
            this.weight = weight;
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition workAvailable = lock.newCondition();
    private final List<Level> levels = new ArrayList<>();
    private final AtomicInteger queuedInteractiveCount = new AtomicInteger();
    private volatile Runnable burstEndListener = () -> {};

    @GuardedBy("lock")
    private final CpuBudget interactiveBudget;

    @GuardedBy("lock")
    private long virtualNanos;

    @GuardedBy("lock")
    private long nextSequence;

    @GuardedBy("lock")
    private boolean closed;

    public TaskScheduler(int threadCount) {
        interactiveBudget = new CpuBudget(
                Math.max(MIN_INTERACTIVE_CORE_COUNT, threadCount * INTERACTIVE_SHARE),
                threadCount * INTERACTIVE_BURST_NANOS,
                System.nanoTime());
        for (int weight : LEVEL_WEIGHTS) {
            levels.add(new Level(weight));
        }
        for (int index = 0; index < threadCount; index++) {
            Thread.ofPlatform().name("execution-" + index).daemon().start(this::runTasks);
        }
    }

    /** Runs {@code listener} after each slice of an interactive task that leaves no such task queued. */
    public void setBurstEndListener(Runnable listener) {
        burstEndListener = listener;
    }

    /** Lets the threads end once no task is queued. */
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            workAvailable.signalAll();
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
        lock.lock();
        try {
            addEntry(task, account, urgent);
            workAvailable.signal();
        } finally {
            lock.unlock();
        }
    }

    @GuardedBy("lock")
    private void addEntry(Task task, CpuAccount account, boolean urgent) {
        Level level = levels.get(urgent ? 0 : account.getLevel());
        long rank = urgent ? Long.MIN_VALUE : account.getTurnStartNanos();
        boolean interactive = urgent || account.isInteractive();
        // An idle level accumulates no credit.
        level.virtualNanos = Math.max(level.virtualNanos, virtualNanos);
        level.queue.add(new Entry(task, account, level, rank, nextSequence++, interactive));
        queuedInteractiveCount.addAndGet(interactive ? 1 : 0);
    }

    private void runTasks() {
        Entry entry = takeEntry(null, 0, false);
        while (entry != null) {
            long startNanos = System.nanoTime();
            boolean isRunnable = entry.task().runSlice(() -> System.nanoTime() - startNanos < getSliceNanos());
            long elapsedNanos = System.nanoTime() - startNanos;
            entry.account().add(elapsedNanos);
            if (entry.interactive() && !isRunnable && queuedInteractiveCount.get() == 0) {
                burstEndListener.run();
            }
            entry = takeEntry(entry, elapsedNanos, isRunnable);
        }
    }

    private long getSliceNanos() {
        return queuedInteractiveCount.get() > 0 ? SHORT_SLICE_NANOS : LONG_SLICE_NANOS;
    }

    /**
     * Charges the previous slice to its level, and waits for the next task; absent once closed. A runnable task is
     * queued without waking another thread, which would move it to a core with a cold cache.
     */
    private @Nullable Entry takeEntry(@Nullable Entry previous, long elapsedNanos, boolean isPreviousRunnable) {
        lock.lock();
        try {
            if (previous != null) {
                chargeLevel(previous, elapsedNanos);
                if (isPreviousRunnable) {
                    addEntry(previous.task(), previous.account(), false);
                }
            }
            while (true) {
                Level next = findLevelWithLeastVirtualTime();
                if (next != null) {
                    virtualNanos = Math.max(virtualNanos, next.virtualNanos);
                    Entry entry = next.queue.remove();
                    queuedInteractiveCount.addAndGet(entry.interactive() ? -1 : 0);
                    return entry;
                }
                if (closed) {
                    return null;
                }
                workAvailable.awaitUninterruptibly();
            }
        } finally {
            lock.unlock();
        }
    }

    @GuardedBy("lock")
    private void chargeLevel(Entry entry, long elapsedNanos) {
        long excessNanos = entry.interactive() ? interactiveBudget.chargeTime(elapsedNanos, System.nanoTime()) : 0;
        entry.level().virtualNanos += (elapsedNanos + excessNanos * OVER_BUDGET_PENALTY) / entry.level().weight;
    }

    private @Nullable Level findLevelWithLeastVirtualTime() {
        Level best = null;
        for (Level level : levels) {
            if (!level.queue.isEmpty() && (best == null || level.virtualNanos < best.virtualNanos)) {
                best = level;
            }
        }
        return best;
    }
}
