package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** A thread pool that runs tasks in the order of a {@link FairQueue}. Thread-safe. */
public final class FairExecutor implements AutoCloseable {
    private final ExecutorService threads;

    @GuardedBy("this")
    private final FairQueue<Runnable> tasks = new FairQueue<>();

    public FairExecutor(int threadCount, ThreadFactory threadFactory) {
        threads = Executors.newFixedThreadPool(threadCount, threadFactory);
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
