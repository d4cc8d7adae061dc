package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A thread pool that runs tasks in the order of a {@link FairQueue}. Thread-safe. */
public final class FairExecutor implements AutoCloseable {
    private final ExecutorService threads;

    @GuardedBy("this")
    private final FairQueue<Runnable> tasks = new FairQueue<>();

    public FairExecutor(int threadCount, ThreadFactory threadFactory) {
        // With a LinkedBlockingQueue, each thread of a burst would wake the next one, and so add its wake-up latency.
        threads = new ThreadPoolExecutor(
                threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedTransferQueue<>(), threadFactory);
    }

    /** Returns a view that charges {@code owner} a positive {@code cost} for each task. */
    public Executor bindOwner(QueryOwner owner, double cost) {
        return task -> {
            synchronized (this) {
                tasks.add(task, owner, cost);
            }
            threads.execute(() -> removeTask().run());
        };
    }

    /** Waits for the queued tasks. */
    @Override
    public void close() {
        threads.close();
    }

    private synchronized Runnable removeTask() {
        return tasks.removeFirst();
    }
}
